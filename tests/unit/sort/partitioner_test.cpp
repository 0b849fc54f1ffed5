#include "sort/partition/partitioner.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "util/concurrency/buffer_pool.h"
#include "util/error.h"

namespace pipesort::sort {
namespace {

using RangeIndexByOrdinal = std::map<std::uint64_t, std::uint32_t>;

RangeTable make_table(const record::SortKeyFormat& format, const std::vector<pb::KeyRange>& ranges) {
  google::protobuf::RepeatedPtrField<pb::KeyRange> field(ranges.begin(), ranges.end());
  return {format, field};
}

// Returns ranges between random prefixes of `sort_keys`, with gaps, empty ranges, and several for one member.
std::vector<pb::KeyRange> generate_ranges(const std::vector<std::string>& sort_keys, std::mt19937_64& random) {
  std::vector<std::string> bounds(random() % 40);
  for (std::string& bound : bounds) {
    bound = sort_keys[random() % sort_keys.size()];
    if (random() % 8 == 0) bound.resize(1 + random() % bound.size());
  }
  std::ranges::sort(bounds);
  std::vector<pb::KeyRange> ranges;
  for (std::size_t index = 0; index <= bounds.size(); ++index) {
    if (random() % 5 == 0) continue;
    ranges.emplace_back().set_lower(index == 0 ? "" : bounds[index - 1]);
    ranges.back().set_upper(index == bounds.size() ? "" : bounds[index]);
    ranges.back().set_member_index(mix_bits(index) % ranges.size());
  }
  return ranges;
}

// Partitions `records` into random ranges, and compares the result with a linear search over the encoded sort keys.
void check_partitioning(const record::SortKeyFormat& format, const std::vector<std::byte>& records,
                        std::mt19937_64& random) {
  const std::size_t record_size = format.get_record_size();
  const std::size_t record_count = records.size() / record_size;
  const std::uint64_t first_ordinal = random() % (record::kMaxRecordCount / 2);
  std::vector<std::string> sort_keys;
  for (std::size_t index = 0; index < record_count; ++index) {
    sort_keys.push_back(format.encode(&records[index * record_size], first_ordinal + index));
  }
  const std::vector<pb::KeyRange> ranges = generate_ranges(sort_keys, random);
  RangeIndexByOrdinal expected;
  for (std::size_t index = 0; index < sort_keys.size(); ++index) {
    const auto range = std::ranges::find_if(ranges, [&](const pb::KeyRange& candidate) {
      return candidate.lower() <= sort_keys[index] &&
             (candidate.upper().empty() || sort_keys[index] < candidate.upper());
    });
    if (range != ranges.end()) expected[first_ordinal + index] = range->member_index();
  }

  const auto pool = std::make_shared<BufferPool>(std::make_shared<MemoryArena>(kMiB), kIoAlignment, 64);
  const RangeTable table = make_table(format, ranges);
  RangeIndexByOrdinal actual;
  const auto receive_page = [&](std::uint32_t range_index, const Buffer& page) {
    for (std::size_t start = 0; start < page.size(); start += format.get_tagged_size()) {
      const std::uint64_t ordinal = record::load_ordinal(page.data() + start + record_size);
      EXPECT_TRUE(actual.emplace(ordinal, range_index).second);
      EXPECT_EQ(std::memcmp(page.data() + start, &records.at((ordinal - first_ordinal) * record_size), record_size), 0);
    }
  };
  Partitioner partitioner(
      ranges.size(), [&] { return pool->acquire(); }, receive_page);
  record::Tally tally;
  EXPECT_EQ(partitioner.add_records(table, records, first_ordinal, &tally), expected.size());
  partitioner.flush();
  ASSERT_EQ(actual, expected);
  EXPECT_EQ(tally.record_count, record_count);
}

TEST(PartitionerTest, SendsEachRecordToTheRangeThatContainsItsSortKey) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const std::uint32_t record_size = seed % 3 == 0 ? 100 : 1 + random() % 80;
    const std::uint32_t offset = random() % record_size;
    const std::uint32_t length = 1 + random() % (record_size - offset);
    const record::SortKeyFormat format(record_size, {{offset, length, random() % 2 == 0}});
    // Most bytes are equal, so that keys share long prefixes.
    std::vector<std::byte> records(std::size_t{500} * record_size, seed % 2 == 0 ? std::byte{0} : std::byte{0xff});
    const std::uint64_t variation_period = 1 + random() % 300;
    for (std::byte& value : records) value = random() % variation_period == 0 ? std::byte(random()) : value;

