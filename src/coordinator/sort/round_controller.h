#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "coordinator/core/resumable_job_context.h"
#include "coordinator/sort/broken_links.h"
#include "coordinator/sort/round_members.h"
#include "coordinator/sort/round_outputs.h"

namespace pipesort::coordinator {

// Runs the round in `progress.round`: starts its tasks, chooses the ranges, and removes faulty members. Each change of
// the plan is committed before a member hears of it. Faults are handled on ticks, so that simultaneous ones cost one
// epoch, and not while the leader awaits workers, whose state it needs for the decision.
class RoundController {
 public:
  // `on_change` is called after a report, and may destroy the object. The references must outlive it.
  RoundController(ResumableJobContext& context, const SortParameters& parameters, pb::SortProgress& progress,
                  std::function<void()> on_change);

  // Starts a plan that has no ranges yet.
  void start(std::vector<pb::KeyRange> unfinished_ranges, const SortAdmission& admission);
  // Takes over the tasks of a plan that an earlier leader has committed.
  void resume();
  void handle_tick();
  // The owner releases these tasks. Destruction does not, because a new leader may continue them.
  std::vector<TaskId> list_task_ids() const;

  // The round ends before its ranges are chosen, because a member was lost or a relay would be overloaded.
  bool is_aborted() const { return is_aborted_ || needs_direct_exchange_; }
  bool needs_direct_exchange() const { return needs_direct_exchange_; }
  // Every active member has reported its result.
  bool is_finished() const { return has_ranges() && members_.has_all_results(); }
  bool has_ranges() const { return !plan_.ranges().empty(); }
  const RoundMembers& get_members() const { return members_; }

 private:
  TaskId get_task_id(std::uint32_t index) const;
  void add_task(std::uint32_t index, std::function<pb::TaskSpec&()> build_spec);
  // These set the member's own fields in spec_ and update_.
  pb::TaskSpec& build_spec(std::uint32_t index);
  pb::RoundUpdate& build_update(std::uint32_t index);
  void send_updates();

  void handle_report(std::uint32_t index, const pb::TaskReport& report);
  void handle_failure(std::uint32_t index, const pb::TaskReport& report);
  void handle_summary(std::uint32_t index, const pb::SampleSummary& summary);
  void issue_ranges();
  bool should_abandon_relays(std::span<const pb::SampleSummary> summaries, std::span<const pb::KeyRange> ranges) const;

  void offer_offloads();

  void evict_unreachable_members();
  void add_departure(std::uint32_t index, const std::string& event_kind, const std::string& reason);
  void apply_departures();

  ResumableJobContext& context_;
  const SortParameters& parameters_;
  pb::SortProgress& progress_;
  pb::RoundPlan& plan_;
  std::function<void()> on_change_;
  RoundMembers members_;
  // Reused for all members, because copying the lists of members and ranges for each takes quadratic time.
  pb::TaskSpec spec_;
  pb::RoundUpdate update_;

  // Used only until the ranges are chosen.
  std::vector<pb::KeyRange> unfinished_ranges_;
  std::map<std::uint32_t, pb::SampleSummary> summaries_;
  bool is_aborted_ = false;
  bool needs_direct_exchange_ = false;

  // Empty under a leader that has resumed the round.
  RoundOutputs outputs_;

  // Active members that will leave on the next tick.
  std::set<std::uint32_t> departures_;
  BrokenLinkHistory link_history_;
  std::optional<double> broken_link_seconds_;
};

}  // namespace pipesort::coordinator
