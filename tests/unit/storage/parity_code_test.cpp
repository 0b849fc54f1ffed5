#include <gmock/gmock.h>

#include <numeric>
#include <random>
#include <set>

#include "record/generator.h"
#include "storage/parity/codec.h"
#include "storage/parity/groups.h"
#include "util/error.h"

namespace pipesort::storage {
namespace {

TEST(ParityLayoutTest, EachUnitHasItsOwnPositionOutsideTheRowsThatItsMemberHolds) {
  for (std::uint32_t stream_count = 3; stream_count <= kMaxParityStreamCount; ++stream_count) {
    const ParityLayout layout(stream_count, 2, 2 * kCellSize);
    for (std::uint64_t offset = 5; offset < 70 * kCellSize; offset += kCellSize) {
      std::set<std::uint32_t> row_indexes;
      for (std::uint32_t stream_index = 0; stream_index < stream_count; ++stream_index) {
        const auto [row_index, column_index, column_offset] = layout.locate(stream_index, offset);
        ASSERT_EQ(layout.get_stream_index(row_index, column_index), stream_index);
        ASSERT_EQ(layout.get_stream_offset(column_index, column_offset), offset);
        ASSERT_EQ(layout.get_column_size(column_index, offset + 1), column_offset + 1);
        ASSERT_NE(layout.get_holder_index(row_index, 0), stream_index);
        ASSERT_NE(layout.get_holder_index(row_index, 1), stream_index);
        row_indexes.insert(row_index);
      }
      ASSERT_EQ(row_indexes.size(), stream_count);
      std::uint64_t total_size = 0;
      for (std::uint32_t index = 0; index < layout.get_data_count(); ++index) {
        total_size += layout.get_column_size(index, offset);
      }
      ASSERT_EQ(total_size, offset);
    }
  }
}

TEST(ParityLayoutTest, RejectsInvalidParameters) {
  EXPECT_THROW(ParityLayout(2, 2, kCellSize), CorruptionError);
  EXPECT_THROW(ParityLayout(17, 2, kCellSize), CorruptionError);
  EXPECT_THROW(ParityLayout(8, 3, kCellSize), CorruptionError);
  EXPECT_THROW(ParityLayout(8, 2, kCellSize + 1), CorruptionError);
}

TEST(ParityCodecTest, ComputesTheDocumentedBytes) {
  const ParityCodec codec(3, 2);
  std::vector<std::byte> first(kParityCellSize);
  std::vector<std::byte> second(kParityCellSize);
  const std::array<MutableBytes, 2> parity{first, second};
  codec.add_data(0, 0, std::as_bytes(std::span("123456789", 9)), parity);
  codec.add_data(2, 0, std::array{std::byte{0x81}}, parity);
  EXPECT_EQ(first[0], std::byte{'1' ^ 0x81});
  // 4 x 0x81 modulo 0x11d is 0x3e.
  EXPECT_EQ(second[0], std::byte{'1' ^ 0x3e});
  EXPECT_THAT(std::span(second).subspan(kCellSize, 4),
              testing::ElementsAre(std::byte{0x26}, std::byte{0x39}, std::byte{0xf4}, std::byte{0xcb}));
}

TEST(ParityCodecTest, DecodesAfterAnyTwoErasures) {
  constexpr std::size_t kSize = kCellSize;
  std::mt19937_64 random(7);
  for (std::uint32_t data_count = 1; data_count <= kMaxParityStreamCount - 2; ++data_count) {
    const ParityCodec codec(data_count, 2);
    std::vector<std::vector<std::byte>> columns(data_count + 2, std::vector<std::byte>(kParityCellSize));
    const std::array<MutableBytes, 2> parity{columns[data_count], columns[data_count + 1]};
    for (std::uint32_t index = 0; index < data_count; ++index) {
      columns[index] = record::generate_records({.record_size = kSize, .record_count = 1, .seed = random()});
      const std::size_t cut = random() % kSize;
      codec.add_data(index, 0, Bytes(columns[index]).first(cut), parity);
      codec.add_data(index, cut, Bytes(columns[index]).subspan(cut), parity);
      ASSERT_EQ(get_cell_crcs(parity[1])[index], compute_crc32(columns[index]));
    }
    for (std::uint32_t lost_index = 0; lost_index < data_count; ++lost_index) {
      for (std::uint32_t other_index = 0; other_index < columns.size(); ++other_index) {
        if (other_index == lost_index) continue;
        std::vector<std::uint32_t> sources(columns.size());
        std::iota(sources.begin(), sources.end(), 0);
        std::erase_if(sources, [&](std::uint32_t index) { return index == lost_index || index == other_index; });
        const std::vector<std::uint8_t> coefficients = codec.get_decoding_coefficients(lost_index, sources);
        std::vector<std::byte> decoded(kSize);
        for (std::size_t index = 0; index < sources.size(); ++index) {
          multiply_and_add(coefficients[index], Bytes(columns[sources[index]]).first(kSize), decoded);
        }
        ASSERT_TRUE(decoded == columns[lost_index]) << data_count << " " << lost_index << " " << other_index;
      }
    }
  }
}

// One partition with two striped files per member, and a group with a stream for each.
class ParityGroupsTest : public testing::Test {
 protected:
  static constexpr int kMemberCount = 5;

