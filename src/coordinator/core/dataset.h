#pragma once

#include <future>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "coordinator/core/job.h"
#include "coordinator/core/membership.h"
#include "coordinator/health/dataset_condition.h"
#include "storage/parity/index.h"

namespace pipesort::coordinator {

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
  bool is_key_index(std::uint64_t file_id) const;
  std::size_t get_file_count() const { return files_.size(); }
  std::span<const HeldReplica> get_replicas(const std::string& worker) const;

  // Takes time linear in the number of files, once per version of `membership`.
  const DatasetCondition& get_condition(const Membership& membership) const;
  bool has_current_condition(const Membership& membership) const {
    return condition_version_ == membership.get_version();
  }

  // The condition of a deferred dataset is updated in the background, so that asking all datasets takes bounded time.
  void set_deferred(bool is_deferred) { is_deferred_ = is_deferred; }
  bool is_condition_pending(const Membership& membership) const {
    return is_deferred_ && !has_current_condition(membership);
  }
  // Like get_condition(), but returns the last known one while it is pending.
  const DatasetCondition& get_recent_condition(const Membership& membership) const {
    return is_deferred_ ? condition_ : get_condition(membership);
  }
  std::uint64_t get_condition_version() const { return condition_version_; }
  // No update may be running.
  void start_condition_update(const Membership& membership);
  // Takes the result of a finished update, and returns whether one is still running.
  bool poll_condition_update();

  // Uses the recent condition.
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
  std::uint64_t stored_bytes_ = 0;
  bool is_compressed_ = false;
  std::shared_ptr<const storage::ParityIndex> parity_index_;
  // By ascending ID.
  std::vector<FileEntry> files_;
  std::map<std::string, std::vector<HeldReplica>> replicas_by_worker_;
  mutable std::shared_ptr<const std::uint64_t> acknowledged_version_;
  mutable DatasetCondition condition_;
  mutable std::uint64_t condition_version_ = 0;
  bool is_deferred_ = false;
  std::shared_future<DatasetCondition> update_;
  // The membership's version when it started, or 0 if the manifest has changed since.
  std::uint64_t update_version_ = 0;
};

// The files of a dataset are not deleted while a pin exists.
using DatasetPin = std::shared_ptr<const Dataset>;

}  // namespace pipesort::coordinator
