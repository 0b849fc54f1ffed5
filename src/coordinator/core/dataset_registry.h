#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "coordinator/core/garbage_collector.h"
#include "coordinator/core/inventory.h"
#include "coordinator/core/replica_confirmation.h"
#include "coordinator/core/surplus_replicas.h"

namespace pipesort::coordinator {

// The threads that unpack the manifests at the start of a term.
inline constexpr int kLoadThreadCount = 8;

// The published datasets. One that is removed or replaced is *retired*: it has no name, and is deleted once nothing
// pins it. The methods named stage_* leave the commit to the caller.
class DatasetRegistry {
 public:
  // Takes its entries out of `entries`.
  DatasetRegistry(TermState& term, Membership& membership, TaskDispatcher& tasks, GarbageCollector& collector,
                  catalog::CatalogEntries& entries);

  bool has_name(const std::string& name) const { return ids_by_name_.contains(name); }
  bool is_retired(std::uint64_t dataset_id) const { return retired_ids_.contains(dataset_id); }
  // Throws NotFoundError.
  DatasetPin get_by_name(const std::string& name) const;
  // Includes retired datasets. Returns null for an unknown ID.
  DatasetPin find_by_id(std::uint64_t dataset_id) const;
  // In name order.
  std::vector<DatasetPin> list_named() const;
  // The named datasets, and then the retired ones, which a reader or a job still needs.
  std::vector<DatasetPin> list_all() const;
  // Returns the names of the datasets that list a draining worker, have surplus files on it, or have a reader that may
  // still use it.
  std::set<std::string> list_remaining_datasets(const std::string& worker) const;
  // Returns those of them that are known to keep their files on the worker until a repair succeeds.
  std::set<std::string> list_dependent_datasets(const std::string& worker) const;
  // Defers all large datasets but the newest few, and advances their updates. Call it on each tick.
  void update_conditions();
  // Counts the publications of this term.
  std::uint64_t get_publication_count() const { return publication_count_; }

  // Retires the previous dataset of the same name.
  void stage_publication(pb::Manifest manifest);
  // Throws Error unless `manifest` has the current placement_version.
  void stage_placement(pb::Manifest manifest);
  // Throws NotFoundError.
  void stage_retirement(const std::string& name);
  // Stages the deletion of the retired datasets and the surplus replicas of the datasets that nothing pins. A surplus
  // replica that its dataset needs is added to the manifest instead. Another is deleted only after the holders have
  // confirmed the listed ones.
  void stage_unpinned_deletions();

  // Marks the managed replicas that the worker's inventory lacks as bad, commits the new disk indexes of
  // those that an edited disk list has moved, and sends the commands that the worker has missed.
  void reconcile_inventory(const pb::Registration& registration);
  // Finds the files that were written, or begun, for a job that has ended or given up on the worker. The next tick
  // deletes those that it can.
  void reconcile_writes(const std::string& worker, const pb::Heartbeat& heartbeat);

 private:
  struct PendingConfirmation {
    std::unique_ptr<ReplicaConfirmation> confirmation;
    // They are deleted if it succeeds.
    SurplusReplicas::FileIdsByDisk deletable_files;
    // Files that have gained a replica on the evidence of an earlier report.
    std::set<std::uint64_t> found_file_ids;
  };

  void clear_unlisted_damage();
  void add_surplus_files(const std::string& worker, const pb::StoredDataset& stored);
  void stage_disk_indexes(Dataset& dataset, const Inventory& inventory);
  void stage_needed_replicas(Dataset& dataset, const SurplusReplicas& surplus);
  // Unlike stage_placement(), it makes no worker delete anything.
  void stage_corrected_manifest(Dataset& dataset, pb::Manifest manifest);
  void stage_manifest(const DatasetPin& dataset, bool keeps_files);
  // Records the replicas that only `previous` lists as surplus, and clears the marks of those that have changed.
  void record_moved_replicas(const Dataset& previous, const Dataset& dataset);
  void stage_surplus_deletions();
  void start_confirmation(const Dataset& dataset, PendingConfirmation& pending);

  TermState& term_;
  Membership& membership_;
  TaskDispatcher& tasks_;
  GarbageCollector& collector_;
  std::map<std::uint64_t, std::shared_ptr<Dataset>> datasets_;
  std::map<std::string, std::uint64_t> ids_by_name_;
  std::set<std::uint64_t> retired_ids_;
  std::uint64_t publication_count_ = 0;
  // By dataset ID. A new leader learns them from the inventories.
  std::map<std::uint64_t, SurplusReplicas> surplus_replicas_;
  // By dataset ID.
  std::map<std::uint64_t, PendingConfirmation> confirmations_;
  // The confirmations continue here after they have reached their limit, so that failing ones delay no others.
  std::uint64_t first_deferred_dataset_id_ = 0;
};

}  // namespace pipesort::coordinator
