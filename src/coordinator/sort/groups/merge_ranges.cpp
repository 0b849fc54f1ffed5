#include "coordinator/sort/groups/merge_ranges.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "coordinator/sort/finished_output.h"
#include "plan/groups/disk_shares.h"
#include "plan/groups/merge_schedule.h"
#include "plan/groups/planned_shares.h"
#include "plan/parity_settings.h"
#include "sort/partition/bucket_list.h"
#include "util/median.h"

namespace pipesort::coordinator {
namespace {

// A shorter delay is not worth further partitions.
constexpr double kMinMovedSeconds = 2;
// What one member that leaves the stored steps adds to the time for reading the buckets: a seek and a page for each
// segment. That is about 1.5% with 64 GB of memory, and 6% with 120 MB; see journal/cost-of-a-loss.md.
constexpr double kSplitReadFraction = 0.03;
// Seeks take the rest of a disk's time.
constexpr double kMaxDiskUtilization = 0.95;

// Returns the unfinished parts of a group's buckets. `member_indexes` are its members.
std::vector<plan::BucketPart> list_bucket_parts(const pb::SortProgress& progress, const UnfinishedRanges& unfinished,
                                                const PieceTable& pieces, std::uint32_t group_index,
                                                std::span<const std::uint32_t> member_indexes, bool keeps_partitions) {
  const pb::RoundPlan& round = progress.round();
  const auto get_name = [&](std::uint32_t index) -> const std::string& {
    return round.members(static_cast<int>(index)).worker();
  };
  std::map<std::string_view, std::uint32_t> indexes_by_name;
  for (const std::uint32_t index : member_indexes) indexes_by_name.emplace(get_name(index), indexes_by_name.size());
  const auto find_member = [&](const std::string& name) {
    const auto entry = indexes_by_name.find(name);
    return entry != indexes_by_name.end() ? std::optional(entry->second) : std::nullopt;
  };
  const auto find_index = [](const auto& ranges, const pb::KeyRange& part) {
    return std::ranges::partition_point(
               ranges, [&](const pb::KeyRange& range) { return !sort::is_below_upper_bound(part.lower(), range); }) -
           ranges.begin();
  };

  std::vector<plan::BucketPart> parts;
  const std::vector<sort::Bucket> buckets = sort::list_buckets(progress.buckets().ranges(), group_index);
  for (std::size_t index = 0; index < buckets.size(); ++index) {
    for (pb::KeyRange& range : sort::intersect_ranges(buckets[index].range, unfinished.ranges)) {
      const auto continuing = unfinished.continuing_workers.find(find_index(unfinished.ranges, range));
      // Empty buckets are divided evenly too.
      plan::BucketPart part{.record_count = static_cast<double>(pieces.get_bucket_record_count(group_index, index) + 1),
                            .stored_step = buckets[index].step};
      if (continuing != unfinished.continuing_workers.end()) part.preferred_index = find_member(continuing->second);
      part.is_continuation = part.preferred_index.has_value();
      if (!part.is_continuation) {
        part.preferred_index =
            find_member(round.prescribed_ranges().empty()
                            ? progress.buckets().ranges(static_cast<int>(range.member_index())).worker()
                            : get_name(round.prescribed_ranges()
                                           .at(static_cast<int>(find_index(round.prescribed_ranges(), range)))
                                           .member_index()));
      }
      // Until the schedule, a part's member_index is the index of its pb::BucketRange.
      const bool is_range_start = parts.empty() || parts.back().range.member_index() != range.member_index();
      part.is_joined = keeps_partitions && !is_range_start;
      part.starts_partition = keeps_partitions && is_range_start;
      part.range = std::move(range);
      parts.push_back(std::move(part));
    }
  }
  return parts;
}

// Returns the number of members that get ranges, which are all of them if all have merged late.
std::size_t move_late_members_last(const pb::SortProgress& progress, std::vector<std::uint32_t>& member_indexes) {
  const auto end = std::stable_partition(member_indexes.begin(), member_indexes.end(), [&](std::uint32_t index) {
    const auto faults = progress.worker_faults().find(progress.round().members(static_cast<int>(index)).worker());
    return faults == progress.worker_faults().end() || !faults->second.has_merged_late();
  });
  return end != member_indexes.begin() ? end - member_indexes.begin() : member_indexes.size();
}

// Returns the relative shares of a group's members in its `parts`. The round takes `min_seconds` anyway.
std::vector<double> choose_merge_shares(std::span<const plan::BucketPart> parts,
                                        std::span<const plan::MemberDisks> member_disks, double bytes_per_record,
                                        double max_record_count, double min_seconds) {
  std::vector<plan::MemberShare> members(member_disks.size());
  double total_bytes = 0;
  for (const plan::BucketPart& part : parts) {
    total_bytes += bytes_per_record * part.record_count;
    if (part.preferred_index) members[*part.preferred_index].planned_bytes += bytes_per_record * part.record_count;
  }
  const std::vector<double> balanced_bytes =
      plan::divide_by_disk_time(member_disks, total_bytes, bytes_per_record * max_record_count);
  std::vector<double> read_seconds;
  std::vector<double> disk_seconds;
  for (std::size_t index = 0; index < members.size(); ++index) {
    members[index].balanced_bytes = balanced_bytes[index];
    members[index].bytes_per_second = member_disks[index].get_bytes_per_second();
    double bytes = balanced_bytes[index];
    for (const plan::DiskLoad& disk : member_disks[index].disks) {
      read_seconds.push_back(disk.bytes / disk.bytes_per_second);
      bytes += disk.bytes;
    }
    disk_seconds.push_back(bytes / members[index].bytes_per_second);
  }
  return plan::keep_planned_shares(
      members,
      {.seconds_per_move = kSplitReadFraction * find_median(std::move(read_seconds)),
       .spare_seconds = std::max(0.0, kMaxDiskUtilization * min_seconds - find_median(std::move(disk_seconds))),
       .free_bytes = total_bytes / static_cast<double>(parts.size())});
}

}  // namespace

void select_merge_ranges(const SortParameters& parameters, const PieceTable& pieces,
                         std::span<const pb::MemberCapacity> capacities, double split_read_fraction,
                         pb::SortProgress& progress) {
  pb::RoundPlan& round = *progress.mutable_round();
  const UnfinishedRanges unfinished = find_unfinished_ranges(progress);
  const bool keeps_partitions = parameters.partition_control.is_active();
  const double bytes_per_record = get_output_bytes_per_record(parameters.shape, capacities.size());
  const std::vector<plan::MemberDisks> disks = plan::list_member_disks(
      capacities,
      bytes_per_record * static_cast<double>(parameters.shape.record_count - count_finished_records(progress)));

  std::vector<std::vector<plan::BucketPart>> parts_by_group;
  std::vector<std::vector<std::uint32_t>> members_by_group;
  std::uint32_t step_count = 1;
  for (std::uint32_t group_index = 0; std::cmp_less(group_index, progress.buckets().group_sizes_size());
       ++group_index) {
    std::vector<std::uint32_t>& all_indexes = members_by_group.emplace_back(list_group_members(round, group_index));
    const auto member_indexes = std::span(all_indexes).first(move_late_members_last(progress, all_indexes));
    std::vector<plan::BucketPart>& parts = parts_by_group.emplace_back(
        list_bucket_parts(progress, unfinished, pieces, group_index, member_indexes, keeps_partitions));
    if (parts.empty()) continue;
    const std::vector<plan::MemberDisks> member_disks = select_elements(disks, member_indexes);
    const std::vector<double> shares =
        choose_merge_shares(parts, member_disks, bytes_per_record, static_cast<double>(round.max_output_record_count()),
                            round.predicted_merge_seconds());
    const double slowest_rate =
        std::ranges::min(member_disks, {}, &plan::MemberDisks::get_bytes_per_second).get_bytes_per_second();
    const double min_excess_count = keeps_partitions ? HUGE_VAL : kMinMovedSeconds * slowest_rate / bytes_per_record;
    step_count = std::max(step_count, plan::schedule_merge(parts, shares, min_excess_count, split_read_fraction));
  }

  pb::RereadPlan& cuts = *round.mutable_reread();
  cuts.set_step_count(step_count - 1);
  cuts.set_step_fraction(1.0 / step_count);
  cuts.set_lead_step_count(1);
  while (cuts.ranges_size() < round.members_size()) cuts.add_ranges();
  std::vector<pb::KeyRange> ranges;
  for (std::uint32_t group_index = 0; group_index < parts_by_group.size(); ++group_index)
    plan::add_merge_ranges(parts_by_group[group_index], members_by_group[group_index], ranges, cuts);
  std::ranges::sort(ranges, {}, [](const pb::KeyRange& range) -> const std::string& { return range.lower(); });
  round.mutable_ranges()->Add(ranges.begin(), ranges.end());
}

std::vector<std::uint32_t> list_group_members(const pb::RoundPlan& plan, std::uint32_t group_index) {
  std::vector<std::uint32_t> indexes;
  for (int index = 0; index < plan.members_size(); ++index) {
    if (plan.members(index).has_group_index() && plan.members(index).group_index() == group_index)
      indexes.push_back(index);
  }
  return indexes;
}

double get_output_bytes_per_record(const plan::SortShape& shape, std::size_t member_count) {
  return shape.record_size *
         (shape.output_replica_count + (shape.has_output_parity ? plan::estimate_parity_fraction(member_count) : 0));
}

}  // namespace pipesort::coordinator
