#include "record/formats/field_encoder.h"

#include <gtest/gtest.h>

#include <random>

#include "record/schema/schema.h"

namespace pipesort::record {
namespace {

// Returns the bytes of the field, or the error message.
template <typename Encode>
std::string encode_or_describe(std::size_t length, const Encode& encode) try {
  std::string field(length, ' ');
  encode(field.data());
  return field;
} catch (const InvalidInputError& error) {
  return error.what();
}

TEST(FieldEncoderTest, ScaledNumberIsFormattedWithAllDigitsOfItsScale) {
  DigitBuffer buffer;
  EXPECT_EQ(format_scaled_number({0, false, 0}, buffer), "0");
  EXPECT_EQ(format_scaled_number({50, true, 3}, buffer), "-0.050");
  EXPECT_EQ(format_scaled_number({Uint128{1} << 127, true, 1}, buffer), "-17014118346046923173168730371588410572.8");
  EXPECT_THROW(format_scaled_number({1, false, 1000}, buffer), InvalidInputError);
}

TEST(FieldEncoderTest, NumberGivesTheSameBytesAndErrorsAsItsText) {
  constexpr auto kTypes = std::to_array({"int-be", "int-le", "uint-be", "uint-le", "packed", "zoned", "zoned-leading"});
  const CharacterCodes codes(TextEncoding::get(""));
  std::mt19937_64 random(1);
  int fitting_count = 0;
  for (int iteration = 0; iteration < 50'000; ++iteration) {
    pb::SchemaField field;
    field.set_type(parse_field_type(kTypes.at(random() % kTypes.size())));
    field.set_length(1 + random() % 16);
    field.set_scale(static_cast<int>(random() % 24) - 3);
    const FieldEncoder encoder(field, codes);
    const Uint128 magnitude = Uint128{random() >> random() % 64} * kPowersOfTen.at(random() % 2 * (random() % 20));
    const ScaledNumber number{magnitude, magnitude > 0 && random() % 2 == 0, static_cast<std::uint32_t>(random() % 24)};
    DigitBuffer buffer;
    const std::string_view text = format_scaled_number(number, buffer);
    const std::string expected =
        encode_or_describe(field.length(), [&](char* bytes) { encoder.encode_value(text, /*is_ascii=*/true, bytes); });
    ASSERT_EQ(encode_or_describe(field.length(), [&](char* bytes) { encoder.encode_number(number, bytes); }), expected)
        << text << " in " << field.ShortDebugString();
    fitting_count += expected.size() == field.length() ? 1 : 0;
  }
  EXPECT_GT(fitting_count, 5000);
}

}  // namespace
}  // namespace pipesort::record
