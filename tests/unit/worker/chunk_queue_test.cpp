#include "worker/round/chunk_queue.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace pipesort::worker {
namespace {

constexpr std::size_t kChunksPerExtent = 4;
// The last extent is incomplete.
constexpr std::uint64_t kQueuedChunkCount = 250 * kChunksPerExtent + 1;

// Returns the first reads of one file with a record in each chunk, in the order in which they are taken.
std::vector<ChunkRead> take_first_reads(double leading_fraction) {
  pb::RoundSpec spec;
  spec.set_record_size(100);
  spec.add_inputs();
  spec.add_members();
  pb::InputFile& file = *spec.add_input_files();
  file.set_record_count(kQueuedChunkCount);
  file.set_stripe_record_count(kQueuedChunkCount);
  file.add_stripe_first_ordinals(0);
  const InputLayout input(spec);
  ChunkQueue queue(input, /*disk_count=*/1, {.record_count = 1, .chunks_per_extent = kChunksPerExtent});
  queue.interleave_steps(leading_fraction);
  std::vector<ChunkRead> reads;
  while (queue.find_first_step(0)) reads.push_back(queue.take(0));
  return reads;
}

TEST(ChunkQueueTest, ChunksOfAnExtentAreReadTogetherAndShareTheirStep) {
  const std::vector<ChunkRead> reads = take_first_reads(/*leading_fraction=*/0);
  std::set<std::uint64_t> first_records = {reads.front().chunk.first_record};
  std::size_t seek_count = 0;
  for (std::size_t index = 1; index < reads.size(); ++index) {
    const std::uint64_t first_record = reads[index].chunk.first_record;
    first_records.insert(first_record);
    const bool is_sequential = first_record == reads[index - 1].chunk.first_record + 1;
    seek_count += is_sequential ? 0 : 1;
    const bool continues_extent = first_record % kChunksPerExtent != 0;
    EXPECT_TRUE(is_sequential || !continues_extent) << index;
    EXPECT_EQ(reads[index].tail_fraction == reads[index - 1].tail_fraction, continues_extent) << index;
  }
  EXPECT_EQ(reads.size(), kQueuedChunkCount);
  EXPECT_EQ(first_records.size(), kQueuedChunkCount);
  EXPECT_LT(seek_count, kQueuedChunkCount / kChunksPerExtent / 3);
}

TEST(ChunkQueueTest, StepsAreMixedAfterTheLeadingFraction) {
  const std::vector<ChunkRead> reads = take_first_reads(/*leading_fraction=*/0.5);
  const auto middle = reads.begin() + kQueuedChunkCount / 2 - kChunksPerExtent;
  EXPECT_TRUE(std::ranges::is_sorted(reads.begin(), middle, std::greater(), &ChunkRead::tail_fraction));
  const auto last_reads = std::span(reads).last(kQueuedChunkCount / 20);
  EXPECT_GT(std::ranges::max(last_reads, {}, &ChunkRead::tail_fraction).tail_fraction, 0.4);
}

}  // namespace
}  // namespace pipesort::worker
