#include "storage/parity/sources.h"

#include <algorithm>

#include "storage/files/file_store.h"
#include "storage/parity/codec.h"
#include "storage/peer_client.h"

namespace pipesort::storage {

static_assert(kCellSize == kChecksumBlockSize, "the checksums of a file's blocks serve as those of its cells");

ParitySources::ParitySources(StorageContext context, std::shared_ptr<const pb::Manifest> manifest,
                             WorkerAddresses addresses, SkippedColumns skipped_columns)
    : context_(std::move(context)),
      index_(std::move(manifest)),
      addresses_(std::move(addresses)),
      skipped_columns_(std::move(skipped_columns)) {}

FileRange ParitySources::locate(const pb::ParityGroup& group, int column_index, int row_index, std::uint64_t offset,
                                std::size_t size) const {
  const std::uint64_t unit_size = index_.get_unit_size();
  const std::uint64_t record_size = index_.get_manifest().header().record_size();
  if (column_index >= group.columns_size()) {
    const pb::DataFile& file = group.files(column_index - group.columns_size());
    const FileRange range{&file, row_index * get_parity_size(unit_size) + get_parity_size(offset),
                          get_parity_size(size)};
    return range.offset + range.size <= get_stored_size(file, record_size) ? range : FileRange{.size = range.size};
  }
  const pb::ParityColumn& column = group.columns(column_index);
  const auto file_number = static_cast<int>(column.file_numbers(row_index));
  if (file_number == 0) return {};
  const pb::DataFile* file = index_.find_file(column.file_ids(file_number - 1));
  if (file == nullptr) return {.size = size};
  const std::uint64_t unit_offset = column.unit_indexes(row_index) * unit_size;
  const std::uint64_t stored_size = std::min(unit_size, get_stored_size(*file, record_size) - unit_offset);
  return {file, unit_offset + offset, std::min<std::uint64_t>(size, stored_size - std::min(stored_size, offset))};
}

std::vector<const pb::Replica*> ParitySources::list_replicas(const pb::DataFile* file) const {
  if (file == nullptr) return {};
  std::vector<const pb::Replica*> replicas;
  for (const pb::Replica& replica : file->replicas()) {
    if (context_.is_local(replica.worker()) || addresses_.contains(replica.worker())) replicas.push_back(&replica);
  }
  std::stable_partition(replicas.begin(), replicas.end(),
                        [&](const pb::Replica* replica) { return !is_suspect(*replica); });
  return replicas;
}

bool ParitySources::is_skipped(std::uint64_t file_id, std::uint64_t unit_index, int column_index) const {
  const auto entry = skipped_columns_.find(file_id);
  return entry != skipped_columns_.end() && unit_index < entry->second.size() &&
         entry->second[unit_index] == column_index + 1;
}

bool ParitySources::is_unreachable(const pb::Replica& replica) const {
  return !context_.is_local(replica.worker()) && context_.peers->is_unreachable(addresses_.at(replica.worker()));
}

bool ParitySources::is_suspect(const pb::Replica& replica) const {
  if (is_unreachable(replica)) return true;
  const MutexLock lock(mutex_);
  return suspect_replicas_.contains(&replica);
}

void ParitySources::set_suspect(const pb::Replica& replica, bool is_suspect) {
  const MutexLock lock(mutex_);
  if (is_suspect) {
    suspect_replicas_.insert(&replica);
  } else {
    suspect_replicas_.erase(&replica);
  }
}

void ParitySources::set_slow_disks(const SlowDisks& disks) {
  const MutexLock lock(mutex_);
  slow_disks_ = disks;
}

int ParitySources::get_slowness_rank(const pb::Replica& replica) const {
  const MutexLock lock(mutex_);
  return storage::get_slowness_rank(slow_disks_, replica);
}

std::unique_ptr<PieceRead> ParitySources::start_read(const FileRange& range, const pb::Replica& replica, Buffer buffer,
                                                     bool is_retry) {
  const ReadMode mode = is_retry ? ReadMode::kVerified : read_mode_.load();
  const pb::DatasetHeader& header = index_.get_manifest().header();
  const DataFileInfo file = make_file_info(header.dataset_id(), range.file->id(), header.record_size(), *range.file);
  if (!context_.is_local(replica.worker())) {
    pb::ReadFileRequest request = make_read_request(file, replica, {range.offset, range.size});
    request.set_is_urgent(mode == ReadMode::kSubstitute);
    return std::make_unique<PieceRead>(context_, addresses_.at(replica.worker()), request, std::move(buffer));
  }
  const ReplicaReader reader = [&] {
    const MutexLock lock(mutex_);
    return local_readers_.try_emplace(&replica, *context_.store, file, replica).first->second;
  }();
  return std::make_unique<PieceRead>(reader.read_bytes({range.offset, range.size}, std::move(buffer), mode));
}

void ParitySources::share_read(const FileRange& range, const pb::Replica& replica, Buffer bytes) const {
  if (!context_.is_local(replica.worker())) return;
  const auto owner = std::make_shared<Buffer>(std::move(bytes));
  context_.store->get_read_observers().notify_observers(
      {index_.get_manifest().header().dataset_id(), range.file->id(), range.offset, owner->get_bytes(), owner});
}

std::shared_ptr<ParitySources> create_parity_sources(const StorageContext& context, const pb::Manifest& manifest,
                                                     const WorkerAddresses& addresses,
                                                     const SkippedColumns& skipped_columns) {
  if (manifest.parity_groups().empty()) return nullptr;
  return std::make_shared<ParitySources>(context, std::make_shared<pb::Manifest>(manifest), addresses, skipped_columns);
}

}  // namespace pipesort::storage
