#include "plan/ranges/quantile_merger.h"

#include <gtest/gtest.h>

#include <random>

#include "plan/ranges/splitters.h"

namespace pipesort::plan {
namespace {

TEST(QuantileMergerTest, YieldsKeysOfAnySizeInAscendingOrderAndAgreesWithTheRecordCounts) {
  std::mt19937_64 random(1);
  std::vector<pb::SampleSummary> summaries(40);
  std::vector<std::string> expected_keys;
  for (pb::SampleSummary& summary : summaries) {
    // These bytes give equal prefixes, and the prefixes that equal padding or that of an exhausted input.
    constexpr std::string_view kBytes("\x00\xfe\xff\xff\xff\xff\xff\xff", 8);
    std::vector<std::string> keys(random() % 50, std::string(1 + random() % 12, '\0'));
    for (std::string& key : keys) std::ranges::generate(key, [&] { return kBytes[random() % kBytes.size()]; });
    std::ranges::sort(keys);
    for (const std::string& key : keys) {
      summary.mutable_quantiles()->append(key);
      summary.set_quantile_size(key.size());
      summary.set_quantile_weight(static_cast<double>(key.size()));
      expected_keys.push_back(key);
    }
  }
  std::ranges::sort(expected_keys);

  std::vector<std::string> keys;
  for (QuantileMerger merger(summaries); merger.has_key_in(sort::make_key_range("", ""));) {
    keys.emplace_back(merger.get_key());
    EXPECT_EQ(merger.consume_next(), keys.back().size());
  }
  EXPECT_EQ(keys, expected_keys);

  const std::vector ranges = {sort::make_key_range("", keys[100]), sort::make_key_range("\xff", "\xff"),
                              sort::make_key_range(keys[100], keys[700]), sort::make_key_range(keys[700], "")};
  QuantileMerger merger(summaries);
  const std::vector<double> expected_counts = {
      merger.consume(ranges[0], HUGE_VAL), 0, merger.consume(ranges[2], HUGE_VAL), merger.consume(ranges[3], HUGE_VAL)};
  EXPECT_EQ(estimate_record_counts(summaries, ranges), expected_counts);
}

TEST(QuantileMergerTest, HasNoKeyWithoutSummaries) {
  EXPECT_FALSE(QuantileMerger({}).has_key_in(sort::make_key_range("", "")));
}

}  // namespace
}  // namespace pipesort::plan
