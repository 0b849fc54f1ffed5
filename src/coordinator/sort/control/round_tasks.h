#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "coordinator/core/resumable_job_context.h"
#include "coordinator/sort/control/read_advisor.h"
#include "coordinator/sort/finished_output.h"
#include "coordinator/sort/groups/grouped_round.h"
#include "coordinator/sort/rebuilt_input.h"
#include "coordinator/tasks/task_group.h"

namespace pipesort::coordinator {

// The task of each member of a round, and the messages that tell it the round's plan.
class RoundTasks {
 public:
  using ReportCallback = std::function<void(std::uint32_t member_index, const pb::TaskReport&)>;

  // `on_report` may destroy the object. The references must outlive it.
  RoundTasks(ResumableJobContext& context, const SortParameters& parameters, const pb::SortProgress& progress,
             const RoundMembers& members, const ReadAdvisor& advisor, ReportCallback on_report);

  // `spec` has the fields that all members share. `groups` is null in a direct round, and must outlive the object.
  void start(pb::RoundSpec spec, const GroupedRound* groups, TaskSpecs pending_parity);
  // Takes over the tasks that an earlier leader has started.
  void resume();
  // Empty after resume().
  const pb::RoundSpec& get_spec() const { return spec_.round(); }

  // Asks all members for the summary of `stage`, from `block_count` blocks.
  void request_sample(std::uint32_t stage, std::uint32_t block_count);
  void send_update(std::uint32_t member_index) { context_.send_update(get_task_id(member_index)); }
  void send_updates();

  void release_tasks_of_lost_members();
  std::vector<TaskId> list_task_ids() const;

 private:
  TaskId get_task_id(std::uint32_t index) const { return mix_bits(plan_.round_id() + index); }
  void add_task(std::uint32_t index, std::function<pb::TaskSpec&()> build_spec);
  // These set the member's own fields in spec_ and update_.
  pb::TaskSpec& build_spec(std::uint32_t index);
  pb::RoundUpdate& build_update(std::uint32_t index);
  pb::RoundUpdate& get_range_update(std::uint32_t index);
  pb::RebuildSources extract_parity_groups(std::uint32_t index) const;

  ResumableJobContext& context_;
  const SortParameters& parameters_;
  const pb::SortProgress& progress_;
  const pb::RoundPlan& plan_;
  const RoundMembers& members_;
  const ReadAdvisor& advisor_;
  const ReportCallback on_report_;
  const GroupedRound* groups_ = nullptr;
  std::map<std::string, WorkerOutput> worker_outputs_;
  TaskSpecs pending_parity_;
  // By member index.
  std::vector<std::vector<pb::OutputCandidate>> output_candidates_;
  // Reused for all members, because copying the lists of members and ranges for each takes quadratic time.
  pb::TaskSpec spec_;
  pb::RoundUpdate update_;
  // Instead of update_, once a round of merge groups has ranges. By group index.
  std::map<std::optional<std::uint32_t>, pb::RoundUpdate> group_updates_;
  // For a member that has the ranges.
  pb::RoundUpdate short_update_;
  ShareReads share_reads_;
};

}  // namespace pipesort::coordinator
