#include <gtest/gtest.h>

#include <array>
#include <cmath>

#include "sort/partition/sample.h"

namespace pipesort::sort {
namespace {

// Returns the variance of the number of blocks in a sixteenth of the key space, if the input consists of ascending
// runs of unequal lengths that each span it.
double measure_range_variance(std::uint64_t group_size) {
  constexpr std::uint64_t kRecordCount = 4'000'000;
  constexpr std::uint64_t kBlockCount = 960;
  constexpr int kTrialCount = 200;
  constexpr std::size_t kRangeCount = 16;
  std::mt19937_64 random(1);
  double sum = 0;
  for (int trial = 0; trial < kTrialCount; ++trial) {
    std::array<double, kRangeCount> block_counts{};
    std::uint64_t run_start = 0;
    std::uint64_t run_end = 0;
    for (const std::uint64_t start :
         choose_block_starts(kRecordCount, kBlockCount, /*records_per_block=*/1, group_size, random)) {
      while (start >= run_end) {
        run_start = run_end;
        run_end = std::min(kRecordCount, run_start + 40'000 + random() % 80'000);
      }
      ++block_counts.at((start - run_start) * kRangeCount / (run_end - run_start));
    }
    for (const double count : block_counts) sum += std::pow(count - double{kBlockCount} / kRangeCount, 2);
  }
  return sum / kTrialCount / kRangeCount;
}

TEST(BlockStartsTest, EachBlockLiesInsideItsStratum) {
  constexpr std::uint64_t kBlockCount = 100;
  constexpr std::uint64_t kRecordsPerBlock = 7;
  std::mt19937_64 random(1);
  for (const std::uint64_t record_count : {700ULL, 701ULL, 799ULL, 12'345ULL, 1ULL << 48}) {
    const std::vector<std::uint64_t> starts =
        choose_block_starts(record_count, kBlockCount, kRecordsPerBlock, /*group_size=*/16, random);
    ASSERT_EQ(starts.size(), kBlockCount);
    for (std::uint64_t block = 0; block < kBlockCount; ++block) {
      EXPECT_GE(starts[block], record_count * block / kBlockCount);
      EXPECT_LE(starts[block] + kRecordsPerBlock, record_count * (block + 1) / kBlockCount);
    }
  }
}

TEST(BlockStartsTest, SharedOffsetsSampleAscendingRunsMoreEvenly) {
  EXPECT_LT(measure_range_variance(/*group_size=*/16), 0.65 * measure_range_variance(/*group_size=*/1));
}

}  // namespace
}  // namespace pipesort::sort
