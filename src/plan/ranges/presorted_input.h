#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "proto/sort_round.pb.h"

// Sizes for inputs that are sorted already, whose chunks are read once, just before the merges need them. See
// journal/merging.md.
namespace pipesort::plan {

// A smaller part of all records is not worth the seeks of its probes.
inline constexpr double kMinPresortedFraction = 1.0 / 64;

// Returns the number of keys that a member reads from its `bytes` of one of `input_count` presorted inputs.
std::uint64_t choose_probe_count(double bytes, std::size_t input_count);

// The steps that a receiver holds ahead of its merge. The fields are those of pb::RereadPlan.
struct MergeWindow {
  double step_fraction = 0;
  std::uint32_t lead_step_count = 0;

  // Returns the part of a range that the window takes in memory, besides step 0 of the unsorted inputs.
  double get_range_fraction(double presorted_fraction) const;
};

// Memory holds `retained_fraction` of a range.
MergeWindow choose_merge_window(double presorted_fraction, double retained_fraction);

// Returns `summaries` with weights that stand for the receivers' disk time, and have the same sum. A range of unsorted
// records alone is then smaller than the mean, and one of presorted records at most `max_size_factor` times as large.
std::vector<pb::SampleSummary> weigh_by_disk_time(std::span<const pb::SampleSummary> summaries,
                                                  double presorted_fraction, double max_size_factor);

// Returns the number of steps after whose last cut at most one step of a range remains.
std::uint32_t count_merge_steps(double step_fraction);

}  // namespace pipesort::plan
