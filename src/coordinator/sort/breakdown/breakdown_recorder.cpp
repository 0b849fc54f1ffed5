#include "coordinator/sort/breakdown/breakdown_recorder.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "coordinator/sort/breakdown/hardware_limit.h"
#include "coordinator/sort/finished_output.h"
#include "coordinator/store/job_history.h"
#include "plan/parity_settings.h"
#include "storage/files/manifest_layout.h"
#include "util/utf8.h"

namespace pipesort::coordinator {
namespace {

// As kWorkerHeartbeatsPerTimeout of the workers.
constexpr double kExpectedHeartbeatsPerTimeout = 10;
// Error messages can list many workers or files.
constexpr std::size_t kMaxReasonSize = 300;

double get_round_seconds(const pb::RoundBreakdown& round) { return round.end_seconds() - round.start_seconds(); }

// A worker that is last in one phase is usually last in the next, so the tails overlap.
double get_tail_seconds(const pb::RoundBreakdown& round) {
  double seconds = 0;
  double covered_seconds = 0;
  for (const pb::PhaseBreakdown& phase : round.phases()) {
    if (!phase.has_ninety_percent_seconds()) continue;
    const double end_seconds = phase.has_all_seconds() ? phase.all_seconds() : round.end_seconds();
    seconds += std::max(0.0, end_seconds - std::max(covered_seconds, phase.ninety_percent_seconds()));
    covered_seconds = std::max(covered_seconds, end_seconds);
  }
  return seconds;
}

void remove_excess_timelines(pb::SortBreakdown& breakdown) {
  std::vector<pb::RoundBreakdown*> rounds(breakdown.mutable_rounds()->pointer_begin(),
                                          breakdown.mutable_rounds()->pointer_end());
  std::ranges::stable_sort(rounds, std::greater(), [](const auto* round) { return get_round_seconds(*round); });
  int timeline_count = 0;
  for (pb::RoundBreakdown* round : rounds) {
    timeline_count += round->timelines_size();
    if (timeline_count > BreakdownRecorder::kMaxTimelineCount && round != rounds.front()) round->clear_timelines();
  }
}

// The output is assumed to compress as the input does.
StoredFractions estimate_stored_fractions(const SortParameters& parameters) {
  double stored_bytes = 0;
  for (const SortInput& input : parameters.inputs)
    stored_bytes += static_cast<double>(storage::sum_stored_sizes(*input.manifest));
  const double fraction = stored_bytes / std::max(1.0, parameters.shape.get_input_bytes());
  return {.input = fraction, .output = parameters.shape.compresses_output ? fraction : 1};
}

std::string shorten_reason(std::string reason) {
  if (reason.size() > kMaxReasonSize) reason = replace_invalid_utf8(reason.substr(0, kMaxReasonSize)) + "...";
  return reason;
}

}  // namespace

void append_round(double start_seconds, pb::RoundBreakdown::Kind kind, pb::SortBreakdown& breakdown) {
  auto& rounds = *breakdown.mutable_rounds();
  pb::RoundBreakdown round;
  round.set_number(rounds.empty() ? 1 : rounds.rbegin()->number() + 1);
  round.set_kind(kind);
  round.set_start_seconds(start_seconds);
  round.set_end_seconds(start_seconds);
  if (rounds.empty()) {
    breakdown.set_queued_seconds(start_seconds);
  } else {
    breakdown.set_between_rounds_seconds(breakdown.between_rounds_seconds() + start_seconds -
                                         rounds.rbegin()->end_seconds());
  }
  // The first rounds show the cause, and the last ones the outcome.
  if (rounds.size() >= BreakdownRecorder::kMaxRoundCount)
    rounds.DeleteSubrange(BreakdownRecorder::kMaxRoundCount / 2, 1);
  *rounds.Add() = std::move(round);
}

void replace_last_round(pb::RoundBreakdown round, pb::SortBreakdown& breakdown) {
  if (round.outcome() == pb::RoundBreakdown::discarded) {
    breakdown.set_discarded_round_seconds(breakdown.discarded_round_seconds() + get_round_seconds(round));
  } else {
    breakdown.set_kept_round_seconds(breakdown.kept_round_seconds() + get_round_seconds(round));
    breakdown.set_tail_seconds(breakdown.tail_seconds() + get_tail_seconds(round));
  }
  const bool is_finished = round.outcome() != pb::RoundBreakdown::running;
  *breakdown.mutable_rounds()->rbegin() = std::move(round);
  if (is_finished) remove_excess_timelines(breakdown);
}

void BreakdownRecorder::update_limits(const RoundMembers& members) {
  plan::SortShape shape = parameters_.shape;
  shape.is_protection_inside_racks = progress_.round().is_rack_local();
  if (shape.has_output_parity) shape.output_parity_fraction = plan::estimate_parity_fraction(members.get_count());
  progress_.mutable_breakdown()->clear_limits();
  add_resource_limits(shape, estimate_stored_fractions(parameters_),
                      list_member_workers(progress_.round(), context_.get_workers()), *progress_.mutable_breakdown());
}

void BreakdownRecorder::start_round(const RoundMembers& members, pb::RoundBreakdown::Kind kind) {
  pb::SortBreakdown& breakdown = *progress_.mutable_breakdown();
  if (breakdown.rounds().empty()) update_limits(members);
  append_round(context_.get_elapsed_seconds(), kind, breakdown);
  std::uint64_t rebuilt_count = 0;
  for (const pb::RebuiltShare& share : progress_.round().rebuilt_shares()) rebuilt_count += share.record_count();
  // A distribution round scans only some slices of each share.
  const double fraction = kind == pb::RoundBreakdown::direct ? 1 : progress_.round().scanned_fraction();
  breakdown.mutable_rounds()->rbegin()->set_rebuilt_input_bytes(
      std::llround(fraction * static_cast<double>(rebuilt_count * parameters_.shape.get_input_record_size())));
  follow_round(members);
}

void BreakdownRecorder::resume_round(const RoundMembers& members) {
  pb::SortBreakdown& breakdown = *progress_.mutable_breakdown();
  // Release 0.5.0 has stored no breakdown.
  if (breakdown.rounds().empty()) append_round(/*start_seconds=*/0, pb::RoundBreakdown::direct, breakdown);
  breakdown.mutable_rounds()->rbegin()->set_resumed_seconds(context_.get_elapsed_seconds());
  follow_round(members);
}

void BreakdownRecorder::follow_round(const RoundMembers& members) {
  members_ = &members;
  fault_before_round_ = progress_.last_fault();
  std::vector<std::string> names(members.get_count());
  for (std::uint32_t index = 0; index < members.get_count(); ++index) names[index] = members.get_name(index);
  round_.emplace(*progress_.breakdown().rounds().rbegin(), std::move(names), context_.get_workers(),
                 parameters_.shape.record_size,
                 context_.get_options().failure_timeout_seconds / kExpectedHeartbeatsPerTimeout, get_time());
  uplink_bytes_ += std::exchange(activity_after_round_, {}).uplink_sent_bytes;
  meters_after_round_.clear();
}

void BreakdownRecorder::add_report(std::uint32_t member_index, const pb::TaskReport& report) {
  if (!round_) return;
  if (report.state() == pb::TaskReport::failed) {
    round_->remove_member(member_index, shorten_reason(report.failure().error().message()), get_time());
  } else {
    round_->add_report(member_index, report, progress_.round().is_truncated(), get_time());
  }
}

void BreakdownRecorder::remove_inactive_members() {
  for (const std::uint32_t index : progress_.round().lost_member_indexes())
    round_.value().remove_member(index, "it left the round", get_time());
}

void BreakdownRecorder::handle_tick() {
  if (round_) {
    remove_inactive_members();
    round_->handle_tick(get_time());
  }
  for (std::size_t index = 0; index < meters_after_round_.size(); ++index) {
    const auto worker = context_.get_workers().find(last_member_names_[index]);
    if (worker == context_.get_workers().end()) continue;
    activity_after_round_ +=
        meters_after_round_[index].take_interval(worker->second, WorkerRole::kIdle, 0).value_or(Activity());
  }
}

pb::RoundBreakdown::Outcome BreakdownRecorder::find_outcome(pb::RoundBreakdown::Kind kind) const {
  const pb::RoundPlan& plan = progress_.round();
  bool is_complete = plan.lost_member_indexes().empty() && !plan.is_truncated();
  bool has_result = false;
  bool has_output = false;
  for (std::uint32_t index = 0; index < members_->get_count(); ++index) {
    const std::optional<pb::RoundResult>& result = members_->get_result(index);
    is_complete = is_complete && result && members_->get_progress(index).abandonment_reason().empty();
    has_result = has_result || result;
    has_output = has_output || (result && std::ranges::any_of(result->finished_ranges(), [](const auto& finished) {
                                  return finished.partition().tally().record_count() > 0;
                                }));
  }
  if (is_complete) return pb::RoundBreakdown::complete;
  const bool is_kept = kind == pb::RoundBreakdown::distribution ? has_result : has_output;
  return is_kept ? pb::RoundBreakdown::truncated : pb::RoundBreakdown::discarded;
}

void BreakdownRecorder::end_round() {
  if (!round_) return;
  // The sample has shown what the filter keeps.
  if (parameters_.filter && progress_.round_count() <= 1) update_limits(*members_);
  remove_inactive_members();
  pb::RoundBreakdown round = round_->describe_round(get_time());
  round.set_outcome(find_outcome(round.kind()));
  if (round.outcome() != pb::RoundBreakdown::complete &&
      (progress_.last_fault() != fault_before_round_ || !progress_.round().lost_member_indexes().empty()))
    round.set_reason(shorten_reason(progress_.last_fault()));
  replace_last_round(std::move(round), *progress_.mutable_breakdown());
  uplink_bytes_ += round_->count_uplink_bytes();
  last_member_names_ = round_->get_member_names();
  meters_after_round_ = create_activity_meters(last_member_names_, context_.get_workers(), context_.get_seconds());
  round_.reset();
  members_ = nullptr;
}

void BreakdownRecorder::fill_byte_factors(const pb::JobStatus& status, pb::ByteFactors& factors) const {
  const double input_bytes = std::max(1.0, parameters_.shape.get_input_bytes());
  for (const pb::JobNodeStatus& node : status.nodes()) {
    factors.set_links(factors.links() + static_cast<double>(node.link_bytes_sent()) / input_bytes);
    for (const pb::DiskUsage& disk : node.disks()) {
      factors.set_disk_read(factors.disk_read() + static_cast<double>(disk.bytes_read()) / input_bytes);
      factors.set_disk_written(factors.disk_written() + static_cast<double>(disk.bytes_written()) / input_bytes);
    }
  }
  const double current_bytes = round_ ? round_->count_uplink_bytes() : activity_after_round_.uplink_sent_bytes;
  factors.set_uplinks((uplink_bytes_ + current_bytes) / input_bytes);
  if (const auto parity = status.counters().find("parity_bytes"); parity != status.counters().end())
    factors.set_stored_parity(static_cast<double>(parity->second) / input_bytes);
}

void BreakdownRecorder::fill_status(pb::JobStatus& status) const {
  if (progress_.breakdown().rounds().empty()) return;
  pb::SortBreakdown& breakdown = *status.mutable_breakdown() = progress_.breakdown();
  const JobTime now{context_.get_seconds(), status.elapsed_seconds()};
  if (round_) {
    pb::RoundBreakdown round = round_->describe_round(now);
    if (is_terminal_state(status.state())) {
      round.set_outcome(pb::RoundBreakdown::discarded);
      round.set_reason(shorten_reason(status.error().message()));
    }
    replace_last_round(std::move(round), breakdown);
  } else if (const pb::RoundBreakdown& last = *breakdown.rounds().rbegin();
             progress_.has_input_tally() && find_unfinished_ranges(progress_).ranges.empty()) {
    breakdown.set_before_commit_seconds(now.elapsed_seconds - last.end_seconds());
    if (activity_after_round_.seconds > 0)
      *breakdown.mutable_before_commit_shares() = make_time_shares(activity_after_round_);
  } else {
    breakdown.set_between_rounds_seconds(breakdown.between_rounds_seconds() + now.elapsed_seconds - last.end_seconds());
  }
  const auto sorted_count = static_cast<double>(std::max<std::uint64_t>(
      1, progress_.filter().has_sorted_record_count() ? progress_.filter().sorted_record_count()
                                                      : parameters_.shape.get_input_record_count()));
  evaluate_resource_limits(std::min(1.0, static_cast<double>(status.record_count()) / sorted_count), breakdown);
  fill_byte_factors(status, *breakdown.mutable_bytes_per_input_byte());
  breakdown.set_is_incomplete(was_started_earlier_);
}

}  // namespace pipesort::coordinator
