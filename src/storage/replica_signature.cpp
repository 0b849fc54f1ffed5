#include "storage/replica_signature.h"

#include "net/transport/message.h"
#include "storage/files/manifest_layout.h"
#include "storage/files/stored_files.h"
#include "util/numeric.h"
#include "util/random_id.h"

namespace pipesort::storage {
namespace {

using net::kSignatureSize;

// It covers all that the worker takes from the request: with a wrong size it would mark the replica as corrupt, and
// with another path it would read a file that nobody has imported.
std::string format_read_permission(std::string_view grant, std::uint64_t dataset_id, std::uint64_t file_id,
                                   std::uint64_t file_size, const pb::Replica& replica) {
  return fmt::format("read {} {} {} {} {} {} {} {}", grant.size(), grant, dataset_id, file_id, file_size,
                     replica.disk_index(), replica.has_imported(), replica.imported().SerializeAsString());
}

std::string format_write_permission(std::uint64_t dataset_id, std::uint64_t file_id, std::uint32_t disk_index) {
  return fmt::format("write {} {} {}", dataset_id, file_id, disk_index);
}

}  // namespace

void sign_readable_replicas(const net::ClientIdentity& client, const pb::LeaseGrant& grant, pb::Manifest& manifest) {
  if (client.is_administrator()) return;
  const pb::DatasetHeader& header = manifest.header();
  const std::string serialized_grant = grant.SerializeAsString();
  for (pb::DataFile* file : list_stored_files(manifest)) {
    const std::uint64_t file_size = get_stored_size(*file, header.record_size());
    for (pb::Replica& replica : *file->mutable_replicas()) {
      replica.set_signature(serialized_grant +
                            client.sign_permission(format_read_permission(serialized_grant, header.dataset_id(),
                                                                          file->id(), file_size, replica)));
    }
  }
}

void sign_writable_replicas(const net::ClientIdentity& client, pb::PutAllocation& allocation) {
  if (client.is_administrator()) return;
  for (pb::DataFile& file : *allocation.mutable_files()) {
    for (pb::Replica& replica : *file.mutable_replicas()) {
      replica.set_signature(
          client.sign_permission(format_write_permission(allocation.dataset_id(), file.id(), replica.disk_index())));
    }
  }
}

pb::LeaseGrant check_read_signature(const net::ClientIdentity& client, const pb::ReadFileRequest& request) {
  const std::string& signature = request.replica().signature();
  const std::string serialized_grant = signature.substr(0, subtract_saturating(signature.size(), kSignatureSize));
  const std::string permission = format_read_permission(serialized_grant, request.dataset_id(), request.file_id(),
                                                        request.file_size(), request.replica());
  if (client.has_permission(permission, signature.substr(serialized_grant.size()))) {
    return net::parse_message<pb::LeaseGrant>(serialized_grant);
  }
  throw net::PermissionError("client {} has no lease for file_id={} of dataset_id={}", client.name,
                             format_id(request.file_id()), format_id(request.dataset_id()));
}

void check_write_signature(const net::ClientIdentity& client, const pb::ReplicaWrite& write) {
  if (client.is_administrator()) return;
  const std::string permission = format_write_permission(write.dataset_id(), write.file_id(), write.disk_index());
  if (client.has_permission(permission, write.signature())) return;
  throw net::PermissionError("client {} has no allocation for file_id={} of dataset_id={}", client.name,
                             format_id(write.file_id()), format_id(write.dataset_id()));
}

}  // namespace pipesort::storage
