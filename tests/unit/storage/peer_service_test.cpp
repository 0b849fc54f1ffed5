#include <list>
#include <thread>

#include "storage/files/block_checksums.h"
#include "storage/peer_protocol.h"
#include "storage/piece_read.h"
#include "storage/storage_fixture.h"

namespace pipesort::storage {
namespace {

// A job has all of the server's arena, and its disk 0 hangs.
class BusyPeerServiceTest : public StorageTest {
 protected:
  BusyPeerServiceTest() {
    for (std::uint32_t index = 0; index < StorageNode::kDiskCount; ++index) {
      files.push_back(write_file(*server, index + 1, bytes, {server->get_target(index)}, /*record_size=*/1));
    }
    job_memory = server->arena->allocate(server->arena->get_free_bytes());
    io::write_disk_emulation(server->disks.get_disk(0).get_directory() / "emulation.toml",
                             {.fault = io::DiskFault::kHang});
  }

  ~BusyPeerServiceTest() override {
    io::write_disk_emulation(server->disks.get_disk(0).get_directory() / "emulation.toml", {});
  }

  PieceRead& start_read(std::size_t disk_index, std::size_t size) {
    const pb::DataFile& file = files[disk_index];
    return reads.emplace_back(client->context, addresses.at("server"),
                              make_read_request({kDatasetId, file.id(), 1, bytes.size()}, file.replicas(0), {0, size}),
                              client->arena->allocate(get_read_capacity(size)));
  }

  // Returns when the read is overdue.
  void start_hanging_read(std::size_t size) {
    start_read(0, size);
    while (server->disks.get_disk(0).get_queued_bytes() < size || !server->disks.is_disk_slow(0)) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }

  const std::string bytes = make_records(1, kMaxTransferSize);
  const std::unique_ptr<StorageNode> server = start_node("server");
  const std::unique_ptr<StorageNode> client = start_node("client");
  std::vector<pb::DataFile> files;
  Buffer job_memory;
  std::list<PieceRead> reads;
};

TEST_F(BusyPeerServiceTest, LookupDoesNotWaitForTheMemoryOfTransfers) {
  start_hanging_read(kMaxTransferSize);
  start_read(1, kMiB);
  EXPECT_EQ(net::convert_to_string(start_read(1, kMaxLookupSize).wait({})), bytes.substr(0, kMaxLookupSize));
  EXPECT_TRUE(server->disks.get_disk(0).is_usable()) << "the read has waited for io_timeout";
}

TEST_F(BusyPeerServiceTest, ReadsOfAHungDiskLeaveMemoryForTheOtherDisks) {
  start_hanging_read(kMiB);
  for (int count = 0; count < 8; ++count) start_read(0, kMiB);
  EXPECT_EQ(net::convert_to_string(start_read(1, kMiB).wait({})), bytes.substr(0, kMiB));
  EXPECT_TRUE(server->disks.get_disk(0).is_usable()) << "the read has waited for io_timeout";
}

TEST_F(BusyPeerServiceTest, LookupsOfAHungDiskLeaveMemoryForLookupsOfTheOtherDisks) {
  start_hanging_read(kMaxLookupSize);
  for (int count = 0; count < 8; ++count) start_read(0, kMaxLookupSize);
  EXPECT_EQ(net::convert_to_string(start_read(1, kMaxLookupSize).wait({})), bytes.substr(0, kMaxLookupSize));
  EXPECT_TRUE(server->disks.get_disk(0).is_usable()) << "the read has waited for io_timeout";
}

class RepeatedWriteTest : public StorageTest {
 protected:
  template <typename Request>
  void call_server(std::uint32_t method_id, Request request, Buffer payload) const {
    request.mutable_write()->set_write_id(7);
    request.mutable_write()->set_dataset_id(kDatasetId);
    request.mutable_write()->set_file_id(1);
    net::RpcClient(server->transport)
        .call({.address = addresses.at("server"),
               .method_id = method_id,
               .body = request.SerializeAsString(),
               .payload = std::make_shared<Buffer>(std::move(payload))});
  }

  void write_block(std::size_t block_index) const {
    pb::WriteFileRequest request;
    request.set_offset(block_index * kIoAlignment);
    call_server(kWriteFileMethodId, request, copy_to_buffer(bytes.substr(request.offset(), kIoAlignment)));
  }

  void finish_file() const {
    pb::ChecksumFile checksums = create_checksums(/*file_id=*/1);
    extend_checksums(checksums, std::as_bytes(std::span(bytes)), {});
    call_server(kFinishFileMethodId, pb::FinishFileRequest(), serialize_checksums(checksums));
  }

  const std::string bytes = make_records(kIoAlignment, 3);
  const std::unique_ptr<StorageNode> server = start_node("server");
};

TEST_F(RepeatedWriteTest, EachCallMayBeRepeated) {
  for (const std::size_t block_index : {2, 2, 0, 1, 0}) write_block(block_index);
  finish_file();
  finish_file();
  EXPECT_EQ(io::read_small_file(server->get_data_path(1)), bytes);
}

TEST_F(RepeatedWriteTest, RepeatedWriteDoesNotCountForAMissingOne) {
  for (const std::size_t block_index : {0, 2, 2}) write_block(block_index);
  EXPECT_THROW(finish_file(), Error);
  EXPECT_TRUE(server->list_file_ids().empty());
}

class FilePartTest : public StorageTest {
 protected:
  void write_part(std::size_t part_index) const {
    const std::string bytes = records.substr(part_index * kPartSize, kPartSize);
    pb::FilePart part;
    part.set_write_id(7);
    part.set_offset(part_index * kPartSize);
    part.set_size(bytes.size());
    FileWriter writer(client->context, {kDatasetId, kFileId, 100, records.size() / 100}, {server->get_target(0)},
                      Redundancy::kNone, part);
    writer.append(copy_to_buffer(bytes));
    writer.finish({});
  }

  // Discards the unfinished files, as a restart of the worker does.
  void restart_service() const { server->service.emplace(server->transport, server->store, server->arena); }

  static constexpr std::uint64_t kFileId = 1;
  static constexpr std::size_t kPartSize = 25 * kChecksumBlockSize;
  const std::string records = make_records(100, 10'001);
  const std::unique_ptr<StorageNode> server = start_node("server");
  const std::unique_ptr<StorageNode> client = start_node("client");
};

TEST_F(FilePartTest, FileIsCompleteOnceAllPartsHaveArrivedInAnyOrder) {
  write_part(2);
  write_part(0);
  EXPECT_TRUE(server->list_file_ids().empty());
  write_part(1);
  pb::DataFile file;
  file.set_id(kFileId);
  file.set_record_count(records.size() / 100);
  file.add_replicas()->set_worker("server");
  EXPECT_EQ(read_file(*client, file), records);
}

TEST_F(FilePartTest, ConfirmationFailsIfTheTargetHasRestartedBetweenSuccessfulParts) {
  write_part(0);
  restart_service();
  write_part(1);
  write_part(2);
  EXPECT_TRUE(server->list_file_ids().empty());
  pb::Replica replica;
  replica.set_worker("server");
  EXPECT_THROW(server->store.confirm_replica({kDatasetId, kFileId, 100, records.size() / 100}, replica),
               BadReplicaError);
}

}  // namespace
}  // namespace pipesort::storage
