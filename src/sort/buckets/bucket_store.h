#pragma once

#include <algorithm>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <vector>

#include "io/disk/disk_set.h"
#include "record/sort_key.h"
#include "sort/buckets/segment_frames.h"
#include "sort/buckets/spill_balance.h"
#include "sort/runs/scratch_files.h"
#include "util/concurrency/buffer_pool.h"
#include "util/concurrency/mutex.h"

namespace pipesort::sort {

struct BucketStoreSettings {
  std::uint32_t step_count = 1;
  // A multiple of kIoAlignment that has space for a tagged record.
  std::size_t page_bytes = 0;
  // At least get_min_page_count().
  std::size_t page_count = 0;
  // The pages of a full segment, and so of one write.
  std::size_t segment_page_count = 1;
  // The pages of the writes that keep all disks busy.
  std::size_t queued_page_count = 1;
  // The threads that may add records.
  std::size_t lane_count = 1;
  // Applies while the expected records exceed the memory.
  CompressionMode compression = CompressionMode::kAuto;

  // Returns the size of a buffer that can take the read of any one frame.
  std::size_t get_min_read_bytes() const { return std::max(page_bytes, kMaxSegmentFrameBytes) + kIoAlignment; }
  // Returns the pages that may stay in memory. The others let a segment be built while writes are under way.
  std::size_t get_max_resident_page_count() const {
    return page_count - std::min(page_count / 4, 2 * lane_count * segment_page_count);
  }
  // Returns the pages that can be in use outside of segments, which cannot be spilled.
  std::size_t get_min_page_count() const {
    return step_count * (lane_count + segment_page_count - 1) + 2 * lane_count * segment_page_count;
  }
};

// Tagged records of one step, ordered by slot, in frames. It lies in memory or on a disk.
class Segment {
 public:
  std::uint32_t get_step() const { return step_; }
  // Returns the index of the first record of `slot`, which may be the number of slots.
  std::uint32_t get_slot_start(std::uint32_t slot) const { return slot_starts_[slot]; }
  std::size_t find_frame_index(std::uint32_t record_index) const;
  // Returns the slot of a frame's records, unless they have several.
  std::optional<std::uint32_t> find_frame_slot(std::size_t frame_index) const;
  // Returns the offset of a frame, or the end of the last if `frame_index` is the number of frames.
  std::size_t get_frame_offset(std::size_t frame_index) const;
  // Returns the size of an aligned read of the frames from `first_index` up to `end_index`. For one frame it is at most
  // BucketStoreSettings::get_min_read_bytes().
  std::size_t get_read_bytes(std::size_t first_index, std::size_t end_index) const;

 private:
  friend class BucketStore;

  std::uint32_t get_first_record(std::size_t frame_index) const {
    return frame_index == 0 ? 0 : frames_[frame_index - 1].end_record;
  }

  std::uint32_t step_ = 0;
  std::vector<std::uint32_t> slot_starts_;
  // The CRCs and the rest are guarded by the store's mutex. `pages_` is null once they are valid.
  std::vector<SegmentFrame> frames_;
  std::shared_ptr<const std::vector<Buffer>> pages_;
  ScratchFiles::Location location_;
};

// Consecutive frames of a segment.
struct SegmentRead {
  std::shared_ptr<const Segment> segment;
  std::size_t first_frame_index = 0;
  std::size_t end_frame_index = 0;
  // All pages of the segment, unless the frames have to be read from disk_index.
  std::shared_ptr<const std::vector<Buffer>> pages;
  std::size_t disk_index = 0;

  std::size_t get_bytes() const { return segment->get_read_bytes(first_frame_index, end_frame_index); }
};

// A frame of a segment, as FrameCodec::decode_frame() takes it.
struct StoredFrame {
  Bytes bytes;
  std::size_t record_count = 0;
  // Absent if its records are of several buckets.
  std::optional<std::uint32_t> slot;
};

// The memory and the scratch files of a holder's segments. It spills segments evenly over the steps and over time, so
// that each disk has the same load throughout a distribution round and throughout a merge. A segment's memory is free
// once its last reference is gone. Thread-safe.
class BucketStore : public std::enable_shared_from_this<BucketStore> {
 public:
  // Use std::make_shared. Does not block. `disks` must outlive the store. Throws InvalidInputError for bad settings.
  BucketStore(const record::SortKeyFormat& format, io::DiskSet& disks, const BucketStoreSettings& settings);

  // Waits for the store's memory, and then spills. Ends only by an exception: CancelledError, the error of a write or
  // that of fail(). The store has then failed, and the functions that wait throw the same error.
  void run(const std::shared_ptr<MemoryArena>& arena, const std::stop_token& stop);
  void wait_for_memory(const std::stop_token& stop);
  void fail(std::exception_ptr error);

