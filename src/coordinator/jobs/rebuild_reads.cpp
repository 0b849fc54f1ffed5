#include "coordinator/jobs/rebuild_reads.h"

#include <algorithm>
#include <cmath>

#include "coordinator/jobs/file_replicas.h"
#include "storage/parity/ring_assignment.h"

namespace pipesort::coordinator {
namespace {

// The choices minimize the sum of this power of each disk's bytes, which the busiest disks dominate.
constexpr double kLoadExponent = 8;
// Each pass revises the choice of each file, given those of all others.
constexpr int kPassCount = 3;

// Returns 0 for a row without a unit of `column`.
std::uint64_t get_file_id(const pb::ParityColumn& column, int row_index) {
  const auto file_number = static_cast<int>(column.file_numbers(row_index));
  return file_number == 0 ? 0 : column.file_ids(file_number - 1);
}

}  // namespace

void RebuildReads::add_lost_file(const storage::ParityIndex& index, std::uint64_t file_id) {
  // By file ID.
  std::map<std::uint64_t, double> unit_counts;
  std::map<std::uint64_t, double> spare_unit_counts;
  for (const int group_index : index.get_group_indexes(file_id)) {
    const pb::ParityGroup& group = index.get_manifest().parity_groups(group_index);
    const auto own_column = std::ranges::find_if(
        group.columns(), [&](const auto& column) { return std::ranges::count(column.file_ids(), file_id) > 0; });
    for (int row_index = 0; row_index < own_column->file_numbers_size(); ++row_index) {
      if (get_file_id(*own_column, row_index) != file_id) continue;
      for (const pb::ParityColumn& column : group.columns()) ++unit_counts[get_file_id(column, row_index)];
      for (const pb::DataFile& file : group.files()) {
        ++unit_counts[file.id()];
        spare_unit_counts[file.id()] += 1 - 1.0 / group.files_size();
      }
    }
  }
  unit_counts.erase(file_id);
  LostFile& file = files_.emplace_back(LostFile{.id = file_id});
  const DiskBytes reads = locate_units(index, unit_counts);
  for (const auto& [disk, bytes] : reads) file.savings[disk.first][disk] = bytes;
  add_bytes(reads, +1);
  add_bytes(file.savings[file.skipped_worker] = locate_units(index, spare_unit_counts), -1);
}

void RebuildReads::add_lost_parity(const storage::ParityIndex& index) {
  const auto is_lost = [&](const pb::DataFile& file) { return list_usable_replicas(workers_, file).empty(); };
  std::map<std::uint64_t, double> unit_counts;
  for (const pb::ParityGroup& group : index.get_manifest().parity_groups()) {
    if (std::ranges::none_of(group.files(), is_lost)) continue;
    for (const pb::ParityColumn& column : group.columns()) {
      for (int row_index = 0; row_index < column.file_numbers_size(); ++row_index) {
        ++unit_counts[get_file_id(column, row_index)];
      }
    }
  }
  add_bytes(locate_units(index, unit_counts), +1);
}

storage::SkippedWorkers RebuildReads::choose_skipped_workers() {
  if (get_worker_bytes().size() < storage::kMaxRingDomainCount) return {};
  for (int pass = 0; pass < kPassCount; ++pass) {
    for (LostFile& file : files_) {
      add_bytes(file.savings.at(file.skipped_worker), +1);
      const auto best =
          std::ranges::max_element(file.savings, {}, [&](const auto& entry) { return estimate_gain(entry.second); });
      file.skipped_worker = best->first;
      add_bytes(best->second, -1);
    }
  }
  storage::SkippedWorkers skipped_workers;
  for (const LostFile& file : files_) {
    if (!file.skipped_worker.empty()) skipped_workers[file.id] = file.skipped_worker;
  }
  return skipped_workers;
}

std::map<std::string, std::uint64_t> RebuildReads::get_worker_bytes() const {
  std::map<std::string, std::uint64_t> worker_bytes;
  for (const auto& [disk, bytes] : disk_bytes_) worker_bytes[disk.first] += std::llround(bytes);
  return worker_bytes;
}

// Leaves out the files that have no usable replica.
RebuildReads::DiskBytes RebuildReads::locate_units(const storage::ParityIndex& index,
                                                   const std::map<std::uint64_t, double>& unit_counts) const {
  DiskBytes bytes;
  for (const auto& [file_id, unit_count] : unit_counts) {
    const pb::DataFile* file = index.find_file(file_id);
    if (file == nullptr) continue;
    const std::vector<pb::Replica> replicas = list_usable_replicas(workers_, *file);
    if (replicas.empty()) continue;
    bytes[{replicas.front().worker(), replicas.front().disk_index()}] +=
        unit_count * static_cast<double>(index.get_unit_size());
  }
  return bytes;
}

void RebuildReads::add_bytes(const DiskBytes& bytes, double sign) {
  for (const auto& [disk, byte_count] : bytes) disk_bytes_[disk] += sign * byte_count;
}

double RebuildReads::estimate_gain(const DiskBytes& savings) const {
  double gain = 0;
  for (const auto& [disk, saved_bytes] : savings) {
    const double bytes = disk_bytes_.at(disk);
    gain += std::pow(bytes, kLoadExponent) - std::pow(bytes - saved_bytes, kLoadExponent);
  }
  return gain;
}

}  // namespace pipesort::coordinator
