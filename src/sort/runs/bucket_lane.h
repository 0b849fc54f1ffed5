#pragma once

#include <functional>
#include <span>
#include <thread>
#include <vector>

#include "sort/partition/range_table.h"
#include "sort/runs/sort_context.h"

namespace pipesort::sort {

// One thread's part of ResidentBuckets. It divides pages of the pool into *fragments*, each of which has records of one
// bucket. Unlike a Partitioner, it keeps only 12 bytes for each open fragment, so that thousands of them stay in the
// CPU cache. Not thread-safe.
class BucketLane {
 public:
  using BatchSink = std::function<void(std::span<const Bytes> pages)>;

  static constexpr std::size_t kFragmentBytes = kIoAlignment;

  // The members of `table` are the buckets, at most 65,536, and cover all keys. The references must outlive the lane.
  BucketLane(const SortContext& context, const RangeTable& table, std::size_t bucket_count);

  // The pool must have the pages for the records, and for one more fragment of each bucket.
  void add_records(Bytes tagged_records);

  // That of the latest add_records(), whose CPU cache has the open fragments.
  std::thread::id get_thread_id() const { return thread_id_; }
  std::size_t get_record_count(std::size_t bucket_index) const;
  // Of any bucket, without the records in its open fragment.
  std::size_t get_max_record_count() const { return max_full_fragment_count_ * fragment_record_count_; }

  // Passes all records to `sink`, those of `batch_page_count` pages at a time, and frees the pages after each call.
  // Only the destructor may follow.
  void drain(std::size_t batch_page_count, const BatchSink& sink);

  // Call it once, after the last add_records().
  void build_index();
  // Appends the bucket's records to `ranges`. Requires build_index(). Thread-safe.
  void list_records(std::size_t bucket_index, std::vector<Bytes>& ranges) const;

 private:
  [[gnu::noinline]] std::byte* open_fragment(std::uint32_t bucket_index);
  std::byte* get_address(std::size_t fragment_index) const;
  Bytes get_records(std::size_t fragment_index, std::size_t bucket_index) const;

  const SortContext& context_;
  const RangeTable& table_;
  const std::size_t fragment_record_count_;
  const std::size_t fragments_per_page_;
  std::thread::id thread_id_;
  std::vector<Buffer> pages_;
  // By fragment index, which ascends through pages_.
  std::vector<std::uint16_t> bucket_indexes_;
  // By bucket index: the address for its next record, or null if it has no open fragment.
  std::vector<std::byte*> cursors_;
  // By bucket index, with the open fragment.
  std::vector<std::uint32_t> fragment_counts_;
  std::size_t max_full_fragment_count_ = 0;
  // The fragment indexes in the order of the buckets, and by bucket index the start of its part.
  std::vector<std::uint32_t> ordered_fragment_indexes_;
  std::vector<std::uint32_t> bucket_starts_;
};

}  // namespace pipesort::sort
