#include "storage/partition/striped_partition_writer.h"
#include "storage/peer_protocol.h"
#include "storage/storage_fixture.h"

namespace pipesort::storage {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

std::vector<std::string> list_holders(const pb::DataFile& file) {
  std::vector<std::string> workers;
  for (const pb::Replica& replica : file.replicas()) workers.push_back(replica.worker());
  return workers;
}

// Accepts storage calls and never answers them, like a paused process.
class SilentPeer {
 public:
  explicit SilentPeer(net::Transport& transport) {
    for (std::uint32_t method_id = kProbeMethodId; method_id <= kReadFileMethodId; ++method_id) {
      methods_.emplace_back(transport, method_id, [this](const auto& call) { calls_.push_back(call); });
    }
  }

 private:
  std::vector<std::shared_ptr<net::RpcCall>> calls_;
  std::deque<net::RpcMethod> methods_;
};

class ReplicationTest : public StorageTest {
 protected:
  static void submit_stripes(StripedPartitionWriter& writer, std::string_view bytes) {
    while (!bytes.empty()) {
      Buffer stripe = writer.acquire({});
      stripe.resize(std::min(stripe.size(), bytes.size()));
      std::copy_n(bytes.begin(), stripe.size(), reinterpret_cast<char*>(stripe.data()));
      bytes.remove_prefix(stripe.size());
      writer.submit(std::move(stripe));
    }
  }

  static pb::Partition write_stripes(StripedPartitionWriter& writer, std::string_view bytes) {
    submit_stripes(writer, bytes);
    return writer.finish({});
  }

