#pragma once

#include <vector>

#include "sort/partition/sample.h"
#include "worker/round/round.h"

namespace pipesort::worker {

// Returns the most bytes of a sort key that a quantile may have. Without its ordinal, it cannot divide a key: sums need
// that always, and --unique needs it if the filter may drop the record at a bound, as at a probe of presorted input.
std::size_t get_max_quantile_size(const Round& round, bool is_probe);

// Restricts a sample to what the round's filter, if any, passes on. Not thread-safe.
class SampleFilter {
 public:
  // `round` must outlive the object.
  SampleFilter(const Round& round, std::size_t key_count) : round_(round), is_dropped_(round.filter ? key_count : 0) {}

  // Takes the whole records that Sample::store_records() has got for `key_index`.
  void add_records(std::size_t key_index, Bytes records);

  // Replaces Sample::sort(). `record_count` is the size of the sampled input.
  void sort_sample(sort::Sample& sample, std::uint64_t record_count) const;

 private:
  const Round& round_;
  std::vector<bool> is_dropped_;
};

}  // namespace pipesort::worker
