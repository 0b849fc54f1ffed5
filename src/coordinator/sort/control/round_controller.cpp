#include "coordinator/sort/control/round_controller.h"

#include <algorithm>
#include <utility>

#include "coordinator/sort/control/round_spec.h"
#include "coordinator/sort/sort_filter.h"
#include "plan/cost_model.h"

namespace pipesort::coordinator {
namespace {

// A plan for too many records costs a shorter direct round less than a second sample does.
constexpr double kMinReplannedScanSeconds = 30;
constexpr double kMaxReplannedKeptFraction = 0.75;

}  // namespace

RoundController::RoundController(ResumableJobContext& context, const SortParameters& parameters,
                                 pb::SortProgress& progress, JobSample& sample, BreakdownRecorder& breakdown,
                                 const std::function<void()>& on_change)
    : context_(context),
      parameters_(parameters),
      progress_(progress),
      plan_(*progress.mutable_round()),
      sample_(sample),
      members_(parameters, context.get_workers(), plan_),
      read_advisor_(parameters, context.get_workers(), plan_, members_),
      tasks_(context, parameters, progress, members_, read_advisor_,
             [this, &breakdown, on_change](std::uint32_t index, const pb::TaskReport& report) {
               breakdown.add_report(index, report);
               handle_report(index, report);
               on_change();
             }),
      range_selector_(parameters, progress, sample),
      fault_detector_(context, parameters, progress, members_),
      balancer_(context, parameters, progress, members_, fault_detector_),
      parity_(context, progress, members_, on_change) {}

void RoundController::start(const std::vector<pb::KeyRange>& unfinished_ranges, const SortAdmission& admission,
                            std::unique_ptr<GroupedRound> groups, TaskSpecs pending_parity) {
  groups_ = std::move(groups);
  plan_.set_round_id(context_.generate_id());
  plan_.set_predicted_scan_seconds(plan::get_scan_seconds(admission.model.prediction));
  plan_.set_predicted_merge_seconds(plan::get_phase(admission.model.prediction, "merge").seconds());
  plan_.set_max_output_record_count(admission.max_output_record_count);
  pb::RoundSpec spec = make_round_spec(context_, parameters_, progress_, admission, groups_.get());
  spec.mutable_unfinished_ranges()->Add(unfinished_ranges.begin(), unfinished_ranges.end());
  spec.set_skips_sample(sample_.is_usable(spec));
  parity_.plan_parity(parameters_.shape, spec);
  read_advisor_.update_advice();
  tasks_.start(std::move(spec), groups_.get(), std::move(pending_parity));
}

void RoundController::handle_report(std::uint32_t index, const pb::TaskReport& report) {
  if (report.state() == pb::TaskReport::failed) {
    if (const pb::TaskFailure& failure = report.failure(); failure.has_invalid_key_ordinal()) {
      throw InvalidInputError("{} {}", describe_input_record(parameters_.inputs, failure.invalid_key_ordinal()),
                              failure.error().message());
    }
    if (report.failure().cause() == pb::TaskFailure::range_overflow) check_range_overflow(index);
    fault_detector_.handle_failure(index, report);
    return;
  }
  record_bypassed_replicas(index, report.round_progress());
  if (const std::string& reason = report.round_progress().abandonment_reason();
      !reason.empty() && members_.get_progress(index).abandonment_reason().empty()) {
    progress_.set_last_fault(
        fmt::format("worker {} leaves its unfinished ranges to the next round: {}", members_.get_name(index), reason));
    context_.add_event("ranges_abandoned", progress_.last_fault());
  }
  const bool has_asked = members_.get_progress(index).needs_parity_groups();
  members_.apply_report(index, report);
  if (!has_asked && members_.get_progress(index).needs_parity_groups()) {
    read_advisor_.update_advice();
    tasks_.send_update(index);
  }
  parity_.collect_if_due();
  if (has_ranges() || !report.has_sample()) return;
  range_selector_.add_summary(index, report.sample());
  if (range_selector_.has_all_summaries() && !fault_detector_.has_faulty_members()) select_ranges();
}

void RoundController::record_bypassed_replicas(std::uint32_t index, const pb::RoundProgress& progress) {
  const auto& replicas = progress.bypassed_replicas();
  for (int position = members_.get_progress(index).bypassed_replicas_size(); position < replicas.size(); ++position) {
    context_.mark_replica_bad(members_.get_name(index), replicas[position].file_id());
    if (position > 0) continue;
    context_.add_event("bad_replica", fmt::format("worker {} fetches input from other sources: {}",
                                                  members_.get_name(index), replicas[position].error()));
  }
}

// One overflow may come from a poor sample.
void RoundController::check_range_overflow(std::uint32_t index) {
  sample_.discard();
  if (parameters_.filter) progress_.mutable_filter()->set_sorted_record_count(parameters_.shape.input_record_count);
  if (!parameters_.partition_control.is_active()) return;
  if (progress_.first_overflow_round() == 0) progress_.set_first_overflow_round(progress_.round_count());
  if (progress_.first_overflow_round() == progress_.round_count()) return;
  range_selector_.refuse_range(index, std::nullopt);
}

void RoundController::estimate_sorted_records() {
  const plan::SortShape& shape = parameters_.shape;
  const std::uint64_t count = estimate_sorted_record_count(shape, range_selector_.get_summaries());
  progress_.mutable_filter()->set_sorted_record_count(count);
  context_.add_event("filter_sampled", fmt::format("up to record_count={} of {} are expected to be sorted", count,
                                                   shape.input_record_count));
  const bool is_far_less =
      static_cast<double>(count) < kMaxReplannedKeptFraction * static_cast<double>(shape.record_count);
  needs_new_plan_ = count > shape.record_count ||
                    (is_far_less && (groups_ || plan_.predicted_scan_seconds() >= kMinReplannedScanSeconds));
}

void RoundController::select_ranges() {
  if (needs_sorted_record_estimate(parameters_, progress_)) estimate_sorted_records();
  if (needs_new_plan_) return;
  switch (range_selector_.select_ranges(tasks_.get_spec(), context_.get_workers(), groups_.get())) {
    case RangeSelector::Outcome::kSampleExtended:
      context_.add_event("sample_extended",
                         fmt::format("each member samples block_count={}", range_selector_.get_block_count()));
      tasks_.request_sample(range_selector_.get_stage(), range_selector_.get_block_count());
      break;
    case RangeSelector::Outcome::kLargeRangeFound:
      context_.add_event("large_partition",
                         fmt::format("one partition has {:.1f} x the mean size, so the sort is planned again",
                                     progress_.largest_range_factor()));
      suspend();
      break;
    case RangeSelector::Outcome::kSelected:
      if (plan_.reread().has_presorted_input()) {
        context_.add_event("sorted_input_merged",
                           fmt::format("{:.0f}% of the records are sorted already, and are read once",
                                       100 * parameters_.shape.presorted_fraction));
      }
      if (groups_) balancer_.set_capacities(groups_->get_capacities());
      progress_.set_round_count(progress_.round_count() + 1);
      if (plan_.is_continuation()) progress_.set_continued_round_count(progress_.continued_round_count() + 1);
      context_.commit_progress(progress_);
      read_advisor_.update_advice();
      read_advisor_.mark_sent(context_.get_seconds());
      tasks_.send_updates();
      break;
  }
}

void RoundController::handle_tick() {
  if (context_.get_membership().is_awaiting_workers()) return;
  fault_detector_.check_slow_members();
  if (has_ranges() && balancer_.check_balance()) truncate();
  if (!plan_.is_truncated() && fault_detector_.check_connections()) end_early();
  if (!plan_.is_truncated()) fault_detector_.check_links();
  if (!fault_detector_.has_faulty_members()) {
    advise_members();
    offload_output();
  } else if (has_ranges()) {
    remove_faulty_members();
  } else {
    is_aborted_ = true;
  }
  parity_.collect_if_due();
}

void RoundController::advise_members() {
  // An update would repeat the ranges for the members that have not confirmed them.
  const bool are_ranges_under_way = has_ranges() && members_.get_phase() == pb::RoundProgress::sample;
  if (are_ranges_under_way || plan_.is_truncated() || members_.get_phase() > pb::RoundProgress::merge) return;
  read_advisor_.update_advice();
  if (!read_advisor_.is_update_due(context_.get_seconds())) return;
  read_advisor_.mark_sent(context_.get_seconds());
  tasks_.send_updates();
}

void RoundController::offload_output() {
  // Consumers expect such a partition on one worker. Merge groups weigh their ranges by the disks' rates instead.
  if (parameters_.partition_control.is_active() || plan_.kind() != pb::direct_round) return;
  // An offload affects only the speed, so its changes are not committed.
  for (const LaggingMember& member : offload_controller_.adjust_offloads(
           members_, context_.get_workers(), parameters_.shape, context_.get_seconds(), plan_)) {
    tasks_.send_update(member.member_index);
    if (!member.is_new) continue;
    context_.add_event(
        "output_offloaded",
        fmt::format("worker {} needs {:.1f} s more disk time than the median, so it may write to its peers' disks",
                    members_.get_name(member.member_index), member.lag_seconds));
  }
}

void RoundController::remove_faulty_members() {
  for (const std::uint32_t index : fault_detector_.take_faulty_members()) members_.remove_member(index);
  truncate();
}

void RoundController::end_early() {
  if (!has_ranges()) {
    is_aborted_ = true;
  } else if (!plan_.is_truncated()) {
    truncate();
  }
}

void RoundController::suspend() {
  is_suspended_ = !has_ranges();
  if (!has_ranges() || plan_.is_truncated()) return;
  progress_.set_suspended_round_count(progress_.suspended_round_count() + 1);
  truncate();
}

void RoundController::truncate() {
  if (const std::size_t count = members_.count_unsealed_members(); count > 0 && !plan_.is_truncated()) {
    context_.add_event("round_truncated", fmt::format("member_count={} {}", count,
                                                      plan_.kind() == pb::distribution_round
                                                          ? "keep their complete pieces"
                                                          : "end their output at their last complete cut"));
  }
  plan_.set_is_truncated(true);
  context_.commit_progress(progress_);
  context_.record_progress();
  tasks_.release_tasks_of_lost_members();
  tasks_.send_updates();
}

}  // namespace pipesort::coordinator
