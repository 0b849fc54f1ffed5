#include "coordinator/sort/control/join_detector.h"

#include <algorithm>
#include <utility>

#include "coordinator/sort/control/tail_detector.h"
#include "coordinator/sort/sort_progress.h"
#include "plan/group_model.h"

namespace pipesort::coordinator {
namespace {

// Workers that arrive within this time of each other cost one change of rounds.
constexpr double kJoinCheckIntervalSeconds = 1;
// The prediction is no more exact than this part of the remaining time.
constexpr double kMinJoinGainFraction = 0.02;

}  // namespace

JoinDetector::JoinDetector(ResumableJobContext& context, const SortParameters& parameters,
                           const pb::SortProgress& progress, const RoundMembers& members)
    : context_(context), parameters_(parameters), progress_(progress), members_(members) {}

JoinDetector::Incarnations JoinDetector::list_idle_workers() const {
  Incarnations workers;
  for (const WorkerInfo* worker : list_writable_workers(context_.get_workers())) {
    if (context_.get_membership().is_connected(worker->name) && !worker->slowness)
      workers[worker->name] = worker->incarnation;
  }
  for (const pb::RoundMember& member : progress_.round().members()) workers.erase(member.worker());
  return workers;
}

double JoinDetector::predict_seconds(WorkerList receivers, bool is_new_round) const {
  const pb::RoundPlan& round = progress_.round();
  SortParameters parameters = parameters_;
  parameters.shape.may_use_groups = round.kind() != pb::direct_round;
  if (parameters.shape.may_use_groups) parameters.shape.exchange_route = pb::ExchangeRoute::grouped;
  const std::uint64_t finished_count = count_finished_records(progress_);
  const pb::Prediction prediction =
      plan_admission(parameters, receivers, context_.get_space_ledger(), context_.get_job_id(), finished_count)
          .model.prediction;
  const auto record_count = static_cast<double>(parameters.shape.record_count);
  double unscanned_fraction = round.kind() == pb::direct_round ? 1 : round.scanned_fraction();
  double unmerged_fraction = 1 - static_cast<double>(finished_count) / record_count;
  for (std::uint32_t index = 0; index < members_.get_count(); ++index) {
    unscanned_fraction -= static_cast<double>(members_.get_progress(index).scanned_record_count()) /
                          static_cast<double>(parameters.shape.get_input_record_count());
    unmerged_fraction -= static_cast<double>(members_.get_progress(index).output_record_count()) / record_count;
  }
  const double scan_seconds = plan::get_scan_seconds(prediction);
  const double merge_seconds = std::max(0.0, unmerged_fraction) * plan::get_phase(prediction, "merge").seconds();
  if (round.kind() == pb::merge_round) return merge_seconds;
  // The merge round gets the new workers anyway.
  if (round.kind() == pb::distribution_round) return std::max(0.0, unscanned_fraction) * scan_seconds;
  return merge_seconds + (is_new_round ? 1 : std::max(0.0, unscanned_fraction)) * scan_seconds;
}

std::size_t JoinDetector::count_useful_workers() {
  if (context_.get_seconds() - check_seconds_ < kJoinCheckIntervalSeconds) return 0;
  check_seconds_ = context_.get_seconds();
  const Incarnations previous_workers = std::exchange(idle_workers_, list_idle_workers());
  const bool is_growing = !std::ranges::includes(previous_workers, idle_workers_);
  if (!std::exchange(has_new_worker_, is_growing) || is_growing) return 0;

  const WorkerMap& workers = context_.get_workers();
  if (find_unmet_precondition(parameters_, workers)) return 0;
  const auto is_usable = [&](const pb::RoundMember& member) {
    return workers.contains(member.worker()) && workers.at(member.worker()).accepts_data();
  };
  const pb::RoundPlan& round = progress_.round();
  for (const std::uint32_t index : list_receiver_indexes(round)) {
    if (!is_usable(round.members(static_cast<int>(index)))) return 0;
  }
  const std::vector<const WorkerInfo*> receivers = list_receivers(round, workers);
  const std::vector<const WorkerInfo*> next_receivers =
      list_receivers(plan_round(parameters_, context_.get_membership(), progress_.worker_faults()), workers);
  if (next_receivers.size() <= receivers.size()) return 0;
  try {
    const double seconds = predict_seconds(receivers, /*is_new_round=*/false);
    const double min_gain_seconds = std::max(
        kMinJoinGainFraction * seconds, get_min_gain_seconds(plan::predict_round_change_seconds(receivers.size())));
    if (seconds - predict_seconds(next_receivers, /*is_new_round=*/true) < min_gain_seconds) return 0;
  } catch (const RefusedError&) {
    // A new worker has too little memory for this kind of round.
    return 0;
  }
  return next_receivers.size() - receivers.size();
}

}  // namespace pipesort::coordinator
