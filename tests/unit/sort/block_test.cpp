#include "sort/runs/block.h"

#include <gtest/gtest.h>

#include "sort/runs/block_codec.h"
#include "sort/runs/compression_policy.h"
#include "sort/runs/run_index.h"
#include "sort/sort_test_support.h"
#include "util/error.h"

namespace pipesort::sort {
namespace {

Buffer make_sealed_page(std::uint64_t block_id) {
  Block block{{.record_count = 7}, std::make_shared<MemoryArena>(kIoAlignment)->allocate(kIoAlignment)};
  seal_block(block);
  bind_block_id(block, block_id);
  return std::move(block.page);
}

TEST(BlockTest, ChecksumCoversPayloadTrailerAndLocation) {
  EXPECT_EQ(parse_block(make_sealed_page(5), 5).record_count, 7);
  EXPECT_THROW(parse_block(make_sealed_page(5), 6), CorruptionError);
  for (const std::size_t offset : {0, 4063, 4064, 4072, 4080, 4084, 4088, 4089, 4090, 4091, 4095}) {
    Buffer page = make_sealed_page(5);
    page.data()[offset] ^= std::byte{1};
    EXPECT_THROW(parse_block(std::move(page), 5), CorruptionError) << "offset=" << offset;
  }
}

TEST(BlockTest, PagesWasteLittleForAnyRecordSize) {
  for (std::size_t tagged_size = 7; tagged_size <= record::kMaxRecordSize + record::kOrdinalSize;
       tagged_size += 1 + tagged_size / 50) {
    const PageLayout layout = choose_page_layout(tagged_size, 200 * kMiB);
    EXPECT_EQ(layout.page_size % kIoAlignment, 0);
    EXPECT_LE(kBlockTrailerSize + layout.records_per_page * tagged_size, layout.page_size);
    EXPECT_GE(layout.records_per_page * tagged_size, layout.page_size * 94 / 100) << "tagged_size=" << tagged_size;
  }
}

TEST(BlockCodecTest, RestoresAnyRangeOfRecords) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    const std::size_t size = draw_between(random, 1, seed % 2 == 0 ? 40 : 700);
    const std::size_t count = draw_between(random, 1, 80);
    const ByteVector records = draw_records(random, size, count, 10, 256);
    BlockCodec encoder(size);
    BlockCodec decoder(size);
    decoder.decompress(encoder.compress(records), count);
    const std::size_t first_index = draw_between(random, 0, count - 1);
    ByteVector restored((count - first_index) * size);
    decoder.copy_records(first_index, restored);
    ASSERT_TRUE(std::ranges::equal(restored, Bytes(records).last(restored.size()))) << "seed=" << seed;
    ASSERT_THROW(decoder.decompress(encoder.compress(records), count + 1), CorruptionError);
  }
}

// Returns how many of `block_count` blocks the policy passes to a codec with the given results.
int count_compressed_blocks(CompressionPolicy& policy, int block_count, double ratio, double codec_rate) {
  constexpr std::size_t kBlockSize = 40'000;
  constexpr double kDiskRate = 80e6;
  int compressed_count = 0;
  for (int index = 0; index < block_count; ++index) {
    if (!policy.should_compress_block()) continue;
    ++compressed_count;
    policy.record_block(kBlockSize, static_cast<std::size_t>(kBlockSize / ratio), kBlockSize / codec_rate, kDiskRate);
  }
  return compressed_count;
}

TEST(CompressionPolicyTest, FollowsChangesInCompressibility) {
  CompressionPolicy policy(CompressionMode::kAuto);
  EXPECT_LT(count_compressed_blocks(policy, 10'000, 1.0, 600e6), 100);
  EXPECT_GT(count_compressed_blocks(policy, 10'000, 2.0, 600e6), 9'800);
  EXPECT_LT(count_compressed_blocks(policy, 10'000, 1.0, 600e6), 100);
}

TEST(CompressionPolicyTest, ResumesSoonAfterAShortIncompressibleSection) {
  CompressionPolicy policy(CompressionMode::kAuto);
  for (int section_index = 0; section_index < 10; ++section_index) {
    EXPECT_GE(count_compressed_blocks(policy, 40, 2.0, 600e6), 30);
    EXPECT_LT(count_compressed_blocks(policy, 40, 1.0, 600e6), 20);
  }
}

TEST(CompressionPolicyTest, StopsWhenTheCodecIsNotMuchFasterThanTheDisks) {
  CompressionPolicy policy(CompressionMode::kAuto);
  EXPECT_LT(count_compressed_blocks(policy, 10'000, 2.0, 100e6), 1'000);
}

TEST(CompressionPolicyTest, ResumesSoonAfterTheCpuWasBusy) {
  CompressionPolicy policy(CompressionMode::kAuto);
  count_compressed_blocks(policy, 50'000, 2.0, 10e6);
  ASSERT_EQ(policy.get_expected_ratio(), 1);
  EXPECT_GT(count_compressed_blocks(policy, 10'000, 2.0, 600e6), 5'000);
}

TEST(BlockForecastTest, RanksBlocksOfLongRunsByKey) {
  const record::SortKeyFormat format(1, {{.offset = 0, .length = 1}});
  // With equal keys the ordinals decide. Run 0 has [0, 10000), and run 1 every tenth of [5000, 15000).
  const auto make_index = [&](std::uint64_t first, std::uint64_t step) {
    RunIndex index;
    std::array<std::byte, 1 + record::kOrdinalSize> record{};
    for (std::uint64_t ordinal = first; ordinal < first + 10'000; ordinal += step) {
      record::store_ordinal(&record[1], ordinal);
      index.add_block(format, record.data());
    }
    return index;
  };
  const RunIndex dense_index = make_index(0, 1);
  const RunIndex sparse_index = make_index(5'000, 10);
  EXPECT_LT(dense_index.get_entry_count(), 2'000);
  const BlockForecast forecast(std::array{&dense_index, &sparse_index});
  EXPECT_NEAR(forecast.get_rank(0, 4'000), 4'000, 32);
  EXPECT_NEAR(forecast.get_rank(0, 9'000), 9'400, 32);
  EXPECT_NEAR(forecast.get_rank(1, 100), 6'100, 32);
  EXPECT_NEAR(forecast.get_rank(1, 999), 10'999, 32);
}

TEST(BlockForecastTest, BlocksBeforeAGapInTheKeysAreNotRankedLate) {
  const record::SortKeyFormat format(1, {{.offset = 0, .length = 1}});
  // Two runs take turns holding 250 consecutive blocks, as when sorted input is read in scattered chunks.
  constexpr std::size_t kChunkBlockCount = 250;
  std::array<RunIndex, 2> indexes;
  std::array<std::byte, 1 + record::kOrdinalSize> record{};
  for (std::uint64_t ordinal = 0; ordinal < 4 * kChunkBlockCount; ++ordinal) {
    record::store_ordinal(&record[1], ordinal);
    indexes[ordinal / kChunkBlockCount % 2].add_block(format, record.data());
  }
  const BlockForecast forecast(std::array<const RunIndex*, 2>{&indexes.front(), &indexes.back()});
  EXPECT_NEAR(forecast.get_rank(0, kChunkBlockCount - 1), kChunkBlockCount - 1, 4);
}

}  // namespace
}  // namespace pipesort::sort
