#include "coordinator/protection/rebuild_reads.h"

#include <algorithm>

#include "coordinator/tasks/file_replicas.h"
#include "coordinator/tasks/worker_selection.h"

namespace pipesort::coordinator {
namespace {

// Each pass revises the choice of each row, given those of all others.
constexpr int kPassCount = 4;

// Returns 0 for a row without a unit of `column`.
std::uint64_t get_file_id(const pb::ParityColumn& column, int row_index) {
  const auto file_number = static_cast<int>(column.file_numbers(row_index));
  return file_number == 0 ? 0 : column.file_ids(file_number - 1);
}

}  // namespace

RebuildReads::RebuildReads(const WorkerMap& workers) : workers_(workers), slow_disks_(select_slow_disks(workers)) {}

void RebuildReads::add_lost_file(const storage::ParityIndex& index, std::uint64_t file_id, bool is_data_scanned) {
  for (const int group_index : index.get_group_indexes(file_id)) {
    const pb::ParityGroup& group = index.get_manifest().parity_groups(group_index);
    const auto column = std::ranges::find_if(
        group.columns(), [&](const auto& candidate) { return std::ranges::count(candidate.file_ids(), file_id) > 0; });
    for (int row_index = 0; row_index < column->file_numbers_size(); ++row_index) {
      if (get_file_id(*column, row_index) != file_id) continue;
      add_row(index, group, row_index,
              {.file_id = file_id,
               .unit_index = column->unit_indexes(row_index),
               .unit_bytes = index.get_unit_size(),
               .is_data_scanned = is_data_scanned});
    }
  }
}

void RebuildReads::add_row(const storage::ParityIndex& index, const pb::ParityGroup& group, int row_index, Row row) {
  int erasure_count = 0;
  for (int column_index = 0; column_index < group.columns_size() + group.files_size(); ++column_index) {
    const std::uint64_t file_id = column_index < group.columns_size()
                                      ? get_file_id(group.columns(column_index), row_index)
                                      : group.files(column_index - group.columns_size()).id();
    if (file_id == 0) continue;
    const std::optional<std::uint32_t> disk_number =
        file_id == row.file_id ? std::nullopt : find_disk_number(index, file_id);
    erasure_count += disk_number ? 0 : 1;
    if (!disk_number) continue;
    if (column_index < group.columns_size()) {
      source_file_ids_.insert(file_id);
      if (row.is_data_scanned && !is_source_slow_[*disk_number]) continue;
    }
    row.sources.push_back({*disk_number, static_cast<std::uint32_t>(column_index)});
    disk_bytes_[*disk_number] += row.unit_bytes;
  }
  if (erasure_count < group.files_size()) rows_.push_back(std::move(row));
}

void RebuildReads::add_lost_parity(const storage::ParityIndex& index) {
  const auto is_lost = [&](const pb::DataFile& file) { return !find_disk_number(index, file.id()); };
  for (const pb::ParityGroup& group : index.get_manifest().parity_groups()) {
    if (std::ranges::none_of(group.files(), is_lost)) continue;
    for (const pb::ParityColumn& column : group.columns()) {
      for (int row_index = 0; row_index < column.file_numbers_size(); ++row_index) {
        const std::optional<std::uint32_t> disk_number = find_disk_number(index, get_file_id(column, row_index));
        if (disk_number) disk_bytes_[*disk_number] += index.get_unit_size();
      }
    }
  }
}

void RebuildReads::add_bytes(const DiskId& disk, std::uint64_t byte_count) {
  const std::uint32_t disk_number = find_or_add_disk(disk);
  disk_bytes_[disk_number] += byte_count;
}

storage::SkippedColumns RebuildReads::choose_skipped_columns() {
  storage::SkippedColumns skipped_columns;
  for (int pass = 1; pass <= kPassCount; ++pass) {
    for (Row& row : rows_) {
      if (row.skipped_source) disk_bytes_[row.skipped_source->disk_number] += row.unit_bytes;
      const Source busiest = std::ranges::max(row.sources, {}, [&](const Source& source) {
        return std::pair<bool, std::uint64_t>(is_source_slow_[source.disk_number], disk_bytes_[source.disk_number]);
      });
      disk_bytes_[busiest.disk_number] -= row.unit_bytes;
      row.skipped_source = busiest;
      if (pass < kPassCount) continue;
      std::string& column_numbers = skipped_columns[row.file_id];
      column_numbers.resize(std::max<std::size_t>(column_numbers.size(), row.unit_index + 1));
      column_numbers[row.unit_index] = static_cast<char>(busiest.column_index + 1);
    }
  }
  return skipped_columns;
}

std::map<std::string, std::uint64_t> RebuildReads::get_worker_bytes() const {
  std::map<std::string, std::uint64_t> worker_bytes;
  for (const auto& [disk, disk_number] : disk_numbers_) {
    if (disk_bytes_[disk_number] > 0) worker_bytes[disk.first] += disk_bytes_[disk_number];
  }
  return worker_bytes;
}

std::uint32_t RebuildReads::find_or_add_disk(const DiskId& disk) {
  const auto [entry, is_new] = disk_numbers_.try_emplace(disk, disk_bytes_.size());
  if (is_new) {
    disk_bytes_.push_back(0);
    is_source_slow_.push_back(workers_.at(disk.first).slowness.has_value() || slow_disks_.contains(disk));
  }
  return entry->second;
}

std::optional<std::uint32_t> RebuildReads::find_disk_number(const storage::ParityIndex& index, std::uint64_t file_id) {
  const auto [entry, is_new] = disk_numbers_by_file_.try_emplace(file_id);
  const pb::DataFile* file = is_new ? index.find_file(file_id) : nullptr;
  if (file == nullptr) return entry->second;
  const std::vector<pb::Replica> replicas = list_usable_replicas(workers_, *file);
  if (!replicas.empty()) entry->second = find_or_add_disk({replicas.front().worker(), replicas.front().disk_index()});
  return entry->second;
}

}  // namespace pipesort::coordinator
