#include <gmock/gmock.h>

#include <map>
#include <numeric>
#include <random>

#include "record/generator.h"
#include "storage/parity/codec.h"
#include "storage/parity/index.h"
#include "util/error.h"

namespace pipesort::storage {
namespace {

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
  for (std::uint32_t data_count = 1; data_count <= kMaxColumnCount; ++data_count) {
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

// File i is on worker "wi". Files 1 to 3 have two units each, which are the columns of one group. Files 4 and 5 are its
// parity. File 6 is in no group.
class ParityIndexTest : public testing::Test {
 protected:
  ParityIndexTest() {
    manifest_.mutable_header()->set_record_size(100);
    manifest_.mutable_header()->set_parity_unit_record_count(10);
    pb::ParityGroup& group = *manifest_.add_parity_groups();
    for (std::uint64_t file_id = 1; file_id <= 6; ++file_id) {
      const bool is_parity = file_id == 4 || file_id == 5;
      pb::DataFile& file = is_parity ? *group.add_files() : *manifest_.add_partitions()->add_files();
      file.set_id(file_id);
      file.set_record_count(15);
      domains_[file_id] = fmt::format("w{}", file_id);
      if (file_id > 3) continue;
      pb::ParityColumn& column = *group.add_columns();
      column.add_file_ids(file_id);
      for (const std::uint32_t file_number : {1, 0, 1}) column.add_file_numbers(file_number);
      for (const std::uint32_t unit_index : {1, 0, 0}) column.add_unit_indexes(unit_index);
    }
  }

  pb::ParityColumn& get_column(int index) { return *manifest_.mutable_parity_groups(0)->mutable_columns(index); }
  ParityIndex make_index() const { return ParityIndex(std::make_shared<pb::Manifest>(manifest_)); }

  int get_tolerance() const { return get_group_tolerance(manifest_.parity_groups(0), find_domain_); }

  pb::Manifest manifest_;
  std::map<std::uint64_t, std::string> domains_;
  const DomainLookup find_domain_ = [this](std::uint64_t file_id) {
    return domains_.contains(file_id) ? &domains_.at(file_id) : nullptr;
  };
};

TEST_F(ParityIndexTest, FindsUnits) {
  const ParityIndex index = make_index();
  EXPECT_THAT(index.find_unit(2, 0), testing::ElementsAre(testing::FieldsAre(testing::NotNull(), 1, 2)));
  EXPECT_THAT(index.find_unit(6, 0), testing::IsEmpty());
}

TEST_F(ParityIndexTest, FileHasTheToleranceOfItsWorstUnitInThatUnitsBestGroup) {
  *manifest_.add_parity_groups() = manifest_.parity_groups(0);
  manifest_.mutable_parity_groups(1)->mutable_files()->RemoveLast();
  manifest_.mutable_parity_groups(1)->mutable_columns(2)->set_unit_indexes(0, 0);
  get_column(1).set_unit_indexes(0, 0);
  get_column(2).set_unit_indexes(0, 0);
  EXPECT_THAT(make_index().get_file_tolerances(find_domain_),
              testing::UnorderedElementsAre(std::pair(1, 2), std::pair(2, 1), std::pair(3, -1), std::pair(6, -1)));
}

TEST_F(ParityIndexTest, ExtractHasOnlyWhatRebuildingNeeds) {
  const pb::Manifest extract = make_index().extract_sources(std::array<std::uint64_t, 1>{2});
  EXPECT_EQ(extract.parity_groups_size(), 1);
  EXPECT_EQ(extract.partitions(0).files_size(), 3);
  EXPECT_EQ(ParityIndex(std::make_shared<pb::Manifest>(extract)).get_file_tolerances(find_domain_).at(2), 2);
}

TEST_F(ParityIndexTest, RejectsMalformedGroups) {
  get_column(0).set_file_numbers(0, 2);
  EXPECT_THROW(make_index(), CorruptionError);
  get_column(0).set_file_numbers(0, 1);
  get_column(0).set_unit_indexes(0, 2);
  EXPECT_THROW(make_index(), CorruptionError);
  get_column(0).set_unit_indexes(0, 1);
  get_column(2).add_file_numbers(0);
  EXPECT_THROW(make_index(), CorruptionError);
}

TEST_F(ParityIndexTest, EachErasureCostsOneLevelOfTolerance) {
  EXPECT_EQ(get_tolerance(), 2);
  domains_.erase(4);
  EXPECT_EQ(get_tolerance(), 1);
  get_column(0).add_file_ids(/*abandoned*/ 99);
  EXPECT_EQ(get_tolerance(), 0);
  domains_.erase(1);
  EXPECT_EQ(get_tolerance(), 0);
  domains_.erase(2);
  EXPECT_EQ(get_tolerance(), -1);
}

TEST_F(ParityIndexTest, DomainWithTwoColumnsCountsTwice) {
  domains_[1] = domains_[5];
  EXPECT_EQ(get_tolerance(), 1);
  domains_.erase(2);
  EXPECT_EQ(get_tolerance(), 0);
}

}  // namespace
}  // namespace pipesort::storage
