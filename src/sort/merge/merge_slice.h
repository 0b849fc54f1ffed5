#pragma once

#include <memory>
#include <vector>

#include "sort/runs/record_sorter.h"

namespace pipesort::sort {

// The records of all runs in one key range, as RunMerger::cut_slice() finds them. Not thread-safe, but the slices of
// one merger may be used on different threads, and released in any order.
class MergeSlice {
 public:
  // `format` must outlive the slice.
  explicit MergeSlice(const record::SortKeyFormat& format) : sorter_(format) {}

  // Returns the records in order, one for each sort key. They are valid until release_pages() or the next cut. Throws
  // ProofError if two records with one sort key differ.
  RecordPointers sort() {
    for (const Bytes part : parts_) sorter_.add(part);
    return sorter_.sort();
  }

  // Frees the pages that the slice has used up, as soon as all earlier slices have been released too.
  void release_pages() { used_pages_.reset(); }

  std::uint64_t take_duplicate_count() { return sorter_.take_duplicate_count(); }

 private:
  friend class RunMerger;

  struct UsedPages {
    std::vector<Buffer> pages;
    // The pages of the next slice may also hold records of this one.
    std::shared_ptr<UsedPages> next;
  };

  RecordSorter sorter_;
  std::vector<Bytes> parts_;
  std::size_t record_count_ = 0;
  std::shared_ptr<UsedPages> used_pages_;
};

}  // namespace pipesort::sort
