#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "sort/merge/packed_sorter.h"
#include "sort/merge/sorted_records.h"
#include "sort/runs/resident_buckets.h"
#include "sort/runs/sort_context.h"

namespace pipesort::sort {

// The records of all runs in one key range, as RunMerger::cut_slice() finds them. Not thread-safe, but the slices of
// one merger may be used on different threads, and released in any order.
class MergeSlice {
 public:
  // `context` must outlive the slice. Slices that exist at the same time need different thread indexes.
  MergeSlice(const SortContext& context, std::size_t thread_index)
      : packing_(context.packing),
        buffer_(context.get_slice_buffer(thread_index)),
        sorter_(context.format),
        packed_sorter_(packing_, buffer_, sorter_) {}

  std::size_t get_record_count() const { return record_count_; }

  // Replaces the slice by some of the sealed `buckets`.
  void assign_buckets(const ResidentBuckets& buckets, const ResidentBuckets::Group& group) {
    raw_ranges_.clear();
    buckets.list_records(group, raw_ranges_);
    record_count_ = group.record_count;
  }

  // Returns the records in order. They are valid until release_pages() or the next cut. Throws ProofError if two have
  // the same sort key.
  SortedRecords sort() {
    if (raw_ranges_.empty() && !packed_ranges_.empty()) {
      if (const std::optional<PackedOrder> order = packed_sorter_.try_sort(packed_ranges_, record_count_))
        return SortedRecords(*order);
    }
    return SortedRecords(sort_tagged());
  }

  // Like sort(), but unpacks packed records first, and so can free their pages at once.
  std::span<const std::byte*> sort_tagged() {
    for (const Bytes range : raw_ranges_) sorter_.add(range);
    if (!packed_ranges_.empty()) sorter_.add({buffer_.data(), unpack_ranges(packing_, packed_ranges_, buffer_.data())});
    if (raw_ranges_.empty()) release_pages();
    return sorter_.sort();
  }

  // Frees the pages that the slice has used up, as soon as all earlier slices have been released too.
  void release_pages() {
    if (used_pages_) ++*release_barrier_;
    used_pages_.reset();
  }

 private:
  friend class RunMerger;

  struct UsedPages {
    std::vector<Buffer> pages;
    // The pages of the next slice may also hold records of this one.
    std::shared_ptr<UsedPages> next;
  };

  const RecordPacking& packing_;
  const MutableBytes buffer_;
  RecordSorter sorter_;
  PackedSorter packed_sorter_;
  std::vector<Bytes> raw_ranges_;
  std::vector<PackedRange> packed_ranges_;
  std::size_t record_count_ = 0;
  std::shared_ptr<UsedPages> used_pages_;
  std::atomic<std::uint64_t>* release_barrier_ = nullptr;
};

}  // namespace pipesort::sort
