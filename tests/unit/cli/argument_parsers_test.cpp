#include "cli/argument_parsers.h"

#include <gtest/gtest.h>

#include "util/error.h"

namespace pipesort::cli {
namespace {

TEST(ArgumentParsersTest, KeyFieldHasOffsetLengthAndOrder) {
  const pb::KeyField field = parse_key_field("20:8:desc");
  EXPECT_EQ(field.offset(), 20);
  EXPECT_EQ(field.length(), 8);
  EXPECT_TRUE(field.descending());
  EXPECT_FALSE(parse_key_field("0:10").descending());
  EXPECT_FALSE(parse_key_field("0:10:asc").descending());
}

TEST(ArgumentParsersTest, MalformedKeyFieldsAreRefused) {
  for (const char* text : {"", "10", ":", "0:", ":10", "0:0", "-1:10", "10:desc", "0:10:down", "0:4294967296"}) {
    EXPECT_THROW(parse_key_field(text), InvalidInputError) << text;
  }
}

TEST(ArgumentParsersTest, RangeIsInclusive) {
  const auto parse = make_range_parser(1, 9);
  EXPECT_EQ(parse("1"), 1);
  EXPECT_EQ(parse("9"), 9);
  for (const char* text : {"0", "10", "-1", "1x", ""}) EXPECT_THROW(parse(text), InvalidInputError) << text;
}

}  // namespace
}  // namespace pipesort::cli
