#include "coordinator/sort/rebuilt_input.h"

#include <algorithm>
#include <set>
#include <utility>

#include "coordinator/protection/parity_tasks.h"
#include "coordinator/protection/rebuild_reads.h"
#include "storage/parity/ring_assignment.h"
#include "util/interleave.h"

namespace pipesort::coordinator {
namespace {

std::uint64_t get_unit_record_count(const SortParameters& parameters, const SortFile& file) {
  return parameters.inputs[file.input_index].manifest->header().parity_unit_record_count();
}

// Shares are made of whole stripes, or of whole units if the file is one stripe.
std::uint64_t get_granularity(const SortParameters& parameters, const SortFile& file) {
  return file.stripe_first_ordinals.size() > 1 ? file.stripe_record_count : get_unit_record_count(parameters, file);
}

// Returns an empty share for each disk of each member that is not slow. A member without a disk gets one too.
//
// Consecutive shares have the same sources, so the racks alternate. A source that sent all its columns to one rack
// would fill that path, and its pages for that rack would then delay those for all others.
std::vector<pb::RebuiltShare> list_rebuilders(const WorkerMap& workers, const pb::RoundPlan& plan) {
  const auto get_worker = [&](std::uint32_t index) -> const WorkerInfo& {
    return workers.at(plan.members(static_cast<int>(index)).worker());
  };
  IndexesByName members_by_rack;
  for (std::uint32_t index = 0; std::cmp_less(index, plan.members_size()); ++index)
    members_by_rack[get_worker(index).rack].push_back(index);
  std::vector<pb::RebuiltShare> rebuilders;
  for (const std::uint32_t index : interleave_groups(members_by_rack)) {
    std::vector<std::uint32_t> disk_indexes = get_worker(index).list_writable_disks({});
    if (disk_indexes.empty()) disk_indexes.push_back(0);
    for (const std::uint32_t disk_index : disk_indexes) {
      pb::RebuiltShare& rebuilder = rebuilders.emplace_back();
      rebuilder.set_member_index(index);
      rebuilder.set_disk_index(disk_index);
    }
  }
  const auto is_slow_member = [&](const pb::RebuiltShare& share) {
    return get_worker(share.member_index()).slowness.has_value();
  };
  if (!std::ranges::all_of(rebuilders, is_slow_member)) std::erase_if(rebuilders, is_slow_member);
  return rebuilders;
}

}  // namespace

pb::RebuiltShare make_whole_share(const SortParameters& parameters, std::size_t file_index) {
  pb::RebuiltShare share;
  share.set_file_index(file_index);
  share.set_record_count(parameters.files[file_index].file->record_count());
  return share;
}

// A member gets consecutive records, which need the groups and the workers of only one ring.
void assign_rebuilders(const SortParameters& parameters, const WorkerMap& workers,
                       std::span<const pb::RebuiltShare> shares, pb::RoundPlan& plan) {
  if (shares.empty()) return;
  const std::vector<pb::RebuiltShare> rebuilders = list_rebuilders(workers, plan);
  std::uint64_t total_count = 0;
  for (const pb::RebuiltShare& share : shares) total_count += share.record_count();
  const std::uint64_t count_per_rebuilder = divide_rounding_up(total_count, rebuilders.size());
  std::uint64_t assigned_count = 0;
  for (const pb::RebuiltShare& share : shares) {
    const std::uint64_t granularity = get_granularity(parameters, parameters.files[share.file_index()]);
    for (std::uint64_t offset = 0; offset < share.record_count();) {
      pb::RebuiltShare& part = *plan.add_rebuilt_shares() = rebuilders[assigned_count / count_per_rebuilder];
      part.set_file_index(share.file_index());
      part.set_first_record(share.first_record() + offset);
      part.set_record_count(
          std::min(share.record_count() - offset,
                   round_up(count_per_rebuilder - assigned_count % count_per_rebuilder, granularity)));
      offset += part.record_count();
      assigned_count += part.record_count();
    }
  }
}

std::vector<pb::RebuiltShare> list_member_shares(const pb::RoundPlan& plan, std::uint32_t member_index) {
  std::vector<pb::RebuiltShare> shares;
  std::ranges::copy_if(plan.rebuilt_shares(), std::back_inserter(shares),
                       [&](const pb::RebuiltShare& share) { return share.member_index() == member_index; });
  return shares;
}

pb::InputFile make_share_file(const SortParameters& parameters, const pb::RebuiltShare& share) {
  const SortFile& entry = parameters.files[share.file_index()];
  pb::InputFile file;
  file.set_file_id(entry.file->id());
  file.set_input_index(entry.input_index);
  file.mutable_replica()->set_disk_index(share.disk_index());
  file.set_first_rebuilt_record(share.first_record());
  file.set_record_count(share.record_count());
  if (entry.stripe_first_ordinals.size() > 1) {
    const auto ordinals = std::span(entry.stripe_first_ordinals)
                              .subspan(share.first_record() / entry.stripe_record_count,
                                       divide_rounding_up(share.record_count(), entry.stripe_record_count));
    file.set_stripe_record_count(entry.stripe_record_count);
    file.mutable_stripe_first_ordinals()->Add(ordinals.begin(), ordinals.end());
  } else {
    file.set_stripe_record_count(share.record_count());
    file.add_stripe_first_ordinals(entry.stripe_first_ordinals.front() + share.first_record());
  }
  return file;
}

ShareReads plan_share_reads(const SortParameters& parameters, const pb::RoundPlan& plan, const WorkerMap& workers) {
  std::set<std::uint32_t> file_indexes;
  for (const pb::RebuiltShare& share : plan.rebuilt_shares()) file_indexes.insert(share.file_index());
  RebuildReads reads(workers);
  for (const std::uint32_t file_index : file_indexes) {
    const SortFile& file = parameters.files[file_index];
    const SortInput& input = parameters.inputs[file.input_index];
    reads.add_lost_file(*input.parity_index, file.file->id(),
                        /*is_data_scanned=*/!input.is_presorted && !file.file->has_frames());
  }
  ShareReads share_reads{reads.choose_skipped_columns(), reads.get_source_file_ids()};
  // The served bytes of a compressed file are not whole frames, so its owner cannot scan them.
  for (const SortFile& file : parameters.files) {
    if (file.file->has_frames()) share_reads.source_file_ids.erase(file.file->id());
  }
  return share_reads;
}

pb::RebuildSources make_rebuild_sources(const SortParameters& parameters, const WorkerMap& workers,
                                        std::span<const pb::RebuiltShare> shares,
                                        const storage::SkippedColumns& skipped_columns) {
  pb::RebuildSources sources;
  std::map<std::uint32_t, std::vector<storage::UnitRange>> ranges_by_input;
  for (const pb::RebuiltShare& share : shares) {
    const SortFile& file = parameters.files[share.file_index()];
    const std::uint64_t unit_record_count = get_unit_record_count(parameters, file);
    storage::UnitRange& units =
        ranges_by_input[file.input_index].emplace_back(storage::UnitRange{file.file->id(), 0, UINT64_MAX});
    // Only the frame index of a compressed file says which units have the records.
    if (!file.file->has_frames()) {
      units.first_index = share.first_record() / unit_record_count;
      units.end_index = divide_rounding_up(share.first_record() + share.record_count(), unit_record_count);
    }
    const auto entry = skipped_columns.find(file.file->id());
    if (entry != skipped_columns.end()) sources.mutable_skipped_columns()->insert(*entry);
  }
  for (const auto& [input_index, ranges] : ranges_by_input) {
    pb::Manifest& manifest = (*sources.mutable_manifests())[input_index];
    manifest = parameters.inputs[input_index].parity_index->extract_unit_sources(ranges);
    add_source_addresses(*sources.mutable_addresses(), workers, manifest);
  }
  return sources;
}

}  // namespace pipesort::coordinator
