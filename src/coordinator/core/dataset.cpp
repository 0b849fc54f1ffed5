#include "coordinator/core/dataset.h"

#include <algorithm>

#include "record/tally.h"
#include "storage/files/stored_files.h"

namespace pipesort::coordinator {
namespace {

std::set<std::string> list_awaited_workers(const Membership& membership) {
  std::set<std::string> names;
  for (const auto& entry : membership.get_workers()) {
    if (membership.is_awaited(entry.first)) names.insert(entry.first);
  }
  return names;
}

}  // namespace

void Dataset::set_manifest(pb::Manifest manifest) {
  if (manifest.header().format_version() > storage::kManifestFormatVersion) {
    throw CorruptionError("dataset {} has format_version={}, but this program supports up to format_version={}",
                          manifest.header().name(), manifest.header().format_version(),
                          storage::kManifestFormatVersion);
  }
  auto pointer = std::make_shared<const pb::Manifest>(std::move(manifest));
  parity_index_ = std::make_shared<const storage::ParityIndex>(pointer);
  manifest_ = std::move(pointer);
  stored_bytes_ = storage::sum_stored_sizes(*manifest_);
  is_compressed_ = storage::is_compressed(*manifest_);
  files_.clear();
  replicas_by_worker_.clear();
  condition_version_ = update_version_ = 0;
  const std::size_t protected_file_count = storage::list_files(*manifest_).size();
  for (const pb::DataFile* file : storage::list_stored_files(*manifest_)) {
    files_.push_back({file->id(), file, /*is_key_index=*/files_.size() >= protected_file_count});
    for (const pb::Replica& replica : file->replicas()) {
      replicas_by_worker_[replica.worker()].push_back({file->id(), &replica});
    }
  }
  std::ranges::sort(files_, {}, &FileEntry::id);
}

const pb::DataFile* Dataset::find_file(std::uint64_t file_id) const {
  const auto entry = std::ranges::lower_bound(files_, file_id, {}, &FileEntry::id);
  return entry != files_.end() && entry->id == file_id ? entry->file : nullptr;
}

std::uint32_t Dataset::get_replica_count(std::uint64_t file_id) const {
  return is_key_index(file_id) ? 1 : std::max(1U, get_header().replica_count());
}

bool Dataset::is_key_index(std::uint64_t file_id) const {
  return std::ranges::lower_bound(files_, file_id, {}, &FileEntry::id)->is_key_index;
}

std::span<const Dataset::HeldReplica> Dataset::get_replicas(const std::string& worker) const {
  const auto entry = replicas_by_worker_.find(worker);
  if (entry == replicas_by_worker_.end()) return {};
  return entry->second;
}

const DatasetCondition& Dataset::get_condition(const Membership& membership) const {
  if (has_current_condition(membership)) return condition_;
  condition_version_ = membership.get_version();
  condition_ = compute_condition(*parity_index_, {membership.get_workers(), list_awaited_workers(membership)});
  return condition_;
}

void Dataset::start_condition_update(const Membership& membership) {
  update_version_ = membership.get_version();
  update_ = std::async(std::launch::async, [index = parity_index_, workers = membership.get_workers(),
                                            awaited_workers = list_awaited_workers(membership)] {
    return compute_condition(*index, {workers, awaited_workers});
  });
}

bool Dataset::poll_condition_update() {
  if (!update_.valid()) return false;
  if (update_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return true;
  const auto update = std::exchange(update_, {});
  if (update_version_ > condition_version_) {
    condition_ = update.get();
    condition_version_ = update_version_;
  }
  return false;
}

pb::DatasetStatus Dataset::get_status(const Membership& membership) const {
  const pb::DatasetHeader& header = get_header();
  const DatasetCondition& condition = get_recent_condition(membership);
  pb::DatasetStatus status;
  status.set_is_checking(is_condition_pending(membership));
  status.set_name(header.name());
  status.set_dataset_id(header.dataset_id());
  status.set_health(condition.health);
  status.set_record_count(header.tally().record_count());
  status.set_record_size(header.record_size());
  status.set_stored_bytes(stored_bytes_);
  status.set_is_compressed(is_compressed_);
  if (header.has_checksum()) status.set_checksum(record::Tally::from_message(header.tally()).format_checksum());
  *status.mutable_key() = header.key();
  status.set_replica_count(header.replica_count());
  status.set_parity_count(header.parity_count());
  status.set_tolerated_loss_count(std::max(0, condition.tolerance));
  if (const auto survives = condition.survives_rack_loss) status.set_survives_rack_loss(*survives);
  status.set_partition_count(manifest_->partitions_size());
  status.set_created_unix_ms(header.created_unix_ms());
  return status;
}

}  // namespace pipesort::coordinator
