#pragma once

#include <map>

#include "record/tally.h"
#include "sort/partition/ordinal_set.h"

namespace pipesort::worker {

// What a member has tallied of the presorted inputs, by step. It does no I/O. Not thread-safe.
class PresortedLedger {
 public:
  // `tally` covers consecutive records from `first_ordinal` on, and may be empty.
  void add_read(std::uint32_t step, std::uint32_t input_index, std::uint64_t first_ordinal, const record::Tally& tally);

  // Returns the reads of the steps below `step_count`. The disks advance unevenly through later steps, whose reads
  // would therefore form hundreds of intervals.
  pb::PresortedScan sum_steps(std::uint32_t step_count) const;

 private:
  struct Step {
    sort::OrdinalSet ordinals;
    std::map<std::uint32_t, record::Tally> input_tallies;
  };

  std::map<std::uint32_t, Step> steps_;
};

}  // namespace pipesort::worker
