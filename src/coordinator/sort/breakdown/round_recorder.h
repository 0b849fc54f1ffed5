#pragma once

#include <string>
#include <vector>

#include "coordinator/sort/breakdown/tail_workers.h"
#include "proto/control.pb.h"

namespace pipesort::coordinator {

// One instant on both clocks.
struct JobTime {
  // The job clock, which WorkerInfo::usage_seconds refers to.
  double clock_seconds = 0;
  // Since the job's submission.
  double elapsed_seconds = 0;
};

// Returns a meter for each of `names`. `start_seconds` is on the job clock.
std::vector<ActivityMeter> create_activity_meters(std::span<const std::string> names, const WorkerMap& workers,
                                                  double start_seconds);

// Follows the members of one round through its phases. It does no I/O. Not thread-safe.
class RoundRecorder {
 public:
  // `header` has the fields that describe_round() does not set. It has resumed_seconds if an earlier leader has started
  // the round. `workers` must outlive the object, and may lack members only if they have been removed.
  RoundRecorder(pb::RoundBreakdown header, std::vector<std::string> member_names, const WorkerMap& workers,
                std::uint32_t record_size, double heartbeat_seconds, JobTime now);

  // Takes constant time, except for a few reports in each phase. `report` is not a failure.
  void add_report(std::size_t index, const pb::TaskReport& report, bool is_truncated, JobTime now);
  // Ignores a member that has left already, or has ended all phases.
  void remove_member(std::size_t index, const std::string& reason, JobTime now);
  // Takes linear time.
  void handle_tick(JobTime now);

  // Sets end_seconds, worker_count, phases and timelines. Takes about linear time.
  pb::RoundBreakdown describe_round(JobTime now) const;
  double count_uplink_bytes() const;
  const std::vector<std::string>& get_member_names() const { return names_; }

 private:
  enum class Phase : std::uint8_t { kSample, kScan, kExchange, kMerge, kSync, kEnd };

  struct Member {
    // Of the first phase that it has not ended.
    int phase_index = 0;
    bool has_ranges = false;
    bool has_reported = false;
    bool has_abandoned = false;
    double left_seconds = 0;
    // On the job clock.
    double heartbeat_seconds = 0;
  };

  struct PhaseState {
    // By member index.
    std::vector<WorkerPhase> records;
    std::size_t ended_count = 0;
    // Those that have left without ending it.
    std::size_t missing_count = 0;
    bool has_begun = false;
    Activity window_activity;

    bool has_reached(double fraction) const;
  };

  static std::vector<Phase> list_phases(pb::RoundBreakdown::Kind kind);
  int find_phase_index(const pb::TaskReport& report, bool is_truncated) const;
  const WorkerInfo* find_worker(std::size_t index) const;
  bool is_working(const Member& member) const { return member.phase_index < phase_count_ && member.left_seconds == 0; }
  WorkerRole get_role(std::size_t index) const;
  void measure_member(std::size_t index, double min_seconds);
  void measure_members(double min_seconds);
  void end_phase(std::size_t index, double end_seconds);
  void record_abandonment(std::size_t index);
  void advance_window();
  void repeat_sample();
  void record_slow_parts(double seconds);
  pb::PhaseBreakdown describe_phase(int phase_index, double start_seconds, double now_seconds) const;
  void add_closing_phase(double start_seconds, pb::RoundBreakdown& round) const;

  const pb::RoundBreakdown header_;
  const std::vector<std::string> names_;
  const WorkerMap& workers_;
  const std::uint32_t record_size_;
  const double heartbeat_seconds_;
  // Ascending. The first is the sample.
  const std::vector<Phase> phase_kinds_;
  const int phase_count_;
  std::vector<ActivityMeter> meters_;
  std::vector<Member> members_;
  // By phase index. One more element has the window that follows the last phase.
  std::vector<PhaseState> phases_;
  // The first phase that fewer than 90% of the members have ended, or phase_count_.
  int window_index_ = 0;
  // By member index: the sum over all phases.
  std::vector<Activity> round_activities_;
  std::uint32_t sample_stage_ = 0;
  // On the job clock.
  double slow_part_check_seconds_;
};

}  // namespace pipesort::coordinator
