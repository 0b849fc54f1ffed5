#pragma once

#include <condition_variable>
#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <vector>

#include "io/file.h"
#include "util/clock.h"
#include "util/concurrency/mutex.h"
#include "util/concurrency/work_class.h"

namespace pipesort::io {

// What happens to a request while its disk is stalled; see StallDetector.
enum class StallPolicy : std::uint8_t {
  kWait,
  // The request is *redundant*: its file can be rebuilt. It fails with an IoError, also if it is running.
  kFail,
  // The same for a write to an anonymous file that is then discarded, from the memory of an arena. The disk releases
  // that memory at once: the kernel only reads it, and nobody will read what it writes.
  kFailAndRelease,
};

// One vectored transfer. Offset, addresses and sizes must be multiples of kIoAlignment.
struct DiskRequest {
  IoDirection direction = IoDirection::kRead;
  std::shared_ptr<File> file;
  std::uint64_t offset = 0;
  // Any number of spans. A write does not modify them.
  std::vector<MutableBytes> spans;
  // Owns the Buffers of `spans`, for example a std::shared_ptr<std::vector<Buffer>>. The disk holds this reference even
  // if the caller has been cancelled, and drops it before it reports completion. If the disk fails while the kernel may
  // touch the memory, that enters a MemoryQuarantine. After an error, release the buffers instead of reusing them.
  std::shared_ptr<const void> memory_owner;
  // Goes before the others of its class; see RequestQueue. Meant for small reads that a whole job waits for.
  bool is_urgent = false;
  // If a stop is requested before the transfer starts, the request fails with CancelledError and costs no disk time.
  std::stop_token stop;
  // For a write to a growing file that is later truncated or discarded: the disk may extend the file further.
  bool may_preallocate = false;
  StallPolicy stall_policy = StallPolicy::kWait;
  WorkClass work_class = ScopedWorkClass::get_current();

  std::size_t get_size() const;
};

struct DiskResult {
  // Less than requested only for a read at the end of the file.
  std::size_t transferred_bytes = 0;
  // Null on success. Otherwise NoSpaceError, DiskFailedError, another IoError, CancelledError, or CorruptionError for a
  // bad sector.
  std::exception_ptr error;
};

// Runs exactly once, with no lock of the disk held: on a disk thread, on the thread that marks the disk failed, or
// inside submit() if the disk has already failed. It must not block, throw or destroy the disk. It may submit requests.
using DiskCallback = std::function<void(const DiskResult&)>;

// The result of a request that may still be pending. Copyable and thread-safe. Destruction neither waits nor cancels.
class DiskFuture {
 public:
  // Returns the callback that completes this future.
  DiskCallback make_callback() const;

  bool is_ready() const;
  // Returns whether the result is there within `timeout`. Throws CancelledError.
  bool wait_for(Seconds timeout, const std::stop_token& stop) const;

  // Throws CancelledError.
  void wait_until_ready(const std::stop_token& stop) const;
  // Waits, and returns the number of bytes transferred. Throws the request's error, or CancelledError.
  std::size_t wait(const std::stop_token& stop = {}) const;

 private:
  struct State {
    Mutex mutex;
    std::condition_variable_any completed;
    std::optional<DiskResult> result GUARDED_BY(mutex);
  };
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace pipesort::io
