#include "coordinator/sort/round_recovery.h"

#include <algorithm>
#include <utility>

#include "coordinator/sort/sort_progress.h"
#include "plan/rebuild_load.h"
#include "plan/recovery_choice.h"

namespace pipesort::coordinator {
namespace {

plan::RoundLoss describe_loss(const SortParameters& parameters, const RoundMembers& members, const WorkerMap& workers,
                              const pb::SortProgress& progress, const Adoption& adoption, double remaining_seconds) {
  double disk_count = 0;
  const std::vector<const WorkerInfo*> receivers = list_receivers(progress.round(), workers);
  for (const WorkerInfo* worker : receivers) disk_count += static_cast<double>(worker->disks.size());
  const auto record_count = static_cast<double>(parameters.shape.record_count);
  const double sorted_fraction = 1 - static_cast<double>(count_finished_records(progress)) / record_count;
  const double rebuilt_fraction = static_cast<double>(adoption.rebuilt_record_count) / record_count;
  return {.remaining_seconds = remaining_seconds,
          .sorted_fraction = sorted_fraction,
          .lost_fraction = sorted_fraction * progress.round().lost_member_indexes_size() / members.get_count(),
          .adopted_fraction = static_cast<double>(adoption.record_count) / record_count + rebuilt_fraction,
          .adopter_load = static_cast<double>(adoption.max_disk_record_count) * disk_count / record_count +
                          plan::estimate_rebuild_load(parameters.shape, rebuilt_fraction,
                                                      std::max<std::size_t>(1, receivers.size()))
                              .max_reads};
}

// Returns whether a lost member's worker has restarted and can take a range again.
bool has_restarted_member(const pb::RoundPlan& plan, const WorkerMap& workers) {
  return std::ranges::any_of(plan.lost_member_indexes(), [&](std::uint32_t index) {
    const pb::RoundMember& member = plan.members(static_cast<int>(index));
    const auto worker = workers.find(member.worker());
    return worker != workers.end() && worker->second.accepts_data() &&
           worker->second.incarnation != member.incarnation();
  });
}

// Returns the part of each active member's range that a truncation would keep for a next round of `receiver_count`.
double estimate_kept_fraction(const SortParameters& parameters, const RoundMembers& members,
                              const pb::SortProgress& progress, std::size_t receiver_count) {
  const int range_count = progress.round().members_size() - progress.round().scan_only_member_indexes_size();
  if (parameters.partition_control.is_active() || std::cmp_less(receiver_count, range_count)) return 0;
  double output_count = 0;
  for (std::uint32_t index = 0; index < members.get_count(); ++index) {
    if (members.is_active(index))
      output_count += static_cast<double>(members.get_progress(index).output_record_count());
  }
  const auto sorted_count = static_cast<double>(parameters.shape.record_count - count_finished_records(progress));
  return std::min(1.0, output_count / std::max(1.0, sorted_count));
}

// Returns zeros if none of the next round's `receivers` could take a range.
plan::RecoveryPrediction predict_recovery(const SortForecast& forecast, const SortParameters& parameters,
                                          std::vector<const WorkerInfo*> receivers, const plan::RoundLoss& loss) {
  std::erase_if(receivers, [](const WorkerInfo* worker) { return !worker->accepts_data(); });
  if (receivers.empty()) return {};
  return plan::predict_recovery(loss, [&](double sorted_fraction) {
    const double finished_count = (1 - sorted_fraction) * static_cast<double>(parameters.shape.record_count);
    return forecast.predict_round(receivers, finished_count, parameters.shape.exchange_route);
  });
}

std::string describe_prediction(const plan::RecoveryPrediction& prediction) {
  return fmt::format("going on should take {:.0f} s, and a new round {:.0f} s", prediction.continue_seconds,
                     prediction.restart_seconds);
}

void abandon_round(JobContext& context, const plan::RecoveryPrediction& prediction, RoundMembers& members) {
  for (std::uint32_t index = 0; index < members.get_count(); ++index) {
    if (members.is_active(index) && !members.get_result(index)) members.remove_member(index);
  }
  context.add_event("round_abandoned", describe_prediction(prediction));
}

void handle_lost_input(JobContext& context, std::span<const std::uint32_t> unsealed_indexes, RoundMembers& members,
                       pb::RoundPlan& plan) {
  const std::string cause = fmt::format("member_count={} need input that no member can scan", unsealed_indexes.size());
  if (std::ranges::any_of(unsealed_indexes, [&](std::uint32_t index) {
        return members.get_progress(index).phase() >= pb::RoundProgress::merge;
      })) {
    plan.set_is_input_lost(true);
    context.add_event("round_truncated", cause + ", and keep what they can merge without it");
  } else {
    for (const std::uint32_t index : unsealed_indexes) members.remove_member(index);
    context.add_event("unsealed_members_removed", cause);
  }
}

}  // namespace

void recover_round(ResumableJobContext& context, const SortParameters& parameters, SortForecast& forecast,
                   bool may_abandon, RoundMembers& members, pb::SortProgress& progress) {
  pb::RoundPlan& plan = *progress.mutable_round();
  if (plan.is_input_lost()) return;
  const std::vector<std::uint32_t> unsealed_indexes = members.list_unsealed_members();
  const pb::RoundPlan previous_plan = plan;
  const double remaining_seconds = forecast.predict_rest_of_round();
  const std::optional<Adoption> adoption = unsealed_indexes.empty() ? Adoption() : members.adopt_orphaned_files();
  const WorkerMap& workers = context.get_workers();
  plan::RoundLoss loss =
      describe_loss(parameters, members, workers, progress, adoption.value_or(Adoption()), remaining_seconds);
  std::vector<const WorkerInfo*> receivers = list_receivers(plan, workers);
  // A restarted worker scans its own files in the next round, whereas this round has to rebuild them.
  if (adoption && adoption->rebuilt_record_count > 0 && has_restarted_member(plan, workers)) {
    receivers = list_receivers(plan_round(parameters, context.get_membership(), progress.worker_faults()), workers);
    loss.kept_fraction = estimate_kept_fraction(parameters, members, progress, receivers.size());
  }
  const plan::RecoveryPrediction prediction = predict_recovery(forecast, parameters, std::move(receivers), loss);
  plan.set_predicted_recovery_seconds(std::max(0.0, prediction.continue_seconds - loss.remaining_seconds));
  if (unsealed_indexes.empty()) return;
  if (!adoption) {
    handle_lost_input(context, unsealed_indexes, members, plan);
  } else if (may_abandon && prediction.should_restart() && loss.kept_fraction > 0) {
    // Reverts the adoption.
    plan = previous_plan;
    context.add_event("adoption_skipped", "a lost member has restarted; " + describe_prediction(prediction));
    handle_lost_input(context, unsealed_indexes, members, plan);
  } else if (may_abandon && prediction.should_restart()) {
    abandon_round(context, prediction, members);
  } else if (adoption->rebuilt_record_count > 0) {
    context.add_event("shares_adopted", fmt::format("the members rebuild record_count={} from parity; {}",
                                                    adoption->rebuilt_record_count, describe_prediction(prediction)));
  } else {
    context.add_event("files_adopted", fmt::format("other members scan file_count={} again; {}", adoption->file_count,
                                                   describe_prediction(prediction)));
  }
}

}  // namespace pipesort::coordinator
