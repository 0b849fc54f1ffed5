#include "record/input_validation.h"

#include <gmock/gmock.h>

#include <random>

#include "record/foreign_formats.h"
#include "record/generator.h"

namespace pipesort::record {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

// Returns the error, or else the terminator that the last line lacks.
std::string check_stream(std::string_view data, const InputLayout& layout) {
  try {
    InputStreamChecker checker("input", layout, "");
    checker.check_bytes(std::as_bytes(std::span(data)));
    return checker.finish();
  } catch (const InvalidRecordError& error) {
    return error.what();
  }
}

std::string repeat(const std::string& text, std::size_t count) {
  std::string result;
  while (count-- > 0) result += text;
  return result;
}

std::string draw_bytes(std::mt19937_64& random, std::size_t size) {
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

TEST(InputValidationTest, RandomBytesPassWhateverTheyStartWith) {
  std::mt19937_64 random(1);
  for (const std::string& prefix :
       {""s, "\n"s, "\x1F\x8B\x08\0\0\0\0\0\0\x03"s, "\xFF\xFE"s, "\xFE\xFF"s, "\xEF\xBB\xBF"s, "\0\x08\0\0"s, "PK"s,
        "BZh9"s, "\x78\x9C"s, "\x1F\x9D\x90"s, "\0\0\0\x40\0\0\0\x30"s}) {
    for (int trial = 0; trial < 2000; ++trial) {
      const std::size_t record_size = 10 + random() % 120;
      const std::string data = prefix + draw_bytes(random, (1 + random() % 8) * record_size - prefix.size());
      ASSERT_EQ(check_stream(data, {record_size}), "") << "trial=" << trial << " prefix_size=" << prefix.size();
    }
  }
}

TEST(InputValidationTest, LongInputsThatStartLikeACompressedStreamPass) {
  std::mt19937_64 random(4);
  const std::vector<std::string> zlib_headers = {"\x78\x9C", "x^", "HK", "8O", "XG", "hC", "(S"};
  const std::vector<std::string> alphabets = {"0123456789", "0 ", "ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789 ",
                                              "\0\0\0\1\4"s};
  for (int trial = 0; trial < 40'000; ++trial) {
    // Sizes of a Hadoop block, or a zlib header.
    std::string record = trial % 8 == 0 ? "\0\4\0\0\0\1\0\0"s : zlib_headers[random() % zlib_headers.size()];
    const std::size_t alphabet_index = random() % (alphabets.size() + 1);
    while (record.size() < 100) {
      record += alphabet_index == alphabets.size()
                    ? static_cast<char>(random())
                    : alphabets[alphabet_index][random() % alphabets[alphabet_index].size()];
    }
    ASSERT_EQ(find_container_format(repeat(record, 164)), std::nullopt) << "trial=" << trial;
  }
}

TEST(InputValidationTest, TextRecordsWithABinaryFieldPass) {
  std::mt19937_64 random(2);
  for (int trial = 0; trial < 50'000; ++trial) {
    const std::size_t field_size = 4 + random() % 8;
    const std::size_t text_size = random() % 2 == 0 ? 0 : random() % (101 - field_size);
    std::string data;
    for (std::size_t count = 1 + random() % (trial % 2 == 0 ? 4 : 40); count > 0; --count) {
      data +=
          std::string(text_size, 'x') + draw_bytes(random, field_size) + std::string(100 - field_size - text_size, ' ');
    }
    ASSERT_EQ(check_stream(data, {100}), "") << "trial=" << trial;
  }
}

TEST(InputValidationTest, ArraysOfSmallIntegersPass) {
  std::mt19937_64 random(3);
  for (int trial = 0; trial < 3000; ++trial) {
    const std::size_t integer_size = std::size_t{2} << random() % 3;
    const std::size_t record_size = integer_size * (1 + random() % 25);
    const std::size_t value_count = std::size_t{2} << random() % 8;
    const std::size_t byte_index = random() % integer_size;
    // Either all of a record's integers are set, or only the first.
    const std::size_t stride = trial % 2 == 0 ? integer_size : record_size;
    std::string data(record_size * (1 + random() % 400), '\0');
    for (std::size_t offset = 0; offset < data.size(); offset += stride) {
      data[offset + byte_index] = static_cast<char>(1 + random() % value_count);
    }
    ASSERT_EQ(check_stream(data, {record_size}), "") << "trial=" << trial;
  }
}

TEST(InputValidationTest, GeneratedRecordsPass) {
  for (const std::string_view distribution : get_distribution_names()) {
    for (std::uint64_t seed = 0; seed < 100; ++seed) {
      const std::vector<std::byte> records = generate_records(
          {.distribution = std::string(distribution), .record_count = 1 + seed * seed / 40, .seed = seed});
      ASSERT_EQ(check_stream({reinterpret_cast<const char*>(records.data()), records.size()}, {100}), "")
          << distribution << " seed=" << seed;
    }
  }
}

TEST(InputValidationTest, OnlyTheTerminatorOfTheLastLineMayBeMissing) {
  const std::string text(48, '#');
  EXPECT_EQ(check_stream(text + "#\n" + text + "#", {50}), "\n");
  EXPECT_EQ(check_stream(text + "#\r" + text + "#", {50}), "\r");
  EXPECT_EQ(check_stream(text + "\r\n" + text, {50}), "\r\n");
  EXPECT_EQ(check_stream(text + "\r\n" + text + "\r", {50}), "\n");
  EXPECT_EQ(check_stream(text, {.record_size = 50, .format = pb::lines}), "\r\n");
  for (const auto& [first_end, last_end] :
       {std::pair("#\n", ""), {"#\n", "\n"}, {"\r\n", "#"}, {"#\n", "\x1A"}, {"##", "#"}}) {
    const std::string data = fmt::format("{0}{1}{0}{2}", text, first_end, last_end);
    EXPECT_THAT(check_stream(data, {50}), HasSubstr("partial record"));
  }
  EXPECT_THAT(check_stream(text + "#\n" + text + "#", {.record_size = 50, .format = pb::binary}),
              HasSubstr("partial record"));
}

TEST(InputValidationTest, LinesAreCheckedInOtherEncodingsAndBesideAControlCharacter) {
  const std::string line = std::string(48, '#') + "\xE9\n";
  const std::string lines = repeat(line, 20) + "\x1B" + line + line.substr(1);
  EXPECT_THAT(check_stream(lines, {50}), HasSubstr("record_index=20,"));
  EXPECT_THAT(check_stream(lines, {50}), testing::Not(HasSubstr("#")));
  EXPECT_EQ(check_stream(lines, {.record_size = 50, .format = pb::binary}), "");
}

TEST(InputValidationTest, LengthPrefixesPassOnlyIfEachRecordStartsWithOne) {
  const std::string records = repeat("\0\x68\0\0"s + std::string(100, '@'), 25);
  EXPECT_EQ(check_stream(records, {104}), "");
  EXPECT_THAT(check_stream(records, {100}), HasSubstr("RDW"));
  EXPECT_THAT(check_stream(repeat("\0\x64\0\0"s + std::string(100, '@'), 25), {100}), HasSubstr("RDW"));
  EXPECT_THAT(check_stream("\x0A\x2C\0\0"s + records, {2}), HasSubstr("RDW"));
}

}  // namespace
}  // namespace pipesort::record