  ParityGroupsTest() {
    pb::ParityGroup& group = *manifest_.add_parity_groups();
    group.set_parity_count(2);
    group.set_unit_size(kCellSize);
    for (int index = 0; index < kMemberCount; ++index) {
      pb::Partition& partition = *manifest_.add_partitions();
      partition.set_stripe_record_count(1);
      for (const int file_index : {1, 0, 0, 1}) partition.add_stripe_file_indexes(file_index);
      pb::ParityStream& stream = *group.add_streams();
      stream.set_is_striped(true);
      pb::ParityRow& row = *group.add_rows();
      for (int rank = 0; rank < 2; ++rank) {
        stream.add_file_ids((*partition.add_files() = make_file(index, 2)).id());
        *row.add_files() = make_file((index + rank) % kMemberCount, 3);
      }
    }
  }

  pb::DataFile make_file(int worker_index, std::uint64_t record_count) {
    pb::DataFile file;
    file.set_id(++last_file_id_);
    file.set_record_count(record_count);
    file.add_replicas()->set_worker(fmt::format("w{}", worker_index));
    return file;
  }

  int get_tolerance(const std::set<std::string>& lost_workers = {}) const {
    return get_group_tolerance(resolve_parity_groups(manifest_).at(0), kCellSize, [&](const pb::DataFile& file) {
      return lost_workers.contains(file.replicas(0).worker()) ? nullptr : &file.replicas(0).worker();
    });
  }

  pb::ParityGroup& get_group() { return *manifest_.mutable_parity_groups(0); }

  pb::Manifest manifest_;
  std::uint64_t last_file_id_ = 0;
};

TEST_F(ParityGroupsTest, StripedStreamHasTheStripesOfItsFilesOnly) {
  get_group().mutable_streams(0)->mutable_file_ids()->SwapElements(0, 1);
  get_group().mutable_streams(1)->mutable_file_ids()->RemoveLast();
  get_group().mutable_streams(2)->set_is_striped(false);
  const pb::ResolvedParityGroup group = resolve_parity_groups(manifest_).at(0);
  EXPECT_THAT(group.streams(0).stripe_file_indexes(), testing::ElementsAre(0, 1, 1, 0));
  EXPECT_THAT(group.streams(1).stripe_file_indexes(), testing::ElementsAre(0, 0));
  EXPECT_THAT(group.streams(2).stripe_file_indexes(), testing::IsEmpty());
}

TEST_F(ParityGroupsTest, RejectsFileInTwoStreams) {
  get_group().mutable_streams(1)->set_file_ids(0, get_group().streams(0).file_ids(0));
  EXPECT_THROW(resolve_parity_groups(manifest_), CorruptionError);
}

TEST_F(ParityGroupsTest, EachLostDomainCostsOneLevelOfTolerance) {
  EXPECT_EQ(get_tolerance(), 2);
  EXPECT_EQ(get_tolerance({"w3"}), 1);
  EXPECT_EQ(get_tolerance({"w3", "w0"}), 0);
  EXPECT_EQ(get_tolerance({"w3", "w0", "w1"}), -1);
}

TEST_F(ParityGroupsTest, OffloadedFileCountsInTheDomainThatHoldsIt) {
  pb::Replica& replica = *manifest_.mutable_partitions(0)->mutable_files(0)->mutable_replicas(0);
  replica.set_worker("outside");
  EXPECT_EQ(get_tolerance(), 2);
  replica.set_worker("w1");
  EXPECT_EQ(get_tolerance(), 1);
  EXPECT_EQ(get_tolerance({"w1"}), 0);
}

TEST_F(ParityGroupsTest, AbandonedStreamAndShortParityFileAreErasures) {
  get_group().mutable_streams(2)->Clear();
  get_group().mutable_rows(0)->add_abandoned_stream_indexes(2);
  EXPECT_EQ(get_tolerance(), 1);
  get_group().mutable_rows(0)->mutable_files(0)->set_record_count(1);
  EXPECT_EQ(get_tolerance(), 0);
  get_group().mutable_rows(0)->clear_files();
  EXPECT_EQ(get_tolerance(), 0);
  EXPECT_EQ(get_tolerance({"w3"}), -1);
}

}  // namespace
}  // namespace pipesort::storage
