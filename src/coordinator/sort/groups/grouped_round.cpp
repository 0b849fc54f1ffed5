#include "coordinator/sort/groups/grouped_round.h"

#include <algorithm>
#include <set>

#include "coordinator/sort/groups/bucket_plan.h"
#include "coordinator/sort/groups/merge_ranges.h"
#include "coordinator/sort/round_planner.h"
#include "coordinator/sort/sort_progress.h"
#include "plan/groups/disk_shares.h"
#include "plan/ranges/range_cuts.h"
#include "plan/space.h"
#include "sort/partition/bucket_list.h"
#include "sort/partition/holder_table.h"
#include "sort/partition/slice_map.h"

namespace pipesort::coordinator {
namespace {

std::vector<pb::MemberCapacity> list_capacities(std::span<const pb::SampleSummary> summaries) {
  std::vector<pb::MemberCapacity> capacities(summaries.size());
  std::ranges::transform(summaries, capacities.begin(), &pb::SampleSummary::capacity);
  return capacities;
}

void remove_scanning_members(pb::RoundPlan& plan) {
  auto& members = *plan.mutable_members();
  members.erase(std::remove_if(members.begin(), members.end(),
                               [](const pb::RoundMember& member) { return !member.has_group_index(); }),
                members.end());
  plan.clear_scan_only_member_indexes();
  plan.clear_files();
  plan.clear_rebuilt_shares();
}

std::set<std::uint32_t> list_file_slices(const pb::RoundSpec& spec, const sort::SliceMap& slices) {
  std::set<std::uint32_t> slice_indexes;
  for (const pb::InputFile& file : spec.input_files()) {
    std::uint64_t remaining_count = file.record_count();
    for (const std::uint64_t first_ordinal : file.stripe_first_ordinals()) {
      const std::uint64_t record_count = std::min(remaining_count, file.stripe_record_count());
      for (std::uint64_t ordinal = first_ordinal; ordinal < first_ordinal + record_count;
           ordinal = slices.get_slice_end(ordinal))
        slice_indexes.insert(slices.find_slice(ordinal));
      remaining_count -= record_count;
    }
  }
  return slice_indexes;
}

}  // namespace

GroupedRound::GroupedRound(const SortParameters& parameters, pb::SortProgress& progress, PieceTable pieces,
                           double split_read_fraction, pb::RoundPlan& plan)
    : parameters_(parameters),
      progress_(progress),
      pieces_(std::move(pieces)),
      split_read_fraction_(split_read_fraction) {
  for (pb::RoundMember& member : *plan.mutable_members()) {
    if (const pb::Holder* holder = find_holder(progress.buckets(), member.worker()))
      member.set_group_index(holder->group_index());
  }
  plan.set_scanned_fraction(pieces_.get_scanned_fraction());
  plan.set_kind(plan.scanned_fraction() > 0 ? pb::distribution_round : pb::merge_round);
  if (plan.kind() == pb::merge_round) remove_scanning_members(plan);
  for (std::uint32_t group_index = 0; std::cmp_less(group_index, progress.buckets().group_sizes_size());
       ++group_index) {
    if (plan.kind() == pb::distribution_round) {
      std::vector<std::uint16_t>& points = holder_points_.emplace_back(pieces_.get_slice_count());
      for (std::uint32_t slice_index = 0, rank = 0; slice_index < points.size(); ++slice_index) {
        if (pieces_.is_missing(group_index, slice_index))
          points[slice_index] = sort::choose_holder_point(rank++, group_index);
      }
    } else if (!pieces_.is_skipped(group_index)) {
      const pb::RoundResult scan = pieces_.get_scan(group_index);
      if (!update_input_tally(std::array{&scan}, parameters, progress))
        throw ProofError("proof failed: the pieces of group {} do not cover each input record once", group_index);
    }
  }
}

void GroupedRound::fill_common_spec(std::size_t min_memory_bytes, pb::RoundSpec& spec) const {
  const pb::BucketPlan& buckets = progress_.buckets();
  const bool is_merge = progress_.round().kind() == pb::merge_round;
  spec.set_kind(progress_.round().kind());
  spec.set_may_reread(true);
  spec.set_page_bytes(
      plan::make_group_round_shape({.record_size = parameters_.shape.record_size}, spec.kind(),
                                   is_merge ? std::ranges::max(buckets.group_sizes()) : buckets.group_sizes_size(),
                                   min_memory_bytes)
          .page_bytes);
  pb::GroupSpec& group = *spec.mutable_group();
  group.set_group_count(buckets.group_sizes_size());
  if (is_merge) {
    spec.clear_input_unit_bytes();
    // The sizes of the buckets are known, so no range can turn out larger than planned.
    spec.set_max_output_record_count(UINT64_MAX);
    return;
  }
  *group.mutable_slices() = buckets.slices();
  group.set_needs_sample(needs_sample());
}

void GroupedRound::fill_member_spec(pb::RoundSpec& spec) const {
  pb::GroupSpec& group = *spec.mutable_group();
  const pb::Holder* holder =
      find_holder(progress_.buckets(), spec.members(static_cast<int>(spec.member_index())).worker());
  group.set_store_id(holder != nullptr ? holder->store_id() : 0);
  *group.mutable_held_round_ids() = (holder != nullptr ? *holder : pb::Holder::default_instance()).round_ids();
  group.clear_slice_indexes();
  group.clear_holder_points();
  if (spec.kind() == pb::merge_round) return;
  for (const std::uint32_t slice_index : list_file_slices(spec, sort::SliceMap(group.slices()))) {
    if (std::ranges::all_of(holder_points_, [&](const auto& points) { return points.at(slice_index) == 0; })) continue;
    group.add_slice_indexes(slice_index);
    for (const std::vector<std::uint16_t>& points : holder_points_) group.add_holder_points(points[slice_index]);
  }
}

double GroupedRound::get_tagged_size() const {
  return static_cast<double>(parameters_.shape.record_size + record::kOrdinalSize);
}

// A member reads in the merge what it has spilled in the distribution.
std::vector<double> GroupedRound::choose_range_sizes(std::span<const pb::SampleSummary> summaries,
                                                     double record_count) const {
  const pb::RoundPlan& round = progress_.round();
  const double max_record_count = plan::kPlannedShareLimit * static_cast<double>(round.max_output_record_count());
  std::vector<plan::MemberDisks> members =
      select_elements(plan::list_member_disks(list_capacities(summaries), record_count * get_tagged_size()),
                      list_receiver_indexes(round));
  const std::vector<double> held_bytes =
      plan::divide_by_disk_time(members, record_count * get_tagged_size(), max_record_count * get_tagged_size());
  for (std::size_t index = 0; index < members.size(); ++index) {
    const double spilled_bytes = std::max(0.0, held_bytes[index] - members[index].free_bytes);
    members[index] = {.disks = {{spilled_bytes, members[index].get_bytes_per_second()}}};
  }
  const double bytes_per_record = get_output_bytes_per_record(parameters_.shape, members.size());
  return plan::divide_by_disk_time(members, record_count * bytes_per_record, max_record_count * bytes_per_record);
}

void GroupedRound::create_buckets(std::span<const pb::SampleSummary> summaries, std::span<const pb::KeyRange> ranges) {
  pb::BucketPlan& buckets = *progress_.mutable_buckets();
  for (pb::BucketRange& range : plan::cut_buckets(summaries, ranges, buckets.step_count())) {
    const pb::RoundMember& member = progress_.round().members(static_cast<int>(range.group_index()));
    range.set_worker(member.worker());
    range.set_group_index(member.group_index());
    *buckets.add_ranges() = std::move(range);
  }
}

void GroupedRound::select_ranges(std::span<const pb::SampleSummary> summaries) {
  capacities_ = list_capacities(summaries);
  if (progress_.round().kind() == pb::merge_round) {
    select_merge_ranges(parameters_, pieces_, capacities_, split_read_fraction_, progress_);
  } else {
    plan_distribution(capacities_);
  }
}

double GroupedRound::estimate_group_bytes(std::uint32_t group_index,
                                          std::span<const pb::KeyRange> unfinished_ranges) const {
  double record_count = 0;
  for (const sort::Bucket& bucket : sort::list_buckets(progress_.buckets().ranges(), group_index)) {
    if (sort::intersect_ranges(bucket.range, unfinished_ranges).empty()) continue;
    const pb::BucketRange& range = progress_.buckets().ranges(static_cast<int>(bucket.range.member_index()));
    record_count += static_cast<double>(range.record_count()) / (range.cuts_size() + 1);
  }
  return record_count * get_tagged_size();
}

void GroupedRound::plan_distribution(std::span<const pb::MemberCapacity> capacities) {
  pb::RoundPlan& round = *progress_.mutable_round();
  const std::vector<pb::KeyRange> unfinished_ranges = find_unfinished_ranges(progress_).ranges;
  const std::vector<pb::KeyRange> ranges = list_group_ranges(progress_.buckets(), unfinished_ranges);
  round.mutable_ranges()->Add(ranges.begin(), ranges.end());
  pb::BucketPlan::Distribution& distribution = *progress_.mutable_buckets()->add_distributions();
  distribution.set_round_id(round.round_id());
  distribution.mutable_ranges()->Add(unfinished_ranges.begin(), unfinished_ranges.end());

  // The weights also decide what each holder reads in the merge, so they follow the rates even in a short round.
  std::vector<plan::MemberDisks> disks = plan::list_member_disks(capacities, parameters_.shape.get_input_bytes());
  // The disks of a far larger range decide the time of the merge, so they should have no buckets to read.
  const auto largest = std::ranges::max_element(progress_.buckets().ranges(), {}, &pb::BucketRange::record_count);
  for (int index = 0; parameters_.shape.largest_range_factor > 0 && index < round.members_size(); ++index) {
    if (round.members(index).worker() != largest->worker()) continue;
    for (plan::DiskLoad& disk : disks[index].disks)
      disk.bytes += static_cast<double>(largest->record_count()) * get_tagged_size() / std::ssize(disks[index].disks);
  }
  round.mutable_holder_bytes()->Resize(round.members_size(), 0);
  for (std::uint32_t group_index = 0; group_index < holder_points_.size(); ++group_index) {
    const std::vector<std::uint32_t> member_indexes = list_group_members(round, group_index);
    if (member_indexes.empty()) continue;
    const std::vector<double> shares = plan::divide_by_disk_time(
        select_elements(disks, member_indexes),
        pieces_.get_missing_fraction(group_index) * estimate_group_bytes(group_index, unfinished_ranges),
        plan::kPlannedShareLimit * static_cast<double>(round.max_output_record_count()) * get_tagged_size());
    for (std::size_t index = 0; index < shares.size(); ++index)
      round.set_holder_bytes(static_cast<int>(member_indexes[index]), static_cast<std::uint64_t>(shares[index]));
  }
}

pb::RoundUpdate make_group_update(const pb::SortProgress& progress, std::optional<std::uint32_t> group_index) {
  const pb::RoundPlan& round = progress.round();
  pb::RoundUpdate update;
  *update.mutable_ranges() = round.ranges();
  *update.mutable_reread() = round.reread();
  *update.mutable_holder_bytes() = round.holder_bytes();
  for (int index = 0; round.kind() == pb::merge_round && index < round.members_size(); ++index) {
    if (round.members(index).group_index() != group_index) update.mutable_reread()->mutable_ranges(index)->clear_keys();
  }
  for (const pb::BucketRange& range : progress.buckets().ranges()) {
    if (round.kind() == pb::distribution_round && range.group_index() == group_index)
      *update.add_bucket_ranges() = range;
  }
  return update;
}

}  // namespace pipesort::coordinator
