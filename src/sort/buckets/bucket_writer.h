#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <stop_token>
#include <vector>

#include "sort/buckets/bucket_layout.h"
#include "sort/buckets/bucket_store.h"
#include "sort/partition/partitioner.h"

namespace pipesort::sort {

// What a holder has stored in one distribution round. Immutable once it is written.
struct BucketContents {
  // By step.
  std::vector<std::vector<std::shared_ptr<const Segment>>> segments;
  // By bucket index.
  std::vector<std::uint64_t> record_counts;
  // The records of these slices do not count.
  std::optional<SliceSet> dropped_slices;
};

// Returns reads of at most `max_bytes`, or of one frame, that cover the records of `contents` in `ranges`, and cover no
// frame twice. They may cover other records too. Reads with gaps of up to `max_gap_bytes` are joined.
std::vector<SegmentRead> list_segment_reads(const BucketStore& store, const BucketLayout& layout,
                                            const BucketContents& contents, const KeyRangeMessages& ranges,
                                            std::size_t max_bytes, std::size_t max_gap_bytes);

// Turns tagged records into segments. It first scatters them by step, which needs few open pages however many buckets
// there are. When a step has a segment's worth, it orders those records by slot. It compresses them if the store
// expects an overflow.
class BucketWriter {
 public:
  // The store must have its memory. The references must outlive the writer. The functions that wait for memory throw
  // CancelledError after a request on `stop`, and the store's error.
  BucketWriter(BucketStore& store, const BucketLayout& layout, std::stop_token stop);

  // Each of the store's lanes may be used by one thread at a time. Throws CorruptionError if a record is in no bucket.
  void add_records(std::size_t lane_index, Bytes tagged_records);
  // Call it once, when no other call is in progress.
  BucketContents finish();

 private:
  struct OpenStep {
    std::vector<Buffer> pages;
    // The first segments have different sizes, so that the steps do not all fill at the same time.
    std::size_t max_page_count = 0;
  };

  void add_page(std::size_t lane_index, std::uint32_t step, Buffer page);
  void add_segment(SegmentPacker& packer, std::uint32_t step, std::vector<Buffer> open_pages);

  BucketStore& store_;
  const BucketLayout& layout_;
  const std::stop_token stop_;
  std::vector<Partitioner> lanes_;
  // By lane.
  std::vector<SegmentPacker> packers_;

  Mutex mutex_;
  std::vector<OpenStep> open_steps_ GUARDED_BY(mutex_);
  BucketContents contents_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::sort
