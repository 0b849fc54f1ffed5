#pragma once

#include "coordinator/core/job.h"

namespace pipesort::coordinator {

// The further services that a repair needs.
class RepairJobContext : public virtual JobContext {
 public:
  // Pins and returns all named datasets, and then the retired ones that need a repair, each group newest first.
  virtual std::vector<ManifestPointer> pin_all_datasets() = 0;
  // Replaces those pins by one, and returns the current manifest. Returns null if it is no longer one of those.
  virtual ManifestPointer pin_only_dataset(const pb::DatasetHeader& header) = 0;
  // Returns false for a deleted dataset, and for a retired one that no copy or encoding could improve.
  virtual bool is_repair_required(std::uint64_t dataset_id) const = 0;

  // A scrub commits each dataset that it has checked, so that it need not read it again after a failover or a
  // preemption.
  virtual void commit_scrubbed_dataset(std::uint64_t dataset_id) = 0;
  virtual bool is_dataset_scrubbed(std::uint64_t dataset_id) const = 0;
  // See DatasetTaskSpec.scrub_id. It outlasts a failover, and differs from that of an earlier job with the same ID.
  virtual std::uint64_t get_scrub_id() const = 0;

  // Commits new replica lists for a pinned dataset, and increments its placement_version. New replicas, and those in
  // `rewritten_replicas` (worker, file ID), count as good. Throws Error unless `manifest` has the current
  // placement_version.
  virtual void update_placement(pb::Manifest manifest,
                                const std::vector<std::pair<std::string, std::uint64_t>>& rewritten_replicas = {}) = 0;
};

}  // namespace pipesort::coordinator