  const record::SortKeyFormat& get_format() const { return format_; }
  const BucketStoreSettings& get_settings() const { return settings_; }
  std::size_t get_records_per_page() const { return settings_.page_bytes / format_.get_tagged_size(); }
  double get_disk_bytes_per_second() const { return disks_.get_bytes_per_second(); }
  // Returns the bytes of incompressible tagged records that the store can still take without spilling.
  std::uint64_t get_free_bytes() const;
  std::uint64_t get_spilled_bytes() const;
  // By disk index.
  std::vector<std::uint64_t> list_spilled_bytes() const;

  // Announces about how many bytes of tagged records will be added. An error costs time only.
  void expect_bytes(std::uint64_t bytes);
  // Returns whether those exceed the memory unless they are compressed.
  bool expects_overflow() const;
  // Waits for `count` pages, at most settings.segment_page_count. Throws CancelledError.
  std::vector<Buffer> acquire_pages(std::size_t count, const std::stop_token& stop);
  // `slot_starts` has one more entry than the step has slots. `frames` and `pages` come from a SegmentPacker.
  std::shared_ptr<const Segment> add_segment(std::uint32_t step, std::vector<std::uint32_t> slot_starts,
                                             std::vector<SegmentFrame> frames, std::vector<Buffer> pages);

  SegmentRead prepare_read(std::shared_ptr<const Segment> segment, std::size_t first_frame_index,
                           std::size_t end_frame_index) const;
  // Starts a read that has no pages. `buffer` needs space for them.
  void submit_read(const SegmentRead& read, const std::shared_ptr<const Buffer>& buffer, const std::stop_token& stop,
                   io::DiskCallback callback) const;
  // Calls `visit` with each frame. `buffer` is that of submit_read(), or null if the read has pages. Throws
  // CorruptionError if a frame from a disk fails its checksum.
  void visit_frames(const SegmentRead& read, const Buffer* buffer,
                    const std::function<void(const StoredFrame&)>& visit) const;

 private:
  // The segments of a step that are in memory and not being written, with their page counts, the oldest first.
  using ResidentSegments = std::deque<std::pair<std::weak_ptr<Segment>, std::size_t>>;

  // The progress of the records that expect_bytes() has announced, in pages.
  struct SpillPlan {
    // Uncompressed, and without those that will wait for their segments until the end.
    double expected_count = 0;
    double free_count = 0;
    // Of the segments so far: without and with compression, and what has been spilled meanwhile.
    double plain_count = 0;
    double stored_count = 0;
    double spilled_count = 0;

    // Return what all segments will take, and what of that will not stay in memory, at the compression ratio so far.
    double estimate_stored_count() const { return expected_count * (stored_count + 1) / (plain_count + 1); }
    double estimate_overflow_count() const { return std::max(0.0, estimate_stored_count() - free_count); }
    bool is_spill_due() const;
  };

  void declare_writes() REQUIRES(mutex_);

  std::size_t count_used_pages() const REQUIRES(mutex_);
  bool is_spill_due() const REQUIRES(mutex_);
  void wait_until_spill_is_due(const std::stop_token& stop);
  // Returns null if the chosen segment has been deleted.
  std::shared_ptr<Segment> take_segment(std::size_t disk_index);
  void write_segment(const std::shared_ptr<Segment>& segment, std::size_t disk_index, const std::stop_token& stop);
  void finish_write(Segment& segment, std::size_t page_count, const std::exception_ptr& error);
  template <typename Predicate>
  void wait_unless_failed(MutexLock& lock, const std::stop_token& stop, Predicate predicate) REQUIRES(mutex_);

  const record::SortKeyFormat format_;
  io::DiskSet& disks_;
  const BucketStoreSettings settings_;
  // For the thread of run() only.
  ScratchFiles scratch_files_;

  mutable Mutex mutex_;
  std::condition_variable_any changed_;
  std::exception_ptr error_ GUARDED_BY(mutex_);
  std::shared_ptr<BufferPool> pool_ GUARDED_BY(mutex_);
  // By disk index.
  std::vector<std::shared_ptr<io::File>> files_ GUARDED_BY(mutex_);
  // By step.
  std::vector<ResidentSegments> resident_segments_ GUARDED_BY(mutex_);
  SpillBalance spill_balance_ GUARDED_BY(mutex_);
  std::size_t resident_page_count_ GUARDED_BY(mutex_) = 0;
  std::size_t writing_page_count_ GUARDED_BY(mutex_) = 0;
  // By disk index.
  std::vector<std::uint64_t> spilled_bytes_ GUARDED_BY(mutex_);
  std::size_t waiter_count_ GUARDED_BY(mutex_) = 0;
  SpillPlan spill_plan_ GUARDED_BY(mutex_);
  io::DeclaredBytes declared_writes_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::sort
