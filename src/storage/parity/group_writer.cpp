#include "storage/parity/group_writer.h"

#include <algorithm>
#include <limits>

#include "storage/files/buffers.h"
#include "storage/files/file_store.h"
#include "storage/peer_client.h"
#include "util/numeric.h"
#include "util/random_id.h"

namespace pipesort::storage {
namespace {

// Returns 1 + the index of `file_id` in the column's files, after adding it if necessary.
std::uint32_t find_or_add_file(pb::ParityColumn& column, std::uint64_t file_id) {
  const auto index = std::ranges::find(column.file_ids(), file_id) - column.file_ids().begin();
  if (index == column.file_ids_size()) column.add_file_ids(file_id);
  return index + 1;
}

}  // namespace

ParityGroupWriter::ParityGroupWriter(const StorageContext& context, std::uint64_t dataset_id, std::size_t record_size,
                                     std::size_t column_count, const std::vector<ReplicaTarget>& targets)
    : context_(context), targets_(targets), record_size_(record_size) {
  for (const ReplicaTarget& target : targets) {
    const DataFileInfo file{.dataset_id = dataset_id, .file_id = generate_random_id(), .record_size = record_size};
    writers_.push_back(std::make_unique<FileWriter>(context, file, std::vector{target}, Redundancy::kParity));
    group_.add_files()->set_id(file.file_id);
  }
  while (std::cmp_less(group_.columns_size(), column_count)) group_.add_columns();
}

void ParityGroupWriter::append_row(const std::vector<std::optional<UnitId>>& units, std::vector<Buffer> parity) {
  for (int index = 0; index < group_.columns_size(); ++index) {
    pb::ParityColumn& column = *group_.mutable_columns(index);
    const std::optional<UnitId>& unit = units[index];
    column.add_file_numbers(unit ? find_or_add_file(column, unit->file_id) : 0);
    column.add_unit_indexes(unit ? unit->unit_index : 0);
  }
  file_size_ += parity.front().size();
  for (std::size_t index = 0; index < writers_.size(); ++index) writers_[index]->append(std::move(parity[index]));
}

double ParityGroupWriter::get_bytes_per_second() const {
  if (has_failed_file()) return 0;
  double rate = std::numeric_limits<double>::infinity();
  for (const ReplicaTarget& target : targets_) {
    if (context_.is_local(target.worker)) {
      const io::Disk& disk = context_.store->get_disks().get_disk(target.disk_index);
      rate = std::min(rate, disk.is_usable() && !disk.is_stalled() ? disk.get_bytes_per_second() : 0);
    } else {
      rate = std::min(rate, context_.peers->find_disk_rate(target.address, target.disk_index).value_or(rate));
    }
  }
  return rate;
}

bool ParityGroupWriter::has_failed_file() const {
  return std::ranges::any_of(writers_, [](const auto& writer) { return writer->has_failed_replica(); });
}

void ParityGroupWriter::drop_worker(const std::string& worker) {
  for (const auto& writer : writers_) writer->drop_worker(worker);
}

void ParityGroupWriter::start_finish() {
  if (file_size_ == 0) return;
  const std::size_t padding_size = round_up(file_size_, record_size_) - file_size_;
  for (const auto& writer : writers_) {
    if (padding_size > 0) writer->append(allocate_heap_buffer(padding_size));
    writer->start_finish();
  }
}

std::optional<pb::ParityGroup> ParityGroupWriter::finish(const std::stop_token& stop) {
  if (file_size_ == 0) return std::nullopt;
  bool has_synced_file = false;
  for (int index = 0; index < group_.files_size(); ++index) {
    *group_.mutable_files(index) = writers_[index]->finish(stop);
    has_synced_file |= !group_.files(index).replicas().empty();
  }
  if (!has_synced_file) return std::nullopt;
  return std::move(group_);
}

}  // namespace pipesort::storage
