#pragma once

#include <map>
#include <vector>

#include "util/concurrency/mutex.h"
#include "util/crc32.h"

namespace pipesort::storage {

// A stripe waits in memory between the proof and its transfers, and some of its stored checksums are computed in that
// time. This class compares it with the proof's checksums once those transfers have ended. Thread-safe.
class StripeVerifier {
 public:
  // A stripe, which FileWriter may have shifted in its buffer.
  struct QueuedStripe {
    // The `prefix`, and then the stripe without its `suffix`. The memory must stay valid until it is verified.
    Bytes bytes;
    std::vector<std::byte> prefix;
    std::vector<std::byte> suffix;
    // Of all its blocks of kChecksumBlockSize.
    std::vector<std::optional<std::uint32_t>> block_crcs;
  };

  void add_stripe(const std::byte* buffer_address, QueuedStripe stripe);

  // Call it before a buffer is reused. Throws CorruptionError if a stripe in it has changed.
  void verify_buffer(const std::byte* buffer_address);
  void verify_all_buffers();

 private:
  Mutex mutex_;
  std::map<const std::byte*, std::vector<QueuedStripe>> stripes_by_buffer_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::storage
