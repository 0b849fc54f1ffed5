#pragma once

#include <optional>

#include "coordinator/core/resumable_job_context.h"
#include "coordinator/sort/breakdown/round_recorder.h"
#include "coordinator/sort/round_members.h"

namespace pipesort::coordinator {

// Records where the time of a sort goes. It keeps the finished rounds, and the start of the current one, in
// progress.breakdown, so that they outlast a failover. It commits nothing by itself.
class BreakdownRecorder {
 public:
  // With these limits, the stored breakdown of 1,000 workers stays below 400 kB.
  static constexpr int kMaxRoundCount = 64;
  static constexpr int kMaxTimelineCount = 4000;

  // The arguments must outlive the object.
  BreakdownRecorder(const ResumableJobContext& context, const SortParameters& parameters, pb::SortProgress& progress)
      : context_(context),
        parameters_(parameters),
        progress_(progress),
        was_started_earlier_(progress.is_admitted() || progress.round_count() > 0) {}

  // For the round in progress.round, before its first report. `members` must live until end_round().
  void start_round(const RoundMembers& members, pb::RoundBreakdown::Kind kind);
  // The same for a round that an earlier leader has started.
  void resume_round(const RoundMembers& members);
  void add_report(std::uint32_t member_index, const pb::TaskReport& report);
  void handle_tick();
  // Call it while progress.round exists, and before the commit of the round's results.
  void end_round();

  // Sets status.breakdown, unless no round has started. `status` has its nodes, counters and record counts.
  void fill_status(pb::JobStatus& status) const;

 private:
  JobTime get_time() const { return {context_.get_seconds(), context_.get_elapsed_seconds()}; }
  void update_limits(const RoundMembers& members);
  void follow_round(const RoundMembers& members);
  void remove_inactive_members();
  pb::RoundBreakdown::Outcome find_outcome(pb::RoundBreakdown::Kind kind) const;
  void fill_byte_factors(const pb::JobStatus& status, pb::ByteFactors& factors) const;

  const ResumableJobContext& context_;
  const SortParameters& parameters_;
  pb::SortProgress& progress_;
  // By an earlier leader.
  const bool was_started_earlier_;
  // Present together.
  const RoundMembers* members_ = nullptr;
  std::optional<RoundRecorder> round_;
  std::string fault_before_round_;
  // Of the members of the last round, since its end.
  std::vector<std::string> last_member_names_;
  std::vector<ActivityMeter> meters_after_round_;
  Activity activity_after_round_;
  // What this leader has measured in finished rounds, and between them.
  double uplink_bytes_ = 0;
};

// These change the last round of `breakdown`, and its durations. They keep it within the limits of BreakdownRecorder.
void append_round(double start_seconds, pb::RoundBreakdown::Kind kind, pb::SortBreakdown& breakdown);
void replace_last_round(pb::RoundBreakdown round, pb::SortBreakdown& breakdown);

}  // namespace pipesort::coordinator
