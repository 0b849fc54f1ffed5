#include "coordinator/sort/round_outputs.h"

#include "coordinator/sort/offload.h"
#include "coordinator/sort/round_planner.h"
#include "plan/range_sizes.h"

namespace pipesort::coordinator {
namespace {

// Noise is left to plan_offloads(), which also compares the members' progress.
double estimate_disk_rate(const WorkerInfo& worker) {
  double total_rate = 0;
  for (int index = 0; index < std::ssize(worker.disks); ++index) {
    if (!worker.is_disk_usable(index)) continue;
    const double rate = worker.disks[index].current_bytes_per_second();
    const double calibrated_rate =
        index < worker.hardware.disks_size() ? worker.hardware.disks(index).write_bytes_per_second() : 0;
    total_rate += plan::estimate_sustained_rate(rate, calibrated_rate, /*noise_factor=*/1);
  }
  return total_rate;
}

}  // namespace

RoundOutputs::RoundOutputs(const pb::RoundPlan& plan, const WorkerMap& workers, const plan::SortShape& shape)
    : record_size_(shape.record_size),
      own_candidates_(plan_output_candidates(plan, workers, shape.output_replica_count)) {}

std::span<const pb::OutputCandidate> RoundOutputs::get_offload_candidates(std::uint32_t member_index) const {
  const auto entry = offload_candidates_.find(member_index);
  if (entry == offload_candidates_.end()) return {};
  return entry->second;
}

std::vector<std::uint32_t> RoundOutputs::add_offloads(const pb::RoundPlan& plan, const RoundMembers& members,
                                                      const WorkerMap& workers) {
  if (own_candidates_.empty() || members.get_phase() != pb::RoundProgress::merge) return {};
  std::vector<MergeBacklog> backlogs;
  for (const std::uint32_t index : list_receiver_indexes(plan)) {
    const auto worker = workers.find(members.get_name(index));
    if (!members.is_active(index) || worker == workers.end()) continue;
    const pb::RoundProgress& progress = members.get_progress(index);
    const std::uint64_t record_count = progress.received_record_count() - progress.output_record_count();
    backlogs.push_back({.member_index = index,
                        .output_bytes = static_cast<double>(record_count * record_size_),
                        .range_bytes = static_cast<double>(progress.received_record_count() * record_size_),
                        .disk_bytes_per_second = estimate_disk_rate(worker->second),
                        .candidates = own_candidates_[index]});
  }
  std::vector<std::uint32_t> late_indexes;
  for (auto& [index, candidates] : plan_offloads(std::move(backlogs))) {
    // If half of the members seem late in turn, the rates are noise.
    if (2 * (offload_candidates_.size() + 1) > members.get_count()) break;
    if (offload_candidates_.try_emplace(index, std::move(candidates)).second) late_indexes.push_back(index);
  }
  return late_indexes;
}

}  // namespace pipesort::coordinator
