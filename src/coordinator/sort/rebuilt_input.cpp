#include "coordinator/sort/rebuilt_input.h"

#include <algorithm>

#include "coordinator/jobs/parity_tasks.h"

namespace pipesort::coordinator {
namespace {

// Shares are made of whole stripes, or of whole units if the file is one stripe.
std::uint64_t get_granularity(const SortParameters& parameters, const SortFile& entry) {
  return entry.stripe_first_ordinals.size() > 1
             ? entry.stripe_record_count
             : parameters.inputs[entry.input_index].manifest->header().parity_unit_record_count();
}

pb::InputFile make_share(const SortParameters& parameters, const SortFile& entry, int share_index, int share_count) {
  const std::uint64_t granularity = get_granularity(parameters, entry);
  const std::uint64_t block_count = divide_rounding_up(entry.file->record_count(), granularity);
  const std::uint64_t first_block = block_count * share_index / share_count;
  const std::uint64_t end_block = block_count * (share_index + 1) / share_count;
  pb::InputFile file;
  file.set_file_id(entry.file->id());
  file.set_input_index(entry.input_index);
  file.set_first_rebuilt_record(first_block * granularity);
  file.set_record_count(std::min(end_block * granularity, entry.file->record_count()) - file.first_rebuilt_record());
  if (entry.stripe_first_ordinals.size() > 1) {
    const auto ordinals = std::span(entry.stripe_first_ordinals).subspan(first_block, end_block - first_block);
    file.set_stripe_record_count(entry.stripe_record_count);
    file.mutable_stripe_first_ordinals()->Add(ordinals.begin(), ordinals.end());
  } else {
    file.set_stripe_record_count(file.record_count());
    file.add_stripe_first_ordinals(entry.stripe_first_ordinals.front() + file.first_rebuilt_record());
  }
  return file;
}

}  // namespace

void assign_rebuilders(const SortParameters& parameters, pb::RoundPlan& plan) {
  const auto member_count = static_cast<std::uint64_t>(plan.members_size());
  std::uint64_t next_index = 0;
  for (int index = 0; index < plan.files_size(); ++index) {
    if (!plan.files(index).holder_indexes().empty()) continue;
    const SortFile& entry = parameters.files[index];
    const std::uint64_t block_count =
        divide_rounding_up(entry.file->record_count(), get_granularity(parameters, entry));
    for (std::uint64_t count = std::min({block_count, member_count, kMaxRebuildShareCount}); count > 0; --count) {
      plan.mutable_files(index)->add_rebuilder_indexes(next_index++ % member_count);
    }
    // Otherwise the same members would get the larger shares of all files.
    next_index += member_count <= kMaxRebuildShareCount && block_count >= member_count ? 1 : 0;
  }
}

std::vector<std::vector<RebuiltShare>> list_rebuilt_shares(const pb::RoundPlan& plan) {
  std::vector<std::vector<RebuiltShare>> shares(plan.members_size());
  for (int file_index = 0; file_index < plan.files_size(); ++file_index) {
    const auto& member_indexes = plan.files(file_index).rebuilder_indexes();
    for (int index = 0; index < member_indexes.size(); ++index)
      shares.at(member_indexes[index]).push_back({file_index, index});
  }
  return shares;
}

void add_rebuilt_shares(const SortParameters& parameters, const pb::RoundPlan& plan, const WorkerMap& workers,
                        std::span<const RebuiltShare> shares, pb::RoundSpec& spec) {
  for (pb::InputDataset& input : *spec.mutable_inputs()) input.clear_parity_sources();
  spec.clear_source_addresses();
  if (shares.empty()) return;
  const WorkerInfo& worker = workers.at(plan.members(static_cast<int>(spec.member_index())).worker());
  const std::vector<std::uint32_t> disk_indexes = worker.list_writable_disks({});
  std::map<std::uint32_t, std::vector<std::uint64_t>> file_ids_by_input;
  std::size_t share_count = 0;
  for (const auto& [file_index, share_index] : shares) {
    pb::InputFile& file = *spec.add_input_files() = make_share(parameters, parameters.files[file_index], share_index,
                                                               plan.files(file_index).rebuilder_indexes_size());
    file.set_owner_index(spec.member_index());
    if (!disk_indexes.empty())
      file.mutable_replica()->set_disk_index(disk_indexes[share_count++ % disk_indexes.size()]);
    file_ids_by_input[file.input_index()].push_back(file.file_id());
  }
  for (const auto& [input_index, file_ids] : file_ids_by_input) {
    pb::Manifest& sources = *spec.mutable_inputs(static_cast<int>(input_index))->mutable_parity_sources();
    sources = parameters.inputs[input_index].parity_index->extract_sources(file_ids);
    add_source_addresses(*spec.mutable_source_addresses(), workers, sources);
  }
}

}  // namespace pipesort::coordinator
