#include "storage/replica_signature.h"

#include "storage/peer_protocol.h"
#include "storage/piece_read.h"
#include "storage/storage_fixture.h"

namespace pipesort::storage {
namespace {

using net::ClientRole;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::uint64_t kFileId = 1;
constexpr std::uint64_t kRecordCount = 10;

struct NamedClient {
  NamedClient(const net::Credentials& cluster, const std::string& name, ClientRole role)
      : token(net::derive_token(cluster.token, net::format_claims(name, role, /*token_id=*/1))),
        identity(cluster.authenticate(token).value_or(net::ClientIdentity())),
        transport({.credentials = {.ca_path = cluster.ca_path, .token = token}}) {}

  const std::string token;
  const net::ClientIdentity identity;
  net::Transport transport;
  PeerClient peers{transport};
};

pb::LeaseGrant make_grant(std::uint64_t lease_id, std::int64_t leader_revision, std::uint64_t granted_count) {
  pb::LeaseGrant grant;
  grant.set_lease_id(lease_id);
  grant.set_leader_revision(leader_revision);
  grant.set_granted_count(granted_count);
  return grant;
}

class ReplicaSignatureTest : public StorageTest {
 protected:
  ReplicaSignatureTest() {
    net::set_listed_tokens(node->transport, {{"monitor", 1}, {"reader", 1}, {"writer", 1}, {"other", 1}});
  }

  // Returns the request with which `client` reads `file` under a lease.
  static pb::ReadFileRequest make_signed_read(const NamedClient& client, const pb::DataFile& file,
                                              const pb::LeaseGrant& grant = make_grant(1, 1, 1)) {
    pb::Manifest manifest;
    manifest.mutable_header()->set_dataset_id(kDatasetId);
    manifest.mutable_header()->set_record_size(100);
    *manifest.add_partitions()->add_files() = file;
    sign_readable_replicas(client.identity, grant, manifest);
    return make_read_request({kDatasetId, file.id(), 100, kRecordCount}, manifest.partitions(0).files(0).replicas(0),
                             {0, kRecordCount * 100});
  }

  std::string read_records(NamedClient& client, const pb::ReadFileRequest& request) const {
    return net::convert_to_string(net::RpcClient(client.transport)
                                      .call({.address = net::get_address(node->transport),
                                             .method_id = kReadFileMethodId,
                                             .body = request.SerializeAsString(),
                                             .response_buffer = arena->allocate(kMiB)})
                                      .payload);
  }

  std::vector<ReplicaTarget> allocate_file(const NamedClient& client) const {
    pb::PutAllocation allocation;
    allocation.set_dataset_id(kDatasetId);
    pb::DataFile& file = *allocation.add_files();
    file.set_id(kFileId);
    file.add_replicas()->set_worker("node");
    sign_writable_replicas(client.identity, allocation);
    return get_replica_targets(file, addresses);
  }

  pb::DataFile write_records(NamedClient& client, std::uint64_t file_id, const std::vector<ReplicaTarget>& targets) {
    const StorageContext context{arena, &client.transport, &client.peers};
    FileWriter file_writer(context, {kDatasetId, file_id, 100, kRecordCount}, targets);
    file_writer.append(copy_to_buffer(records));
    return file_writer.finish({});
  }

