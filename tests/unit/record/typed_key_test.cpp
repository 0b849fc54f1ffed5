#include <gmock/gmock.h>

#include <random>

#include "record/key_values.h"
#include "record/order_checker.h"
#include "record/sort_key.h"
#include "util/hex.h"

namespace pipesort::record {
namespace {

using Type = pb::KeyField;

const std::byte* get_bytes(const std::string& text) { return reinterpret_cast<const std::byte*>(text.data()); }

int get_sign(int order) { return std::clamp(order, -1, 1); }

// Expects the values within each group to be equal, and the groups to ascend, for the sorter and for the proof.
void expect_ascending(KeyType type, const std::vector<std::vector<std::string>>& groups, bool is_hex = false) {
  std::vector<std::pair<int, std::string>> values;
  for (int rank = 0; rank < std::ssize(groups); ++rank) {
    for (const std::string& text : groups[rank]) values.emplace_back(rank, is_hex ? decode_hex(text).value() : text);
  }
  const auto length = static_cast<std::uint32_t>(values.front().second.size());
  const SortKeyFormat format(length, {{.length = length, .type = type}});
  for (const auto& [left_rank, left] : values) {
    EXPECT_TRUE(is_valid_value(type, left)) << encode_hex(left);
    for (const auto& [right_rank, right] : values) {
      SCOPED_TRACE(encode_hex(left) + " and " + encode_hex(right));
      const int expected = get_sign(left_rank - right_rank);
      EXPECT_EQ(get_sign(compare_values(type, left, right)), expected);
      EXPECT_EQ(get_sign(format.encode(get_bytes(left), 0).compare(format.encode(get_bytes(right), 0))), expected);
    }
  }
}

TEST(TypedKeyTest, OrdersIntegersAndFloatingPointNumbers) {
  expect_ascending(Type::uint_le, {{"0000"}, {"ff00"}, {"0001"}, {"0080"}, {"ffff"}}, true);
  expect_ascending(Type::int_le, {{"0080"}, {"00ff"}, {"ffff"}, {"0000"}, {"8000"}, {"ff7f"}}, true);
  expect_ascending(Type::int_be, {{"800000"}, {"ffffff"}, {"000000"}, {"000080"}, {"7fffff"}}, true);
  expect_ascending(Type::float_be,
                   {{"ff800000"},
                    {"bf800000"},
                    {"80000001"},
                    {"80000000", "00000000"},
                    {"00000001"},
                    {"7f800000"},
                    {"7f800001", "ffc00000", "7fffffff"}},
                   true);
}

TEST(TypedKeyTest, OrdersDecimalNumbersWhateverTheirSpelling) {
  expect_ascending(Type::packed,
                   {{"999d"}, {"012b", "012d"}, {"000d", "000c", "000b"}, {"012a", "012c", "012e", "012f"}, {"100f"}},
                   true);
  expect_ascending(Type::zoned, {{"12R", "12y", "\xF1\xF2\xD9", "\xF1\xF2\xB9"},
                                 {"01}", " 1}", "\x40\xF1\xD0"},
                                 {"00}", "  {", "000", "\xF0\xF0\xD0"},
                                 {"12I", "129", "\xF1\xF2\xC9", "\xF1\xF2\xF9", "\xF1\xF2\xA9", "\xF1\xF2\xE9"}});
  expect_ascending(Type::decimal, {{"-999999"},
                                   {" -12.55"},
                                   {"-12.5  ", "-012.50"},
                                   {"-.00001"},
                                   {"  -0.00", "0      ", "+.0    "},
                                   {"0.09   "},
                                   {".1     "},
                                   {"+012.50", "   12.5"},
                                   {"100.   ", "    100"}});
  expect_ascending(Type::ebcdic, {{" z"}, {"a "}, {"aa"}, {"aA"}, {"a0"}, {"Z "}, {"0 "}});
}

TEST(TypedKeyTest, RejectsInvalidValues) {
  for (const char* value : {"0120", "0129", "0a2c", "a12c", "01fc", "4040"})
    EXPECT_FALSE(is_valid_value(Type::packed, decode_hex(value).value())) << value;
  for (const char* value :
       {"   ",          "1 2",          "12 ",          "-1-",          "-1J",          " -1",      "  -",
        "`12",          "\xF1\xF2-",    "12S",          "12z",          "A12",          "@@1",      "12\xC1",
        "\x40\x40\x40", "\xF1\xF2\xCA", "\xF1\x40\xC1", "\xF1\xF2\x91", "\xF1\xC2\xC1", "\xF1\xF2{"})
    EXPECT_FALSE(is_valid_value(Type::zoned, value)) << value;
  for (const char* value :
       {"  ", "-", ".", "+.", "1.2.", "1 2", "- 1", "-1-", "1 -", "--1", "1e3", "1,5", "NaN", "\t1"})
    EXPECT_FALSE(is_valid_value(Type::decimal, value)) << value;
  EXPECT_FALSE(is_valid_value(Type::ebcdic, "a\xC1"));
}

TEST(TypedKeyTest, FindsTheFirstInvalidRecordAmongAllFields) {
  const std::vector<KeyField> fields = {{0, 1, false, Type::decimal}, {1, 1, false, Type::zoned}};
  const Bytes records = std::as_bytes(std::span(std::string_view("111?x1")));
  EXPECT_NO_THROW(validate_keys(fields, records.first(2), 2, 10));
  EXPECT_THAT([&] { validate_keys(fields, records, 2, 10); },
              testing::Throws<InvalidKeyError>(
                  testing::AllOf(testing::Property(&InvalidKeyError::get_ordinal, 11),
                                 testing::Property(&InvalidKeyError::what, testing::HasSubstr("1:1:zoned")))));
}

TEST(TypedKeyTest, ComparesValuesWithNumbersThatTheFieldCannotHold) {
  EXPECT_GT(compare_with_number(Type::int_le, "\xFE\xFF", "-2.5"), 0);
  EXPECT_EQ(
      compare_with_number(Type::int_be, "\x80" + std::string(15, '\0'), "-170141183460469231731687303715884105728"), 0);
  EXPECT_LT(compare_with_number(Type::uint_be, "\xFF", "256"), 0);
  EXPECT_EQ(compare_with_number(Type::packed, "\x01\x2D", "-12.0"), 0);
  EXPECT_EQ(compare_with_number(Type::zoned, " 1K", "-012"), 0);
  EXPECT_EQ(compare_with_number(Type::float_be, "\x3D\xCC\xCC\xCD", "+0.1"), 0);
}

// Replaces bytes of the field, as long as it stays valid.
void mutate_field(const KeyField& field, std::mt19937_64& random, std::string& record) {
  constexpr std::string_view kLikelyBytes("000 .-19}\0\0\x0D\x10\xFF\x80", 15);
  for (std::size_t count = random() % 12; count > 0; --count) {
    char& byte = record[field.offset + (random() % 2 == 0 ? random() % field.length : field.length - 1)];
    const char previous = std::exchange(byte, random() % 4 == 0 ? random() : kLikelyBytes[random() % 15]);
    if (!is_valid_value(field.type, field.view_bytes(get_bytes(record)))) byte = previous;
  }
}

TEST(TypedKeyTest, EncodingAgreesWithTheProofAtEveryStart) {
  for (std::uint64_t seed = 0; seed < 4000; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<KeyField> fields(1 + random() % 2);
    std::string left;
    for (KeyField& field : fields) {
      const auto type = static_cast<KeyType>(random() % Type::Type_ARRAYSIZE);
      const bool is_float = type == Type::float_be || type == Type::float_le;
      const std::size_t max_length = type >= Type::packed ? kMaxDecimalFieldLength : kMaxIntegerFieldLength;
      const auto length = static_cast<std::uint32_t>(is_float ? 4 << random() % 2 : 1 + random() % max_length);
      field = {static_cast<std::uint32_t>(left.size()), length, random() % 2 == 0, type};
      left += type == Type::packed ? std::string(length - 1, '\0') + '\x0C' : std::string(length, '0');
      mutate_field(field, random, left);
    }
    std::string right = left;
    mutate_field(fields[random() % fields.size()], random, right);
    const SortKeyFormat format(left.size(), fields);
    const std::string left_key = format.encode(get_bytes(left), 7);
    const std::string right_key = format.encode(get_bytes(right), 7);
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const int expected = get_sign(compare_record_keys(fields, get_bytes(left), get_bytes(right)));
    ASSERT_EQ(get_sign(left_key.compare(right_key)), expected);
    ASSERT_EQ(format.compare_keys(get_bytes(left), get_bytes(right)), expected);
    ASSERT_EQ(format.find_common_key_size(get_bytes(left), get_bytes(right), format.get_key_size()),
              std::min<std::size_t>(std::ranges::mismatch(left_key, right_key).in1 - left_key.begin(),
                                    format.get_key_size()));
    const std::string padded_key = left_key + std::string(sizeof(Uint128), '\0');
    for (std::size_t start = 0; start < left_key.size(); ++start) {
      ASSERT_TRUE(format.load_window(get_bytes(left), 7, start) == load_big_endian(get_bytes(padded_key) + start))
          << start;
    }
  }
}

}  // namespace
}  // namespace pipesort::record
