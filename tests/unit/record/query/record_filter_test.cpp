#include "record/query/record_filter.h"

#include <gmock/gmock.h>

#include "record/key_values.h"
#include "record/schema/schema.h"

namespace pipesort::record {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

pb::Schema make_unnamed_schema(std::size_t record_size) {
  pb::Schema schema;
  schema.set_record_size(record_size);
  return schema;
}

// Returns "true", "false" or the error.
std::string evaluate_condition(const std::string& text, std::string_view record) try {
  bool is_match = false;
  Condition(make_unnamed_schema(record.size()), text).evaluate(std::as_bytes(std::span(record)), 0, {&is_match, 1});
  return is_match ? "true" : "false";
} catch (const InvalidInputError& error) {
  return error.what();
}

TEST(ConditionTest, IntegersCompareExactlyAtTheEndsOfTheirRange) {
  const std::string ones(8, '\xFF');
  EXPECT_EQ(evaluate_condition("0:8:uint-le = 18446744073709551615 AND 0:8:uint-be < 18446744073709551615.1", ones),
            "true");
  EXPECT_EQ(evaluate_condition("7:1:int-le BETWEEN -1.5 AND -.5 AND 0:8:int-be NOT IN (-1.01, 1, -1e999)", ones),
            "true");
  EXPECT_EQ(evaluate_condition("0:8:packed = -999999999999999", "\x99\x99\x99\x99\x99\x99\x99\x9B"), "true");
}

TEST(ConditionTest, FloatsRoundLiteralsAsLookupsDo) {
  EXPECT_EQ(evaluate_condition("0:4:float-be = 0.1 AND 0:4:float-be < 1e999 AND 0:4:float-be = 4:2:decimal",
                               "\x3D\xCC\xCC\xCD.1"),
            "true");
  EXPECT_EQ(evaluate_condition("0:4:float-be < 16777217", "\x4B\x80\0\0"s), "true");
  EXPECT_EQ(evaluate_condition("0:4:float-be > 1e999", "\x7F\xC0\0\0"s), "true");
}

TEST(ConditionTest, BytesTakePaddedTextAndHexDigits) {
  EXPECT_EQ(evaluate_condition("0:3 = 'a' AND 0:3 = x'612020' AND 0:3 LIKE 'a' AND 1:2:packed = X'2020'", "a  "),
            "true");
  EXPECT_EQ(evaluate_condition("0:2 = 'a'", "a\0"s), "false");
  EXPECT_EQ(evaluate_condition("0:1:ebcdic < 'A' AND 0:1:text > 'A'", "a"), "true");
  EXPECT_THAT(evaluate_condition("0:3 = X'61'", "a  "), HasSubstr("is not 6 hex digits"));
}

TEST(ConditionTest, ExponentBeyondTheLimitIsNoFieldName) {
  for (const char* condition : {"0:1:int-le < 1e9999", "0:1:int-le > -1.5E-1000", "0:1:int-le IN (1e+99999999999)"})
    EXPECT_THAT(evaluate_condition(condition, "a"), HasSubstr("needs an exponent between -999 and 999"));
  EXPECT_EQ(evaluate_condition("0:1:int-le < 1e00000000000002", "a"), "true");
}

TEST(ConditionTest, HexLiteralInListDoesNotChangeTheOtherComparisons) {
  EXPECT_EQ(evaluate_condition("0:2:text IN ('a', X'FFFF')", "a\0"s), "true");
  EXPECT_EQ(evaluate_condition("0:2:text NOT IN (X'FFFF', 'a')", "a\0"s), "false");
  EXPECT_EQ(evaluate_condition("0:2:text NOT IN (X'FFFF', 'a')", "b "), "true");
  EXPECT_EQ(evaluate_condition("0:2:text IN ('a', X'FFFF')", "\xFF\xFF"), "true");
  EXPECT_THAT(evaluate_condition("0:2:text IN ('AB', X'0000')", "\xC1\xC2"), HasSubstr("--encoding"));
  EXPECT_EQ(evaluate_condition("0:2:packed IN (0, X'4040')", "\x40\x40"), "true");
}

TEST(ConditionTest, InvalidValueIsAnErrorOnlyIfTheResultDependsOnIt) {
  EXPECT_EQ(evaluate_condition("1:1:zoned > 0 AND 0:1 = 'B'", "A?"), "false");
  EXPECT_EQ(evaluate_condition("1:1:zoned > 0 OR 1:1:zoned IS NOT VALID", "A?"), "true");
  EXPECT_THAT(evaluate_condition("(0:1:packed > 0 AND 0:1 = 'B') OR NOT 0:1:zoned = 1:1:zoned", "A?"),
              HasSubstr("invalid value in field 1_1_zoned"));
  EXPECT_THAT(evaluate_condition("0:2:text = 'AB'", "\xC1\xC2"), HasSubstr("--encoding"));
}

TEST(ConditionTest, WrongTypesAreRefused) {
  for (const char* text :
       {"0:1:zoned = '1'", "0:1:zoned LIKE '1%'", "0:1:zoned = 0:1:text", "0:1:zoned IN (1, 0:1:zoned)"})
    EXPECT_THAT(evaluate_condition(text, "1"), HasSubstr("field 0_1_zoned of type zoned: ")) << text;
  EXPECT_THAT(evaluate_condition("1 = 1", "1"), HasSubstr("expected a field at position 1"));
}

TEST(ConditionTest, SizeAndDepthAreLimited) {
  const auto repeat = [](std::string_view text, std::size_t count) {
    return fmt::format("{}", fmt::join(std::vector(count, text), ""));
  };
  const auto nest = [&](std::size_t depth) {
    return repeat("0:1='B' OR 0:1='A' AND (", depth) + "0:1='A'" + repeat(")", depth);
  };
  EXPECT_EQ(evaluate_condition(nest(kMaxConditionDepth), "A"), "true");
  EXPECT_THAT(evaluate_condition(nest(kMaxConditionDepth + 1), "A"), HasSubstr("max_depth"));
  EXPECT_THAT(evaluate_condition(repeat("NOT ", 20'000), "A"), HasSubstr("max_depth"));
  EXPECT_THAT(evaluate_condition(repeat("0:1='B' OR ", 1000) + "0:1='B'", "A"), HasSubstr("more than 1000"));
  EXPECT_EQ(evaluate_condition("0:1 IN (" + repeat("'B',", 30'000) + "'A')", "A"), "true");
  EXPECT_THAT(evaluate_condition(repeat(" ", kMaxConditionBytes + 1), "A"), HasSubstr("expected at most"));
}

TEST(RecordFilterTest, KeptRecordsKeepTheirOrdinalsAndTalliesAddUp) {
  pb::RecordFilter message;
  message.set_condition("0:1 <> 'b'");
  message.set_omitted_keys("3.0\n9\n");
  message.add_fields("1:1:zoned");
  KeyFieldMessages key;
  pb::KeyField& field = *key.Add();
  field.set_offset(1);
  field.set_length(1);
  field.set_type(pb::KeyField::zoned);
  const RecordFilter filter(message, make_unnamed_schema(2), key);
  EXPECT_EQ(filter.project_key()[0].offset(), 0);

  const auto as_bytes = [](std::string_view text) { return std::as_bytes(std::span(text)); };
  FilteredBatch batch;
  FilterTally tally;
  filter.filter_batch(as_bytes("a1b2cCd4"), /*first_ordinal=*/10, batch, &tally);
  EXPECT_THAT(batch.records, testing::ElementsAreArray(as_bytes("14")));
  EXPECT_THAT(batch.ordinals, testing::ElementsAre(10, 13));
  Tally expected_dropped;
  expected_dropped.add_consecutive(as_bytes("b2cC"), 2, 11);
  EXPECT_EQ(tally.dropped, expected_dropped);
  EXPECT_EQ(filter.check_omitted_keys().first_line_number, 2);
  tally.prove_conservation();
  ++tally.kept.ordinal_hash;
  EXPECT_THROW(tally.prove_conservation(), ProofError);
}

}  // namespace
}  // namespace pipesort::record
