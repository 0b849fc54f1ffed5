#include "sort/merge/run_set.h"

#include <gtest/gtest.h>

#include "sort/sort_test_support.h"

namespace pipesort::sort {
namespace {

// The first prefixes of the blocks of each run.
using Prefixes = std::vector<std::vector<std::uint64_t>>;

RunSet make_runs(const Prefixes& prefixes, std::size_t decode_page_count = 0) {
  RunSet runs;
  for (const auto& run_prefixes : prefixes) {
    MemoryRun& run = runs.memory_runs.emplace_back();
    run.decode_page_count = decode_page_count;
    for (const std::uint64_t prefix : run_prefixes) run.blocks.push_back({{.first_prefix = prefix}});
  }
  return runs;
}

Prefixes list_prefixes(const std::vector<MemoryRun>& runs) {
  Prefixes prefixes;
  for (const MemoryRun& run : runs)
    std::ranges::transform(run.blocks, std::back_inserter(prefixes.emplace_back()), &Block::first_prefix);
  return prefixes;
}

TEST(RunSetTest, TakesTheBlocksWithTheHighestKeys) {
  RunSet runs = make_runs({{1, 5, 9}, {2, 3}, {7, 8}});
  EXPECT_EQ(list_prefixes(runs.take_highest_blocks(4, 0)), (Prefixes{{5, 9}, {7, 8}}));
  EXPECT_EQ(list_prefixes(runs.memory_runs), (Prefixes{{1}, {2, 3}}));
}

TEST(RunSetTest, TakesTheOldestRunsWhole) {
  RunSet runs = make_runs({{1, 5, 9}, {2, 3}, {7, 8}});
  EXPECT_EQ(list_prefixes(runs.take_oldest_runs(4, 0)), (Prefixes{{1, 5, 9}, {2, 3}}));
  EXPECT_EQ(list_prefixes(runs.memory_runs), (Prefixes{{7, 8}}));
}

TEST(RunSetTest, TakesOnlyRunsThatCanBeDecompressedTogether) {
  const Prefixes prefixes = {{1, 5, 9}, {2, 8}};
  EXPECT_EQ(list_prefixes(make_runs(prefixes, 3).take_highest_blocks(2, 5)), (Prefixes{{5, 9}}));
  EXPECT_EQ(list_prefixes(make_runs(prefixes, 3).take_oldest_runs(5, 5)), (Prefixes{{1, 5, 9}}));
}

TEST(RunSetTest, SetsAsideUnreadRunsThatBeginAtOrAboveTheLimit) {
  const record::SortKeyFormat format(1, {{.offset = 0, .length = 1}});
  RunSet runs;
  for (const char key : {'a', 'b', 'c', 'd'}) {
    DiskRun& run = runs.disk_runs.emplace_back();
    run.index.add_block(format, tag_records(ByteVector{static_cast<std::byte>(key)}, 1).data());
    run.next_block_index = key == 'd' ? 1 : 0;
  }
  const auto list_keys = [](const RunSet& set) {
    std::string keys;
    for (const DiskRun& run : set.disk_runs) keys.push_back(static_cast<char>(run.index.get_key(0).front()));
    return keys;
  };
  EXPECT_EQ(list_keys(runs.take_runs_beyond(MergeLimit(format, "b"))), "bc");
  EXPECT_EQ(list_keys(runs), "ad");
}

}  // namespace
}  // namespace pipesort::sort
