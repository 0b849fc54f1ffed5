#include "storage/parity/accumulator.h"

#include <gmock/gmock.h>

#include <future>

#include "storage/parity/codec.h"
#include "storage/parity/service.h"
#include "storage/parity/sources.h"
#include "storage/partition/striped_partition_writer.h"
#include "storage/storage_fixture.h"

namespace pipesort::storage {
namespace {

constexpr std::uint64_t kEncodingId = 7;
constexpr std::size_t kNodeCount = 5;
constexpr std::size_t kStripeBufferBytes = 128 * kKiB;

struct Member {
  std::unique_ptr<StorageNode> node;
  std::unique_ptr<ParityService> service;
  std::unique_ptr<ParityAccumulator> accumulator;
};

// Five workers, each in its own failure domain.
class ParityAccumulatorTest : public StorageTest {
 protected:
  void start_members(std::size_t record_size, std::uint64_t unit_record_count, std::size_t row_count,
                     std::uint32_t layout_count = 2, std::uint64_t segment_unit_count = 20) {
    plan.set_encoding_id(kEncodingId);
    plan.set_dataset_id(kDatasetId);
    plan.set_record_size(record_size);
    plan.set_unit_record_count(unit_record_count);
    plan.set_segment_count(3);
    plan.set_segment_record_count(segment_unit_count * unit_record_count);
    for (std::uint32_t index = 0; index < kNodeCount; ++index) {
      Member& member = members.emplace_back(Member{start_node(fmt::format("w{}", index))});
      member.service = std::make_unique<ParityService>(member.node->transport);
      pb::ParityMember& entry = *plan.add_members();
      entry.set_domain_index(index);
      entry.set_worker(member.node->store.get_worker_name());
      entry.set_address(addresses.at(entry.worker()));
      entry.add_disk_indexes(0);
      entry.add_disk_indexes(1);
    }
    assign_rings(layout_count, plan);
    for (Member& member : members) {
      member.accumulator = std::make_unique<ParityAccumulator>(member.node->context, *member.service, plan, row_count,
                                                               std::stop_token());
    }
  }

  // Writes to its own disks, and to `offload_targets`.
  pb::Partition write_partition(std::size_t index, std::uint64_t record_count,
                                std::vector<StripeCandidate> offload_targets = {}) {
    const StorageNode& node = *members[index].node;
    const std::size_t record_size = plan.record_size();
    const std::uint64_t stripe_record_count =
        choose_stripe_record_count(record_size, kStripeBufferBytes, plan.unit_record_count());
    offload_targets.insert(offload_targets.end(), {{node.get_target(0)}, {node.get_target(1)}});
    StripedPartitionWriter writer(node.context, {kDatasetId, record_size, stripe_record_count, plan},
                                  std::make_shared<BufferPool>(node.arena, kStripeBufferBytes, 4), offload_targets);
    const std::string records = make_records(record_size, record_count, /*seed=*/index);
    for (std::string_view rest = records; !rest.empty();) {
      Buffer stripe = writer.acquire({});
      stripe.resize(rest.copy(reinterpret_cast<char*>(stripe.data()), stripe.size()));
      rest.remove_prefix(stripe.size());
      submit_stripe(writer, std::move(stripe));
    }
    pb::Partition partition = writer.finish({});
    if (expects_readable_files) {
      EXPECT_EQ(read_partition(node, partition, {.record_size = record_size}), records);
    }
    return partition;
  }

  void write_concurrently(const std::vector<std::uint64_t>& record_counts) {
    std::vector<std::future<pb::Partition>> futures;
    for (std::size_t index = 0; index < record_counts.size(); ++index) {
      futures.push_back(
          std::async(std::launch::async, [&, index] { return write_partition(index, record_counts[index]); }));
    }
    for (std::future<pb::Partition>& future : futures) *manifest.add_partitions() = future.get();
  }

  void finish_accumulators(const std::vector<std::string>& lost_workers = {}) {
    for (const Member& member : members) {
      if (!member.accumulator) continue;
      for (const pb::ParityGroup& group : member.service->finish_accumulator(kEncodingId, lost_workers, {})) {
        *manifest.add_parity_groups() = group;
      }
    }
  }

  std::string read_bytes(const pb::DataFile& file) const {
    return read_partition(*members[0].node, make_single_file_partition(file), {.record_size = plan.record_size()});
  }

