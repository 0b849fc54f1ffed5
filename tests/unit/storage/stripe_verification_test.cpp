#include "storage/files/manifest_layout.h"
#include "storage/partition/striped_partition_writer.h"
#include "storage/storage_fixture.h"

namespace pipesort::storage {
namespace {

class StripeVerificationTest : public StorageTest {
 protected:
  StripedPartitionWriter create_writer(std::uint64_t stripe_record_count, std::optional<pb::ParityPlan> parity = {}) {
    return {node->context,
            {kDatasetId, 100, stripe_record_count, std::move(parity)},
            std::make_shared<BufferPool>(arena, stripe_record_count * 100, 1),
            {{node->get_target(0)}}};
  }

  // Changes the byte at `damaged_offset` after its checksum has been computed.
  pb::Partition write_records(std::uint64_t stripe_record_count, std::size_t damaged_offset) {
    StripedPartitionWriter writer = create_writer(stripe_record_count);
    for (std::size_t offset = 0; offset < records.size(); offset += stripe_record_count * 100) {
      Buffer stripe = writer.acquire({});
      stripe.resize(records.copy(reinterpret_cast<char*>(stripe.data()), stripe.size(), offset));
      std::vector<std::optional<std::uint32_t>> crcs;
      for (Bytes rest = stripe.get_bytes(); !rest.empty();) {
        const Bytes block = rest.first(std::min(kChecksumBlockSize, rest.size()));
        crcs.emplace_back(compute_crc32(block));
        rest = rest.subspan(block.size());
      }
      if (damaged_offset >= offset && damaged_offset < offset + stripe.size())
        stripe.data()[damaged_offset - offset] ^= std::byte{1};
      writer.submit(std::move(stripe), crcs);
    }
    return writer.finish({});
  }

  std::unique_ptr<StorageNode> node = start_node("local");
  const std::string records = make_records(100, 10'000);
};

TEST_F(StripeVerificationTest, StripeThatChangesAfterTheProofFailsThePartition) {
  for (const std::uint64_t stripe_record_count : {17, 1001, 1024, 4096}) {
    EXPECT_EQ(read_partition(*node, write_records(stripe_record_count, records.size())), records);
    for (const std::size_t offset : {0, 100'099, 100'100, 500'000, 999'999})
      EXPECT_THROW(write_records(stripe_record_count, offset), CorruptionError) << stripe_record_count << " " << offset;
  }
}

TEST_F(StripeVerificationTest, RefusesStripesWithPartialUnitsOrWithoutRoomForTheirCopy) {
  pb::ParityPlan plan;
  plan.set_unit_record_count(1024);
  EXPECT_THROW(create_writer(1536, plan), CorruptionError);
  plan.set_unit_record_count(1001);
  plan.set_segment_count(1);
  plan.set_layout_count(1);
  StripedPartitionWriter writer = create_writer(1001, plan);
  EXPECT_THROW(writer.submit(writer.acquire({})), CorruptionError);
}

}  // namespace
}  // namespace pipesort::storage
