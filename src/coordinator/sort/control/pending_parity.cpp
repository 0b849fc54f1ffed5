#include "coordinator/sort/control/pending_parity.h"

#include <algorithm>

#include "coordinator/protection/parity_coverage.h"
#include "coordinator/protection/parity_tasks.h"
#include "coordinator/sort/finished_output.h"
#include "coordinator/sort/round_planner.h"
#include "plan/parity_settings.h"
#include "storage/parity/codec.h"
#include "storage/parity/ring_assignment.h"

namespace pipesort::coordinator {
namespace {

// The new rows also have units of the round's own output, so a further loss takes a column from the rows of one ring.
// In a smaller cluster that is most of them, and the encoding is postponed once faults recur.
constexpr std::size_t kMinMemberCountAfterRepeatedFaults = 2 * storage::kMaxRingDomainCount;

bool has_repeated_faults(const pb::SortProgress& progress) {
  const std::uint32_t new_round_count = progress.round().is_continuation() ? 0 : 1;
  return progress.round_count() - progress.continued_round_count() + new_round_count > 2;
}

// Files that will be rebuilt before the commit count as present, because that restores their rows.
PendingUnits list_units_without_parity(const SortParameters& parameters, const pb::SortProgress& progress,
                                       const WorkerMap& workers) {
  const auto finished = std::make_shared<pb::Manifest>(make_partial_manifest(progress));
  finished->mutable_header()->set_record_size(parameters.shape.record_size);
  // The index and the copy take about a second for 400 workers, during which all of them are idle.
  const auto is_unreachable = [&](const pb::FinishedRange& range) { return is_range_unreachable(range, workers); };
  if (std::ranges::any_of(progress.finished_ranges(), is_unreachable))
    *finished = remove_lost_columns(storage::ParityIndex(finished), workers);
  const ParityCoverage coverage(*finished, workers, storage::kMaxParityCount, /*covers_racks=*/false,
                                DrainPolicy::kKeep);
  return list_pending_units(*finished, coverage, workers);
}

// The units of a disk that may hang would keep the round from ending.
void remove_unresponsive_files(const WorkerInfo& worker, pb::SendParityTask& task) {
  auto& files = *task.mutable_files();
  const auto is_unresponsive = [&](const pb::SendParityTask::File& entry) {
    return worker.disks.at(entry.file().replicas(0).disk_index()).is_unresponsive();
  };
  files.erase(std::remove_if(files.begin(), files.end(), is_unresponsive), files.end());
}

void add_parity_space(double bytes_per_worker, SpaceRequirement& requirement) {
  for (auto& [worker, disk_bytes] : requirement) {
    const auto disk_count = static_cast<double>(std::ssize(disk_bytes) - std::ranges::count(disk_bytes, 0U));
    for (std::uint64_t& bytes : disk_bytes)
      bytes += bytes > 0 ? static_cast<std::uint64_t>(bytes_per_worker / disk_count) : 0;
  }
}

}  // namespace

TaskSpecs plan_pending_parity(JobContext& context, const SortParameters& parameters, const pb::SortProgress& progress,
                              SpaceRequirement requirement) {
  if (!parameters.shape.has_output_parity || progress.finished_ranges().empty() ||
      progress.round().kind() == pb::distribution_round)
    return {};
  const std::vector<const WorkerInfo*> receivers = list_receivers(progress.round(), context.get_workers());
  if (count_failure_domains(receivers) <= storage::kMaxParityCount ||
      (receivers.size() < kMinMemberCountAfterRepeatedFaults && has_repeated_faults(progress)))
    return {};

  PendingUnits pending = list_units_without_parity(parameters, progress, context.get_workers());
  TaskSpecs specs;
  double max_bytes = 0;
  double total_bytes = 0;
  for (const WorkerInfo* worker : receivers) {
    const auto entry = pending.specs.find(worker->name);
    if (entry == pending.specs.end()) continue;
    remove_unresponsive_files(*worker, *entry->second.mutable_send_parity());
    specs.insert(pending.specs.extract(entry));
    max_bytes = std::max(max_bytes, pending.bytes_by_worker.at(worker->name));
    total_bytes += pending.bytes_by_worker.at(worker->name);
  }
  if (specs.empty()) return {};
  // A parity file is as long as the longest column of its group.
  add_parity_space(plan::estimate_parity_fraction(receivers.size()) * max_bytes, requirement);
  if (context.get_space_ledger().get_space_factor(context.get_job_id(), requirement) < 1) return {};
  context.reserve_space(requirement);
  context.add_event("encoding_overlapped", fmt::format("member_count={} encode data_bytes={:.0f} beside their merge",
                                                       specs.size(), total_bytes));
  return specs;
}

}  // namespace pipesort::coordinator
