#include "coordinator/sort/avoided_workers.h"

#include <algorithm>

#include "coordinator/health/slow_parts.h"
#include "coordinator/sort/small_sort.h"
#include "coordinator/sort/sort_progress.h"
#include "storage/parity/ring_assignment.h"

namespace pipesort::coordinator {
namespace {

std::vector<const WorkerInfo*> list_other_workers(const WorkerMap& workers, const std::set<std::string>& names) {
  std::vector<const WorkerInfo*> others = list_writable_workers(workers);
  std::erase_if(others, [&](const WorkerInfo* worker) { return names.contains(worker->name); });
  return others;
}

// Returns the records whose output on `receivers` needs no further space, or nothing before the first round.
std::optional<std::uint64_t> count_stored_records(const plan::SortShape& shape, WorkerList receivers,
                                                  const pb::SortProgress& progress, double round_bytes) {
  if (progress.round_count() == 0) return std::nullopt;
  const double bytes_per_record = shape.record_size * fit_protection(shape, receivers).get_output_disk_factor();
  return count_finished_records(progress) + static_cast<std::uint64_t>(round_bytes / bytes_per_record);
}

}  // namespace

std::set<std::string> choose_avoided_workers(const SortParameters& parameters, const WorkerMap& workers,
                                             const SpaceLedger& ledger, const std::string& job_id,
                                             const pb::SortProgress& progress, double round_bytes) {
  std::vector<const WorkerInfo*> slow_workers = list_writable_workers(workers);
  const plan::SortShape& shape = parameters.shape;
  const std::size_t min_domain_count =
      std::min<std::size_t>(shape.has_output_parity ? storage::kMinRingDomainCount : shape.output_replica_count,
                            count_failure_domains(slow_workers));
  std::erase_if(slow_workers, [&](const WorkerInfo* worker) {
    const auto faults = progress.worker_faults().find(worker->name);
    return !worker->slowness && (faults == progress.worker_faults().end() || !faults->second.was_slow());
  });
  std::ranges::stable_sort(slow_workers, {},
                           [](const WorkerInfo* worker) { return worker->slowness ? get_pace(*worker->slowness) : 1; });
  std::set<std::string> names;
  for (const WorkerInfo* worker : slow_workers) {
    names.insert(worker->name);
    const std::vector<const WorkerInfo*> others = list_other_workers(workers, names);
    if (count_failure_domains(others) < min_domain_count ||
        !has_space_for_sort(parameters, others, ledger, job_id,
                            count_stored_records(shape, others, progress, round_bytes))) {
      names.erase(worker->name);
    }
  }
  return names;
}

std::vector<const WorkerInfo*> list_sort_candidates(const SortParameters& parameters, const WorkerMap& workers,
                                                    const SpaceLedger& ledger, const std::string& job_id) {
  return list_needed_members(
      parameters, workers,
      list_other_workers(workers, choose_avoided_workers(parameters, workers, ledger, job_id, {})));
}

void update_avoided_workers(JobContext& context, const SortParameters& parameters, pb::SortProgress& progress,
                            double round_bytes) {
  const WorkerMap& workers = context.get_workers();
  std::set<std::string> names = choose_avoided_workers(parameters, workers, context.get_space_ledger(),
                                                       context.get_job_id(), progress, round_bytes);
  for (auto& [name, faults] : *progress.mutable_worker_faults()) {
    if (faults.was_slow()) faults.set_was_slow(names.erase(name) > 0);
  }
  for (const std::string& name : names) {
    (*progress.mutable_worker_faults())[name].set_was_slow(true);
    context.add_event("slow_worker_avoided", fmt::format("worker {} gets no range, because of its {}", name,
                                                         describe_slowness(workers.at(name).slowness.value())));
  }
}

}  // namespace pipesort::coordinator
