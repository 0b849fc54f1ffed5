#include "coordinator/sort/control/round_tasks.h"

#include <algorithm>
#include <utility>

#include "coordinator/sort/control/round_spec.h"
#include "coordinator/sort/rebuilt_input.h"

namespace pipesort::coordinator {

RoundTasks::RoundTasks(ResumableJobContext& context, const SortParameters& parameters, const pb::SortProgress& progress,
                       const RoundMembers& members, const ReadAdvisor& advisor, ReportCallback on_report)
    : context_(context),
      parameters_(parameters),
      progress_(progress),
      plan_(progress.round()),
      members_(members),
      advisor_(advisor),
      on_report_(std::move(on_report)) {}

void RoundTasks::start(pb::RoundSpec spec, const GroupedRound* groups, TaskSpecs pending_parity) {
  pending_parity_ = std::move(pending_parity);
  groups_ = groups;
  worker_outputs_ = list_worker_outputs(progress_);
  spec_.set_job_id(context_.get_job_id());
  *spec_.mutable_round() = std::move(spec);
  *spec_.mutable_round()->mutable_read_advice() = advisor_.get_common_advice();
  output_candidates_ = plan_output_candidates(plan_, context_.get_workers(), parameters_.shape.output_replica_count);
  share_reads_ = plan_share_reads(parameters_, plan_, context_.get_workers());
  if (const auto count = std::ranges::count(plan_.files(), 0, &pb::FilePlan::holder_indexes_size); count > 0) {
    context_.add_event("input_rebuilt",
                       fmt::format("the members rebuild file_count={} input files from parity", count));
  }
  for (std::uint32_t index = 0; index < members_.get_count(); ++index) {
    add_task(index, [this, index]() -> pb::TaskSpec& { return build_spec(index); });
  }
}

void RoundTasks::resume() {
  for (std::uint32_t index = 0; index < members_.get_count(); ++index) {
    if (members_.is_active(index)) add_task(index, nullptr);
  }
}

void RoundTasks::add_task(std::uint32_t index, std::function<pb::TaskSpec&()> build_spec) {
  context_.add_task({.task_id = get_task_id(index),
                     .worker = members_.get_name(index),
                     .incarnation = plan_.members(static_cast<int>(index)).incarnation(),
                     .build_spec = std::move(build_spec),
                     .build_update = [this, index]() -> pb::RoundUpdate& { return build_update(index); },
                     .callback = std::bind_front(on_report_, index)});
}

pb::TaskSpec& RoundTasks::build_spec(std::uint32_t index) {
  pb::RoundSpec& spec = *spec_.mutable_round();
  spec.set_member_index(index);
  const WorkerOutput& output = worker_outputs_[members_.get_name(index)];
  spec.mutable_finished_file_ids()->Assign(output.finished_file_ids.begin(), output.finished_file_ids.end());
  spec.set_stripe_record_count(output.stripe_record_count);
  *spec.mutable_pending_parity_files() = pending_parity_[members_.get_name(index)].send_parity().files();
  spec.clear_input_files();
  for (const int file_index : members_.get_file_indexes(index)) {
    pb::InputFile& file = *spec.add_input_files() =
        make_input_file(parameters_.files[file_index], plan_.files(file_index), members_);
    file.set_is_rebuild_source(share_reads_.source_file_ids.contains(file.file_id()));
  }
  const std::vector<pb::RebuiltShare> shares = list_member_shares(plan_, index);
  for (const pb::RebuiltShare& share : shares) *spec.add_input_files() = make_share_file(parameters_, share);
  *spec.mutable_rebuild_sources() =
      make_rebuild_sources(parameters_, context_.get_workers(), shares, share_reads_.skipped_columns);
  spec.mutable_output_candidates()->Assign(output_candidates_[index].begin(), output_candidates_[index].end());
  // A member without a range writes nothing, but its writer needs a candidate.
  if (spec.output_candidates().empty()) spec.add_output_candidates()->add_targets()->set_member_index(index);
  if (groups_ != nullptr) groups_->fill_member_spec(spec);
  return spec_;
}

pb::RoundUpdate& RoundTasks::get_range_update(std::uint32_t index) {
  if (plan_.kind() == pb::direct_round || plan_.ranges().empty()) {
    if (!update_.ranges().empty()) return update_;
    *update_.mutable_ranges() = plan_.ranges();
    *update_.mutable_reread() = plan_.reread();
    return update_;
  }
  const pb::RoundMember& member = plan_.members(static_cast<int>(index));
  const auto group_index = member.has_group_index() ? std::optional(member.group_index()) : std::nullopt;
  pb::RoundUpdate& update = group_updates_[group_index];
  if (update.ranges().empty()) update = make_group_update(progress_, group_index);
  return update;
}

pb::RoundUpdate& RoundTasks::build_update(std::uint32_t index) {
  const pb::RoundProgress& progress = members_.get_progress(index);
  pb::RoundUpdate& update = progress.phase() > pb::RoundProgress::sample ? short_update_ : get_range_update(index);
  *update.mutable_lost_member_indexes() = plan_.lost_member_indexes();
  update.set_is_truncated(plan_.is_truncated());
  update.set_interrupts_merge(plan_.interrupts_merges());
  const auto offload = plan_.offloads().find(index);
  *update.mutable_offload() = offload != plan_.offloads().end() ? offload->second : pb::Offload();
  *update.mutable_read_advice() = advisor_.make_advice(index);
  update.clear_parity_groups();
  if (progress.needs_parity_groups()) *update.mutable_parity_groups() = extract_parity_groups(index);
  return update;
}

pb::RebuildSources RoundTasks::extract_parity_groups(std::uint32_t index) const {
  std::vector<pb::RebuiltShare> files;
  for (const int file_index : members_.get_file_indexes(index)) {
    const SortInput& input = parameters_.inputs[parameters_.files[file_index].input_index];
    if (!input.manifest->parity_groups().empty()) files.push_back(make_whole_share(parameters_, file_index));
  }
  return make_rebuild_sources(parameters_, context_.get_workers(), files, {});
}

void RoundTasks::request_sample(std::uint32_t stage, std::uint32_t block_count) {
  update_.set_sample_stage(stage);
  update_.set_sample_block_count(block_count);
  send_updates();
}

void RoundTasks::send_updates() {
  for (std::uint32_t index = 0; index < members_.get_count(); ++index) send_update(index);
}

void RoundTasks::release_tasks_of_lost_members() {
  for (const std::uint32_t index : plan_.lost_member_indexes()) context_.release_task(get_task_id(index));
}

std::vector<TaskId> RoundTasks::list_task_ids() const {
  std::vector<TaskId> task_ids(members_.get_count());
  for (std::uint32_t index = 0; index < task_ids.size(); ++index) task_ids[index] = get_task_id(index);
  return task_ids;
}

}  // namespace pipesort::coordinator
