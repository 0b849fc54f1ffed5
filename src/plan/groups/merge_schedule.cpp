#include "plan/groups/merge_schedule.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "util/median.h"

namespace pipesort::plan {
namespace {

// A member keeps its parts unless they exceed its share by this factor, and by more than this many of them.
constexpr double kMaxKeptShareFactor = 1.03;
constexpr double kMaxExcessPartCount = 1.5;
// A member keeps the stored steps of its own parts if it has at most this many steps more or fewer than the others.
// Its memory evens out the difference.
constexpr std::ptrdiff_t kMaxStepDrift = 3;
constexpr int kLevelBisectionCount = 50;

using MemberParts = std::vector<BucketPart*>;

double sum_part_records(const MemberParts& parts) {
  return std::transform_reduce(parts.begin(), parts.end(), 0.0, std::plus(), std::mem_fn(&BucketPart::record_count));
}

// Returns the stored step at which most members go on.
std::uint32_t find_current_step(std::span<const MemberParts> members) {
  std::vector<std::uint32_t> steps;
  for (const MemberParts& parts : members) {
    const auto continued = std::ranges::find_if(parts, &BucketPart::is_continuation);
    if (continued != parts.end()) steps.push_back((*continued)->stored_step);
  }
  return find_median(std::move(steps));
}

// Moves the excess of `parts` to `free_parts`: first those that the others have left behind, and then the last.
void release_excess_parts(MemberParts& parts, double share, std::uint32_t current_step, MemberParts& free_parts) {
  double record_count = sum_part_records(parts);
  const double part_record_count = record_count / static_cast<double>(std::max<std::size_t>(1, parts.size()));
  if (record_count <= std::max(kMaxKeptShareFactor * share, share + kMaxExcessPartCount * part_record_count)) return;
  const auto release = [&](BucketPart* part) {
    if (record_count - part->record_count / 2 <= share) return false;
    record_count -= part->record_count;
    free_parts.push_back(part);
    return true;
  };
  std::erase_if(parts, [&](BucketPart* part) {
    return !part->is_continuation && part->stored_step < current_step && release(part);
  });
  while (!parts.empty() && release(parts.back())) parts.pop_back();
}

// Returns what each member has to get of `record_count` more, so that those that get any end with equal parts of their
// shares.
std::vector<double> find_deficits(std::span<const MemberParts> members, std::span<const double> shares,
                                  double record_count) {
  std::vector<double> loads(members.size());
  std::ranges::transform(members, loads.begin(), sum_part_records);
  std::vector<double> deficits(members.size());
  const auto fill_deficits = [&](double level) {
    for (std::size_t index = 0; index < members.size(); ++index)
      deficits[index] = std::max(0.0, level * shares[index] - loads[index]);
    return std::reduce(deficits.begin(), deficits.end());
  };
  double low_level = 0;
  double high_level = 1;
  for (int count = 0; count < kLevelBisectionCount; ++count) {
    const double level = std::midpoint(low_level, high_level);
    (fill_deficits(level) < record_count ? low_level : high_level) = level;
  }
  fill_deficits(high_level);
  return deficits;
}

// Gives consecutive parts to the member with the largest deficit, so that the output gets few partitions.
void assign_free_parts(const MemberParts& free_parts, std::span<const double> shares, std::span<MemberParts> members) {
  std::vector<double> deficits = find_deficits(members, shares, sum_part_records(free_parts));
  std::optional<std::size_t> index;
  for (BucketPart* part : free_parts) {
    if (!index || (!part->is_joined && deficits[*index] < part->record_count / 2))
      index = std::ranges::max_element(deficits) - deficits.begin();
    deficits[*index] -= part->record_count;
    members[*index].push_back(part);
  }
}

// The longest sequence of a member's parts whose stored steps ascend by one.
struct StoredSequence {
  std::ptrdiff_t first_index = 0;
  std::ptrdiff_t part_count = 0;
  // Of the member's first part, if all of its parts were in the sequence.
  std::ptrdiff_t first_step = 0;
};

StoredSequence find_stored_sequence(const MemberParts& parts) {
  StoredSequence longest;
  for (std::ptrdiff_t first = 0, end = 1; first < std::ssize(parts); first = end++) {
    while (end < std::ssize(parts) && parts[end]->stored_step == parts[end - 1]->stored_step + 1) ++end;
    if (end - first > longest.part_count) longest = {first, end - first, parts[first]->stored_step - first};
  }
  return longest;
}

void spread_over_steps(const MemberParts& parts, std::uint32_t step_count) {
  const double total_count = sum_part_records(parts) + 1;
  double record_count = 0;
  for (BucketPart* part : parts) {
    part->step = static_cast<std::uint32_t>((record_count + part->record_count / 2) / total_count * step_count);
    record_count += part->record_count;
  }
}

std::uint32_t choose_steps(std::span<const MemberParts> members) {
  std::vector<StoredSequence> sequences;
  std::vector<std::ptrdiff_t> first_steps;
  std::vector<std::ptrdiff_t> end_steps;
  for (const MemberParts& parts : members) {
    sequences.push_back(find_stored_sequence(parts));
    if (parts.empty()) continue;
    first_steps.push_back(sequences.back().first_step);
    end_steps.push_back(sequences.back().first_step + std::ssize(parts));
  }
  const std::ptrdiff_t typical_first_step = find_median(first_steps);
  const std::ptrdiff_t typical_end_step = std::max(typical_first_step + 1, find_median(end_steps));
  const auto is_aligned = [&](std::size_t index) {
    const std::ptrdiff_t first_step = sequences[index].first_step;
    return !members[index].empty() && std::abs(first_step - typical_first_step) <= kMaxStepDrift &&
           std::abs(first_step + std::ssize(members[index]) - typical_end_step) <= kMaxStepDrift;
  };
  std::ptrdiff_t first_step = typical_first_step;
  std::ptrdiff_t end_step = typical_end_step;
  std::size_t aligned_count = 0;
  for (std::size_t index = 0; index < members.size(); ++index) {
    if (!is_aligned(index)) continue;
    ++aligned_count;
    first_step = std::min(first_step, sequences[index].first_step);
    end_step = std::max(end_step, sequences[index].first_step + std::ssize(members[index]));
  }
  const bool keeps_stored_steps =
      2 * aligned_count >= first_steps.size() && end_step - first_step <= kMaxBucketStepCount + 2 * kMaxStepDrift;
  const auto part_count = static_cast<std::ptrdiff_t>(std::ranges::max(members, {}, &MemberParts::size).size());
  const auto step_count = static_cast<std::uint32_t>(
      keeps_stored_steps ? end_step - first_step : std::clamp<std::ptrdiff_t>(part_count, 1, kMaxBucketStepCount));
  for (std::size_t index = 0; index < members.size(); ++index) {
    if (!keeps_stored_steps || !is_aligned(index)) {
      spread_over_steps(members[index], step_count);
      continue;
    }
    for (std::ptrdiff_t step = sequences[index].first_step - first_step; BucketPart * part : members[index])
      part->step = step++;
  }
  return step_count;
}

}  // namespace

std::uint32_t schedule_merge(std::span<BucketPart> parts, std::span<const double> relative_shares,
                             double min_excess_count) {
  std::vector<MemberParts> members(relative_shares.size());
  MemberParts free_parts;
  double record_count = 0;
  for (BucketPart& part : parts) {
    (part.preferred_index ? members.at(*part.preferred_index) : free_parts).push_back(&part);
    record_count += part.record_count;
  }
  std::vector<double> shares(relative_shares.begin(), relative_shares.end());
  const double share_sum = std::reduce(shares.begin(), shares.end());
  for (double& share : shares)
    share = share_sum > 0 ? share * record_count / share_sum : record_count / static_cast<double>(shares.size());

  const std::uint32_t current_step = find_current_step(members);
  for (std::size_t index = 0; index < members.size(); ++index) {
    if (sum_part_records(members[index]) >= shares[index] + min_excess_count)
      release_excess_parts(members[index], shares[index], current_step, free_parts);
  }
  std::ranges::sort(free_parts);
  assign_free_parts(free_parts, shares, members);
  for (std::uint32_t index = 0; index < members.size(); ++index) {
    std::ranges::sort(members[index]);
    for (BucketPart* part : members[index]) part->range.set_member_index(index);
  }
  return choose_steps(members);
}

void add_merge_ranges(std::span<const BucketPart> parts, std::span<const std::uint32_t> member_indexes,
                      std::vector<pb::KeyRange>& ranges, pb::RereadPlan& plan) {
  // By index in the group: the cut above all of its parts so far.
  std::vector<std::string> last_cuts(member_indexes.size());
  for (const BucketPart* previous = nullptr; const BucketPart& part : parts) {
    const std::uint32_t member_index = member_indexes[part.range.member_index()];
    if (previous != nullptr && !part.starts_partition && ranges.back().member_index() == member_index &&
        previous->range.upper() == part.range.lower()) {
      ranges.back().set_upper(part.range.upper());
    } else {
      ranges.emplace_back(part.range).set_member_index(member_index);
    }
    previous = &part;
    pb::RangeCuts& cuts = *plan.mutable_ranges(static_cast<int>(member_index));
    while (std::cmp_less(cuts.keys_size(), part.step)) cuts.add_keys(part.range.lower());
    cuts.set_record_count(cuts.record_count() + static_cast<std::uint64_t>(part.record_count));
    // No cut lies above the highest keys, so they wait for the last step.
    last_cuts[part.range.member_index()] = part.range.upper().empty() ? part.range.lower() : part.range.upper();
  }
  for (std::size_t index = 0; index < member_indexes.size(); ++index) {
    pb::RangeCuts& cuts = *plan.mutable_ranges(static_cast<int>(member_indexes[index]));
    while (std::cmp_less(cuts.keys_size(), plan.step_count())) cuts.add_keys(last_cuts[index]);
    cuts.set_presorted_record_count(cuts.record_count());
  }
}

}  // namespace pipesort::plan
