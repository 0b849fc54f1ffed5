#include "coordinator/jobs/join_plan.h"

#include <gtest/gtest.h>

#include <random>

#include "util/error.h"

namespace pipesort::coordinator {
namespace {

using record::kJoinSides;
using record::kLeft;
using record::kRight;

constexpr std::size_t kJoinDiskCount = 16;

record::JoinLayout make_join_layout(pb::JoinOptions::Type type) {
  pb::DatasetHeader header;
  header.set_record_size(100);
  header.add_key()->set_length(10);
  pb::JoinOptions options;
  options.set_type(type);
  return {header, header, options};
}

// 200 sampled keys with one record on each side, except for one with these counts. 100,000 records lie between them.
std::vector<JoinBatch> cut_skewed_join(const record::JoinLayout& layout, std::array<std::uint64_t, 2> heavy_counts) {
  JoinShape shape{layout, {}, layout.get_joined_size(), false, kJoinDiskCount / 2, kJoinDiskCount};
  std::vector<LocatedKey> keys(200);
  for (std::size_t index = 0; index < keys.size(); ++index) {
    for (const int side : kJoinSides) {
      std::uint64_t& count = shape.record_counts[side];
      keys[index].ranges[side] = {count, count + (index == 70 ? heavy_counts[side] : 1)};
      count = keys[index].ranges[side].end + 100'000;
    }
  }
  std::vector<JoinBatch> batches = cut_join_batches(shape, keys);
  std::array<std::uint64_t, 2> ends = {};
  for (const JoinBatch& batch : batches) {
    for (const int side : kJoinSides) {
      if (batch.is_repeated[side]) continue;
      EXPECT_EQ(batch.ranges[side].begin, ends[side]);
      ends[side] = batch.ranges[side].end;
    }
  }
  EXPECT_EQ(ends, shape.record_counts);
  return batches;
}

TEST(JoinPlanTest, BatchesCoverBothInputsAndHaveSimilarLoadsWithAHeavyKey) {
  const std::vector<std::array<std::uint64_t, 2>> skews = {
      {1, 1}, {9'000'000, 1}, {1, 9'000'000}, {3, 9'000'000}, {9'000'000, 0}, {0, 9'000'000}, {20'000, 20'000}};
  for (int type = 0; type < pb::JoinOptions::Type_ARRAYSIZE; ++type) {
    const record::JoinLayout layout = make_join_layout(static_cast<pb::JoinOptions::Type>(type));
    for (const auto& counts : skews) {
      SCOPED_TRACE(fmt::format("type={} counts={},{}", type, counts[kLeft], counts[kRight]));
      const std::vector<JoinBatch> batches = cut_skewed_join(layout, counts);
      std::uint64_t total_load = 0;
      for (const JoinBatch& batch : batches) total_load += batch.min_load;
      EXPECT_LT(std::ranges::max(batches, {}, &JoinBatch::min_load).min_load, total_load / (2 * kJoinDiskCount));
      EXPECT_LT(batches.size(), 8 * kJoinDiskCount);
    }
  }
}

TEST(JoinPlanTest, PartsOfAKeyHaveItsPairsInTheOrderOfTheLeftRecords) {
  const record::JoinLayout layout = make_join_layout(pb::JoinOptions::inner);
  for (const std::array<std::uint64_t, 2> counts : {std::array<std::uint64_t, 2>{3, 9'000'000}, {9'000'000, 3}}) {
    std::uint64_t pair_count = 0;
    std::optional<OrdinalRanges> first_ranges;
    for (const JoinBatch& batch : cut_skewed_join(layout, counts)) {
      if (!batch.divided_key_index) continue;
      const OrdinalRanges first = first_ranges.value_or(batch.ranges);
      first_ranges = first;
      const auto [left, right] = batch.ranges;
      EXPECT_EQ((left.begin - first[kLeft].begin) * counts[kRight] + right.begin - first[kRight].begin, pair_count);
      EXPECT_TRUE(left.get_count() == 1 || right.get_count() == counts[kRight]);
      EXPECT_TRUE(batch.is_counted);
      pair_count += batch.record_count;
    }
    EXPECT_EQ(pair_count, counts[kLeft] * counts[kRight]);
  }
}

TEST(JoinPlanTest, KeyWithMorePairsThanADatasetHoldsIsRefusedUnlessTheyAreNotKept) {
  constexpr std::array<std::uint64_t, 2> kCounts = {1ULL << 40, 1ULL << 40};
  EXPECT_THROW(cut_skewed_join(make_join_layout(pb::JoinOptions::inner), kCounts), InvalidInputError);
  EXPECT_FALSE(cut_skewed_join(make_join_layout(pb::JoinOptions::left_only), kCounts).empty());
}

}  // namespace
}  // namespace pipesort::coordinator
