#include "sort/runs/record_sorter.h"

#include <gtest/gtest.h>

#include "sort/merge/loser_tree.h"
#include "sort/sort_test_support.h"
#include "util/error.h"

namespace pipesort::sort {
namespace {

ByteVector gather(RecordPointers records, std::size_t size) {
  ByteVector output(records.size() * size);
  gather_records(records, size, output.data());
  return output;
}

TEST(SortKeyFormatTest, WindowEqualsEncodedBytesAtEveryStart) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    Random random(seed);
    const record::SortKeyFormat format = draw_format(random, 60);
    const ByteVector record = draw_records(random, format.get_record_size(), 1, 200, 256);
    const std::uint64_t ordinal = random() % record::kMaxRecordCount;
    ByteVector expected;
    for (const record::KeyField& field : format.get_fields()) {
      for (const std::byte byte : Bytes(record).subspan(field.offset, field.length))
        expected.push_back(field.descending ? ~byte : byte);
    }
    for (int shift = 40; shift >= 0; shift -= 8) expected.push_back(static_cast<std::byte>(ordinal >> shift));
    expected.resize(expected.size() + 2 * sizeof(Uint128));
    for (std::size_t start = 0; start < format.get_sort_key_size() + 2; ++start) {
      ASSERT_TRUE(format.load_window(record.data(), ordinal, start) ==
                  record::SortKeyFormat::load_big_endian(&expected[start]))
          << "seed=" << seed << " start=" << start;
    }
  }
}

TEST(RecordSorterTest, MatchesStableSortForRandomFormatsAndKeys) {
  for (std::uint64_t seed = 0; seed < 600; ++seed) {
    Random random(seed);
    const record::SortKeyFormat format = draw_format(random, seed % 2 == 0 ? 24 : 300);
    const std::size_t record_size = format.get_record_size();
    const ByteVector records = draw_records(random, record_size, draw_between(random, 0, 1500),
                                            draw_between(random, 0, seed % 3 == 0 ? 100 : 3), seed % 5 == 0 ? 2 : 256);
    const ByteVector tagged = tag_records(records, record_size);
    // Reversed halves make the order of arrival differ from the order of the ordinals.
    const std::size_t half_size = round_down(tagged.size() / 2, format.get_tagged_size());
    RecordSorter sorter(format);
    sorter.add(Bytes(tagged).subspan(half_size));
    sorter.add(Bytes(tagged).first(half_size));
    ASSERT_TRUE(gather(sorter.sort(), record_size) == sort_stably(records, format)) << "seed=" << seed;
  }
}

TEST(RecordSorterTest, RejectsCopies) {
  Random random(1);
  const record::SortKeyFormat format(40, {{.offset = 3, .length = 30}});
  const ByteVector records = draw_records(random, 40, 100, 2, 256);
  const ByteVector tagged = tag_records(records, 40);
  for (const std::size_t copy_count : {2, 20}) {
    RecordSorter sorter(format);
    for (std::size_t copy = 0; copy < copy_count; ++copy) sorter.add(tagged);
    EXPECT_THROW(sorter.sort(), ProofError);
  }
}

TEST(LoserTreeTest, SelectsItemsInOrderForAnyInputCount) {
  for (std::size_t input_count = 0; input_count < 20; ++input_count) {
    Random random(input_count);
    std::vector<std::uint64_t> items(input_count);
    std::ranges::generate(items, [&] { return random() % 50; });
    std::vector<std::uint64_t> prefixes(input_count);
    std::ranges::transform(items, prefixes.begin(), [](std::uint64_t item) { return item / 10; });
    LoserTree tree(prefixes, [&](std::size_t left, std::size_t right) { return items[left] < items[right]; });
    std::vector<std::uint64_t> winners;
    for (; !tree.is_empty(); tree.replace_winner(decltype(tree)::kExhausted))
      winners.push_back(items[tree.get_winner_index()]);
    std::ranges::sort(items);
    EXPECT_EQ(winners, items) << "input_count=" << input_count;
  }
}

TEST(GatherRecordsTest, WritesOnlyTheRequestedRecordsForEverySize) {
  Random random(1);
  for (std::size_t size = 1; size <= 200; ++size) {
    const ByteVector source = draw_records(random, size, 3, 4 * size, 256);
    const std::array records{&source[2 * size], source.data(), &source[size]};
    ByteVector expected(4 * size);
    std::memcpy(&expected[size], records[0], size);
    std::memcpy(&expected[2 * size], records[1], size);
    ByteVector actual(4 * size);
    gather_records(records, size, &actual[size], /*max_count=*/2);
    ASSERT_EQ(actual, expected) << "size=" << size;
  }
}

}  // namespace
}  // namespace pipesort::sort
