#include "record/schema/record_sink.h"

#include <gmock/gmock.h>

#include "record/key_values.h"
#include "record/schema/schema.h"

namespace pipesort::record {
namespace {

using namespace std::string_literals;

pb::Schema make_one_field_schema(std::size_t length, std::string_view type, int scale = 0) {
  pb::Schema schema;
  schema.set_record_size(length);
  pb::SchemaField& field = *schema.add_fields();
  field.set_name("a");
  field.set_length(length);
  field.set_type(parse_field_type(type));
  field.set_scale(scale);
  return schema;
}

std::string write_csv(const pb::Schema& schema, std::string_view records, OutputFormat format = OutputFormat::kCsv) {
  std::string text;
  const auto sink = create_record_sink(format, schema, /*thread_count=*/3, [&](Bytes bytes) {
    text.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  });
  sink->write(std::as_bytes(std::span(records)));
  sink->finish();
  return text;
}

std::string format_cell(std::string_view value, std::string_view type, int scale = 0,
                        OutputFormat format = OutputFormat::kCsv) {
  const std::string text = write_csv(make_one_field_schema(value.size(), type, scale), value, format);
  return {text.begin() + static_cast<std::ptrdiff_t>(text.find('\n')) + 1, text.end() - 1};
}

TEST(CsvSinkTest, NumbersHaveAllDigitsOfTheirScale) {
  EXPECT_EQ(format_cell("\x01\x25\x0D", "packed", 2), "-12.50");
  EXPECT_EQ(format_cell("\x00\x0D"s, "packed", 2), "0.00");
  EXPECT_EQ(format_cell("\x05", "int-be", 4), "0.0005");
  EXPECT_EQ(format_cell("012", "zoned", -3), "12000");
  EXPECT_EQ(format_cell("J23", "zoned-leading", 1), "-12.3");
  EXPECT_EQ(format_cell("\xC0\xF4", "zoned-leading"), "4");
  EXPECT_EQ(format_cell(" 1.5-", "decimal", 2), "-1.50");
  EXPECT_EQ(format_cell("1.125", "decimal", 2), "1.125");
  EXPECT_EQ(format_cell("\x3D\xCC\xCC\xCD", "float-be"), "0.1");
}

TEST(CsvSinkTest, PaddingIsDroppedAndBlankNumbersAreEmpty) {
  EXPECT_EQ(format_cell(" a\"b \0"s, "text"), R"(" a""b")");
  EXPECT_EQ(format_cell("a \0"s, "bytes"), "612000");
  for (const std::string& blank : {"  "s, "@@"s, "\0\0"s}) EXPECT_EQ(format_cell(blank, "packed"), R"("")");
  EXPECT_EQ(write_csv(make_one_field_schema(1, "text"), ""), "a\n");
}

TEST(CsvSinkTest, SpreadsheetGetsAsFormulasWhatItWouldChange) {
  const auto format = [](std::string_view value, std::string_view type = "text", int scale = 0) {
    return format_cell(value, type, scale, OutputFormat::kSpreadsheetCsv);
  };
  for (const std::string value : {"007", "=A1", "+x", "-x", "@x", "\tx", "MAR1", "True", "a;=b"})
    EXPECT_EQ(format(value), R"("="")" + value + R"(""")");
  EXPECT_EQ(format("=\"x"), R"("=""=""""x""")");
  EXPECT_EQ(format("Ann Lee"), "Ann Lee");
  EXPECT_EQ(format("4111111111111111", "zoned"), R"("=""4111111111111111""")");
  EXPECT_EQ(format("1234567890123-", "zoned", 2), "-12345678901.23");
  EXPECT_EQ(format("\x12\xE4", "bytes"), R"("=""12e4""")");
  EXPECT_EQ(format(std::string(251, '1')), R"("="")" + std::string(250, '1') + R"(""&""1""")");
}

TEST(CsvSinkTest, BatchesKeepTheirOrderAndErrorsTheirOrdinal) {
  constexpr int kRecordCount = 40'000;
  const pb::Schema schema = make_one_field_schema(63, "zoned");
  std::string records;
  std::string expected = "a\n";
  for (int index = 0; index < kRecordCount; ++index) {
    records += fmt::format("{:063}", index);
    expected += fmt::format("{}\n", index);
  }
  EXPECT_TRUE(write_csv(schema, records) == expected);
  records[records.size() - 2] = '?';
  EXPECT_THAT([&] { write_csv(schema, records); },
              testing::Throws<InvalidKeyError>(testing::Property(&InvalidKeyError::get_ordinal, kRecordCount - 1)));
}

}  // namespace
}  // namespace pipesort::record
