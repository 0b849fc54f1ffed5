#include "record/frames/column_packing.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

#include "util/error.h"

namespace pipesort::record {
namespace {

// Each value is one of `distinct_count` that are `step` apart, and repeats `run_length` times on average.
std::vector<std::byte> generate_column(std::mt19937_64& random, std::size_t value_count, unsigned distinct_count,
                                       unsigned step = 1, unsigned run_length = 1) {
  const std::uint64_t base = random() % (256 - (distinct_count - 1) * step);
  std::vector<std::byte> values(value_count);
  for (std::size_t index = 0; index < value_count; ++index) {
    const bool repeats = index > 0 && random() % run_length != 0;
    values[index] = repeats ? values[index - 1] : static_cast<std::byte>(base + random() % distinct_count * step);
  }
  return values;
}

std::vector<std::byte> pack_copy(std::vector<std::byte> column, std::byte padding = {}) {
  const std::size_t value_count = column.size();
  column.resize(get_column_capacity(value_count), padding);
  std::vector<std::byte> packed(column.size());
  const std::size_t size = pack_column(column.data(), value_count, packed.data());
  return {packed.data(), packed.data() + size};
}

std::vector<std::byte> unpack_copy(Bytes packed, std::size_t value_count) {
  std::vector<std::byte> column(get_column_capacity(value_count));
  unpack_column(packed, value_count, column.data());
  column.resize(value_count);
  return column;
}

TEST(ColumnPackingTest, EveryRadixUnpacksToItsValuesWhateverFollowsThemInMemory) {
  std::mt19937_64 random(1);
  for (unsigned distinct_count = 1; distinct_count <= 256; ++distinct_count) {
    for (const unsigned run_length : {1, 2, 9, 1000}) {
      for (const unsigned step : {1U, 256 / distinct_count}) {
        const std::size_t value_count = 1 + random() % (distinct_count % 16 == 1 ? 9000 : 700);
        const std::vector<std::byte> values = generate_column(random, value_count, distinct_count, step, run_length);
        const std::vector<std::byte> packed = pack_copy(values);
        ASSERT_EQ(unpack_copy(packed, value_count), values) << distinct_count << " " << run_length << " " << step;
        ASSERT_EQ(pack_copy(values, std::byte{0xff}), packed);
      }
    }
  }
}

TEST(ColumnPackingTest, SizeFollowsTheDistinctValuesAndTheirRuns) {
  std::mt19937_64 random(2);
  EXPECT_EQ(pack_copy(generate_column(random, 512, 1)).size(), 2);
  EXPECT_EQ(pack_copy(generate_column(random, 512, 10)).size(), 2 + 512 * 7 / 16);
  EXPECT_EQ(pack_copy(generate_column(random, 512, 4, /*step=*/60)).size(), 2 + 4 + 512 * 2 / 8);
  EXPECT_EQ(pack_copy(generate_column(random, 512, 256)).size(), 2 + 512);
  EXPECT_LT(pack_copy(generate_column(random, 512, 256, /*step=*/1, /*run_length=*/8)).size(), 512 / 3);
}

TEST(ColumnPackingTest, TruncatedColumnIsAnErrorAndAnyHeaderStaysInBounds) {
  std::mt19937_64 random(3);
  for (const unsigned run_length : {1, 8}) {
    std::vector<std::byte> packed = pack_copy(generate_column(random, 100, 10, /*step=*/20, run_length));
    for (std::size_t size = 0; size < packed.size(); ++size)
      EXPECT_THROW(unpack_copy(Bytes(packed).first(size), 100), CorruptionError);
    packed.resize(400, std::byte{0xff});
    for (unsigned first_byte = 0; first_byte < 256; ++first_byte) {
      packed[0] = static_cast<std::byte>(first_byte);
      if (first_byte / 32 <= 2 && first_byte % 32 <= 16) {
        EXPECT_EQ(unpack_copy(packed, 100).size(), 100);
      } else {
        EXPECT_THROW(unpack_copy(packed, 100), CorruptionError);
      }
    }
  }
}

}  // namespace
}  // namespace pipesort::record
