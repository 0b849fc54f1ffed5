#include "coordinator/server/dataset_layout.h"

#include <algorithm>
#include <map>

#include "record/tally.h"
#include "storage/files/manifest_layout.h"

namespace pipesort::coordinator {
namespace {

// No file can have this path, so a program that knows no frames fails instead of taking them for records.
constexpr const char* kPathOfCompressedFile = "/dev/null/compressed-dataset";

using NodesByName = std::map<std::string, const pb::NodeStatus*>;

pb::FileLocation locate_replica(std::uint64_t dataset_id, std::uint64_t file_id, const pb::Replica& replica,
                                const NodesByName& nodes) {
  pb::FileLocation location;
  location.set_worker(replica.worker());
  location.set_path(replica.imported().path());
  location.set_offset(replica.imported().offset());
  const auto found = nodes.find(replica.worker());
  if (found == nodes.end()) return location;
  const pb::NodeStatus& node = *found->second;
  location.set_host(node.host());
  if (!replica.has_imported() && std::cmp_less(replica.disk_index(), node.disks_size())) {
    const std::string& disk_directory = node.disks(static_cast<int>(replica.disk_index())).directory();
    location.set_path(storage::get_managed_path(disk_directory, dataset_id, file_id));
  }
  return location;
}

std::string find_missing_terminator(const pb::ImportedFile& imported, std::uint64_t record_bytes) {
  const std::string& terminator = imported.lines().terminator();
  const std::uint64_t missing_size =
      subtract_saturating(imported.offset() + record_bytes, imported.size() - imported.lines().trailer_bytes());
  return terminator.substr(subtract_saturating(terminator.size(), missing_size));
}

pb::FileLayout describe_file(const pb::DatasetHeader& header, const pb::DataFile& file, const NodesByName& nodes) {
  pb::FileLayout layout;
  layout.set_record_count(file.record_count());
  if (file.has_frames()) *layout.mutable_frames() = file.frames();
  const auto is_on_member = [&](const pb::Replica& replica) { return nodes.contains(replica.worker()); };
  const bool has_member_replica = std::ranges::any_of(file.replicas(), is_on_member);
  for (const pb::Replica& replica : file.replicas()) {
    // A removed worker stays in the manifest until the next repair of the dataset.
    if (has_member_replica && !is_on_member(replica)) continue;
    pb::FileLocation& location = *layout.add_locations() =
        locate_replica(header.dataset_id(), file.id(), replica, nodes);
    if (file.has_frames()) location.set_compressed_path(std::exchange(*location.mutable_path(), kPathOfCompressedFile));
    location.set_missing_terminator(
        find_missing_terminator(replica.imported(), file.record_count() * header.record_size()));
  }
  return layout;
}

pb::PartitionLayout describe_partition(const pb::DatasetHeader& header, const pb::Partition& partition,
                                       const NodesByName& nodes) {
  pb::PartitionLayout layout;
  layout.set_record_count(partition.tally().record_count());
  layout.set_first_key(partition.first_key());
  layout.set_last_key(partition.last_key());
  layout.set_stripe_record_count(partition.stripe_record_count());
  *layout.mutable_stripe_file_indexes() = partition.stripe_file_indexes();
  for (const pb::DataFile& file : partition.files()) *layout.add_files() = describe_file(header, file, nodes);
  return layout;
}

}  // namespace

pb::DatasetLayout describe_layout(const pb::Manifest& manifest, const pb::NodeList& nodes) {
  NodesByName nodes_by_name;
  for (const pb::NodeStatus& node : nodes.nodes()) nodes_by_name[node.name()] = &node;
  const pb::DatasetHeader& header = manifest.header();
  pb::DatasetLayout layout;
  layout.set_name(header.name());
  layout.set_dataset_id(header.dataset_id());
  layout.set_record_size(header.record_size());
  layout.set_record_count(header.tally().record_count());
  if (header.has_checksum()) layout.set_checksum(record::Tally::from_message(header.tally()).format_checksum());
  if (header.has_schema()) *layout.mutable_schema() = header.schema();
  *layout.mutable_key() = header.key();
  layout.set_unique(header.unique());
  layout.set_group_prefix(header.group_prefix());
  layout.set_format_version(header.format_version());
  layout.set_replica_count(header.replica_count());
  layout.set_created_unix_ms(header.created_unix_ms());
  layout.set_parity_count(header.parity_count());
  for (const pb::ParityGroup& group : manifest.parity_groups()) {
    for (const pb::DataFile& file : group.files())
      *layout.add_parity_files() = describe_file(header, file, nodes_by_name);
  }
  std::uint64_t first_ordinal = 0;
  for (const pb::Partition& partition : manifest.partitions()) {
    pb::PartitionLayout& partition_layout = *layout.add_partitions();
    partition_layout = describe_partition(header, partition, nodes_by_name);
    partition_layout.set_first_ordinal(first_ordinal);
    first_ordinal += partition_layout.record_count();
  }
  return layout;
}

}  // namespace pipesort::coordinator
