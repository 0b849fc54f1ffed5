#include "sort/runs/packed_block.h"

#include <gtest/gtest.h>

#include "sort/merge/packed_sorter.h"
#include "sort/runs/store_geometry.h"
#include "sort/sort_test_support.h"

namespace pipesort::sort {
namespace {

// Returns tagged records with distinct ordinals that span up to all 48 bits.
ByteVector draw_tagged_records(Random& random, const record::SortKeyFormat& format) {
  const std::size_t record_size = format.get_record_size();
  const std::size_t record_count = draw_between(random, 1, 3000);
  ByteVector tagged = tag_records(
      draw_records(random, record_size, record_count, draw_between(random, 0, 3 * record_size), 256), record_size);
  const std::uint64_t stride = std::max<std::uint64_t>(1, record::kMaxRecordCount / record_count >> random() % 48);
  for (std::size_t index = 0; index < record_count; ++index) {
    record::store_ordinal(&tagged[index * format.get_tagged_size() + record_size],
                          record::kMaxRecordCount - 1 - index * stride);
  }
  return tagged;
}

TEST(PackedBlockTest, RestoresAnyRangesOfRecordsAndHoldsNoFewerThanARawBlock) {
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    Random random(seed);
    const record::SortKeyFormat format = draw_format(random, seed % 2 == 0 ? 20 : 512);
    const RecordPacking packing(format);
    if (!packing.is_enabled) continue;
    const ByteVector tagged = draw_tagged_records(random, format);
    RecordSorter sorter(format);
    sorter.add(tagged);
    RecordPointers records = sorter.sort();
    ByteVector expected(tagged.size());
    gather_records(records, format.get_tagged_size(), expected.data());

    const PageLayout layout = choose_page_layout(format.get_tagged_size(), 0);
    const auto arena = std::make_shared<MemoryArena>(2 * tagged.size() + layout.page_size);
    PackedBlockWriter writer(packing, layout);
    std::vector<Block> blocks;
    std::vector<PackedRange> ranges;
    while (!records.empty()) {
      Buffer page = arena->allocate(layout.page_size);
      for (bool is_full = false; !is_full && !records.empty();) {
        const RecordPointers part = records.first(draw_between(random, 1, records.size()));
        const std::size_t count = writer.append(part, page.data());
        is_full = count < part.size();
        records = records.subspan(count);
      }
      const Block written{writer.finish(page.data()), std::move(page)};
      ASSERT_TRUE(records.empty() || written.record_count >= layout.records_per_page);
      seal_block(written);
      bind_block_id(written, seed);
      Buffer copy = std::make_shared<MemoryArena>(layout.page_size)->allocate(layout.page_size);
      std::memcpy(copy.data(), written.page.data(), layout.page_size);
      const Block& block = blocks.emplace_back(parse_block(std::move(copy), seed));
      const PackedBlockView view(packing, block);
      for (BlockPosition position; position.index < block.record_count;) {
        ranges.push_back({view, position, draw_between(random, 1, block.record_count - position.index)});
        for (std::size_t count = 0; count < ranges.back().record_count; ++count) position = view.advance(position);
      }
    }
    ByteVector restored(tagged.size());
    ASSERT_EQ(unpack_ranges(packing, ranges, restored.data()), restored.data() + restored.size());
    ASSERT_TRUE(restored == expected);
  }
}

// Packs each of `runs` into one block.
std::vector<Block> pack_runs(const record::SortKeyFormat& format, const std::vector<ByteVector>& runs) {
  const PageLayout layout = choose_page_layout(format.get_tagged_size(), 0);
  const auto arena = std::make_shared<MemoryArena>(runs.size() * layout.page_size);
  RecordSorter sorter(format);
  PackedBlockWriter writer(RecordPacking(format), layout);
  std::vector<Block> blocks;
  for (const ByteVector& run : runs) {
    Buffer page = arena->allocate(layout.page_size);
    sorter.add(run);
    EXPECT_EQ(writer.append(sorter.sort(), page.data()), run.size() / format.get_tagged_size());
    blocks.push_back({writer.finish(page.data()), std::move(page)});
  }
  return blocks;
}

TEST(PackedSorterTest, MatchesStableSortWithFewTies) {
  std::size_t sorted_count = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    Random random(seed);
    const record::SortKeyFormat format = draw_format(random, seed % 2 == 0 ? 12 : 100);
    const RecordPacking packing(format);
    if (!packing.is_enabled) continue;
    const std::size_t record_size = format.get_record_size();
    const std::size_t record_count = draw_between(random, 1, 300);
    ByteVector records = draw_records(random, record_size, record_count, 5 * record_size, 256);
    for (std::size_t count = 0; count < record_count / 30; ++count) {
      const std::size_t offset = packing.field.offset;
      std::memmove(&records[random() % record_count * record_size + offset],
                   &records[random() % 3 * record_size + offset], packing.prefix_size);
    }
    const ByteVector tagged = tag_records(records, record_size);
    const std::size_t run_size = 100 * format.get_tagged_size();
    std::vector<ByteVector> runs;
    for (std::size_t offset = 0; offset < tagged.size(); offset += run_size)
      runs.emplace_back(&tagged[offset], tagged.data() + std::min(offset + run_size, tagged.size()));
    const std::vector<Block> blocks = pack_runs(format, runs);
    std::vector<PackedRange> ranges;
    ranges.reserve(blocks.size());
    for (const Block& block : blocks) ranges.push_back({{packing, block}, {}, block.record_count});

    ByteVector buffer(2 * record_count * (kSliceBytesPerPackedRecord + record_size));
    RecordSorter tie_sorter(format);
    const std::optional<PackedOrder> order = PackedSorter(packing, buffer, tie_sorter).try_sort(ranges, record_count);
    if (!order) continue;
    ++sorted_count;
    ASSERT_EQ(order->entries.size(), record_count);
    const std::byte sentinel{0x5a};
    ByteVector output(records.size() + 8, sentinel);
    std::vector<std::uint64_t> ordinals(record_count);
    order->gather(0, output.data(), ordinals);
    ASSERT_EQ(std::count(output.end() - 8, output.end(), sentinel), 8);
    output.resize(records.size());
    ASSERT_TRUE(output == sort_stably(records, format));
    for (std::size_t index = 0; index < record_count; ++index) {
      ASSERT_EQ(std::memcmp(&output[index * record_size], &records[ordinals[index] * record_size], record_size), 0);
    }
  }
  EXPECT_GT(sorted_count, 150);
}

}  // namespace
}  // namespace pipesort::sort