    check_partitioning(format, records, random);
  }
}

TEST(PartitionerTest, SeparatesKeysThatShareTheirFirstEightBytesWithABound) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    constexpr std::size_t kRecordSize = 20;
    const record::SortKeyFormat format(kRecordSize, {{1, static_cast<std::uint32_t>(8 + seed % 3), seed % 2 == 0}});
    std::vector<std::byte> records(2001 * kRecordSize);
    for (std::byte& value : records) value = std::byte(random());
    // Pairs of records share 8 key bytes, so that most bounds have a neighbour, but seldom tie with another bound.
    for (std::size_t start = kRecordSize; start < records.size(); start += 2 * kRecordSize) {
      std::memcpy(&records[start + 1], &records[start - kRecordSize + 1], 8);
    }
    check_partitioning(format, records, random);
  }
}

TEST(PartitionerTest, ClassifiesKeysOfAnyMagnitudeAndSpread) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const std::size_t record_size = 8 + seed % 140;
    const record::SortKeyFormat format(record_size, {{0, 8, seed % 2 == 0}});
    // Most keys lie in an interval of random width, which may start at zero or wrap around.
    const std::uint64_t first_key = seed % 3 == 0 ? 0 : -(random() >> random() % 64);
    const std::uint64_t shift = random() % 64;
    std::vector<std::byte> records(600 * record_size);
    for (std::byte& value : records) value = std::byte(random());
    for (std::size_t start = 0; start < records.size(); start += record_size) {
      const std::uint64_t key = __builtin_bswap64(first_key + (random() >> shift));
      if (random() % 50 != 0) std::memcpy(&records[start], &key, sizeof key);
    }
    check_partitioning(format, records, random);
  }
}

TEST(PartitionerTest, ClassifiesIntegerKeysOfAnyTypeAndMagnitude) {
  constexpr std::array kTypes{pb::KeyField::uint_le, pb::KeyField::int_le, pb::KeyField::int_be, pb::KeyField::uint_be};
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const record::KeyType type = kTypes.at(seed % kTypes.size());
    const std::uint32_t length = seed % 3 == 0 ? 4 : 8;
    const record::SortKeyFormat format(20, {{3, length, random() % 2 == 0, type}, {12, 3}});
    const std::uint64_t shift = random() % 64;
    const std::uint64_t first_key = random() % 2 == 0 ? 0 : -(random() >> shift);
    std::vector<std::byte> records(std::size_t{600} * 20);
    for (std::byte& value : records) value = std::byte(random());
    for (std::size_t start = 0; start < records.size(); start += 20) {
      std::uint64_t key = first_key + (random() >> shift);
      if (!format.get_fields().front().is_little_endian_integer()) key = __builtin_bswap64(key << (64 - 8 * length));
      if (random() % 200 != 0) std::memcpy(&records[start + 3], &key, length);
    }
    check_partitioning(format, records, random);
  }
}

TEST(PartitionerTest, RefusesOverlappingRanges) {
  std::vector<pb::KeyRange> ranges(2);
  ranges[0].set_upper("b");
  ranges[1].set_lower("a");
  EXPECT_THROW(make_table(record::SortKeyFormat(100, {{0, 10}}), ranges), CorruptionError);
}

}  // namespace
}  // namespace pipesort::sort
