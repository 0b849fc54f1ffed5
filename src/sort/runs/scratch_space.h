#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "io/disk/disk_set.h"
#include "sort/runs/block.h"
#include "sort/runs/scratch_files.h"
#include "util/concurrency/blocking_queue.h"
#include "util/concurrency/thread_group.h"

namespace pipesort::sort {

// Consecutive pages of a scratch file.
struct ScratchExtent {
  std::size_t disk_index = 0;
  std::uint64_t first_page_index = 0;
  std::size_t page_count = 0;
};

// The thread that verifies the checksums of a read.
enum class VerifyingThread : std::uint8_t {
  // The caller of ScratchSpace::take_block(), which then has the page in its cache.
  kConsumer,
  // The disk's, which takes the work out of the serial part of a merge on several threads.
  kDisk,
};

// Pages that a disk is filling. They stay allocated until the read has ended, even if this object is destroyed.
struct PendingScratchRead {
  ScratchExtent extent;
  std::shared_ptr<std::vector<Buffer>> pages;
  io::DiskFuture completion;
  VerifyingThread verifying_thread = VerifyingThread::kConsumer;
};

// Holds the blocks of a run store in one anonymous, append-only file for each disk. Not thread-safe.
class ScratchSpace {
 public:
  // Runs on a disk thread after the pages of a write have returned to their pool. It may run after the destructor.
  using WriteCallback = std::function<void(std::size_t page_count, const std::exception_ptr& error)>;

  ScratchSpace(io::DiskSet& disks, std::size_t page_size, WriteCallback on_write_end);
  // Cancels the pending requests.
  ~ScratchSpace() { request_stop_source_.request_stop(); }

  // Submits one write of the sealed `blocks` to the disk that the disk set chooses. Throws IoError.
  ScratchExtent write(std::vector<Block> blocks, bool is_urgent);

  // Submits a read of `extent`, whose write must have ended, into one page for each of its blocks. If the disk's
  // thread finds a wrong checksum, the read fails with CorruptionError.
  PendingScratchRead read(const ScratchExtent& extent, std::vector<Buffer> pages, bool is_urgent,
                          VerifyingThread verifying_thread = VerifyingThread::kConsumer);

  // Returns the block at `index` of `read`, which must have succeeded. Throws CorruptionError.
  Block take_block(const PendingScratchRead& read, std::size_t index) const;

  // Returns the space of `extent` to the file system in the background. Throws the error of an earlier release.
  void release(const ScratchExtent& extent);

  std::uint64_t get_written_page_count() const { return written_page_count_; }
  // Returns the bytes on a disk that are written and not released. Thread-safe.
  std::uint64_t get_stored_bytes(std::size_t disk_index) const { return stored_page_counts_[disk_index] * page_size_; }

 private:
  struct Hole {
    std::shared_ptr<io::File> file;
    ScratchExtent extent;
  };

  // Verifies the pages of one extent. It may outlive the scratch space.
  struct ExtentVerifier {
    void verify(const Buffer& page, std::size_t index) const;

    std::string directory;
    std::uint64_t first_page_index = 0;
    std::uint64_t first_block_id = 0;
  };

  ExtentVerifier make_verifier(const ScratchExtent& extent) const;
  io::DiskRequest make_request(io::IoDirection direction, const ScratchExtent& extent,
                               const std::shared_ptr<std::vector<Buffer>>& pages) const;
  std::uint64_t get_block_id(const ScratchExtent& extent, std::size_t index) const;
  void punch_holes(const std::stop_token& stop);

  io::DiskSet& disks_;
  const std::size_t page_size_;
  const WriteCallback on_write_end_;
  ScratchFiles files_;
  std::atomic<std::uint64_t> written_page_count_ = 0;
  std::vector<std::atomic<std::uint64_t>> stored_page_counts_;
  BlockingQueue<Hole> holes_;
  // Separate from that of hole_puncher_, whose error would otherwise reach the callers as a CancelledError.
  std::stop_source request_stop_source_;
  ThreadGroup hole_puncher_;
};

}  // namespace pipesort::sort