  const std::unique_ptr<StorageNode> node = start_node("node");
  const std::string records = make_records(100, kRecordCount);
  NamedClient monitor{credentials, "monitor", ClientRole::kMonitor};
  NamedClient reader{credentials, "reader", ClientRole::kReader};
  NamedClient writer{credentials, "writer", ClientRole::kWriter};
};

TEST_F(ReplicaSignatureTest, ReaderGetsOnlyWhatItsOwnLeaseNames) {
  const pb::DataFile file = write_file(*node, kFileId, records, {node->get_target(0)});
  const pb::ReadFileRequest request = make_signed_read(reader, file);
  EXPECT_EQ(read_records(reader, request), records);
  const auto is_denied = ThrowsMessage<Error>(HasSubstr("has no lease"));
  EXPECT_THAT([&] { read_records(writer, request); }, is_denied);
  for (void (*change)(pb::ReadFileRequest&) : {
           +[](pb::ReadFileRequest& changed) { changed.mutable_replica()->clear_signature(); },
           +[](pb::ReadFileRequest& changed) { changed.set_dataset_id(kDatasetId + 1); },
           +[](pb::ReadFileRequest& changed) { changed.set_file_id(kFileId + 1); },
           +[](pb::ReadFileRequest& changed) { changed.set_file_size(changed.file_size() + 1); },
           +[](pb::ReadFileRequest& changed) { changed.mutable_replica()->mutable_imported(); },
       }) {
    pb::ReadFileRequest changed = request;
    change(changed);
    EXPECT_THAT([&] { read_records(reader, changed); }, is_denied);
  }
  EXPECT_THAT([&] { read_records(monitor, make_signed_read(monitor, file)); },
              ThrowsMessage<Error>(HasSubstr("needs role=reader")));
}

TEST_F(ReplicaSignatureTest, PermissionToReadEndsWithTheLease) {
  const pb::DataFile file = write_file(*node, kFileId, records, {node->get_target(0)});
  pb::ActiveLeases leases;
  leases.set_leader_revision(5);
  leases.set_granted_count(3);
  leases.add_lease_ids(1);
  node->service->set_active_leases(leases);
  // A listed lease, and leases that were granted later by this leader and by the next.
  for (const pb::LeaseGrant& grant : {make_grant(1, 4, 9), make_grant(2, 5, 4), make_grant(3, 6, 1)}) {
    EXPECT_EQ(read_records(reader, make_signed_read(reader, file, grant)), records);
  }
  for (const pb::LeaseGrant& grant : {make_grant(4, 5, 3), make_grant(5, 4, 9)}) {
    EXPECT_THAT([&] { read_records(reader, make_signed_read(reader, file, grant)); },
                ThrowsMessage<Error>(HasSubstr("has expired or been released")));
  }
}

TEST_F(ReplicaSignatureTest, WriteIdBelongsToTheClientThatBeganTheWrite) {
  const auto send_call = [&](NamedClient& client, std::uint32_t method_id, const google::protobuf::Message& request) {
    net::RpcClient(client.transport)
        .call({.address = net::get_address(node->transport),
               .method_id = method_id,
               .body = request.SerializeAsString(),
               .payload = std::make_shared<const Buffer>(copy_to_buffer(std::string(kIoAlignment, 'x')))});
  };
  const auto write_block = [&](NamedClient& client) {
    pb::WriteFileRequest request;
    pb::ReplicaWrite& write = *request.mutable_write();
    write.set_write_id(7);
    write.set_dataset_id(kDatasetId);
    write.set_file_id(kFileId);
    write.set_signature(allocate_file(client).at(0).signature);
    send_call(client, kWriteFileMethodId, request);
  };
  write_block(writer);
  NamedClient other_writer(credentials, "other", ClientRole::kWriter);
  pb::AbortFileRequest abort_request;
  abort_request.set_write_id(7);
  const auto is_denied = ThrowsMessage<Error>(HasSubstr("has not begun write_id"));
  EXPECT_THAT([&] { write_block(other_writer); }, is_denied);
  EXPECT_THAT([&] { send_call(other_writer, kAbortFileMethodId, abort_request); }, is_denied);
  EXPECT_THAT(node->service->list_unfinished_dataset_ids(), testing::ElementsAre(kDatasetId));
  send_call(writer, kAbortFileMethodId, abort_request);
  EXPECT_THAT(node->service->list_unfinished_dataset_ids(), testing::IsEmpty());
}

TEST_F(ReplicaSignatureTest, ReaderGetsNoOtherFileBelowAnImportRoot) {
  for (const char* name : {"imported", "other"}) io::write_file_atomically(node->root / "import" / name, records);
  pb::DataFile file;
  file.set_record_count(kRecordCount);
  *file.add_replicas() = node->store.describe_imported_file(node->root / "import" / "imported", 0);
  pb::ReadFileRequest request = make_signed_read(reader, file);
  EXPECT_EQ(read_records(reader, request), records);
  *request.mutable_replica()->mutable_imported() =
      node->store.describe_imported_file(node->root / "import" / "other", 0).imported();
  EXPECT_THAT([&] { read_records(reader, request); }, ThrowsMessage<Error>(HasSubstr("has no lease")));
}

TEST_F(ReplicaSignatureTest, WriterWritesOnlyItsAllocationAndOnlyUntilItIsPublished) {
  EXPECT_THAT([&] { write_records(reader, kFileId, allocate_file(reader)); },
              ThrowsMessage<Error>(HasSubstr("needs role=writer")));
  const std::vector<ReplicaTarget> targets = allocate_file(writer);
  const auto is_denied = ThrowsMessage<Error>(HasSubstr("has no allocation"));
  EXPECT_THAT([&] { write_records(writer, kFileId + 1, targets); }, is_denied);
  EXPECT_THAT([&] { write_records(writer, kFileId, {node->get_target(0)}); }, is_denied);
  EXPECT_THAT(node->list_file_ids(), testing::IsEmpty());

  EXPECT_EQ(read_file(*node, write_records(writer, kFileId, targets)), records);
  node->store.apply_command(make_command(pb::DatasetCommand::publish, {kFileId}), Clock::now(), {});
  EXPECT_THAT([&] { write_records(writer, kFileId, targets); }, ThrowsMessage<Error>(HasSubstr("is published")));
}

}  // namespace
}  // namespace pipesort::storage
