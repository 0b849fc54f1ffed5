#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "proto/sort_round.pb.h"
#include "util/numeric.h"

namespace pipesort::plan {

// The blocks that each member samples first.
inline constexpr std::uint64_t kFirstStageBlockCount = 64;
// Small inputs get fewer blocks, so that sampling stays cheap beside the scan.
inline constexpr std::uint64_t kMinStratumBytes = 256 * kKiB;
inline constexpr std::size_t kMaxSampleBlockBytes = 256 * kKiB;

// Returns the number of keys that a member should sample from its `record_count` records.
std::size_t choose_sample_key_count(std::uint64_t record_count);

// Returns the number of blocks that each member should sample in a further stage, or 0 if the imbalance that the
// present summaries leave costs less time than more seeks would. `summaries` has one entry per member.
std::uint32_t choose_sample_block_count(std::span<const pb::SampleSummary> summaries, std::size_t record_size);

struct RangeConstraints {
  // Gets the records in all unfinished ranges, and returns relative sizes for the members that are not scan-only.
  // Without it they are equal.
  std::function<std::vector<double>(double record_count)> choose_sizes;
  // Unless zero, sort keys that are equal in so many bytes get one range, and no continuation is divided.
  std::size_t group_key_size = 0;
  // By index of an unfinished range: the member whose partition it continues. That member keeps the range, or its
  // start if it is far larger than the member's share.
  std::map<std::size_t, std::uint32_t> continuing_member_indexes;
  // The other records go to as few members as get about this many each, unless that needs more than there are.
  double piece_record_count = 0;
};

// Divides the ascending `unfinished_ranges` among the members, which have one summary each, and returns
// RoundUpdate.ranges. A member may get any number of them. Throws CorruptionError if a summary is malformed.
std::vector<pb::KeyRange> select_ranges(std::span<const pb::SampleSummary> summaries,
                                        std::span<const pb::KeyRange> unfinished_ranges,
                                        const RangeConstraints& constraints = {});

// Returns the number of records in each of `ranges`, which ascend unless they are empty, and cover the sample.
std::vector<double> estimate_record_counts(std::span<const pb::SampleSummary> summaries,
                                           std::span<const pb::KeyRange> ranges);

// Returns the sums of those for each of `member_count` members.
std::vector<double> estimate_member_record_counts(std::span<const pb::SampleSummary> summaries,
                                                  std::span<const pb::KeyRange> ranges, std::size_t member_count);

}  // namespace pipesort::plan
