#pragma once

#include <memory>
#include <vector>

#include "coordinator/core/cluster_state.h"
#include "coordinator/core/job.h"

namespace pipesort::coordinator {

// The datasets that one job keeps from being deleted.
class DatasetPins {
 public:
  explicit DatasetPins(ClusterState& cluster) : cluster_(cluster) {}

  // Replaces the pins by those of the inputs that `record` has bound.
  void pin_inputs(const pb::JobRecord& record);
  // See ResumableJobContext::acknowledge_input_placement().
  void acknowledge_placements();
  // Returns null if there are no pins.
  const Dataset* find_first_dataset() const { return pins_.empty() ? nullptr : pins_.front().get(); }
  // Returns whether the first dataset is unavailable, and has a holder that has been down for less than
  // input_wait_timeout.
  bool may_holder_return() const;

  // See the methods of RepairJobContext with these names.
  std::vector<ManifestPointer> pin_all_datasets();
  ManifestPointer pin_only_dataset(std::uint64_t dataset_id);
  bool is_repair_required(std::uint64_t dataset_id) const;

 private:
  bool is_maintained(const DatasetPin& dataset) const;

  ClusterState& cluster_;
  std::vector<DatasetPin> pins_;
  // From Dataset::acknowledge_placement(), so that the pins do not keep replicas that were replaced before them.
  std::vector<std::shared_ptr<const std::uint64_t>> placement_versions_;
};

}  // namespace pipesort::coordinator
