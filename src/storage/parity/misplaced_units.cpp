#include "storage/parity/misplaced_units.h"

#include <map>
#include <set>

#include "util/numeric.h"

namespace pipesort::storage {
namespace {

std::set<std::uint64_t> find_misplaced_files(const pb::Manifest& manifest) {
  const std::uint64_t unit_record_count = manifest.header().parity_unit_record_count();
  // By file ID.
  std::map<std::uint64_t, std::uint64_t> stripe_record_counts;
  for (const pb::Partition& partition : manifest.partitions()) {
    if (unit_record_count == 0 || partition.stripe_record_count() % unit_record_count == 0) continue;
    for (const pb::DataFile& file : partition.files())
      stripe_record_counts[file.id()] = partition.stripe_record_count();
  }
  if (stripe_record_counts.empty()) return {};
  std::set<std::pair<std::uint64_t, std::uint32_t>> boundary_units;
  std::set<std::uint64_t> file_ids;
  for (const pb::ParityGroup& group : manifest.parity_groups()) {
    for (const pb::ParityColumn& column : group.columns()) {
      for (int row_index = 0; row_index < column.file_numbers_size(); ++row_index) {
        if (column.file_numbers(row_index) == 0) continue;
        const auto entry =
            stripe_record_counts.find(column.file_ids(static_cast<int>(column.file_numbers(row_index)) - 1));
        if (entry == stripe_record_counts.end()) continue;
        const auto& [file_id, stripe_record_count] = *entry;
        const std::uint32_t unit_index = column.unit_indexes(row_index);
        const bool has_boundary =
            unit_index * unit_record_count % stripe_record_count + unit_record_count > stripe_record_count;
        if (has_boundary && !boundary_units.emplace(file_id, unit_index).second) file_ids.insert(file_id);
      }
    }
  }
  return file_ids;
}

}  // namespace

void erase_misplaced_units(pb::Manifest& manifest) {
  const std::set<std::uint64_t> misplaced_ids = find_misplaced_files(manifest);
  if (misplaced_ids.empty()) return;
  for (pb::ParityGroup& group : *manifest.mutable_parity_groups()) {
    for (pb::ParityColumn& column : *group.mutable_columns()) {
      for (std::uint64_t& file_id : *column.mutable_file_ids()) {
        // IDs are random, so the manifest has no file with this one.
        if (misplaced_ids.contains(file_id)) file_id = mix_bits(file_id);
      }
    }
  }
}

}  // namespace pipesort::storage
