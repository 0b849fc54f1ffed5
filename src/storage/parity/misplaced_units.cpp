#include "storage/parity/misplaced_units.h"

namespace pipesort::storage {

void mark_unverified_groups(pb::Manifest& manifest) {
  const std::uint64_t unit_record_count = manifest.header().parity_unit_record_count();
  std::set<std::uint64_t> file_ids;
  for (const pb::Partition& partition : manifest.partitions()) {
    if (unit_record_count == 0 || partition.stripe_record_count() % unit_record_count == 0) continue;
    for (const pb::DataFile& file : partition.files()) {
      if (file.record_count() > partition.stripe_record_count()) file_ids.insert(file.id());
    }
  }
  if (file_ids.empty()) return;
  for (pb::ParityGroup& group : *manifest.mutable_parity_groups()) {
    for (const pb::ParityColumn& column : group.columns()) {
      for (const std::uint64_t file_id : column.file_ids()) {
        if (file_ids.contains(file_id)) group.set_is_unverified(true);
      }
    }
  }
}

std::set<std::uint64_t> list_unverified_file_ids(const pb::Manifest& manifest) {
  std::set<std::uint64_t> file_ids;
  for (const pb::ParityGroup& group : manifest.parity_groups()) {
    if (!group.is_unverified()) continue;
    for (const pb::ParityColumn& column : group.columns())
      file_ids.insert(column.file_ids().begin(), column.file_ids().end());
  }
  return file_ids;
}

}  // namespace pipesort::storage
