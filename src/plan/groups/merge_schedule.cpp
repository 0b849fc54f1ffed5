#include "plan/groups/merge_schedule.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "util/median.h"

namespace pipesort::plan {
namespace {

// A member keeps its parts unless they exceed its share by this factor, and by more than this many of them.
constexpr double kMaxKeptShareFactor = 1.03;
constexpr double kMaxExcessPartCount = 1.5;
// A member gets its parts in consecutive steps if it has at most this many more or fewer than the others. A round has
// at most this many steps more than those members need.
constexpr std::ptrdiff_t kMaxStepDrift = 3;
// The part of the disks' time that reads buckets.
constexpr double kReadTimeFraction = 0.45;
// What a further step adds, as a part of one step. Only some members are active in it.
constexpr double kDriftTimeFraction = 0.3;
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

// Returns consecutive parts for each member, so that the output gets few partitions. The largest deficit goes first.
std::vector<MemberParts> divide_by_deficits(const MemberParts& free_parts, std::vector<double> deficits) {
  std::vector<MemberParts> added_parts(deficits.size());
  std::optional<std::size_t> index;
  for (BucketPart* part : free_parts) {
    if (!index || (!part->is_joined && deficits[*index] < part->record_count / 2))
      index = std::ranges::max_element(deficits) - deficits.begin();
    deficits[*index] -= part->record_count;
    added_parts[*index].push_back(part);
  }
  return added_parts;
}

// The members get their amounts in the order of their own keys. Neighbors then both merge them before their own parts,
// or both after those, and can stay in one cohort.
void assign_free_parts(const MemberParts& free_parts, std::span<const double> shares, std::span<MemberParts> members) {
  const std::vector<MemberParts> added_parts =
      divide_by_deficits(free_parts, find_deficits(members, shares, sum_part_records(free_parts)));
  std::vector<std::size_t> indexes(members.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(
      indexes, {}, [&](std::size_t index) { return members[index].empty() ? nullptr : members[index].front(); });
  const bool has_joined_parts = std::ranges::any_of(free_parts, &BucketPart::is_joined);
  auto next = free_parts.begin();
  for (double deficit = 0; const std::size_t index : indexes) {
    if (has_joined_parts) {
      std::ranges::copy(added_parts[index], std::back_inserter(members[index]));
    } else if (!added_parts[index].empty()) {
      deficit += sum_part_records(added_parts[index]);
      for (; next != free_parts.end() && deficit >= (*next)->record_count / 2; ++next) {
        deficit -= (*next)->record_count;
        members[index].push_back(*next);
      }
    }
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

// A member that gets one part in each of consecutive steps.
struct SteadyMember {
  const MemberParts* parts = nullptr;
  // As in StoredSequence.
  std::ptrdiff_t stored_first_step = 0;
  // In the round.
  std::ptrdiff_t first_step = 0;
};

// A segment has the buckets of one stored step in the order of their keys. So neighbors in that order whose steps have
// the same offset from the stored ones, a cohort, share one read of it. Sets the first steps of `members`, which are in
// that order, for the fewest cohorts that end within `step_count`, and returns their number.
std::size_t form_cohorts(std::span<SteadyMember> members, std::ptrdiff_t step_count) {
  std::size_t cohort_count = 0;
  for (auto first = members.begin(), end = first; first != members.end(); first = end, ++cohort_count) {
    std::ptrdiff_t min_offset = PTRDIFF_MIN;
    std::ptrdiff_t max_offset = PTRDIFF_MAX;
    for (; end != members.end(); ++end) {
      const std::ptrdiff_t low = std::max(min_offset, -end->stored_first_step);
      const std::ptrdiff_t high = std::min(max_offset, step_count - std::ssize(*end->parts) - end->stored_first_step);
      if (low > high) break;
      min_offset = low;
      max_offset = high;
    }
    for (SteadyMember& member : std::span(first, end)) member.first_step = member.stored_first_step + min_offset;
  }
  return cohort_count;
}

// Returns the number of steps with which the drift of the members and the reads of their cohorts cost the least.
std::ptrdiff_t choose_step_count(std::span<SteadyMember> members, double split_read_fraction) {
  std::ptrdiff_t min_count = 1;
  for (const SteadyMember& member : members) min_count = std::max(min_count, std::ssize(*member.parts));
  const auto get_cost = [&](std::ptrdiff_t count) {
    return kReadTimeFraction * split_read_fraction * static_cast<double>(min_count * form_cohorts(members, count)) +
           kDriftTimeFraction * static_cast<double>(count);
  };
  std::ptrdiff_t best_count = min_count;
  for (std::ptrdiff_t count = min_count + 1; count <= min_count + kMaxStepDrift; ++count) {
    if (get_cost(count) < get_cost(best_count)) best_count = count;
  }
  return best_count;
}

std::uint32_t choose_steps(std::span<const MemberParts> members, double split_read_fraction) {
  std::vector<std::ptrdiff_t> part_counts;
  for (const MemberParts& parts : members) {
    if (!parts.empty()) part_counts.push_back(std::ssize(parts));
  }
  const std::ptrdiff_t typical_count = find_median(std::move(part_counts));
  // By the first part of their stored sequence.
  std::map<const BucketPart*, SteadyMember> members_by_key;
  std::vector<const MemberParts*> other_members;
  for (const MemberParts& parts : members) {
    if (parts.empty() || std::abs(std::ssize(parts) - typical_count) > kMaxStepDrift ||
        parts.size() > kMaxBucketStepCount + kMaxStepDrift) {
      other_members.push_back(&parts);
    } else {
      const StoredSequence sequence = find_stored_sequence(parts);
      members_by_key[parts[sequence.first_index]] = {&parts, sequence.first_step};
    }
  }
  std::vector<SteadyMember> steady_members;
  steady_members.reserve(members_by_key.size());
  for (const auto& [part, member] : members_by_key) steady_members.push_back(member);
  const std::ptrdiff_t step_count = steady_members.empty()
                                        ? std::clamp<std::ptrdiff_t>(typical_count, 1, kMaxBucketStepCount)
                                        : choose_step_count(steady_members, split_read_fraction);
  form_cohorts(steady_members, step_count);
  for (const SteadyMember& member : steady_members) {
    for (std::ptrdiff_t step = member.first_step; BucketPart * part : *member.parts) part->step = step++;
  }
  for (const MemberParts* parts : other_members) spread_over_steps(*parts, step_count);
  return step_count;
}

}  // namespace

std::uint32_t schedule_merge(std::span<BucketPart> parts, std::span<const double> relative_shares,
                             double min_excess_count, double split_read_fraction) {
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
  return choose_steps(members, split_read_fraction);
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
