#include "coordinator/sort/control/round_spec.h"

#include <algorithm>

#include "coordinator/health/slow_parts.h"
#include "coordinator/sort/finished_output.h"
#include "coordinator/sort/round_planner.h"
#include "plan/pipeline_settings.h"

namespace pipesort::coordinator {
namespace {

// A shared import has a replica on every worker.
constexpr int kMaxOtherReplicaCount = 3;

std::uint64_t find_min_memory_bytes(const pb::RoundPlan& plan, const WorkerMap& workers) {
  std::uint64_t bytes = UINT64_MAX;
  for (const pb::RoundMember& member : plan.members()) {
    bytes = std::min(bytes, workers.at(member.worker()).hardware.memory_bytes());
  }
  return bytes;
}

double estimate_range_fraction(const SortParameters& parameters, const pb::SortProgress& progress) {
  // A member may get a whole lost partition, and otherwise gets a piece of one besides the rest of its own range.
  constexpr double kPieceFraction = 0.03;
  const auto finished_count = static_cast<double>(count_finished_records(progress));
  if (finished_count == 0 || parameters.partition_control.is_active()) return 1;
  return std::min(1.0, 1 - finished_count / static_cast<double>(parameters.shape.record_count) + kPieceFraction);
}

}  // namespace

pb::RoundSpec make_round_spec(ResumableJobContext& context, const SortParameters& parameters,
                              const pb::SortProgress& progress, const SortAdmission& admission,
                              const GroupedRound* groups) {
  const pb::RoundPlan& plan = progress.round();
  pb::RoundSpec spec;
  spec.set_round_id(plan.round_id());
  spec.set_output_dataset_id(context.get_output_dataset_id());
  spec.set_record_size(parameters.shape.get_input_record_size());
  if (parameters.filter) *spec.mutable_filter() = *parameters.filter;
  *spec.mutable_key() = parameters.key;
  spec.set_unique(parameters.unique);
  spec.set_compresses_output(parameters.shape.compresses_output);
  spec.set_compression_ratio(parameters.shape.input_compression_ratio);
  spec.set_input_record_count(parameters.shape.get_input_record_count());
  *spec.mutable_members() = plan.members();
  spec.set_uplink_share_bytes_per_second(find_uplink_limit(list_member_workers(plan, context.get_workers())));
  spec.set_input_unit_bytes(parameters.shape.input_unit_bytes);
  spec.set_has_rebuilt_input(!plan.rebuilt_shares().empty());
  spec.set_page_bytes(plan::choose_page_bytes({.record_size = parameters.shape.record_size,
                                               .member_count = static_cast<std::size_t>(plan.members_size()),
                                               .reserve_bytes = context.get_budget().reserve_bytes()},
                                              find_min_memory_bytes(plan, context.get_workers())));
  spec.set_range_fraction(estimate_range_fraction(parameters, progress) * parameters.shape.get_kept_fraction());
  spec.set_max_output_record_count(admission.max_output_record_count);
  spec.set_may_reread(admission.model.prediction.exchange_route() == pb::ExchangeRoute::deferred);
  if (groups == nullptr) *spec.mutable_tallied_ordinal_bounds() = progress.presorted_scan().ordinal_bounds();
  for (const SortInput& input : parameters.inputs) {
    pb::InputDataset& dataset = *spec.add_inputs();
    dataset.set_dataset_id(input.manifest->header().dataset_id());
    dataset.set_is_presorted(input.is_presorted && (spec.may_reread() || !spec.tallied_ordinal_bounds().empty()));
    if (!input.manifest->parity_groups().empty())
      dataset.set_unit_record_count(input.manifest->header().parity_unit_record_count());
  }
  if (groups != nullptr) groups->fill_common_spec(find_min_memory_bytes(plan, context.get_workers()), spec);
  if (spec.kind() == pb::merge_round && spec.has_filter())
    spec.mutable_filter()->mutable_definition()->mutable_options()->clear_omitted_keys();
  return spec;
}

pb::InputFile make_input_file(const SortFile& ordinals, const pb::FilePlan& plan, const RoundMembers& members) {
  pb::InputFile file;
  file.set_file_id(ordinals.file->id());
  file.set_input_index(ordinals.input_index);
  file.set_record_count(ordinals.file->record_count());
  if (ordinals.file->has_frames()) *file.mutable_frames() = ordinals.file->frames();
  *file.mutable_replica() = get_replica_on(*ordinals.file, members.get_name(plan.owner_index()));
  file.set_stripe_record_count(ordinals.stripe_record_count);
  file.mutable_stripe_first_ordinals()->Add(ordinals.stripe_first_ordinals.begin(),
                                            ordinals.stripe_first_ordinals.end());
  const int holder_count = plan.holder_indexes_size();
  for (int offset = 0; offset < holder_count && file.other_replicas_size() < kMaxOtherReplicaCount; ++offset) {
    const std::uint32_t index = plan.holder_indexes(static_cast<int>((file.file_id() / 2 + offset) % holder_count));
    if (index != plan.owner_index())
      *file.add_other_replicas() = get_replica_on(*ordinals.file, members.get_name(index));
  }
  return file;
}

}  // namespace pipesort::coordinator
