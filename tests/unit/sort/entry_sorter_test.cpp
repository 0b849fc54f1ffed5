#include "sort/runs/entry_sorter.h"

#include <gtest/gtest.h>

#include "sort/sort_test_support.h"

namespace pipesort::sort {
namespace {

void expect_sorted_result(std::vector<std::uint64_t> entries) {
  std::vector<std::uint64_t> expected = entries;
  std::ranges::sort(expected);
  ByteVector scratch(entries.size() * sizeof(std::uint64_t));
  EntrySorter(/*allows_radix_sort=*/true).sort(entries, scratch);
  EXPECT_TRUE(entries == expected);
}

TEST(EntrySorterTest, SortsIntervalsOfAnyOffsetAndWidth) {
  for (std::uint64_t seed = 0; seed < 256; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const std::uint64_t offset = seed < 64 ? 0 : random();
    std::vector<std::uint64_t> entries(draw_between(random, 0, 5000));
    for (std::uint64_t& entry : entries) entry = offset + (random() >> seed % 64);
    expect_sorted_result(entries);
  }
}

TEST(EntrySorterTest, SortsLargeGroupsThatTheHistogramsDoNotReveal) {
  Random random(1);
  std::vector<std::uint64_t> entries(50'000);
  for (std::uint64_t& entry : entries) {
    // The first two digits of 10 bits are equal, so each is uniform, but there are only 1,024 prefixes.
    entry = (random() % 1024 * 1025) << 44 | random() >> 30;
  }
  expect_sorted_result(entries);
}

}  // namespace
}  // namespace pipesort::sort
