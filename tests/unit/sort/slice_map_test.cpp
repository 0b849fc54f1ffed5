#include "sort/partition/slice_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "sort/buckets/piece_ledger.h"
#include "sort/partition/holder_table.h"
#include "util/error.h"

namespace pipesort::sort {
namespace {

pb::SliceLayout make_slice_layout(std::uint64_t record_count, std::uint64_t slice_record_count) {
  pb::SliceLayout layout;
  layout.set_record_count(record_count);
  layout.set_slice_record_count(slice_record_count);
  return layout;
}

TEST(SliceMapTest, EachSliceHasTheRecordsThatItCounts) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    const pb::SliceLayout layout = make_slice_layout(1 + random() % 2000, 1 + random() % 90);
    const SliceMap slices(layout);
    std::map<std::uint32_t, std::uint64_t> counts;
    for (std::uint64_t ordinal = 0; ordinal < layout.record_count(); ++ordinal) {
      ++counts[slices.find_slice(ordinal)];
      ASSERT_EQ(slices.find_slice(slices.get_slice_end(ordinal) - 1), slices.find_slice(ordinal));
    }
    ASSERT_EQ(counts.size(), slices.get_slice_count()) << layout.DebugString();
    for (const auto& [index, count] : counts) ASSERT_EQ(slices.count_records(index), count) << layout.DebugString();
  }
}

TEST(HolderTableTest, HoldersGetConsecutiveSlicesInProportionToTheirWeights) {
  constexpr std::uint32_t kSliceCount = 100;
  pb::RoundSpec spec;
  spec.mutable_group()->set_group_count(2);
  pb::RoundUpdate update;
  for (const auto& [group_index, bytes] : {std::pair(0, 1000), {1, 5000}, {0, 3000}, {0, 0}}) {
    spec.add_members()->set_group_index(group_index);
    update.add_holder_bytes(bytes);
  }
  for (std::uint32_t index = 0; index < kSliceCount; ++index) {
    spec.mutable_group()->add_slice_indexes(index);
    spec.mutable_group()->add_holder_points(choose_holder_point(7000 + index, 0));
    spec.mutable_group()->add_holder_points(index % 2 == 0 ? choose_holder_point(index / 2, 1) : 0);
  }
  const HolderTable table(spec, update.holder_bytes());
  std::map<std::uint32_t, int> counts;
  for (std::uint32_t index = 0; index < kSliceCount; ++index) {
    const std::vector<std::optional<std::uint32_t>> holders = table.find_holders(index);
    ++counts[holders[0].value()];
    EXPECT_EQ(holders[1], index % 2 == 0 ? std::optional(1U) : std::nullopt);
  }
  EXPECT_NEAR(counts[0], 25, 2);
  EXPECT_NEAR(counts[2], 75, 2);
  EXPECT_THROW(table.find_holders(kSliceCount), CorruptionError);
}

class PieceLedgerTest : public testing::Test {
 protected:
  static PieceTrailer make_last_trailer(std::uint64_t first_ordinal, std::uint64_t scanned_count,
                                        std::uint64_t sent_count) {
    return {.first_ordinal = first_ordinal,
            .sent_record_count = sent_count,
            .tally = {.record_count = scanned_count, .checksum = first_ordinal}};
  }

  pb::HeldPieces get_pieces() const {
    pb::HeldPieces pieces;
    ledger_.fill_pieces(pieces);
    return pieces;
  }

  // Slice 1 has the ordinals 20 to 39.
  PieceLedger ledger_{SliceMap(make_slice_layout(40, 20))};
};

TEST_F(PieceLedgerTest, PieceIsCompleteOnlyWithAllChunksAndAllTheirPages) {
  ledger_.add_page(make_last_trailer(30, 10, 0), 0);
  ledger_.add_page(make_last_trailer(20, 4, 1), 1);
  ledger_.add_page(make_last_trailer(24, 6, 5), 2);
  EXPECT_EQ(ledger_.list_incomplete_slices(), std::vector<std::uint32_t>{1});
  EXPECT_EQ(get_pieces().slice_indexes_size(), 0);
  EXPECT_EQ(get_pieces().scan_coverage(), 0);

  ledger_.add_page({.first_ordinal = 24}, 3);
  EXPECT_TRUE(ledger_.list_incomplete_slices().empty());
  const pb::HeldPieces pieces = get_pieces();
  ASSERT_EQ(pieces.slice_indexes_size(), 1);
  EXPECT_EQ(pieces.slice_indexes(0), 1);
  EXPECT_EQ(pieces.input_scan_tallies().at(0).checksum_low(), 30 + 20 + 24);
  EXPECT_EQ(pieces.scan_coverage(), record::get_ordinal_coverage(20, 10) + record::get_ordinal_coverage(30, 10));
}

TEST_F(PieceLedgerTest, RepeatedChunkFailsTheProof) {
  ledger_.add_page(make_last_trailer(20, 10, 0), 0);
  ledger_.add_page(make_last_trailer(30, 10, 0), 0);
  EXPECT_THROW(ledger_.add_page(make_last_trailer(30, 10, 0), 0), ProofError);
  EXPECT_THROW(ledger_.add_page(make_last_trailer(40, 1, 0), 0), CorruptionError);
}

}  // namespace
}  // namespace pipesort::sort