  // Checks each parity byte against the stored data, and that each unit is in a row whose units and parity files all
  // lie on different workers.
  void expect_all_units_protected() {
    const std::size_t unit_bytes = plan.unit_record_count() * plan.record_size();
    std::map<std::uint64_t, std::pair<std::string, std::string>> workers_and_bytes;
    std::set<std::pair<std::uint64_t, std::uint32_t>> missing_units;
    for (const pb::Partition& partition : manifest.partitions()) {
      for (const pb::DataFile& file : partition.files()) {
        workers_and_bytes[file.id()] = {file.replicas(0).worker(), read_bytes(file)};
        for (std::uint32_t index = 0; index * plan.unit_record_count() < file.record_count(); ++index) {
          missing_units.emplace(file.id(), index);
        }
      }
    }
    for (const pb::ParityGroup& group : manifest.parity_groups()) {
      ASSERT_EQ(group.files_size(), 2);
      const std::size_t row_bytes = get_parity_size(unit_bytes);
      std::vector parity(2, std::string(group.files(0).record_count() * plan.record_size(), '\0'));
      for (int row_index = 0; row_index < group.columns(0).file_numbers_size(); ++row_index) {
        std::set<std::string> workers;
        for (const pb::DataFile& file : group.files()) {
          for (const pb::Replica& replica : file.replicas()) EXPECT_TRUE(workers.insert(replica.worker()).second);
        }
        const bool is_complete = workers.size() == 2;
        const auto get_row = [&](std::string& bytes) {
          return std::as_writable_bytes(std::span(bytes)).subspan(row_index * row_bytes, row_bytes);
        };
        for (int column_index = 0; column_index < group.columns_size(); ++column_index) {
          const pb::ParityColumn& column = group.columns(column_index);
          if (column.file_numbers(row_index) == 0) continue;
          const std::uint64_t file_id = column.file_ids(static_cast<int>(column.file_numbers(row_index)) - 1);
          const auto& [worker, bytes] = workers_and_bytes.at(file_id);
          EXPECT_TRUE(workers.insert(worker).second);
          const std::string unit = bytes.substr(column.unit_indexes(row_index) * unit_bytes, unit_bytes);
          ParityCodec(group.columns_size(), 2)
              .add_data(column_index, 0, std::as_bytes(std::span(unit)),
                        std::array{get_row(parity[0]), get_row(parity[1])});
          if (is_complete) missing_units.erase({file_id, column.unit_indexes(row_index)});
        }
      }
      for (int index = 0; index < 2; ++index) {
        EXPECT_TRUE(group.files(index).replicas().empty() || read_bytes(group.files(index)) == parity[index]);
      }
    }
    EXPECT_THAT(missing_units, testing::IsEmpty());
  }

  void set_disk_rate(std::size_t member_index, std::size_t disk_index, double bytes_per_second) {
    pb::DiskRates rates;
    rates.set_read_bytes_per_second(bytes_per_second);
    rates.set_write_bytes_per_second(bytes_per_second);
    members[member_index].node->disks.get_disk(disk_index).set_rates(rates);
  }

  int count_rows() const {
    int row_count = 0;
    for (const pb::ParityGroup& group : manifest.parity_groups()) row_count += group.columns(0).file_numbers_size();
    return row_count;
  }

