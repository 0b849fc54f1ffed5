#include "record/generator.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "record/tally.h"
#include "util/error.h"

namespace pipesort::record {
namespace {

std::vector<std::string> generate_keys(const std::string& distribution, std::uint64_t record_count,
                                       std::size_t key_size = 10) {
  const std::vector<std::byte> records = generate_records({distribution, 100, record_count, /*seed=*/7});
  std::vector<std::string> keys;
  for (std::size_t offset = 0; offset < records.size(); offset += 100) {
    keys.emplace_back(reinterpret_cast<const char*>(&records[offset]), key_size);
  }
  return keys;
}

// Returns the number of occurrences of each distinct key, in descending order.
std::vector<int> count_keys(std::span<const std::string> keys) {
  std::map<std::string, int> counts_by_key;
  for (const std::string& key : keys) ++counts_by_key[key];
  std::vector<int> counts;
  counts.reserve(counts_by_key.size());
  for (const auto& entry : counts_by_key) counts.push_back(entry.second);
  std::ranges::sort(counts, std::greater());
  return counts;
}

std::string compute_gensort_checksum(const std::string& distribution, std::uint64_t first_number) {
  Tally tally;
  tally.add_without_ordinals(generate_records({distribution, 100, 1000, first_number}), 100);
  return tally.format_checksum();
}

TEST(GeneratorTest, GensortChecksumsEqualValsorts) {
  EXPECT_EQ(compute_gensort_checksum("gensort", 0), "1ea6370b955");
  EXPECT_EQ(compute_gensort_checksum("gensort", 399'999'999'000), "1f5fc48c9b6");
  EXPECT_EQ(compute_gensort_checksum("gensort-ascii", 0), "1f5dfb3631a");
  EXPECT_EQ(compute_gensort_checksum("gensort-skewed", 0), "1e96301166b");
}

TEST(GeneratorTest, RecordsDependOnIndexAndSeedOnly) {
  for (const std::string& distribution : get_distribution_names()) {
    for (const std::size_t record_size : {1, 7, 10, 16, 100, 257}) {
      if (distribution.starts_with("gensort") && record_size != 100) continue;
      SCOPED_TRACE(testing::Message() << distribution << " record_size=" << record_size);
      GeneratorOptions options{distribution, record_size, 300, /*seed=*/1};
      const std::vector<std::byte> expected = generate_records(options);
      std::vector<std::byte> suffix(177 * record_size, std::byte{0x55});
      RecordGenerator(options).generate(123, suffix);
      EXPECT_TRUE(std::ranges::equal(suffix, Bytes(expected).last(suffix.size())));
      options.seed = 2;
      EXPECT_TRUE(record_size <= 10 || generate_records(options) != expected);
    }
  }
}

TEST(GeneratorTest, SkewedDistributionsHaveTheStatedShares) {
  EXPECT_EQ(count_keys(generate_keys("uniform", 20'000)).size(), 20'000);
  const std::vector<int> heavy_counts = count_keys(generate_keys("heavy-keys", 20'000));
  EXPECT_NEAR(std::reduce(heavy_counts.begin(), heavy_counts.begin() + 5), 6000, 250);
  EXPECT_EQ(heavy_counts[5], 1);
  const std::vector<int> zipf_counts = count_keys(generate_keys("zipf", 20'000));
  EXPECT_NEAR(zipf_counts[0], 1000, 120);
  EXPECT_NEAR(zipf_counts[9], 137, 40);
  EXPECT_EQ(count_keys(generate_keys("few-keys", 1000)).size(), 16);
}

TEST(GeneratorTest, ConstantKeysHaveDistinctPayloads) {
  EXPECT_THAT(generate_keys("all-zero", 10), testing::Each(std::string(10, '\0')));
  EXPECT_THAT(generate_keys("all-ones", 10), testing::Each(std::string(10, '\xff')));
  EXPECT_EQ(count_keys(generate_keys("all-equal", 100)).size(), 1);
  EXPECT_EQ(count_keys(generate_keys("all-equal", 100, /*key_size=*/100)).size(), 100);
}

TEST(GeneratorTest, SharedPrefixesHaveTheStatedLengths) {
  EXPECT_EQ(count_keys(generate_keys("shared-prefix", 100, 8)).size(), 1);
  EXPECT_GT(count_keys(generate_keys("shared-prefix", 100, 9)).size(), 50);
  EXPECT_EQ(count_keys(generate_keys("long-shared-prefix", 100, 50)).size(), 1);
  EXPECT_GT(count_keys(generate_keys("long-shared-prefix", 100, 51)).size(), 50);
}

TEST(GeneratorTest, OrderedDistributionsAreOrdered) {
  EXPECT_TRUE(std::ranges::is_sorted(generate_keys("sorted", 5000)));
  EXPECT_TRUE(std::ranges::is_sorted(generate_keys("reversed", 5000), std::greater()));
  const std::vector<std::string> keys = generate_keys("sorted-runs", 1600);
  EXPECT_EQ(std::ranges::is_sorted_until(keys) - keys.begin(), 100);
}

TEST(GeneratorTest, SortedKeysAscendAtTheEndOfAHugeDataset) {
  constexpr std::uint64_t kRecordCount = 4'000'000'000'000;
  std::array<std::byte, 20> records{};
  RecordGenerator({"sorted", 10, kRecordCount}).generate(kRecordCount - 2, records);
  EXPECT_EQ(records[0], std::byte{0xff});
  EXPECT_TRUE(std::ranges::lexicographical_compare(Bytes(records).first(10), Bytes(records).last(10)));
}

TEST(GeneratorTest, LayoutsAreNotWellMixed) {
  const std::vector<std::string> prefixes = generate_keys("clustered", 200'000, /*key_size=*/3);
  EXPECT_EQ(count_keys(std::span(prefixes).first(10'000)).size(), 1);
  EXPECT_EQ(count_keys(prefixes).size(), 20);
  const std::vector<std::string> first_bytes = generate_keys("periodic", 2000, /*key_size=*/1);
  EXPECT_TRUE(std::equal(first_bytes.begin() + 16, first_bytes.end(), first_bytes.begin()));
  EXPECT_EQ(count_keys(first_bytes).size(), 16);
}

TEST(GeneratorTest, RejectsInvalidOptions) {
  EXPECT_THAT([] { generate_records({.distribution = "normal"}); },
              testing::ThrowsMessage<InvalidInputError>(testing::HasSubstr("heavy-keys")));
  EXPECT_THROW(generate_records({.distribution = "gensort", .record_size = 99}), InvalidInputError);
  EXPECT_THROW(generate_records({.record_size = 0}), InvalidInputError);
  EXPECT_THROW(generate_records({.record_count = std::uint64_t{1} << 49}), InvalidInputError);
}

}  // namespace
}  // namespace pipesort::record
