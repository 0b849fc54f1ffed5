#include "record/query/aggregation.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "record/query/filter_stage.h"
#include "record/query/reference_filter.h"
#include "record/schema/schema.h"

namespace pipesort::record {
namespace {

Bytes view_as_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }

// Converts partial totals in place, and returns their weight.
Uint128 finish_totals(const RecordFilter& filter, std::string& totals) {
  return filter.get_aggregation()->finish_totals(std::as_writable_bytes(std::span(totals)));
}

// The key is the first `key_length` bytes of a record, and the summed field is the rest.
pb::SortFilter make_sum_filter(std::size_t record_size, const std::string& type, std::uint32_t key_length = 1,
                               KeyType key_type = pb::KeyField::bytes) {
  pb::SortFilter filter;
  filter.mutable_schema()->set_record_size(record_size);
  filter.add_key()->set_length(key_length);
  filter.mutable_key(0)->set_type(key_type);
  filter.mutable_options()->add_sum_fields(fmt::format("{}:{}:{}", key_length, record_size - key_length, type));
  filter.mutable_options()->set_counts_records(true);
  return filter;
}

// Returns the partial totals, without their ordinals.
std::vector<std::string> combine_records(const RecordFilter& filter, std::string_view records,
                                         std::size_t combiner_bytes, FilterTally& tally) {
  const std::size_t record_size = filter.get_output_schema().record_size();
  std::vector<std::string> totals;
  const auto add_totals = [&](Bytes tagged) {
    for (; !tagged.empty(); tagged = tagged.subspan(record_size + kOrdinalSize))
      totals.emplace_back(reinterpret_cast<const char*>(tagged.data()), record_size);
  };
  FilterStage stage(filter, combiner_bytes);
  stage.add_records(view_as_bytes(records), /*first_ordinal=*/0, &tally, add_totals);
  stage.flush(add_totals);
  return totals;
}

// Returns the sum of `values`, after it has been doubled `doubling_count` times.
std::string add_values(const std::string& type, const std::vector<std::string>& values, int doubling_count = 0) {
  const RecordFilter filter(make_sum_filter(1 + values.front().size(), type));
  FilterTally tally;
  std::string total = combine_records(filter, fmt::format("k{}", fmt::join(values, "k")), kMiB, tally).at(0);
  auto* const bytes = reinterpret_cast<std::byte*>(total.data());
  for (int count = 0; count < doubling_count; ++count)
    filter.get_aggregation()->add_totals(std::array<const std::byte*, 2>{bytes, bytes}, bytes);
  EXPECT_TRUE(finish_totals(filter, total) == tally.projected.checksum << doubling_count);
  const pb::SchemaField& field = filter.get_output_schema().fields(1);
  DigitBuffer buffer;
  const Decimal sum = read_number(field, view_field(field, bytes), buffer);
  return fmt::format("{}{}.{}", sum.is_negative ? "-" : "", sum.integer, sum.fraction);
}

TEST(AggregationTest, LargestValuesOfTheMostRecordsDoNotOverflow) {
  EXPECT_EQ(add_values("uint-le", {std::string(8, '\xFF')}, 48), "5192296858534827628249021352509440.");
  EXPECT_EQ(add_values("zoned", {std::string(23, '9')}, 48), "28147497671065599999999718525023289344.");
  EXPECT_EQ(add_values("zoned", {"-" + std::string(41, '9')}, 48),
            "-28147497671065599999999999999999999999999718525023289344.");
}

TEST(AggregationTest, PartialTotalOfEachWidthHoldsTheLargestSumAndAHiddenCount) {
  for (std::size_t digit_count = 1; digit_count <= kMaxSummandDigitCount; ++digit_count) {
    pb::SortFilter message = make_sum_filter(1 + digit_count, "zoned");
    message.mutable_options()->set_counts_records(false);
    const RecordFilter filter(message);
    const SumField sum(message.schema(), resolve_field(message.schema(), message.options().sum_fields(0)), 1,
                       kMaxRecordCount);
    EXPECT_LE(sum.get_partial_size() + 2, sum.get_output_field().length()) << digit_count;
    FilterTally tally;
    std::string total = combine_records(filter, "k" + std::string(digit_count, '9'), kMiB, tally).at(0);
    auto* const bytes = reinterpret_cast<std::byte*>(total.data());
    for (int count = 1; count <= 48; ++count) {
      filter.get_aggregation()->add_totals(std::array<const std::byte*, 2>{bytes, bytes}, bytes);
      std::string copy = total;
      ASSERT_TRUE(finish_totals(filter, copy) == tally.projected.checksum << count) << digit_count;
    }
  }
}

TEST(AggregationTest, ProofWithoutCountNoticesALostKeyWhoseSumIsZero) {
  pb::SortFilter message = make_sum_filter(3, "decimal");
  message.mutable_options()->set_counts_records(false);
  const RecordFilter filter(message);
  FilterTally tally;
  std::vector<std::string> totals = combine_records(filter, "a 7b 5b-5c 0", kMiB, tally);
  ASSERT_EQ(totals.size(), 3);
  std::vector<Uint128> weights;
  std::ranges::transform(totals, std::back_inserter(weights),
                         [&](std::string& total) { return finish_totals(filter, total); });
  EXPECT_NO_THROW(prove_totals(tally.projected.checksum, weights[0] + weights[1] + weights[2]));
  EXPECT_THROW(prove_totals(tally.projected.checksum, weights[0] + weights[1]), ProofError);
  EXPECT_THROW(prove_totals(tally.projected.checksum, weights[0] + weights[2]), ProofError);
}

TEST(AggregationTest, HiddenCountIsExactForInputsOfUpTo32BitsOfRecords) {
  for (std::size_t digit_count = 1; digit_count <= kMaxSummandDigitCount; ++digit_count) {
    pb::SortFilter message = make_sum_filter(1 + digit_count, "zoned");
    message.mutable_options()->set_counts_records(false);
    message.set_input_record_count(UINT32_MAX);
    const RecordFilter filter(message);
    for (const char digit : {'0', '9'}) {
      FilterTally tally;
      std::string total = combine_records(filter, "k" + std::string(digit_count, digit), kMiB, tally).at(0);
      auto* const bytes = reinterpret_cast<std::byte*>(total.data());
      for (int count = 1; count < 32; ++count) {
        filter.get_aggregation()->add_totals(std::array<const std::byte*, 2>{bytes, bytes}, bytes);
        std::string copy = total;
        const Uint128 weight = finish_totals(filter, copy);
        ASSERT_TRUE(weight == tally.projected.checksum << count) << digit_count;
        ASSERT_TRUE(weight != 0) << "the loss of 2^" << count << " records would pass, digit_count=" << digit_count;
      }
    }
  }
}

TEST(AggregationTest, LimbsOfDifferentSignsBorrowFromEachOther) {
  EXPECT_EQ(add_values("zoned", {"+000001000000000000000000", "-000000000000000000000001"}), "999999999999999999.");
  EXPECT_EQ(add_values("zoned", {"-000001000000000000000000", "+000000000000000000000001"}), "-999999999999999999.");
  EXPECT_EQ(add_values("zoned", {"-000001000000000000000001", "+000001000000000000000001"}), ".");
}

TEST(AggregationTest, DecimalsWithDifferentPointsAddUpExactly) {
  EXPECT_EQ(add_values("decimal", {"  0.1", "0.2  ", ".0001", "   7-"}), "-6.6999");
}

TEST(AggregationTest, ValueWithTooManyDigitsIsRefused) {
  EXPECT_THROW(add_values("zoned", {std::string(42, '1')}), InvalidKeyError);
  EXPECT_THROW(add_values("decimal", {"." + std::string(19, '1')}), InvalidKeyError);
}

TEST(AggregationTest, SpellingsOfOneKeyHaveOneHash) {
  const RecordFilter filter(make_sum_filter(9, "int-le", /*key_length=*/1, pb::KeyField::packed));
  const auto hash_key = [&](std::string_view key) {
    return filter.get_aggregation()->hash_key(view_as_bytes(key).data());
  };
  EXPECT_EQ(hash_key("\x1C"), hash_key("\x1F"));
  EXPECT_EQ(hash_key("\x0C"), hash_key("\x0D"));
  EXPECT_NE(hash_key("\x1C"), hash_key("\x1D"));
}

TEST(CombinerTest, TableOfAnySizeConservesTheWeightAndShrinksAFrequentKey) {
  const pb::SortFilter message = make_sum_filter(10, "int-le", /*key_length=*/2);
  const RecordFilter filter(message);
  const ReferenceFilter reference(message);
  std::mt19937_64 random(1);
  std::string records(10 * 20'000, '\0');
  for (char& byte : records) byte = static_cast<char>(random());
  for (std::size_t offset = 0; offset < records.size(); offset += 20) records.replace(offset, 2, "kk");
  for (const auto& [combiner_bytes, max_frequent_count] :
       std::map<std::size_t, std::ptrdiff_t>{{0, 10'001}, {10 * kKiB, 100}, {10 * kMiB, 1}}) {
    FilterTally tally;
    const std::vector<std::string> totals = combine_records(filter, records, combiner_bytes, tally);
    EXPECT_LE(std::ranges::count_if(totals, [](const auto& total) { return total.starts_with("kk"); }),
              max_frequent_count);
    const Tally expected = reference.tally_input(view_as_bytes(records), 0);
    EXPECT_EQ(expected.ordinal_hash, tally.projected.ordinal_hash);
    std::string output = fmt::to_string(fmt::join(totals, ""));
    std::string changed_output = output;
    EXPECT_NO_THROW(prove_totals(tally.projected.checksum, finish_totals(filter, output)));
    EXPECT_TRUE(reference.tally_totals(view_as_bytes(output), 0).checksum == expected.checksum);
    // The values now belong to another key.
    changed_output.front() ^= 1;
    EXPECT_THROW(prove_totals(tally.projected.checksum, finish_totals(filter, changed_output)), ProofError);
    EXPECT_FALSE(reference.tally_totals(view_as_bytes(changed_output), 0).checksum == expected.checksum);
  }
}

}  // namespace
}  // namespace pipesort::record