  std::function<void(StripedPartitionWriter&, Buffer)> submit_stripe =
      [](StripedPartitionWriter& writer, Buffer stripe) { writer.submit(std::move(stripe)); };
  bool expects_readable_files = true;
  pb::ParityPlan plan;
  std::vector<Member> members;
  pb::Manifest manifest;
};

TEST_F(ParityAccumulatorTest, ParityMatchesUnequalPartitionsInTheSmallestWindow) {
  start_members(/*record_size=*/128, /*unit_record_count=*/256, kMinAccumulatorRowCount);
  write_concurrently({12'000, 11'111, 3'000, 1, 0});
  finish_accumulators();
  expect_all_units_protected();
}

TEST_F(ParityAccumulatorTest, EndNoticesCostNoProtectionEvenIfUnitsFollow) {
  start_members(/*record_size=*/128, /*unit_record_count=*/256, kMinAccumulatorRowCount, /*layout_count=*/1);
  for (const Member& member : members) announce_end_of_units(member.node->context, plan);
  write_concurrently({12'000, 11'111, 3'000, 1, 0});
  finish_accumulators();
  expect_all_units_protected();
}

TEST_F(ParityAccumulatorTest, SegmentsWithTheirOwnLayoutsProtectPartitionsOfAnyLength) {
  start_members(/*record_size=*/128, /*unit_record_count=*/64, /*row_count=*/64, /*layout_count=*/3);
  write_concurrently({4000, 3840, 2000, 100, 9000});
  finish_accumulators();
  expect_all_units_protected();
}

TEST_F(ParityAccumulatorTest, UnitsNeedNotBeAligned) {
  start_members(/*record_size=*/1001, /*unit_record_count=*/19, /*row_count=*/6);
  write_concurrently({900, 901, 902, 903, 904});
  finish_accumulators();
  expect_all_units_protected();
}

TEST_F(ParityAccumulatorTest, SenderNeverDependsOnOneThatStartsAfterItHasEnded) {
  start_members(/*record_size=*/128, /*unit_record_count=*/256, /*row_count=*/4);
  *manifest.add_partitions() = write_partition(0, 12'000);
  *manifest.add_partitions() = write_partition(1, 12'000);
  finish_accumulators();
  expect_all_units_protected();
}

TEST_F(ParityAccumulatorTest, LargeWindowJoinsSendersThatRunOneAfterAnother) {
  start_members(/*record_size=*/128, /*unit_record_count=*/256, /*row_count=*/64);
  for (std::size_t index = 0; index < kNodeCount; ++index) *manifest.add_partitions() = write_partition(index, 3 * 256);
  finish_accumulators();
  expect_all_units_protected();
  EXPECT_EQ(count_rows(), kNodeCount);
}

TEST_F(ParityAccumulatorTest, OffloadedUnitsCountInTheDomainOfTheirDisk) {
  start_members(/*record_size=*/128, /*unit_record_count=*/256, /*row_count=*/6);
  set_disk_rate(0, 0, 1e3);
  set_disk_rate(0, 1, 1e3);
  *manifest.add_partitions() = write_partition(0, 12'000, {{members[1].node->get_target(0)}});
  *manifest.add_partitions() = write_partition(1, 12'000);
  finish_accumulators();
  EXPECT_EQ(manifest.partitions(0).files(0).replicas(0).worker(), "w1");
  expect_all_units_protected();
}

TEST_F(ParityAccumulatorTest, RowsAvoidASlowDisk) {
  start_members(/*record_size=*/128, /*unit_record_count=*/256, /*row_count=*/64);
  // Requests of one unit are too small to change a disk's estimate.
  set_disk_rate(4, 0, 1e6);
  set_disk_rate(4, 1, 3e6);
  write_concurrently({3'000, 3'000, 3'000, 3'000});
  const std::vector<pb::ParityGroup> groups = members[4].service->finish_accumulator(kEncodingId, {}, {});
  ASSERT_EQ(groups.size(), 1);
  EXPECT_EQ(groups[0].files(0).replicas(0).disk_index(), 1);
  finish_accumulators();
  expect_all_units_protected();
}

// The parameters are the layout count and the units of a segment.
class ParityAlternationTest : public ParityAccumulatorTest,
                              public testing::WithParamInterface<std::pair<std::uint32_t, std::uint64_t>> {};

INSTANTIATE_TEST_SUITE_P(SingleLayoutOrLongSegments, ParityAlternationTest,
                         testing::Values(std::pair(1, 20), std::pair(2, 1'000'000)));

TEST_P(ParityAlternationTest, RowsAlternateBetweenTwoDisks) {
  start_members(/*record_size=*/128, /*unit_record_count=*/64, /*row_count=*/64, GetParam().first, GetParam().second);
  // These disks are slower than any partner's, so that their rates decide.
  for (const std::size_t disk_index : {0, 1}) set_disk_rate(4, disk_index, 1e3);
  write_concurrently({3'072, 3'072, 3'072, 3'072});
  const std::vector<pb::ParityGroup> groups = members[4].service->finish_accumulator(kEncodingId, {}, {});
  ASSERT_EQ(groups.size(), 2);
  EXPECT_NE(groups[0].files(0).replicas(0).disk_index(), groups[1].files(0).replicas(0).disk_index());
  EXPECT_NEAR(groups[0].columns(0).file_numbers_size(), groups[1].columns(0).file_numbers_size(), 4);
  finish_accumulators();
  expect_all_units_protected();
}

TEST_F(ParityAccumulatorTest, UnitsOfAAccumulatorThatIsGoneGoToOthers) {
  start_members(/*record_size=*/128, /*unit_record_count=*/256, /*row_count=*/6);
  members[4].accumulator.reset();
  write_concurrently({12'000, 12'000, 12'000, 12'000});
  finish_accumulators();
  expect_all_units_protected();
  EXPECT_THROW(members[4].service->finish_accumulator(kEncodingId, {}, {}), UnavailableError);
}

TEST_F(ParityAccumulatorTest, FinishLeavesOutLostWorkersAndCanBeRepeated) {
  start_members(/*record_size=*/128, /*unit_record_count=*/256, /*row_count=*/6);
  write_concurrently({3'000, 3'000, 3'000, 3'000});
  members[4].accumulator.reset();
  finish_accumulators({"w4"});
  const std::string first_result = manifest.SerializeAsString();
  // An accumulator has two groups if the measured rates of its disks differ.
  std::set<std::string> accumulators_without_partner;
  for (const pb::ParityGroup& group : manifest.parity_groups()) {
    if (group.files(1).replicas().empty()) accumulators_without_partner.insert(group.files(0).replicas(0).worker());
    for (const pb::Replica& replica : group.files(1).replicas()) EXPECT_NE(replica.worker(), "w4");
  }
  EXPECT_EQ(accumulators_without_partner.size(), 1);
  manifest.clear_parity_groups();
  finish_accumulators();
  EXPECT_EQ(manifest.SerializeAsString(), first_result);
}

TEST_F(ParityAccumulatorTest, UnitThatChangesAfterTheMergeHasChecksummedItEntersNoRow) {
  start_members(/*record_size=*/128, /*unit_record_count=*/256, /*row_count=*/64);
  const auto submit_intact_stripe = std::exchange(submit_stripe, [](StripedPartitionWriter& writer, Buffer stripe) {
    const std::array<std::optional<std::uint32_t>, 1> block_crcs{compute_crc32(stripe.get_bytes().first(kCellSize))};
    stripe.data()[7] ^= std::byte{1};
    writer.submit(std::move(stripe), block_crcs);
  });
  expects_readable_files = false;
  const std::uint64_t damaged_file_id = write_partition(0, 256).files(0).id();
  submit_stripe = submit_intact_stripe;
  write_concurrently({0, 3'000, 3'000, 3'000});
  finish_accumulators();
  for (const pb::ParityGroup& group : manifest.parity_groups()) {
    for (const pb::ParityColumn& column : group.columns()) {
      ASSERT_THAT(column.file_ids(), testing::Not(testing::Contains(damaged_file_id)));
    }
  }
  expect_all_units_protected();
}

TEST_F(ParityAccumulatorTest, FileOnAFailedDiskBecomesAnErasureThatParityRebuilds) {
  start_members(/*record_size=*/128, /*unit_record_count=*/256, /*row_count=*/6);
  const io::Disk& disk = members[0].node->disks.get_disk(0);
  io::write_disk_emulation(disk.get_directory() / "emulation.toml", {.fault = io::DiskFault::kIoError});
  expects_readable_files = false;
  const pb::Partition& partition = *manifest.add_partitions() = write_partition(0, 12'000);
  finish_accumulators();
  ASSERT_THAT(partition.files(), testing::Contains(testing::Property(&pb::DataFile::replicas_size, 0)));
  manifest.mutable_header()->set_dataset_id(kDatasetId);
  manifest.mutable_header()->set_record_size(plan.record_size());
  manifest.mutable_header()->set_parity_unit_record_count(plan.unit_record_count());
  const StorageNode& reader = *members[1].node;
  EXPECT_EQ(read_partition(reader, partition,
                           {.record_size = 128, .parity = create_parity_sources(reader.context, manifest, addresses)}),
            make_records(128, 12'000, /*seed=*/0));
}

TEST_F(ParityAccumulatorTest, UnfinishedAccumulatorLeavesNoFile) {
  start_members(/*record_size=*/128, /*unit_record_count=*/256, kMinAccumulatorRowCount);
  write_concurrently({12'000, 12'000, 12'000, 12'000});
  for (Member& member : members) member.accumulator.reset();
  EXPECT_THAT(members[4].node->list_file_ids(), testing::IsEmpty());
}

}  // namespace
}  // namespace pipesort::storage
