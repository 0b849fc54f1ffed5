#include "coordinator/sort/breakdown/round_recorder.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <utility>

#include "coordinator/health/racks.h"
#include "coordinator/health/slow_parts.h"
#include "util/units.h"

namespace pipesort::coordinator {
namespace {

constexpr std::array kBreakdownPhaseNames = {"sample", "scan", "exchange", "merge", "sync"};
constexpr double kHalfFraction = 0.5;
constexpr double kMostFraction = 0.9;
// A disk's busy time grows with whole requests, so a shorter interval would make it seem idle now and then.
constexpr double kHeartbeatsPerInterval = 1.5;
// Healthy workers under load miss fewer heartbeats.
constexpr double kSilentHeartbeatCount = 3;
constexpr double kSlowPartCheckSeconds = 1;
// Heartbeats that cover this multiple of a very short phase describe the time before it.
constexpr double kMaxMeasuredFactor = 4;
// Without a slow accumulator, a round ends sooner after its last result.
constexpr double kMinClosingSeconds = 1;

std::size_t get_quantile_count(std::size_t count, double fraction) {
  // The subtrahend keeps 90% of 10 from being rounded up to 10.
  return static_cast<std::size_t>(std::max(1.0, std::ceil(fraction * static_cast<double>(count) - 1e-9)));
}

std::uint32_t convert_to_ms(double seconds) {
  if (seconds == kUnknownSeconds) return 0;
  return static_cast<std::uint32_t>(std::clamp<double>(1000 * seconds, 1, std::numeric_limits<std::uint32_t>::max()));
}

std::vector<const WorkerInfo*> list_known_workers(std::span<const std::string> names, const WorkerMap& workers) {
  std::vector<const WorkerInfo*> known_workers;
  for (const std::string& name : names) {
    if (const auto entry = workers.find(name); entry != workers.end()) known_workers.push_back(&entry->second);
  }
  return known_workers;
}

}  // namespace

std::vector<ActivityMeter> create_activity_meters(std::span<const std::string> names, const WorkerMap& workers,
                                                  double start_seconds) {
  const std::vector<const WorkerInfo*> known_workers = list_known_workers(names, workers);
  std::map<std::string, double> uplink_rates = find_uplink_rates(known_workers);
  std::map<std::string, double> rack_sizes;
  for (const WorkerInfo* worker : known_workers) ++rack_sizes[worker->rack];
  const WorkerInfo removed_worker;
  std::vector<ActivityMeter> meters;
  for (const std::string& name : names) {
    const WorkerInfo& worker = workers.contains(name) ? workers.at(name) : removed_worker;
    meters.emplace_back(worker, start_seconds, uplink_rates[worker.rack] / std::max(1.0, rack_sizes[worker.rack]));
  }
  return meters;
}

bool RoundRecorder::PhaseState::has_reached(double fraction) const {
  return ended_count >= get_quantile_count(records.size() - missing_count, fraction);
}

RoundRecorder::RoundRecorder(pb::RoundBreakdown header, std::vector<std::string> member_names, const WorkerMap& workers,
                             std::uint32_t record_size, double heartbeat_seconds, JobTime now)
    : header_(std::move(header)),
      names_(std::move(member_names)),
      workers_(workers),
      record_size_(record_size),
      heartbeat_seconds_(heartbeat_seconds),
      phase_kinds_(list_phases(header_.kind())),
      phase_count_(static_cast<int>(phase_kinds_.size())),
      meters_(create_activity_meters(names_, workers, now.clock_seconds)),
      members_(names_.size(), Member{.heartbeat_seconds = now.clock_seconds}),
      phases_(phase_count_ + 1),
      round_activities_(names_.size()),
      slow_part_check_seconds_(now.clock_seconds) {
  for (PhaseState& phase : phases_) phase.records.resize(names_.size());
  phases_[0].has_begun = true;
  for (WorkerPhase& record : phases_[0].records) record.start_seconds = header_.start_seconds();
}

std::vector<RoundRecorder::Phase> RoundRecorder::list_phases(pb::RoundBreakdown::Kind kind) {
  using enum Phase;
  if (kind == pb::RoundBreakdown::distribution) return {kSample, kScan, kExchange};
  if (kind == pb::RoundBreakdown::merge) return {kSample, kExchange, kMerge, kSync};
  return {kSample, kScan, kExchange, kMerge, kSync};
}

int RoundRecorder::find_phase_index(const pb::TaskReport& report, bool is_truncated) const {
  const pb::RoundProgress& progress = report.round_progress();
  const bool has_scanned = progress.is_scan_complete() || header_.kind() == pb::RoundBreakdown::merge;
  Phase phase = Phase::kScan;
  if (report.has_round_result()) {
    phase = Phase::kEnd;
  } else if (progress.phase() == pb::RoundProgress::sample) {
    if (!report.has_sample()) phase = Phase::kSample;
  } else if (progress.phase() == pb::RoundProgress::exchange) {
    if (has_scanned) phase = Phase::kExchange;
  } else if (has_scanned || is_truncated) {
    // A member without a range reports the merge at once, although it has yet to scan.
    phase = progress.phase() == pb::RoundProgress::merge ? Phase::kMerge : Phase::kSync;
    // A holder is not done before its result.
    phase = std::min(phase, phase_kinds_.back());
  }
  return static_cast<int>(std::ranges::lower_bound(phase_kinds_, phase) - phase_kinds_.begin());
}

const WorkerInfo* RoundRecorder::find_worker(std::size_t index) const {
  const auto entry = workers_.find(names_[index]);
  return entry == workers_.end() ? nullptr : &entry->second;
}

WorkerRole RoundRecorder::get_role(std::size_t index) const {
  const Member& member = members_[index];
  if (!is_working(member) || (member.phase_index > 0 && !member.has_ranges)) return WorkerRole::kIdle;
  switch (phase_kinds_[member.phase_index]) {
    case Phase::kSample:
      return WorkerRole::kSampling;
    case Phase::kScan:
      return WorkerRole::kSending;
    case Phase::kExchange:
      return WorkerRole::kReceiving;
    case Phase::kMerge:
      return phases_[member.phase_index].records[index].received_bytes > 0 ? WorkerRole::kMerging : WorkerRole::kIdle;
    default:
      return WorkerRole::kSyncing;
  }
}

void RoundRecorder::measure_member(std::size_t index, double min_seconds) {
  Member& member = members_[index];
  const WorkerInfo* worker = find_worker(index);
  if (worker == nullptr || member.left_seconds > 0) return;
  WorkerPhase* record = is_working(member) ? &phases_[member.phase_index].records[index] : nullptr;
  const double silent_seconds = worker->usage_seconds - member.heartbeat_seconds;
  member.heartbeat_seconds = std::max(member.heartbeat_seconds, worker->usage_seconds);
  if (record != nullptr && member.has_reported && silent_seconds > kSilentHeartbeatCount * heartbeat_seconds_)
    record->silent_seconds = std::max(record->silent_seconds, silent_seconds);

  const std::optional<Activity> activity = meters_[index].take_interval(*worker, get_role(index), min_seconds);
  if (!activity) return;
  round_activities_[index] += *activity;
  phases_[window_index_].window_activity += *activity;
  phases_[window_index_].records[index].window_activity += *activity;
  if (record == nullptr) return;
  record->activity += *activity;
  if (phases_[member.phase_index].has_reached(kHalfFraction)) record->late_activity += *activity;
  const auto hung_disk = std::ranges::find_if(worker->disks, &pb::DiskStatus::is_unresponsive);
  if (hung_disk != worker->disks.end()) record->hung_disk_index = hung_disk - worker->disks.begin();
}

void RoundRecorder::measure_members(double min_seconds) {
  for (std::size_t index = 0; index < members_.size(); ++index) measure_member(index, min_seconds);
}

void RoundRecorder::add_report(std::size_t index, const pb::TaskReport& report, bool is_truncated, JobTime now) {
  Member& member = members_[index];
  if (member.left_seconds > 0) return;
  if (!member.has_ranges && report.sample().stage() > sample_stage_) {
    sample_stage_ = report.sample().stage();
    repeat_sample();
  }
  const pb::RoundProgress& progress = report.round_progress();
  const int phase_index = find_phase_index(report, is_truncated);
  const bool has_ranges = progress.phase() > pb::RoundProgress::sample || report.has_round_result();
  if (phase_index > member.phase_index || has_ranges != member.has_ranges) measure_member(index, /*min_seconds=*/0);
  member.has_ranges = has_ranges;
  if (!progress.abandonment_reason().empty() && !std::exchange(member.has_abandoned, true)) record_abandonment(index);
  const bool is_time_unknown = !std::exchange(member.has_reported, true) && header_.has_resumed_seconds();
  while (member.phase_index < phase_count_) {
    PhaseState& state = phases_[member.phase_index];
    state.has_begun = state.has_begun || has_ranges;
    state.records[index].scanned_bytes = static_cast<double>(progress.scanned_record_count()) * record_size_;
    state.records[index].received_bytes = static_cast<double>(progress.received_record_count()) * record_size_;
    state.records[index].has_rebuilt_input |= progress.pending_rebuild_record_count() > 0;
    if (member.phase_index >= phase_index) break;
    end_phase(index, is_time_unknown ? kUnknownSeconds : now.elapsed_seconds);
  }
}

void RoundRecorder::end_phase(std::size_t index, double end_seconds) {
  Member& member = members_[index];
  PhaseState& state = phases_[member.phase_index];
  // The members' late activity begins here.
  if (state.ended_count + 1 == get_quantile_count(members_.size() - state.missing_count, kHalfFraction))
    measure_members(/*min_seconds=*/0);
  state.records[index].end_seconds = end_seconds;
  ++state.ended_count;
  if (++member.phase_index < phase_count_) phases_[member.phase_index].records[index].start_seconds = end_seconds;
  advance_window();
}

// Only a disk with runs makes a member abandon its ranges.
void RoundRecorder::record_abandonment(std::size_t index) {
  const WorkerInfo* worker = find_worker(index);
  if (worker == nullptr || !is_working(members_[index])) return;
  const bool has_fault = std::ranges::any_of(
      worker->disks, [](const pb::DiskStatus& disk) { return disk.is_unresponsive() || !disk.failure().empty(); });
  pb::TailWorker& departure = phases_[members_[index].phase_index].records[index].departure.emplace();
  departure.set_cause(has_fault ? pb::TailWorker::fault : pb::TailWorker::slow_disk);
  departure.set_evidence(fmt::format("a disk with its runs {}, so it abandoned its ranges",
                                     has_fault ? "failed or hung" : "was too slow"));
}

void RoundRecorder::advance_window() {
  while (window_index_ < phase_count_ && phases_[window_index_].has_reached(kMostFraction)) {
    measure_members(/*min_seconds=*/0);
    ++window_index_;
  }
}

// The coordinator has asked all members for more blocks, and the first of them has answered.
void RoundRecorder::repeat_sample() {
  PhaseState& sample = phases_[0];
  PhaseState& next = phases_[1];
  sample.window_activity += std::exchange(next.window_activity, {});
  for (std::size_t index = 0; index < members_.size(); ++index) {
    if (members_[index].left_seconds > 0 || members_[index].phase_index != 1) continue;
    members_[index].phase_index = 0;
    sample.records[index].end_seconds.reset();
    sample.records[index].window_activity += next.records[index].window_activity;
    next.records[index] = {};
    --sample.ended_count;
  }
  window_index_ = 0;
}

void RoundRecorder::remove_member(std::size_t index, const std::string& reason, JobTime now) {
  Member& member = members_[index];
  if (!is_working(member)) return;
  measure_member(index, /*min_seconds=*/0);
  // The phase after the sample begins with the ranges.
  const int phase_index = member.phase_index == 1 && !phases_[1].has_begun ? 0 : member.phase_index;
  pb::TailWorker& departure = phases_[phase_index].records[index].departure.emplace();
  departure.set_cause(pb::TailWorker::fault);
  departure.set_evidence(reason);
  const WorkerInfo* worker = find_worker(index);
  const double silent_seconds = now.clock_seconds - member.heartbeat_seconds;
  if (silent_seconds > kSilentHeartbeatCount * heartbeat_seconds_) {
    departure.set_evidence(
        fmt::format("{}, after {} without a heartbeat", reason, format_duration(Seconds(silent_seconds))));
  } else if (worker != nullptr && worker->is_live && worker->slowness) {
    attribute_to_slow_part({.slowness = *worker->slowness}, departure);
    departure.set_evidence(departure.evidence() + ", so it left the round");
  }
  member.left_seconds = std::max(now.elapsed_seconds, std::numeric_limits<double>::min());
  for (int later = member.phase_index; later < phase_count_; ++later) ++phases_[later].missing_count;
  advance_window();
}

void RoundRecorder::handle_tick(JobTime now) {
  measure_members(kHeartbeatsPerInterval * heartbeat_seconds_);
  if (now.clock_seconds - slow_part_check_seconds_ >= kSlowPartCheckSeconds)
    record_slow_parts(now.clock_seconds - std::exchange(slow_part_check_seconds_, now.clock_seconds));
}

void RoundRecorder::record_slow_parts(double seconds) {
  std::vector<const WorkerInfo*> live_workers = list_known_workers(names_, workers_);
  std::erase_if(live_workers, [](const WorkerInfo* worker) { return !worker->is_live; });
  if (live_workers.empty()) return;
  const SlowParts parts = find_slow_parts(live_workers);
  for (std::size_t index = 0; index < members_.size(); ++index) {
    const WorkerInfo* worker = find_worker(index);
    if (worker == nullptr || members_[index].left_seconds > 0) continue;
    const bool is_uplink = !parts.workers.contains(worker->name);
    if (is_uplink && !parts.uplinks.contains(worker->rack)) continue;
    const pb::Slowness& slowness = is_uplink ? parts.uplinks.at(worker->rack) : parts.workers.at(worker->name);
    const auto add_evidence = [&](SlowPartEvidence& evidence) {
      evidence = {evidence.seconds + seconds * get_evidence_weight(slowness), slowness, is_uplink};
    };
    if (is_working(members_[index])) add_evidence(phases_[members_[index].phase_index].records[index].slow_part);
    add_evidence(phases_[window_index_].records[index].window_slow_part);
  }
}

pb::PhaseBreakdown RoundRecorder::describe_phase(int phase_index, double start_seconds, double now_seconds) const {
  const PhaseState& state = phases_[phase_index];
  pb::PhaseBreakdown description;
  description.set_name(kBreakdownPhaseNames[static_cast<std::size_t>(phase_kinds_[phase_index])]);
  description.set_start_seconds(start_seconds);
  std::vector<double> ends;
  for (const WorkerPhase& record : state.records) {
    if (record.end_seconds) ends.push_back(*record.end_seconds);
  }
  std::ranges::sort(ends);
  for (const auto& [fraction, set_seconds] : {std::pair(0.0, &pb::PhaseBreakdown::set_first_seconds),
                                              std::pair(kHalfFraction, &pb::PhaseBreakdown::set_half_seconds),
                                              std::pair(kMostFraction, &pb::PhaseBreakdown::set_ninety_percent_seconds),
                                              std::pair(1.0, &pb::PhaseBreakdown::set_all_seconds)}) {
    const std::size_t count = get_quantile_count(members_.size() - state.missing_count, fraction);
    if (count <= ends.size() && ends[count - 1] != kUnknownSeconds) (description.*set_seconds)(ends[count - 1]);
  }
  const double window_seconds =
      (description.has_ninety_percent_seconds() ? description.ninety_percent_seconds() : now_seconds) - start_seconds;
  const double measured_seconds = state.window_activity.seconds / static_cast<double>(members_.size());
  if (measured_seconds > 0 && measured_seconds < kMaxMeasuredFactor * window_seconds)
    *description.mutable_shares() = make_time_shares(state.window_activity);
  find_tail_workers(names_, state.records, round_activities_, now_seconds, description);
  return description;
}

// After the last result, the accumulators finish their parity.
void RoundRecorder::add_closing_phase(double start_seconds, pb::RoundBreakdown& round) const {
  const pb::PhaseBreakdown& last = *round.phases().rbegin();
  if (round.phases_size() < phase_count_ || !last.has_all_seconds() ||
      round.end_seconds() - last.all_seconds() < kMinClosingSeconds) {
    return;
  }
  const PhaseState& state = phases_[phase_count_];
  pb::PhaseBreakdown& phase = *round.add_phases();
  phase.set_name("parity");
  phase.set_start_seconds(start_seconds);
  phase.set_all_seconds(round.end_seconds());
  if (state.window_activity.seconds > 0) *phase.mutable_shares() = make_time_shares(state.window_activity);
  find_tail_workers(names_, state.records, round_activities_, round.end_seconds(), phase);
}

double RoundRecorder::count_uplink_bytes() const {
  double bytes = 0;
  for (const Activity& activity : round_activities_) bytes += activity.uplink_sent_bytes;
  return bytes;
}

pb::RoundBreakdown RoundRecorder::describe_round(JobTime now) const {
  pb::RoundBreakdown round = header_;
  round.set_end_seconds(now.elapsed_seconds);
  round.set_worker_count(names_.size());
  double start_seconds = std::max(round.start_seconds(), round.resumed_seconds());
  for (int phase_index = 0; phase_index < phase_count_ && phases_[phase_index].has_begun; ++phase_index) {
    const pb::PhaseBreakdown& description = *round.add_phases() =
        describe_phase(phase_index, start_seconds, now.elapsed_seconds);
    start_seconds = phase_index < window_index_ ? std::max(start_seconds, description.ninety_percent_seconds())
                                                : now.elapsed_seconds;
  }
  add_closing_phase(start_seconds, round);
  for (std::size_t index = 0; index < members_.size(); ++index) {
    pb::WorkerTimeline& timeline = *round.add_timelines();
    timeline.set_worker(names_[index]);
    for (int phase_index = 0; phase_index < members_[index].phase_index; ++phase_index)
      timeline.add_end_ms(convert_to_ms(phases_[phase_index].records[index].end_seconds.value()));
    if (members_[index].left_seconds > 0) timeline.set_left_ms(convert_to_ms(members_[index].left_seconds));
  }
  return round;
}

}  // namespace pipesort::coordinator
