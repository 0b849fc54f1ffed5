#include "coordinator/sort/control/round_parity.h"

#include "coordinator/protection/encoding_tasks.h"
#include "coordinator/sort/sort_progress.h"
#include "plan/parity_settings.h"

namespace pipesort::coordinator {

RoundParity::RoundParity(JobContext& context, pb::SortProgress& progress, const RoundMembers& members,
                         std::function<void()> on_change)
    : context_(context), progress_(progress), members_(members), on_change_(std::move(on_change)), tasks_(context) {}

void RoundParity::plan_parity(const plan::SortShape& shape, pb::RoundSpec& spec) {
  if (!shape.has_output_parity) return;
  const std::vector<std::uint32_t> member_indexes = list_receiver_indexes(progress_.round());
  std::vector<ParityNode> nodes;
  std::vector<pb::NodeHardware> hardware;
  for (const std::uint32_t index : member_indexes) {
    const pb::RoundMember& member = spec.members(static_cast<int>(index));
    nodes.push_back({&context_.get_workers().at(member.worker()), list_output_disks(member, context_.get_workers())});
    hardware.push_back(nodes.back().worker->hardware);
  }
  if (progress_.parity_unit_record_count() == 0) {
    progress_.set_parity_unit_record_count(
        plan::choose_parity_unit_record_count(hardware, shape.record_count, shape.record_size));
  }
  if (spec.kind() == pb::distribution_round) return;
  const bool is_rack_local = progress_.round().is_rack_local();
  if (is_rack_local) context_.add_event("parity_inside_racks", "the uplinks would delay the sort");
  pb::ParityPlan& plan = *spec.mutable_parity() =
      make_parity_plan(nodes, plan::get_rack_policy(is_rack_local, shape.keeps_rack_protection));
  for (int index = 0; index < plan.members_size(); ++index) {
    plan.mutable_members(index)->set_round_member_index(member_indexes[index]);
  }
  plan.set_encoding_id(spec.round_id());
  plan.set_dataset_id(spec.output_dataset_id());
  plan.set_record_size(shape.record_size);
  plan.set_unit_record_count(progress_.parity_unit_record_count());
  const std::uint64_t finished_count = std::min(shape.record_count, count_finished_records(progress_));
  plan::choose_parity_segments(shape.record_count - finished_count, plan, storage::kMaxLayoutCount,
                               {.record_count = finished_count, .round_count = progress_.round_count()});
  progress_.mutable_round()->set_has_open_parity(true);
}

void RoundParity::collect_if_due() {
  if (is_finished() || is_collecting_ || !members_.has_all_results()) return;
  is_collecting_ = true;
  std::vector<std::string> accumulators;
  for (const std::uint32_t index : list_receiver_indexes(progress_.round()))
    accumulators.push_back(members_.get_name(index));
  TaskSpecs specs = plan_parity_finish(progress_.round().round_id(), accumulators, context_.get_workers());
  if (specs.empty()) return progress_.mutable_round()->set_has_open_parity(false);
  // Encoding again is faster than a sync on a member that has left because it is slow.
  for (const std::uint32_t index : progress_.round().lost_member_indexes()) {
    const auto faults = progress_.worker_faults().find(members_.get_name(index));
    if (faults == progress_.worker_faults().end() || !faults->second.was_slow()) continue;
    for (auto& [accumulator, spec] : specs) spec.mutable_finish_parity()->add_lost_workers(faults->first);
  }
  tasks_.run(std::move(specs), [this, on_change = on_change_](const TaskOutcomes& outcomes) {
    add_parity_groups(outcomes, *progress_.mutable_parity_groups());
    progress_.mutable_round()->set_has_open_parity(false);
    context_.record_progress();
    on_change();
  });
}

}  // namespace pipesort::coordinator