  StripedPartitionWriter create_striped_writer(const std::vector<StripeCandidate>& candidates) {
    return {local->context, {kDatasetId, 100, 1001}, std::make_shared<BufferPool>(arena, 100'100, 6), candidates};
  }

  std::unique_ptr<StorageNode> first = start_node("first");
  std::unique_ptr<StorageNode> second = start_node("second");
  std::unique_ptr<StorageNode> local = start_node("local");
  const std::string records = make_records(100, 100'003);
};

TEST_F(ReplicationTest, AppendsOfAnySizeGiveIdenticalReplicas) {
  std::mt19937_64 random(3);
  for (const std::size_t record_size : {1, 7, 100, 4096, 65'537}) {
    const std::string expected = make_records(record_size, 1 + 700'000 / record_size, record_size);
    FileWriter writer(local->context, {kDatasetId, record_size, record_size},
                      {local->get_target(0), first->get_target(1)});
    for (std::string_view rest = expected; !rest.empty();) {
      const std::string_view piece = rest.substr(0, random() % (random() % 2 == 0 ? 5000 : 200'000));
      writer.append(copy_to_buffer(piece));
      rest.remove_prefix(piece.size());
    }
    const pb::DataFile file = writer.finish({});
    EXPECT_THAT(list_holders(file), ElementsAre("local", "first"));
    for (const StorageNode* reader : {local.get(), first.get(), second.get()}) {
      EXPECT_TRUE(read_partition(*reader, make_single_file_partition(file), {.record_size = record_size}) == expected);
    }
  }
}

TEST_F(ReplicationTest, EmptyFileIsComplete) {
  EXPECT_EQ(write_file(*local, 1, "", {first->get_target(0)}).record_count(), 0);
  EXPECT_THAT(first->list_file_ids(), ElementsAre(1));
}

TEST_F(ReplicationTest, TransfersProceedWhileATaskHoldsThePeersArena) {
  const Buffer task_memory = first->arena->allocate(first->arena->get_free_bytes());
  const pb::DataFile file = write_file(*local, 1, records, {first->get_target(0)});
  EXPECT_TRUE(read_file(*local, file) == records);
}

TEST_F(ReplicationTest, WaitingTransferUsesFreedArenaMemoryWhileTheReserveIsStuck) {
  Buffer task_memory = first->arena->allocate(first->arena->get_free_bytes());
  io::write_disk_emulation(first->root / "disk0/emulation.toml", {.fault = io::DiskFault::kHang});
  local->context.failure_timeout = Seconds(2);
  FileWriter stuck_writer(local->context, {kDatasetId, 1, 100}, {first->get_target(0)});
  stuck_writer.append(copy_to_buffer(records.substr(0, 102'400)));
  ASSERT_TRUE(net::poll_until([&] { return first->disks.get_disk(0).get_queued_bytes() > 0; }));
  const std::uint64_t received_bytes = first->transport.get_link_usage().bytes_received;
  FileWriter writer(local->context, {kDatasetId, 2, 100}, {first->get_target(1)});
  writer.append(copy_to_buffer(records.substr(0, 102'400)));
  ASSERT_TRUE(net::poll_until([&] { return first->transport.get_link_usage().bytes_received > received_bytes; }));
  task_memory = {};
  EXPECT_THAT(list_holders(writer.finish({})), ElementsAre("first"));
  EXPECT_TRUE(first->disks.get_disk(0).is_usable());
}

TEST_F(ReplicationTest, FailedReplicaIsDropped) {
  first->disks.get_disk(0).mark_failed("injected");
  const ReplicaTarget dead_target = second->get_target(0);
  second.reset();
  EXPECT_THAT(list_holders(write_file(*local, 1, records, {first->get_target(0), dead_target, local->get_target(0)})),
              ElementsAre("local"));
  EXPECT_THAT(
      [&] {
        write_file(*local, 2, records, {first->get_target(0), dead_target});
      },
      ThrowsMessage<IoError>(testing::AllOf(HasSubstr("injected"), HasSubstr("worker=second"))));
}

TEST_F(ReplicationTest, FileWithLostWritesIsNotCompleted) {
  FileWriter writer(local->context, {kDatasetId, 1, 100}, {first->get_target(0)});
  const auto pool = std::make_shared<BufferPool>(arena, 102'400, 1);
  writer.append(pool->acquire());
  // The buffer returns when it has been sent, and the peer then forgets the write as a restart would.
  Buffer second_block = pool->acquire();
  ASSERT_TRUE(net::poll_until([&] { return first->disks.get_disk(0).get_usage().bytes_written() > 0; }));
  first->service->abort_writes(kDatasetId);
  writer.append(std::move(second_block));
  EXPECT_THROW(writer.finish({}), IoError);
  EXPECT_THAT(first->list_file_ids(), IsEmpty());
}

TEST_F(ReplicationTest, SilentPeerFailsAfterTheFailureTimeout) {
  const pb::DataFile file = write_file(*local, 1, records, {first->get_target(0), second->get_target(0)});
  first->service.reset();
  const SilentPeer silent_peer(first->transport);
  local->context.failure_timeout = Seconds(0.5);
  EXPECT_TRUE(read_file(*local, file) == records);
  EXPECT_TRUE(local->peers.is_unreachable(addresses["first"]));
  EXPECT_THAT(list_holders(write_file(*local, 2, records, {first->get_target(0), local->get_target(0)})),
              ElementsAre("local"));
}

TEST_F(ReplicationTest, BackPressureIsNotAFailure) {
  io::write_disk_emulation(first->root / "disk0/emulation.toml", {.bytes_per_second = 2e6});
  local->context.failure_timeout = Seconds(0.5);
  EXPECT_THAT(list_holders(write_file(*local, 1, records.substr(0, 3'000'000), {first->get_target(0)})),
              ElementsAre("first"));
}

TEST_F(ReplicationTest, ReadFailsOverBetweenReplicasThatAreCorruptInDifferentBlocks) {
  const pb::DataFile file = write_file(*local, 1, records, {local->get_target(0), first->get_target(0)});
  flip_byte(local->get_data_path(1), 5);
  flip_byte(first->get_data_path(1), 9'000'000);
  EXPECT_TRUE(read_file(*local, file) == records);
  EXPECT_TRUE(read_file(*second, file) == records);
  flip_byte(first->get_data_path(1), 5);
  EXPECT_THAT([&] { read_file(*second, file); }, ThrowsMessage<UnavailableError>(HasSubstr("checksum mismatch")));
}

TEST_F(ReplicationTest, LateFailoverDoesNotReturnToTheFailedReplica) {
  pb::Partition partition;
  const std::string first_record = make_records(100, 1);
  *partition.add_files() = write_file(*local, 1, first_record, {second->get_target(0)});
  // The replicas differ, so that the result shows which one was read.
  const pb::DataFile failing_file =
      write_file(*local, 2, make_records(100, records.size() / 100, /*seed=*/99), {first->get_target(0)});
  *partition.add_files() = failing_file;
  *partition.mutable_files(1)->add_replicas() = write_file(*local, 2, records, {second->get_target(0)}).replicas(0);

  first->service.reset();
  PartitionReader reader(local->context, {.dataset_id = kDatasetId, .record_size = 100, .memory_bytes = 2 * kMiB},
                         partition, addresses, {});
  // Calls are answered in order, so the reader's have failed too.
  EXPECT_THROW(read_file(*local, failing_file), UnavailableError);
  first->service.emplace(first->transport, first->store, first->arena);

  std::string result;
  while (const Buffer buffer = reader.read_next({})) result += net::convert_to_string(buffer);
  EXPECT_TRUE(result == first_record + records);
}

TEST_F(ReplicationTest, ReadAheadDuringAFailoverAvoidsTheFailedWorker) {
  pb::Partition partition;
  const std::string expected_records = make_records(100, 1);
  for (const std::uint64_t file_id : {1, 2}) {
    *partition.add_files() =
        write_file(*local, file_id, expected_records, {first->get_target(0), second->get_target(0)});
  }
  first->service.reset();
  std::atomic<int> call_count = 0;
  const net::RpcMethod failing_method(first->transport, kReadFileMethodId, [&](const std::shared_ptr<net::RpcCall>&) {
    ++call_count;
    throw UnavailableError("injected");
  });
  EXPECT_EQ(read_partition(*local, partition), expected_records + expected_records);
  EXPECT_LE(call_count, partition.files_size());
}

TEST_F(ReplicationTest, FileWithoutALiveHolderIsUnavailable) {
  const pb::DataFile file = write_file(*local, 1, records, {first->get_target(0)});
  addresses.erase("first");
  EXPECT_THAT([&] { read_file(*local, file); }, ThrowsMessage<UnavailableError>(HasSubstr("[first]")));
}

TEST_F(ReplicationTest, RemoteReadReportsAChangedImportedFile) {
  const std::filesystem::path path = first->root / "import/input";
  io::write_file_atomically(path, "head" + records);
  pb::DataFile file;
  file.set_record_count(records.size() / 100);
  *file.add_replicas() = first->store.describe_imported_file(path, 4);
  EXPECT_TRUE(read_file(*local, file) == records);
  std::filesystem::resize_file(path, 4);
  EXPECT_THAT([&] { read_file(*local, file); }, testing::ThrowsMessage<Error>(testing::HasSubstr("has changed")));
}

TEST_F(ReplicationTest, StripedPartitionReadsBackInOrderAndByRange) {
  StripedPartitionWriter writer = create_striped_writer({{local->get_target(0), first->get_target(0)},
                                                         {local->get_target(1), first->get_target(1)},
                                                         {local->get_target(1), second->get_target(0)}});
  const pb::Partition partition = write_stripes(writer, records);
  EXPECT_EQ(partition.stripe_file_indexes_size(), 100);
  EXPECT_TRUE(read_partition(*local, partition) == records);
  addresses.erase("local");
  EXPECT_TRUE(read_partition(*second, partition, {.record_size = 100, .first_record = 999, .record_count = 50'000}) ==
              records.substr(99'900, 5'000'000));
  EXPECT_EQ(read_partition(*second, partition, {.record_size = 100, .first_record = 100'003}), "");
}

TEST_F(ReplicationTest, StripesAvoidASlowPeerDisk) {
  io::write_disk_emulation(first->root / "disk0/emulation.toml", {.bytes_per_second = 1e6});
  std::vector<StripeCandidate> candidates;
  for (const StorageNode* peer : {first.get(), second.get()}) {
    for (const std::uint32_t disk_index : {0, 1})
      candidates.push_back({local->get_target(disk_index), peer->get_target(0)});
  }
  StripedPartitionWriter writer = create_striped_writer(candidates);
  write_stripes(writer, records);
  EXPECT_LT(first->disks.get_disk(0).get_usage().bytes_written(),
            second->disks.get_disk(0).get_usage().bytes_written());
}

TEST_F(ReplicationTest, StripesAvoidALostWorker) {
  StripedPartitionWriter writer = create_striped_writer({{local->get_target(0), first->get_target(0)}});
  writer.drop_worker("first");
  writer.add_candidates({{first->get_target(1)}, {second->get_target(1)}, {second->get_target(1)}});
  const pb::Partition partition = write_stripes(writer, records);
  ASSERT_EQ(partition.files_size(), 1);
  EXPECT_THAT(list_holders(partition.files(0)), ElementsAre("second"));
  EXPECT_TRUE(read_partition(*local, partition) == records);
}

TEST_F(ReplicationTest, FinishedFileOnPeersGetsNoFurtherStripesAfterTheLossOfOneReplica) {
  const StripeCandidate remote_candidate{first->get_target(0), second->get_target(0)};
  StripedPartitionWriter writer = create_striped_writer({remote_candidate});
  submit_stripes(writer, std::string_view(records).substr(0, 100'100));
  writer.add_candidates({{local->get_target(0), second->get_target(1)}});
  writer.drop_worker("second");
  writer.start_new_files();
  writer.add_candidates({remote_candidate});
  const pb::Partition partition = write_stripes(writer, std::string_view(records).substr(100'100));
  EXPECT_EQ(partition.files(0).record_count(), 1001);
  EXPECT_TRUE(read_partition(*local, partition) == records);
}

TEST_F(ReplicationTest, PeersGetAtMostTheirFractionOfTheStripes) {
  io::write_disk_emulation(local->root / "disk0/emulation.toml", {.bytes_per_second = 20e6});
  StripedPartitionWriter writer = create_striped_writer({{local->get_target(0)}, {local->get_target(1)}});
  writer.add_candidates({{first->get_target(0)}, {second->get_target(0)}}, /*remote_fraction=*/0.25);
  const pb::Partition partition = write_stripes(writer, records);
  const auto remote_count = std::ranges::count_if(partition.stripe_file_indexes(), [&](int file_index) {
    return partition.files(file_index).replicas(0).worker() != "local";
  });
  EXPECT_LE(4 * remote_count, partition.stripe_file_indexes_size());
  EXPECT_TRUE(read_partition(*local, partition) == records);
}

TEST_F(ReplicationTest, EmptyPartitionHasNoFiles) {
  EXPECT_THAT(create_striped_writer({{local->get_target(0)}}).finish({}).files(), IsEmpty());
}

TEST_F(ReplicationTest, CancelledWriteReturnsAllMemory) {
  io::write_disk_emulation(first->root / "disk0/emulation.toml", {.bytes_per_second = 20e6});
  const std::size_t peer_free_bytes = first->arena->get_free_bytes();
  {
    FileWriter writer(local->context, {kDatasetId, 1, 100}, {local->get_target(0), first->get_target(0)});
    writer.append(copy_to_buffer(records));
    ASSERT_TRUE(net::poll_until([&] { return first->disks.get_disk(0).get_usage().bytes_written() > 0; }));
  }
  EXPECT_TRUE(net::poll_until([&] {
    return arena->get_free_bytes() == arena->get_capacity() && first->arena->get_free_bytes() == peer_free_bytes;
  }));
  EXPECT_THAT(first->list_file_ids(), IsEmpty());
}

}  // namespace
}  // namespace pipesort::storage
