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

bool RepairTrigger::has_repairable_dataset() const {
  return std::ranges::any_of(cluster_.datasets.list_named(), [this](const DatasetPin& dataset) {
    return dataset->get_recent_condition(cluster_.membership).is_repairable;
  });
}

void RepairTrigger::handle_tick() {
  const auto is_repair = [](const auto& entry) { return entry.second->get_request().has_repair(); };
  if (std::ranges::any_of(queue_.get_jobs(), is_repair)) return;

  if (cluster_.membership.is_awaiting_workers() || queue_.is_full() || encode_new_datasets()) return;
  const double now = cluster_.term.get_seconds();
  const double delay_seconds = cluster_.term.options.repair_delay_seconds;
  if (now - checked_seconds_ < delay_seconds / kChecksPerDelay) return;
  checked_seconds_ = now;
  if (!has_repairable_dataset()) {
    repairable_since_seconds_.reset();
    attempt_count_ = 0;
    return;
  }
  repairable_since_seconds_ = repairable_since_seconds_.value_or(now);
  const double wait_seconds = std::ldexp(delay_seconds, std::min(attempt_count_, kMaxDoublingCount));
  if (now - *repairable_since_seconds_ < wait_seconds) return;

  repairable_since_seconds_.reset();
  ++attempt_count_;
  submit_repair({}, fmt::format("datasets have lacked replicas for {} s", wait_seconds));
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
