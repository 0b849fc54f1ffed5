#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "proto/sort_round.pb.h"
#include "util/numeric.h"

namespace pipesort::plan {

// The blocks that each member samples first.
inline constexpr std::uint64_t kFirstStageBlockCount = 64;
// Small inputs get fewer blocks, so that sampling stays cheap beside the scan.
inline constexpr std::uint64_t kMinStratumBytes = 256 * kKiB;

// Returns the number of blocks that each member should sample in a further stage, or 0 if the imbalance that the
// present summaries leave costs less time than more seeks would. `summaries` has one entry per member.
std::uint32_t choose_sample_block_count(std::span<const pb::SampleSummary> summaries, std::size_t record_size);

// Divides `unfinished_ranges` among the members, and returns one range per summary, for RoundUpdate.ranges.
// `choose_sizes` gets the records in these ranges, and returns relative sizes for the members that are not scan-only.
// Without it they are equal.
// A member's range lies inside one unfinished range, and ranges that are not empty ascend with the member index.
// `unfinished_ranges` must not be empty. If there are more unfinished ranges than members, the last ones are left for
// another round. Unless `group_key_size` is zero, sort keys that are equal in so many bytes get one range.
// Throws CorruptionError if a summary is malformed.
std::vector<pb::KeyRange> select_ranges(
    std::span<const pb::SampleSummary> summaries, std::span<const pb::KeyRange> unfinished_ranges,
    const std::function<std::vector<double>(double record_count)>& choose_sizes = {}, std::size_t group_key_size = 0);

// Returns the number of records in each of `ranges`, which ascend unless they are empty, and cover the sample.
std::vector<double> estimate_record_counts(std::span<const pb::SampleSummary> summaries,
                                           std::span<const pb::KeyRange> ranges);

}  // namespace pipesort::plan
