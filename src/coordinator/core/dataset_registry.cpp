#include "coordinator/core/dataset_registry.h"

#include <algorithm>
#include <utility>

#include "coordinator/health/racks.h"
#include "coordinator/store/stored_manifest.h"
#include "storage/files/stored_files.h"
#include "util/concurrency/parallel.h"
#include "util/random_id.h"

namespace pipesort::coordinator {
namespace {

// Each confirmation takes a thread on the holders, outside of any memory budget.
constexpr std::ptrdiff_t kMaxRunningConfirmationCount = 128;

// `dataset` is the registry's own pointer.
bool has_outdated_reader(const std::shared_ptr<Dataset>& dataset) {
  return dataset.use_count() > 1 + dataset->count_current_readers();
}

bool has_corrupt_partition(const Dataset& dataset) {
  return std::ranges::any_of(dataset.get_manifest()->partitions(), &pb::Partition::is_corrupt);
}

}  // namespace

DatasetRegistry::DatasetRegistry(TermState& term, Membership& membership, TaskDispatcher& tasks,
                                 GarbageCollector& collector, catalog::CatalogEntries& entries)
    : term_(term), membership_(membership), tasks_(tasks), collector_(collector) {
  for (const pb::RetiredDataset& retired : take_catalog_entries<pb::RetiredDataset>(entries, kRetiredPrefix))
    retired_ids_.insert(retired.dataset_id());
  std::vector<catalog::CatalogEntries::value_type> manifests;
  for (auto entry = entries.lower_bound(std::string(kDatasetPrefix));
       entry != entries.end() && entry->first.starts_with(kDatasetPrefix); entry = entries.erase(entry)) {
    manifests.push_back(std::move(*entry));
  }
  std::vector<std::shared_ptr<Dataset>> datasets(manifests.size());
  run_in_parallel(manifests.size(), kLoadThreadCount, [&](std::size_t index, const std::stop_token&) {
    datasets[index] = std::make_shared<Dataset>(unpack_manifest(manifests[index]));
  });
  for (const std::shared_ptr<Dataset>& dataset : datasets) {
    datasets_[dataset->get_id()] = dataset;
    if (!retired_ids_.contains(dataset->get_id())) ids_by_name_[dataset->get_header().name()] = dataset->get_id();
  }
  clear_unlisted_damage();
  update_conditions();
}

// The previous leader may have committed the removal of a replica, but not the record of its worker.
void DatasetRegistry::clear_unlisted_damage() {
  for (const auto& [name, worker] : membership_.get_workers()) {
    for (const auto& [file_id, damage] : std::map(worker.damaged_files)) {
      const DatasetPin dataset = find_by_id(damage.dataset_id());
      const pb::DataFile* file = dataset ? dataset->find_file(file_id) : nullptr;
      if (file == nullptr || std::ranges::count(file->replicas(), name, &pb::Replica::worker) == 0)
        membership_.get_damage().set_replica_bad(name, file_id, false);
    }
  }
}

DatasetPin DatasetRegistry::get_by_name(const std::string& name) const {
  const auto entry = ids_by_name_.find(name);
  if (entry == ids_by_name_.end()) throw NotFoundError("dataset {:?} does not exist", name);
  return datasets_.at(entry->second);
}

DatasetPin DatasetRegistry::find_by_id(std::uint64_t dataset_id) const {
  const auto entry = datasets_.find(dataset_id);
  return entry == datasets_.end() ? nullptr : entry->second;
}

std::vector<DatasetPin> DatasetRegistry::list_named() const {
  std::vector<DatasetPin> datasets;
  datasets.reserve(ids_by_name_.size());
  for (const auto& [name, dataset_id] : ids_by_name_) datasets.push_back(datasets_.at(dataset_id));
  return datasets;
}

void DatasetRegistry::update_conditions() {
  constexpr std::size_t kMinDeferredFileCount = 1000;
  // The input and the output of one night on 400 machines.
  constexpr std::size_t kMaxUndeferredFileCount = 100'000;
  constexpr std::size_t kMaxUpdateCount = 2;
  std::vector<Dataset*> datasets;
  for (const auto& [dataset_id, dataset] : datasets_) {
    dataset->set_deferred(false);
    if (dataset->get_file_count() >= kMinDeferredFileCount) datasets.push_back(dataset.get());
  }
  std::ranges::stable_sort(datasets, std::greater(),
                           [](const Dataset* dataset) { return dataset->get_header().created_unix_ms(); });
  std::size_t file_count = 0;
  for (Dataset* dataset : datasets) {
    file_count += dataset->get_file_count();
    dataset->set_deferred(file_count > kMaxUndeferredFileCount && dataset != datasets.front());
  }
  std::size_t update_count = std::erase_if(datasets, std::mem_fn(&Dataset::poll_condition_update));
  if (membership_.is_awaiting_workers()) return;
  // The most outdated go first, so that frequent changes starve none.
  std::ranges::stable_sort(datasets, {}, &Dataset::get_condition_version);
  for (Dataset* dataset : datasets) {
    if (!dataset->is_condition_pending(membership_)) continue;
    if (update_count++ >= kMaxUpdateCount) return;
    dataset->start_condition_update(membership_);
  }
}

std::vector<DatasetPin> DatasetRegistry::list_all() const {
  std::vector<DatasetPin> datasets = list_named();
  for (const std::uint64_t dataset_id : retired_ids_) datasets.push_back(datasets_.at(dataset_id));
  return datasets;
}

std::set<std::string> DatasetRegistry::list_remaining_datasets(const std::string& worker) const {
  std::set<std::string> names;
  for (const auto& [dataset_id, dataset] : datasets_) {
    const pb::DatasetHeader& header = dataset->get_header();
    const bool is_listed = !dataset->get_replicas(worker).empty() &&
                           (dataset->is_condition_pending(membership_) ||
                            dataset->get_condition(membership_).needed_draining_workers.contains(worker));
    const bool has_surplus =
        surplus_replicas_.contains(dataset_id) && surplus_replicas_.at(dataset_id).has_files(worker);
    // Only an import lacks a checksum. No inventory shows which workers have the files of its earlier placements.
    const bool may_read_imported_file =
        !header.has_checksum() && header.placement_version() > 0 && has_outdated_reader(dataset);
    if (is_listed || has_surplus || may_read_imported_file) names.insert(header.name());
  }
  return names;
}

std::set<std::string> DatasetRegistry::list_dependent_datasets(const std::string& worker) const {
  std::set<std::string> names;
  if (membership_.is_awaiting_workers()) return names;
  for (const auto& [dataset_id, dataset] : datasets_) {
    if (dataset->is_condition_pending(membership_)) continue;
    const auto surplus = surplus_replicas_.find(dataset_id);
    if (dataset->get_condition(membership_).needed_draining_workers.contains(worker) ||
        (surplus != surplus_replicas_.end() && surplus->second.has_files(worker) &&
         (has_corrupt_partition(*dataset) || surplus->second.has_needed_files(worker, *dataset, membership_)))) {
      names.insert(dataset->get_header().name());
    }
  }
  return names;
}

void DatasetRegistry::stage_manifest(const DatasetPin& dataset, bool keeps_files) {
  term_.catalog.put(make_catalog_key(kDatasetPrefix, dataset->get_id()), pack_manifest(*dataset->get_manifest()));
  collector_.stage_publication(dataset, keeps_files);
}

void DatasetRegistry::stage_publication(pb::Manifest manifest) {
  ++publication_count_;
  record_rack_protection(membership_.get_workers(), manifest);
  const auto dataset = std::make_shared<Dataset>(std::move(manifest));
  const std::string& name = dataset->get_header().name();
  if (has_name(name)) stage_retirement(name);
  datasets_[dataset->get_id()] = dataset;
  ids_by_name_[name] = dataset->get_id();
  stage_manifest(dataset, /*keeps_files=*/false);
}

void DatasetRegistry::stage_placement(pb::Manifest manifest) {
  const std::shared_ptr<Dataset>& dataset = datasets_.at(manifest.header().dataset_id());
  if (manifest.header().placement_version() != dataset->get_header().placement_version()) {
    throw Error(
        ErrorCode::kFailed, "dataset {} has placement_version={}, but the change is based on placement_version={}",
        dataset->get_header().name(), dataset->get_header().placement_version(), manifest.header().placement_version());
  }
  const Dataset previous = *dataset;
  // A dataset that was published without groups gets its unit size with the first ones.
  const std::uint64_t unit_record_count = manifest.header().parity_unit_record_count();
  const std::uint32_t replica_count = manifest.header().replica_count();
  *manifest.mutable_header() = previous.get_header();
  manifest.mutable_header()->set_replica_count(std::max(replica_count, previous.get_header().replica_count()));
  manifest.mutable_header()->set_parity_unit_record_count(unit_record_count);
  manifest.mutable_header()->set_placement_version(previous.get_header().placement_version() + 1);
  record_rack_protection(membership_.get_workers(), manifest);
  dataset->set_manifest(std::move(manifest));
  record_moved_replicas(previous, *dataset);
  stage_manifest(dataset, /*keeps_files=*/true);
}

void DatasetRegistry::record_moved_replicas(const Dataset& previous, const Dataset& dataset) {
  using enum SurplusReplicas::FileState;
  for (const auto& entry : membership_.get_workers()) {
    for (const Dataset::HeldReplica& held : previous.get_replicas(entry.first)) {
      if (held.replica->has_imported()) continue;
      const bool is_usable = is_replica_usable(membership_.get_workers(), held.file_id, *held.replica);
      surplus_replicas_[dataset.get_id()].add_file(dataset, {entry.first, held.replica->disk_index()}, held.file_id,
                                                   is_usable ? kIntact : kSuspect);
    }
  }

  // A mark applies only to a replica that both placements list.
  for (const auto& [name, worker] : membership_.get_workers()) {
    if (worker.bad_file_ids.empty()) continue;
    std::set<std::pair<std::uint64_t, std::string>> changed_replicas;
    for (const Dataset* placement : {&previous, &dataset}) {
      for (const Dataset::HeldReplica& held : placement->get_replicas(name)) {
        const auto [entry, is_new] = changed_replicas.emplace(held.file_id, held.replica->SerializeAsString());
        if (!is_new) changed_replicas.erase(entry);
      }
    }
    for (const auto& replica : changed_replicas) membership_.get_damage().set_replica_bad(name, replica.first, false);
  }
}

void DatasetRegistry::stage_retirement(const std::string& name) {
  const std::uint64_t dataset_id = get_by_name(name)->get_id();
  pb::RetiredDataset retired;
  retired.set_dataset_id(dataset_id);
  term_.catalog.put(make_catalog_key(kRetiredPrefix, dataset_id), retired);
  retired_ids_.insert(dataset_id);
  ids_by_name_.erase(name);
}

void DatasetRegistry::stage_unpinned_deletions() {
  std::erase_if(retired_ids_, [this](std::uint64_t dataset_id) {
    const std::shared_ptr<Dataset>& dataset = datasets_.at(dataset_id);
    if (dataset.use_count() > 1) return false;
    for (const auto& [name, worker] : membership_.get_workers()) {
      for (const Dataset::HeldReplica& held : dataset->get_replicas(name)) {
        if (!worker.bad_file_ids.empty()) membership_.get_damage().set_replica_bad(name, held.file_id, false);
      }
    }
    term_.record_event("", "dataset_deleted",
                       fmt::format("dataset {} with id={}", dataset->get_header().name(), format_id(dataset_id)));
    term_.catalog.erase(make_catalog_key(kDatasetPrefix, dataset_id));
    term_.catalog.erase(make_catalog_key(kRetiredPrefix, dataset_id));
    collector_.stage_tombstone(dataset_id, pb::DatasetCommand::remove);
    confirmations_.erase(dataset_id);
    datasets_.erase(dataset_id);
    surplus_replicas_.erase(dataset_id);
    return true;
  });
  stage_surplus_deletions();
}

void DatasetRegistry::stage_surplus_deletions() {
  std::ptrdiff_t running_count = std::ranges::count_if(confirmations_, [](const auto& entry) {
    return entry.second.confirmation && entry.second.confirmation->is_running();
  });
  const std::uint64_t first_dataset_id = std::exchange(first_deferred_dataset_id_, 0);
  for (auto& [dataset_id, surplus] : surplus_replicas_) {
    const std::shared_ptr<Dataset>& dataset = datasets_.at(dataset_id);
    surplus.remove_outdated_files(*dataset, membership_);
    if (dataset->is_condition_pending(membership_)) continue;
    // A repair lists its own new replicas, but a job that waits for its input must not keep that unavailable.
    if (!surplus.is_empty() && !membership_.is_awaiting_workers() &&
        (dataset.use_count() == 1 || dataset->get_condition(membership_).health == pb::DatasetStatus::unavailable)) {
      stage_needed_replicas(*dataset, surplus);
      surplus.remove_outdated_files(*dataset, membership_);
    }
    // A reader may use an earlier placement, and a repair may be about to list a surplus replica again.
    // A partition that was rebuilt from wrong parity has its only intact files among the surplus ones.
    const bool may_delete = !has_outdated_reader(dataset) && (surplus.is_empty() || !has_corrupt_partition(*dataset));
    PendingConfirmation& pending = confirmations_[dataset_id];
    if (!may_delete) pending.deletable_files.clear();
    if (pending.confirmation && pending.confirmation->has_succeeded()) {
      for (const auto& [disk, file_ids] : std::exchange(pending, {}).deletable_files) {
        term_.record_event("", "replicas_discarded",
                           fmt::format("worker {} deletes file_count={} surplus files of dataset {}", disk.first,
                                       file_ids.size(), dataset->get_header().name()));
        collector_.stage_discard(disk, dataset_id, file_ids);
        for (const std::uint64_t file_id : file_ids) surplus.mark_discarded(disk, file_id);
      }
    } else if (!pending.confirmation || pending.confirmation->has_failed()) {
      if (dataset_id < first_dataset_id || running_count >= kMaxRunningConfirmationCount) {
        if (dataset_id >= first_dataset_id && first_deferred_dataset_id_ == 0) first_deferred_dataset_id_ = dataset_id;
        pending.confirmation.reset();
        continue;
      }
      if (may_delete) pending.deletable_files = surplus.list_deletable_files(*dataset, membership_);
      start_confirmation(*dataset, pending);
      if (pending.confirmation && pending.confirmation->is_running()) ++running_count;
    }
  }
}

void DatasetRegistry::start_confirmation(const Dataset& dataset, PendingConfirmation& pending) {
  std::set<std::uint64_t> file_ids = pending.found_file_ids;
  for (const auto& [disk, deletable_ids] : pending.deletable_files)
    file_ids.insert(deletable_ids.begin(), deletable_ids.end());
  // A file that the manifest does not know may be parity of any other.
  if (std::erase_if(file_ids, [&](std::uint64_t file_id) { return dataset.find_file(file_id) == nullptr; }) > 0) {
    for (const pb::DataFile* file : storage::list_files(*dataset.get_manifest())) file_ids.insert(file->id());
  }
  pending.confirmation =
      file_ids.empty() ? nullptr : std::make_unique<ReplicaConfirmation>(term_, membership_, tasks_, dataset, file_ids);
}

void DatasetRegistry::stage_disk_indexes(Dataset& dataset, const Inventory& inventory) {
  pb::Manifest manifest = *dataset.get_manifest();
  for (pb::DataFile* file : storage::list_stored_files(manifest)) {
    for (pb::Replica& replica : *file->mutable_replicas()) {
      if (replica.worker() != inventory.get_worker()) continue;
      replica.set_disk_index(inventory.find_disk_index(file->id(), replica).value_or(replica.disk_index()));
    }
  }
  stage_corrected_manifest(dataset, std::move(manifest));
  term_.record_event("", "disks_renumbered",
                     fmt::format("worker {} has files of dataset {} on other disk indexes", inventory.get_worker(),
                                 dataset.get_header().name()));
}

void DatasetRegistry::stage_needed_replicas(Dataset& dataset, const SurplusReplicas& surplus) {
  std::optional<pb::Manifest> manifest = surplus.list_needed_replicas(dataset, membership_);
  if (!manifest) return;
  const Dataset previous = dataset;
  stage_corrected_manifest(dataset, std::move(*manifest));
  record_moved_replicas(previous, dataset);
  for (const pb::DataFile* file : storage::list_stored_files(*dataset.get_manifest())) {
    if (file->SerializeAsString() == previous.find_file(file->id())->SerializeAsString()) continue;
    confirmations_[dataset.get_id()].found_file_ids.insert(file->id());
  }
  term_.record_event("", "replicas_found",
                     fmt::format("workers have unlisted replicas that dataset {} needs", dataset.get_header().name()));
}

void DatasetRegistry::stage_corrected_manifest(Dataset& dataset, pb::Manifest manifest) {
  manifest.mutable_header()->set_placement_version(manifest.header().placement_version() + 1);
  term_.catalog.put(make_catalog_key(kDatasetPrefix, dataset.get_id()), pack_manifest(manifest));
  dataset.set_manifest(std::move(manifest));
}

void DatasetRegistry::add_surplus_files(const std::string& worker, const pb::StoredDataset& stored) {
  const DatasetPin dataset = find_by_id(stored.dataset_id());
  if (!dataset) return;
  // The publication may have deleted files since the previous report.
  if (const auto entry = surplus_replicas_.find(stored.dataset_id()); entry != surplus_replicas_.end()) {
    entry->second.mark_suspect({worker, stored.disk_index()});
  }
  for (const std::uint64_t file_id : stored.file_ids()) {
    surplus_replicas_[stored.dataset_id()].add_file(*dataset, {worker, stored.disk_index()}, file_id,
                                                    SurplusReplicas::FileState::kIntact);
  }
}

void DatasetRegistry::reconcile_writes(const std::string& worker, const pb::Heartbeat& heartbeat) {
  for (const pb::StoredDataset& stored : heartbeat.changed_datasets()) {
    add_surplus_files(worker, stored);
    collector_.repeat_tombstone(worker, stored.dataset_id());
  }
  for (const std::uint64_t dataset_id : heartbeat.unfinished_dataset_ids()) {
    collector_.repeat_tombstone(worker, dataset_id);
    const auto entry = datasets_.find(dataset_id);
    if (entry != datasets_.end() && entry->second.use_count() == 1)
      collector_.stage_discard({worker, 0}, dataset_id, {});
  }
}

void DatasetRegistry::reconcile_inventory(const pb::Registration& registration) {
  const std::string& worker = registration.worker();
  const Inventory inventory(registration);
  std::size_t missing_count = 0;
  for (const auto& [dataset_id, dataset] : datasets_) {
    bool has_moved_file = false;
    for (const Dataset::HeldReplica& held : dataset->get_replicas(worker)) {
      if (const std::optional<std::uint32_t> disk_index = inventory.find_disk_index(held.file_id, *held.replica)) {
        has_moved_file |= *disk_index != held.replica->disk_index();
        // Its disk may have been unmounted. The caller marks the reported damage again. Bad blocks stay known in any
        // case, because a full or read-only disk cannot store them.
        if (!held.replica->has_imported() && !membership_.get_workers().at(worker).has_bad_blocks(held.file_id))
          membership_.get_damage().set_replica_bad(worker, held.file_id, false);
      } else {
        // The first call drops any damaged ranges, outside which the file would still count.
        if (membership_.get_workers().at(worker).damaged_files.contains(held.file_id)) {
          membership_.get_damage().set_replica_bad(worker, held.file_id, false);
        }
        membership_.get_damage().set_replica_bad(worker, held.file_id, true);
        ++missing_count;
      }
    }
    if (has_moved_file) stage_disk_indexes(*dataset, inventory);
  }
  for (auto& [dataset_id, surplus] : surplus_replicas_) surplus.remove_worker(worker);
  for (const pb::StoredDataset& stored : registration.datasets()) add_surplus_files(worker, stored);
  for (const pb::DamagedFile& file : registration.damaged_files()) {
    const DatasetPin dataset = find_by_id(file.dataset_id());
    if (!dataset) continue;
    surplus_replicas_[file.dataset_id()].add_file(*dataset, {worker, file.disk_index()}, file.file_id(),
                                                  SurplusReplicas::FileState::kSuspect);
  }
  term_.catalog.commit();
  if (missing_count > 0) {
    term_.record_event("", "replicas_missing", fmt::format("worker {} lacks file_count={}", worker, missing_count));
  }
  collector_.reconcile_inventory(registration, [this](std::uint64_t dataset_id) { return find_by_id(dataset_id); });
}

}  // namespace pipesort::coordinator
