#include "coordinator/leader/dataset_pins.h"

#include <algorithm>

namespace pipesort::coordinator {

void DatasetPins::pin_inputs(const pb::JobRecord& record) {
  pins_.clear();
  placement_versions_.clear();
  for (const auto& [name, dataset_id] : record.input_dataset_ids())
    pins_.push_back(cluster_.datasets.find_by_id(dataset_id));
  // The tasks that an earlier leader has started may use an earlier placement.
  if (record.status().state() != pb::JobStatus::running) acknowledge_placements();
}

void DatasetPins::acknowledge_placements() {
  placement_versions_.clear();
  for (const DatasetPin& pin : pins_) placement_versions_.push_back(pin->acknowledge_placement());
}

bool DatasetPins::may_holder_return() const {
  const TermState& term = cluster_.term;
  return std::ranges::any_of(pins_, [&](const DatasetPin& pin) {
    const auto may_return = [&](const WorkerMap::value_type& entry) {
      return !entry.second.is_live &&
             term.get_seconds() - entry.second.lost_seconds < term.options.input_wait_seconds &&
             !pin->get_replicas(entry.first).empty();
    };
    return std::ranges::any_of(cluster_.membership.get_workers(), may_return) &&
           pin->get_condition(cluster_.membership).health == pb::DatasetStatus::unavailable;
  });
}

// The readers of a generation that has lost its name must still outlast a draining or lost worker.
bool DatasetPins::is_maintained(const DatasetPin& dataset) const {
  // Those of the registry and of the caller.
  constexpr int kUnusedReferenceCount = 2;
  if (!cluster_.datasets.is_retired(dataset->get_id())) return true;
  const bool has_reader = dataset.use_count() > kUnusedReferenceCount;
  const DatasetCondition& condition = dataset->get_condition(cluster_.membership);
  return !condition.needed_draining_workers.empty() ||
         (has_reader && (condition.is_repairable || condition.has_bad_replica));
}

std::vector<ManifestPointer> DatasetPins::pin_all_datasets() {
  std::vector<ManifestPointer> manifests;
  for (const DatasetPin& dataset : cluster_.datasets.list_all()) {
    if (!is_maintained(dataset)) continue;
    pins_.push_back(dataset);
    manifests.push_back(dataset->get_manifest());
  }
  // Named datasets get the free space first. The output of a sort that has lost a worker does not wait for its input.
  std::ranges::stable_sort(manifests, std::greater(), [this](const ManifestPointer& manifest) {
    const pb::DatasetHeader& header = manifest->header();
    return std::pair(!cluster_.datasets.is_retired(header.dataset_id()), header.created_unix_ms());
  });
  return manifests;
}

ManifestPointer DatasetPins::pin_only_dataset(std::uint64_t dataset_id) {
  pins_.clear();
  placement_versions_.clear();
  const DatasetPin dataset = cluster_.datasets.find_by_id(dataset_id);
  return dataset && is_maintained(dataset) ? pins_.emplace_back(dataset)->get_manifest() : nullptr;
}

bool DatasetPins::is_repair_required(std::uint64_t dataset_id) const {
  const DatasetPin dataset = cluster_.datasets.find_by_id(dataset_id);
  if (!dataset) return false;
  if (!cluster_.datasets.is_retired(dataset_id)) return true;
  const DatasetCondition& condition = dataset->get_condition(cluster_.membership);
  return condition.is_repairable || !condition.needed_draining_workers.empty();
}

}  // namespace pipesort::coordinator
