#include "coordinator/sort/control/sort_job.h"

#include <algorithm>
#include <utility>

#include "coordinator/sort/avoided_workers.h"
#include "coordinator/sort/control/pending_parity.h"
#include "coordinator/sort/round_limit.h"
#include "coordinator/sort/sort_filter.h"
#include "coordinator/sort/sort_progress.h"
#include "coordinator/sort/unique_keys.h"
#include "coordinator/tasks/worker_selection.h"
#include "sort/partition/key_range.h"

namespace pipesort::coordinator {
namespace {

// A round that is aborted while it samples costs little, so the limit for those is higher by this factor.
constexpr std::uint32_t kAbortedRoundsPerRound = 4;
// After so many direct rounds without progress, a sort goes on with merge groups. In a smaller cluster, each fault
// would still cost those a large part of their work.
constexpr std::uint32_t kMaxStalledDirectRoundCount = 2;
constexpr std::size_t kMinStalledSortMemberCount = 6;

SortParameters resolve_parameters(const pb::SortRequest& request, const JobContext& context,
                                  const pb::SortProgress& progress) {
  return resolve_sort_parameters(request, std::bind_front(&JobContext::get_input, &context), context.get_workers(),
                                 progress, context.find_replaced_dataset());
}

pb::RoundBreakdown::Kind get_breakdown_kind(pb::RoundKind kind) {
  if (kind == pb::direct_round) return pb::RoundBreakdown::direct;
  return kind == pb::merge_round ? pb::RoundBreakdown::merge : pb::RoundBreakdown::distribution;
}

}  // namespace

SortJob::SortJob(const pb::SortRequest& request, ResumableJobContext& context, pb::SortProgress progress)
    : context_(context),
      request_(request),
      parameters_(resolve_parameters(request, context, progress)),
      progress_(std::move(progress)),
      is_admitted_(progress_.is_admitted() || progress_.round_count() > 0) {}

void SortJob::start() {
  if (parameters_.shape.record_count == 0) {
    *progress_.add_finished_ranges()->mutable_range() = sort::make_key_range("", "");
    progress_.mutable_input_tally();
  }
  holders_.resume();
  if (progress_.has_round()) {
    context_.add_event("round_resumed", fmt::format("round {} continues", progress_.round_count()));
    create_round();
    forecast_.start_round(round_->get_members(), std::nullopt);
    breakdown_.resume_round(round_->get_members());
    round_->resume();
  } else {
    choose_next_step();
  }
}

pb::Prediction SortJob::predict_time() const {
  const std::vector<const WorkerInfo*> receivers =
      list_sort_candidates(parameters_, context_.get_workers(), context_.get_space_ledger(), context_.get_job_id());
  if (receivers.empty()) return {};
  SortParameters parameters = parameters_;
  parameters.shape.deadline_seconds = context_.get_request().deadline_seconds();
  return plan_admission(parameters, receivers, context_.get_space_ledger(), context_.get_job_id()).model.prediction;
}

void SortJob::create_round() {
  round_ = std::make_unique<RoundController>(context_, parameters_, progress_, sample_, breakdown_,
                                             [this] { handle_round_change(); });
}

void SortJob::handle_tick() {
  if (round_) {
    round_->handle_tick();
    // No step of the group can complete without those buckets.
    if (progress_.round().kind() == pb::merge_round && !context_.get_membership().is_awaiting_workers() &&
        holders_.has_lost_holder(round_->get_members()))
      round_->end_early();
    handle_round_change();
  } else if (link_check_.is_running()) {
    link_check_.handle_tick();
  } else if (!commit_.is_running()) {
    choose_next_step();
  }
  forecast_.update_estimate(commit_.find_pre_commit());
  breakdown_.handle_tick();
}

std::uint32_t SortJob::count_recovery_rounds() const {
  const bool is_starting = round_ && !round_->has_ranges() && !progress_.round().is_continuation();
  return subtract_saturating(progress_.round_count() - progress_.continued_round_count() + (is_starting ? 1 : 0), 1U);
}

bool SortJob::suspend() {
  if (!round_) return true;
  round_->suspend();
  handle_round_change();
  return true;
}

void SortJob::handle_round_change() {
  const std::uint64_t planned_record_count = parameters_.shape.record_count;
  update_sorted_record_count(progress_, parameters_);
  if (parameters_.shape.record_count != planned_record_count)
    forecast_.start_round(round_->get_members(), std::nullopt);
  if (round_->is_aborted() || round_->is_finished()) {
    end_round();
    choose_next_step();
    return;
  }
  // After a failover, members that have not registered yet are in an unknown phase.
  if (context_.get_membership().is_awaiting_workers()) return;
  pb::RoundProgress::Phase phase = round_->has_ranges()
                                       ? std::max(pb::RoundProgress::exchange, round_->get_members().get_phase())
                                       : pb::RoundProgress::sample;
  // Only the first round of merge groups samples, and only a distribution round scans the input.
  if (progress_.round().kind() == pb::merge_round) {
    phase = std::max(phase, pb::RoundProgress::merge);
  } else if (holders_.has_buckets()) {
    phase = pb::RoundProgress::exchange;
  }
  context_.set_phase((count_recovery_rounds() > 0 ? "recovery_" : "") + pb::RoundProgress::Phase_Name(phase));
}

void SortJob::end_round() {
  breakdown_.end_round();
  const std::vector<TaskId> task_ids = round_->list_task_ids();
  if (round_->needs_new_plan()) {
    is_admitted_ = false;
    progress_.clear_parity_unit_record_count();
    progress_.clear_round();
    holders_.discard();
  } else if (round_->is_suspended()) {
    // The bucket stores were sized for equal ranges.
    if (std::exchange(parameters_.shape.largest_range_factor, progress_.largest_range_factor()) !=
        progress_.largest_range_factor())
      holders_.discard();
    progress_.clear_round();
  } else if (round_->is_aborted()) {
    context_.add_event("round_restarted", "a member left before the ranges were chosen");
    ++aborted_round_count_;
    progress_.clear_round();
  } else {
    has_ended_distribution_ = progress_.round().kind() == pb::distribution_round;
    if (has_ended_distribution_) holders_.add_round_pieces(round_->get_members());
    add_round_results(round_->get_members(), parameters_, progress_);
    remove_ranges_with_lost_keys();
    update_sorted_record_count(progress_, parameters_);
    // The workers keep the results for a new leader until this commit.
    context_.commit_progress(progress_);
  }
  discarded_run_bytes_ = 0;
  const RoundMembers& members = round_->get_members();
  for (std::uint32_t index = 0; index < members.get_count(); ++index) {
    if (members.is_active(index))
      discarded_run_bytes_ += get_unmerged_run_bytes(members.get_progress(index), parameters_.shape.record_size);
  }
  forecast_.end_round();
  round_.reset();
  for (const TaskId task_id : task_ids) context_.release_task(task_id);
}

void SortJob::remove_ranges_with_lost_keys() {
  if (!find_unfinished_ranges(progress_).ranges.empty()) return;
  const std::vector<int> indexes =
      find_ranges_with_lost_keys(parameters_.key, parameters_.unique, progress_.finished_ranges());
  if (indexes.empty()) return;
  progress_.set_last_fault(
      fmt::format("range_count={} have not kept a record of a key that their bounds divide", indexes.size()));
  context_.add_event("divided_key_lost", progress_.last_fault());
  // The buckets have the same bounds.
  holders_.discard();
  remove_finished_partitions(progress_, [&](const pb::FinishedRange& finished) {
    return std::ranges::any_of(indexes, [&](int index) { return &progress_.finished_ranges(index) == &finished; });
  });
}

// Unreachable output with parity is rebuilt before the commit, which is faster than a round and needs no input.
bool SortJob::is_output_complete() const {
  const auto is_unreachable = [this](const pb::FinishedRange& finished) {
    return is_range_unreachable(finished, context_.get_workers());
  };
  return progress_.has_input_tally() && find_unfinished_ranges(progress_).ranges.empty() &&
         (parameters_.shape.has_output_parity || std::ranges::none_of(progress_.finished_ranges(), is_unreachable));
}

void SortJob::choose_next_step() {
  if (context_.get_membership().is_awaiting_workers() || holders_.is_awaiting_reports()) return;
  if (context_.is_lending_budget()) return context_.record_progress();
  // A repair, or a worker that restarts with another disk list, changes the placement.
  if (std::ranges::any_of(parameters_.inputs, [this](const SortInput& input) {
        return context_.get_input(input.manifest->header().name()) != input.manifest;
      })) {
    parameters_ = resolve_parameters(request_, context_, progress_);
  }
  context_.acknowledge_input_placement();
  if (is_output_complete()) {
    wait_start_seconds_.reset();
    holders_.discard_if_space_is_short();
    commit_.start();
  } else if (const std::optional<UnmetPrecondition> precondition =
                 find_unmet_precondition(parameters_, context_.get_workers())) {
    // Unreachable ranges are kept meanwhile: the worker that the job waits for may bring them back.
    wait_for_workers(*precondition);
  } else if (context_.try_lend_budget()) {
    context_.set_phase("repairing_input");
    context_.add_event("input_repair_wait", "the input would not survive a further loss");
  } else {
    wait_start_seconds_.reset();
    if (context_.try_acquire_budget()) {
      start_round();
    } else {
      holders_.discard();
    }
  }
}

void SortJob::wait_for_workers(const UnmetPrecondition& precondition) {
  if (!precondition.is_transient) throw Error(ErrorCode::kFailed, "{}", precondition.description);
  if (!wait_start_seconds_) {
    wait_start_seconds_ = context_.get_seconds();
    holders_.discard();
    context_.release_budget();
    context_.set_phase("waiting_for_input");
    context_.add_event("input_wait", precondition.description);
    forecast_.update_estimate();
  }
  context_.record_progress();
  const double timeout_seconds = context_.get_options().input_wait_seconds;
  if (context_.get_seconds() - *wait_start_seconds_ >= timeout_seconds) {
    throw Error(ErrorCode::kFailed, "after input_wait_timeout={} s, {}", timeout_seconds, precondition.description);
  }
}

// A cut may lie inside a group, so no other worker may continue it.
void SortJob::discard_orphaned_prefixes(const pb::RoundPlan& plan) {
  if (!parameters_.partition_control.is_active()) return;
  const int range_count = remove_orphaned_prefixes(list_receivers(plan, context_.get_workers()), progress_);
  if (range_count == 0) return;
  context_.add_event(
      "finished_ranges_lost",
      fmt::format("range_count={} end inside a partition that their worker cannot continue", range_count));
}

void SortJob::check_round_limit() {
  const double unfinished_fraction =
      1 - static_cast<double>(count_finished_records(progress_)) / static_cast<double>(parameters_.shape.record_count);
  if (record_remaining_work(unfinished_fraction, holders_.get_unscanned_fraction(), progress_))
    aborted_round_count_ = 0;
  const std::uint32_t max_round_count = context_.get_options().max_round_count;
  if (count_stalled_rounds(progress_) < max_round_count &&
      aborted_round_count_ < kAbortedRoundsPerRound * max_round_count)
    return;
  context_.add_event("round_limit_reached", fmt::format("max_round_count={}", max_round_count));
  throw Error(ErrorCode::kFailed,
              "the sort is unfinished after round_count={} and aborted_round_count={}; last fault: {}",
              progress_.round_count(), aborted_round_count_, progress_.last_fault());
}

// A sort that has started with merge groups keeps them, unless only a direct round still fits.
SortAdmission SortJob::plan_exchange(WorkerList receivers) const {
  SortParameters parameters = parameters_;
  // A round that only tallies the input has no buckets, and the memory reserve has no space for any.
  parameters.shape.may_use_groups =
      !find_unfinished_ranges(progress_).ranges.empty() && context_.get_budget().reserve_bytes() == 0;
  parameters.shape.deadline_seconds = context_.get_request().deadline_seconds() - context_.get_elapsed_seconds();
  parameters.shape.has_stalled =
      count_stalled_rounds(progress_) >= kMaxStalledDirectRoundCount && receivers.size() >= kMinStalledSortMemberCount;
  const SpaceLedger& ledger = context_.get_space_ledger();
  const double unscanned_fraction = holders_.get_unscanned_fraction();
  const auto plan_route = [&](pb::ExchangeRoute route) {
    parameters.shape.exchange_route = route;
    return plan_admission(parameters, receivers, ledger, context_.get_job_id(),
                          is_admitted_ ? std::optional(count_finished_records(progress_)) : std::nullopt,
                          context_.find_replaced_dataset(), unscanned_fraction);
  };
  const pb::ExchangeRoute requested_route = parameters_.shape.exchange_route;
  if (!holders_.has_buckets() && (requested_route != pb::ExchangeRoute::grouped || progress_.round_count() == 0))
    return plan_route(requested_route);
  parameters.shape.has_buckets = holders_.has_buckets();
  try {
    SortAdmission grouped = plan_route(pb::ExchangeRoute::grouped);
    if (unscanned_fraction == 0 || ledger.get_space_factor(context_.get_job_id(), grouped.requirement) >= 1)
      return grouped;
    context_.add_event("buckets_discarded", "the disks have no space for the missing pieces");
  } catch (const RefusedError& error) {
    context_.add_event("buckets_discarded", error.what());
  }
  parameters.shape.may_use_groups = parameters.shape.has_buckets = false;
  return plan_route(requested_route);
}

SortAdmission SortJob::admit_round(pb::RoundPlan& plan) {
  update_avoided_workers(context_, parameters_, progress_, discarded_run_bytes_);
  const int finished_count = progress_.finished_ranges_size();
  if (const int count = remove_lost_partitions(context_.get_workers(), parameters_.shape.record_size, progress_);
      count > 0) {
    context_.add_event("finished_ranges_lost", fmt::format("range_count={} have no usable replica", count));
  }
  plan = plan_round(parameters_, context_.get_membership(), progress_.worker_faults());
  holders_.exclude_small_receivers(plan);
  const std::vector<const WorkerInfo*> receivers = list_receivers(plan, context_.get_workers());
  SortAdmission admission = plan_exchange(receivers);
  // Only a distribution round is cheap to end if a slow sender lags.
  if (const pb::Prediction& prediction = admission.model.prediction;
      prediction.exchange_route() == pb::ExchangeRoute::grouped && !plan.rebuilt_shares().empty()) {
    pb::RoundPlan extended_plan = plan_round(parameters_, context_.get_membership(), progress_.worker_faults(),
                                             plan::get_scan_seconds(prediction));
    if (list_receivers(extended_plan, context_.get_workers()) == receivers) plan = std::move(extended_plan);
  }
  exclude_full_disks(admission.full_disks, context_.get_workers(), plan);
  if (!admission.full_disks.empty()) {
    const auto& [worker, disk_index] = *admission.full_disks.begin();
    context_.add_event("full_disks_skipped", fmt::format("disk_count={} get no output, among them worker {} disk {}",
                                                         admission.full_disks.size(), worker, disk_index));
  }
  discard_orphaned_prefixes(plan);
  // The members delete the files of the removed ranges, which a new leader therefore must not count on.
  if (progress_.finished_ranges_size() < finished_count) context_.commit_progress(progress_);
  // An admitted sort is not refused for lack of its margins.
  context_.reserve_space(std::exchange(is_admitted_, true) ? context_.get_space_ledger().limit_to_available_space(
                                                                 context_.get_job_id(), admission.requirement)
                                                           : admission.requirement);
  plan.set_is_rack_local(admission.model.prediction.is_rack_local());
  *plan.mutable_costs() = admission.model.costs;
  if (progress_.largest_range_factor() > 0 && progress_.round_count() == 0)
    *progress_.mutable_revised_prediction() = admission.model.prediction;
  return admission;
}

std::unique_ptr<GroupedRound> SortJob::plan_groups(const SortAdmission& admission, pb::RoundPlan& plan) {
  const pb::Prediction& prediction = admission.model.prediction;
  if (prediction.exchange_route() != pb::ExchangeRoute::grouped) {
    holders_.discard();
    return nullptr;
  }
  PieceTable pieces = holders_.prepare_round(list_receivers(plan, context_.get_workers()));
  auto groups = std::make_unique<GroupedRound>(parameters_, progress_, std::move(pieces),
                                               holders_.get_split_read_fraction(), plan);
  plan.set_is_continuation(has_ended_distribution_ && plan.kind() == pb::merge_round);
  if (!groups->needs_sample()) return groups;
  context_.add_event("merge_groups",
                     fmt::format("member_count={} form group_count={}: {}", progress_.buckets().holders_size(),
                                 progress_.buckets().group_sizes_size(),
                                 prediction.exchange_reason().empty() ? "the sort asks for them, or has had them"
                                                                      : prediction.exchange_reason()));
  return groups;
}

void SortJob::announce_round(const pb::RoundPlan& plan) {
  if (progress_.round_count() == 0) {
    // A new leader must know of the admission although the sample is incomplete.
    progress_.set_is_admitted(true);
    context_.commit_progress(progress_);
    uneven_input_ = describe_uneven_input(parameters_, context_.get_workers());
    if (!uneven_input_.empty()) context_.add_event("uneven_input", uneven_input_);
  } else if (plan.kind() == pb::distribution_round) {
    context_.add_event("recovery_round",
                       fmt::format("round {} distributes {:.1f}% of the input among member_count={}",
                                   progress_.round_count() + 1, 100 * plan.scanned_fraction(), plan.members_size()));
  } else if (!plan.is_continuation()) {
    const std::size_t range_count = find_unfinished_ranges(progress_).ranges.size();
    if (range_count == 0) context_.add_event("tally_rescan", "no round has scanned each record exactly once");
    context_.add_event("recovery_round", fmt::format("round {} redoes range_count={} on member_count={}",
                                                     progress_.round_count() + 1, range_count, plan.members_size()));
  }
}

void SortJob::start_round() {
  check_round_limit();
  // If there is no space for all records, this round only samples what the filter keeps.
  if (needs_sorted_record_estimate(parameters_, progress_) &&
      !has_space_for_sort(parameters_, list_writable_workers(context_.get_workers()), context_.get_space_ledger(),
                          context_.get_job_id(), std::nullopt)) {
    parameters_.shape.record_count = 1;
  }
  pb::RoundPlan plan;
  const SortAdmission admission = admit_round(plan);
  if (progress_.round_count() == 0 &&
      link_check_.try_start(list_receivers(plan, context_.get_workers()), admission.model))
    return;
  std::unique_ptr<GroupedRound> groups = plan_groups(admission, plan);
  prescribe_ranges(plan);
  announce_round(plan);
  *progress_.mutable_round() = std::move(plan);
  create_round();
  breakdown_.start_round(round_->get_members(), get_breakdown_kind(progress_.round().kind()));
  TaskSpecs pending_parity = plan_pending_parity(context_, parameters_, progress_, admission.requirement);
  const bool encodes_finished_output = !pending_parity.empty();
  round_->start(find_unfinished_ranges(progress_).ranges, admission, std::move(groups), std::move(pending_parity));
  forecast_.start_round(round_->get_members(), admission.model, encodes_finished_output);
  forecast_.update_estimate();
  context_.record_progress();
  handle_round_change();
}

void SortJob::prescribe_ranges(pb::RoundPlan& plan) {
  const PartitionAssignment assignment =
      assign_partitions(parameters_.partition_control, progress_, list_receivers(plan, context_.get_workers()));
  const std::vector<std::uint32_t> receiver_indexes = list_receiver_indexes(plan);
  for (const pb::KeyRange& range : assignment.ranges)
    (*plan.add_prescribed_ranges() = range).set_member_index(receiver_indexes[range.member_index()]);
  if (assignment.moved_count == 0) return;
  context_.add_event(
      "partitions_moved",
      fmt::format("partition_count={} go to other workers than in dataset {}, because those cannot take output",
                  assignment.moved_count, request_.partition_like()));
}

void SortJob::fill_status(pb::JobStatus& status) const {
  fill_record_counts(parameters_, progress_, commit_.is_running(), status);
  if (round_ && round_->get_members().get_phase() == pb::RoundProgress::exchange) status.set_bottleneck(uneven_input_);
  status.set_recovery_round_count(count_recovery_rounds());
  fill_sort_progress(progress_, round_ ? &round_->get_members() : nullptr, status);
  for (const pb::ParityGroup& group : progress_.parity_groups()) {
    for (const pb::DataFile& file : group.files()) {
      (*status.mutable_counters())["parity_bytes"] +=
          file.replicas_size() * file.record_count() * parameters_.shape.record_size;
    }
  }
  if (progress_.has_revised_prediction()) *status.mutable_prediction() = progress_.revised_prediction();
  forecast_.fill_status(status);
  breakdown_.fill_status(status);
}

}  // namespace pipesort::coordinator
