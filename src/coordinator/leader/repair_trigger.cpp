#include "coordinator/leader/repair_trigger.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "util/random_id.h"

namespace pipesort::coordinator {
namespace {

constexpr std::int32_t kAutomaticPriority = std::numeric_limits<std::int32_t>::min();
constexpr double kChecksPerDelay = 6;
constexpr int kMaxDoublingCount = 6;

}  // namespace

void RepairTrigger::handle_tick() {
  if (cluster_.membership.is_awaiting_workers()) return;
  const bool may_submit = !queue_.has_repair();
  if (!may_submit) interrupt_scrub();
  if (may_submit && encode_new_datasets()) return;
  const double now = cluster_.term.get_seconds();
  if (now - checked_seconds_ < cluster_.term.options.repair_delay_seconds / kChecksPerDelay) return;
  checked_seconds_ = now;
  check_datasets(may_submit);
}

void RepairTrigger::interrupt_scrub() {
  // Beside an urgent job, a repair does not go first, so the scrub would only start again.
  if (std::ranges::any_of(queue_.get_jobs(), [](const auto& entry) { return entry.second->is_urgent(); })) return;
  for (const auto& [job_id, job] : queue_.get_jobs()) {
    // In its other phases, it restores protection itself.
    if (job->is_running() && job->get_request().repair().scrub() && job->get_record().status().phase() == "check") {
      job->request_requeue("scrub_interrupted", "a repair goes first");
    }
  }
}

void RepairTrigger::check_datasets(bool may_submit) {
  const double now = cluster_.term.get_seconds();
  const double delay_seconds = cluster_.term.options.repair_delay_seconds;
  std::map<std::uint64_t, RepairNeed> previous_needs = std::exchange(needs_, {});
  std::vector<DatasetPin> selected_datasets;
  // Those whose bad replicas cannot be replaced, and have been read in vain before. The fault may have passed since.
  std::vector<DatasetPin> rechecked_datasets;
  bool is_any_due = false;
  const auto scrub = std::ranges::find_if(queue_.get_jobs(), [](const auto& entry) {
    return entry.second->is_running() && entry.second->get_request().repair().scrub();
  });
  const bool is_scrubbing = scrub != queue_.get_jobs().end();
  // Further preemptions may keep such a scrub from ever reaching the bad replicas.
  const bool is_scrub_preempted =
      is_scrubbing && scrub->second->get_record().status().counters().contains("job_preempted");
  for (const DatasetPin& dataset : cluster_.datasets.list_all()) {
    const DatasetCondition& condition = dataset->get_recent_condition(cluster_.membership);
    if (!condition.is_repairable && !condition.has_bad_replica) continue;
    RepairNeed& need = needs_[dataset->get_id()] = previous_needs[dataset->get_id()];
    if (need.attempt_count > 0 && !may_submit) continue;
    const bool is_recheck = need.attempt_count > 0 && !condition.is_repairable;
    // A scrub replaces the bad replicas of its current dataset itself, and would otherwise restart at each finding.
    if (is_scrubbing && !is_scrub_preempted && scrub->second->is_repairing_dataset(dataset->get_id()) &&
        !condition.has_unreachable_replica && condition.needed_draining_workers.empty()) {
      continue;
    }
    // Repairs that keep failing must not interrupt a scrub for ever.
    if (is_scrubbing && (is_recheck || need.attempt_count >= kMaxDoublingCount)) continue;
    const double since_seconds = need.since_seconds.value_or(now);
    need.since_seconds = since_seconds;
    const bool is_due =
        now - since_seconds >= std::ldexp(delay_seconds, std::min(need.attempt_count, kMaxDoublingCount));
    if (is_recheck) {
      if (is_due) rechecked_datasets.push_back(dataset);
      continue;
    }
    if (is_due || need.attempt_count == 0) selected_datasets.push_back(dataset);
    is_any_due |= is_due;
  }
  // A recheck is likely to fail, so it shares no job with other datasets.
  if (!is_any_due) selected_datasets = std::move(rechecked_datasets);
  if (selected_datasets.empty() || !may_submit) return;
  pb::RepairRequest repair;
  for (const DatasetPin& dataset : selected_datasets) {
    RepairNeed& need = needs_.at(dataset->get_id());
    need = {.attempt_count = need.attempt_count + 1};
    repair.add_datasets(dataset->get_header().name());
  }
  submit_repair(repair, fmt::format("dataset_count={} lack protection after repair_delay={} s", repair.datasets_size(),
                                    delay_seconds));
}

bool RepairTrigger::encode_new_datasets() {
  const std::uint64_t count = cluster_.datasets.get_publication_count();
  if (std::exchange(publication_count_, count) == count) return false;
  pb::RepairRequest repair;
  for (const DatasetPin& dataset : cluster_.datasets.list_named()) {
    if (dataset->get_recent_condition(cluster_.membership).needs_encoding)
      repair.add_datasets(dataset->get_header().name());
  }
  if (repair.datasets().empty()) return false;
  submit_repair(
      repair, fmt::format("dataset_count={} were published with reduced or rack-local parity", repair.datasets_size()));
  return true;
}

void RepairTrigger::submit_repair(const pb::RepairRequest& repair, const std::string& reason) {
  pb::JobRequest request;
  request.set_job_id("auto-repair-" + format_id(cluster_.term.environment.generate_id()));
  request.set_priority(kAutomaticPriority);
  *request.mutable_repair() = repair;
  cluster_.term.record_event(queue_.submit_job(request), "repair_triggered", reason);
}

}  // namespace pipesort::coordinator
