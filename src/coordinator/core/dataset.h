#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "coordinator/core/job.h"
#include "coordinator/core/membership.h"
#include "storage/parity/index.h"

namespace pipesort::coordinator {

struct DatasetCondition {
  pb::DatasetStatus::Health health = pb::DatasetStatus::healthy;
  // The number of further failure domains that the dataset survives the loss of, or -1 if it is unavailable.
  int tolerance = 0;
  // Absent unless the cluster has racks.
  std::optional<bool> survives_rack_loss;
  // Some readable file has fewer replicas or less parity outside draining workers than the live workers could hold,
  // or a key index is lost.
  bool is_repairable = false;
  // It is repairable although every listed replica is present, so no worker that returns would restore its parity.
  bool needs_encoding = false;
  // Draining workers with a replica that has not been replaced yet.
  std::set<std::string> needed_draining_workers;
};

// A published manifest, indexed by worker.
class Dataset {
 public:
  struct HeldReplica {
    std::uint64_t file_id;
    const pb::Replica* replica;
  };

  explicit Dataset(pb::Manifest manifest) { set_manifest(std::move(manifest)); }

  // Throws CorruptionError if its version is unknown or a parity group is malformed.
  void set_manifest(pb::Manifest manifest);
  const ManifestPointer& get_manifest() const { return manifest_; }
  const pb::DatasetHeader& get_header() const { return manifest_->header(); }
  std::uint64_t get_id() const { return get_header().dataset_id(); }

  // Returns null if the manifest has no such file.
  const pb::DataFile* find_file(std::uint64_t file_id) const;
  // Returns the number of replicas that one of the manifest's files should have.
  std::uint32_t get_replica_count(std::uint64_t file_id) const;
  std::size_t get_file_count() const { return files_.size(); }
  std::span<const HeldReplica> get_replicas(const std::string& worker) const;

  // Takes time linear in the number of files, once per version of `membership`.
  const DatasetCondition& get_condition(const Membership& membership) const;
  bool has_current_condition(const Membership& membership) const {
    return condition_version_ == membership.get_version();
  }
  pb::DatasetStatus get_status(const Membership& membership) const;

  // A reader holds the result beside its DatasetPin once it has the current manifest, and needs no earlier placement.
  std::shared_ptr<const std::uint64_t> acknowledge_placement() const {
    if (count_current_readers() == 0)
      acknowledged_version_ = std::make_shared<std::uint64_t>(get_header().placement_version());
    return acknowledged_version_;
  }
  std::int64_t count_current_readers() const {
    const bool is_current = acknowledged_version_ && *acknowledged_version_ == get_header().placement_version();
    return is_current ? acknowledged_version_.use_count() - 1 : 0;
  }

 private:
  struct FileEntry {
    std::uint64_t id = 0;
    const pb::DataFile* file = nullptr;
    bool is_key_index = false;
  };

  ManifestPointer manifest_;
  std::shared_ptr<const storage::ParityIndex> parity_index_;
  // By ascending ID.
  std::vector<FileEntry> files_;
  std::map<std::string, std::vector<HeldReplica>> replicas_by_worker_;
  mutable std::shared_ptr<const std::uint64_t> acknowledged_version_;
  mutable DatasetCondition condition_;
  mutable std::uint64_t condition_version_ = 0;
};

// The files of a dataset are not deleted while a pin exists.
using DatasetPin = std::shared_ptr<const Dataset>;

}  // namespace pipesort::coordinator
