#include "storage/parity/misplaced_units.h"

#include <set>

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

}  // namespace pipesort::storage
