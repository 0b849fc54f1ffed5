#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "coordinator/sort/breakdown/breakdown_recorder.h"
#include "coordinator/sort/control/fault_detector.h"
#include "coordinator/sort/control/offload.h"
#include "coordinator/sort/control/range_selector.h"
#include "coordinator/sort/control/round_balancer.h"
#include "coordinator/sort/control/round_parity.h"
#include "coordinator/sort/control/round_tasks.h"

namespace pipesort::coordinator {

// Runs the round in `progress.round`. Each change of the plan is committed before a member hears of it. Faults are
// handled on ticks, so that simultaneous ones cost one commit, and not while the leader awaits workers, whose state it
// needs for the decision.
class RoundController {
 public:
  // `on_change` is called after a report, and may destroy the object. The references must outlive it.
  RoundController(ResumableJobContext& context, const SortParameters& parameters, pb::SortProgress& progress,
                  JobSample& sample, BreakdownRecorder& breakdown, const std::function<void()>& on_change);

  // Starts a plan that has no ranges yet. `groups` is null for a direct round. `pending_parity` is from
  // plan_pending_parity().
  void start(const std::vector<pb::KeyRange>& unfinished_ranges, const SortAdmission& admission,
             std::unique_ptr<GroupedRound> groups, TaskSpecs pending_parity);
  // Takes over the tasks of a plan that an earlier leader has committed.
  void resume() { tasks_.resume(); }
  void handle_tick();
  // Ends the exchange of a round that has ranges. Each member finishes what lies below its last complete cut.
  void truncate();
  // Truncates the round, or aborts it if it has no ranges.
  void end_early();
  // Ends the round early for another job.
  void suspend();
  // The owner releases these tasks. Destruction does not, because a new leader may continue them.
  std::vector<TaskId> list_task_ids() const { return tasks_.list_task_ids(); }

  // The round ends before its ranges are chosen, because a member was lost or it is suspended.
  bool is_aborted() const { return is_aborted_ || is_suspended_ || needs_new_plan_; }
  // The sample shows that the filter keeps far more or less than the plan assumes.
  bool needs_new_plan() const { return needs_new_plan_; }
  bool is_suspended() const { return is_suspended_; }
  // Every active member has reported its result, and its parity.
  bool is_finished() const { return has_ranges() && members_.has_all_results() && parity_.is_finished(); }
  bool has_ranges() const { return !plan_.ranges().empty(); }
  const RoundMembers& get_members() const { return members_; }

 private:
  void handle_report(std::uint32_t index, const pb::TaskReport& report);
  void check_range_overflow(std::uint32_t index);
  void record_bypassed_replicas(std::uint32_t index, const pb::RoundProgress& progress);
  void estimate_sorted_records();
  void select_ranges();
  void advise_members();
  void offload_output();
  void remove_faulty_members();

  ResumableJobContext& context_;
  const SortParameters& parameters_;
  pb::SortProgress& progress_;
  pb::RoundPlan& plan_;
  JobSample& sample_;
  std::unique_ptr<GroupedRound> groups_;
  RoundMembers members_;
  ReadAdvisor read_advisor_;
  RoundTasks tasks_;
  RangeSelector range_selector_;
  FaultDetector fault_detector_;
  RoundBalancer balancer_;
  RoundParity parity_;
  OffloadController offload_controller_;
  bool is_aborted_ = false;
  bool is_suspended_ = false;
  bool needs_new_plan_ = false;
};

}  // namespace pipesort::coordinator
