#include "record/query/reference_filter.h"

#include <gtest/gtest.h>

#include <random>

#include "record/query/record_filter.h"

namespace pipesort::record {
namespace {

// The comparisons with SQLite cover text and exact numbers. These tests have the types that it lacks.
class ReferenceFilterTest : public testing::Test {
 protected:
  static constexpr std::size_t kRecordSize = 8;

  // Few byte values, so that equal values, blanks, both zeros, infinity and NaN occur.
  ReferenceFilterTest() {
    constexpr std::array kByteValues = {0x00, 0x00, 0x20, 0x80, 0x7F, 0xFF, 0x3F, 0x1C, 0x1F, 0x31, 0x41, 0x61};
    std::mt19937_64 random(1);
    for (std::byte& byte : records_) byte = static_cast<std::byte>(kByteValues[random() % kByteValues.size()]);
    definition_.mutable_schema()->set_record_size(kRecordSize);
  }

  void expect_same_selection() const {
    const RecordFilter filter(definition_);
    FilteredBatch batch;
    FilterTally tally;
    for (Bytes records = records_; !records.empty();)
      filter.filter_batch(filter.take_batch(records), tally.input.record_count, batch, &tally);
    EXPECT_GT(tally.kept.record_count, 0);
    EXPECT_GT(tally.dropped.record_count, 0);
    EXPECT_EQ(ReferenceFilter(definition_).tally_input(records_, /*first_ordinal=*/0), tally.projected);
  }

  std::vector<std::byte> records_ = std::vector<std::byte>(50'000 * kRecordSize);
  pb::SortFilter definition_;
};

TEST_F(ReferenceFilterTest, ConditionsKeepTheSameRecords) {
  for (const char* condition :
       {"0:4:float-be > 0.5", "0:4:float-le IN (0, 0.5, 1e999)", "1e999 < 0:4:float-be", "0:8:float-be <= -0",
        "0:4:float-be >= 4:4:float-le", "4:2:int-be < 0:4:float-be", "0:2 = 'A'", "0:2 > X'3F20'", "0:2 < 2:3",
        "0:1 NOT IN (X'FF', 'a')", "0:3 LIKE '_a%'", "0:1:packed IN (X'1C', X'FF')", "0:2:decimal IS NOT VALID",
        "0:2:ebcdic IS VALID AND 0:2:ebcdic BETWEEN 'a' AND 'A1'", "0:2:text IS VALID AND 0:2:text <> 'A '",
        "0:2:zoned-leading IS VALID AND 1.5e1 > 0:2:zoned-leading"}) {
    SCOPED_TRACE(condition);
    definition_.mutable_options()->set_condition(condition);
    expect_same_selection();
  }
}

TEST_F(ReferenceFilterTest, OmittedKeysDropTheSameRecords) {
  pb::KeyField& packed = *definition_.add_key();
  packed.set_length(1);
  packed.set_type(pb::KeyField::packed);
  packed.set_blanks_first(true);
  pb::KeyField& number = *definition_.add_key();
  number.set_offset(1);
  number.set_length(4);
  number.set_type(pb::KeyField::float_be);
  for (const auto& [file, is_hex] : {std::pair("3\n", false), std::pair("1.0\t-0\n7\t0.5\n", false),
                                     std::pair(" \tnan\n", false), std::pair("1f\t80000000\n20\n", true)}) {
    SCOPED_TRACE(file);
    definition_.mutable_options()->set_omitted_keys(file);
    definition_.mutable_options()->set_has_hex_keys(is_hex);
    expect_same_selection();
  }
}

}  // namespace
}  // namespace pipesort::record
