#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "record/formats/csv_mapping.h"
#include "record/formats/file_sink.h"
#include "record/formats/record_source.h"
#include "record/formats/source_helpers.h"
#include "record/schema/schema.h"

namespace pipesort::record {
namespace {

using namespace std::string_literals;

struct CsvColumn {
  std::string name;
  std::uint32_t length = 0;
  std::string type = "text";
  int scale = 0;
};

pb::Schema make_csv_schema(const std::vector<CsvColumn>& columns, const std::string& encoding = "") {
  pb::Schema schema;
  schema.set_encoding(encoding);
  for (const CsvColumn& column : columns) {
    pb::SchemaField& field = *schema.add_fields();
    field.set_name(column.name);
    field.set_offset(schema.record_size());
    field.set_length(column.length);
    field.set_type(parse_field_type(column.type));
    field.set_scale(column.scale);
    schema.set_record_size(schema.record_size() + column.length);
  }
  return schema;
}

// Returns the records, or the error.
std::string read_csv(const pb::Schema& schema, std::string_view text, std::size_t thread_count = 1) try {
  MemorySource bytes(std::as_bytes(std::span(text)));
  RecordSource source({"x",
                       {schema.record_size()},
                       {pb::csv},
                       {.csv_mapping = create_csv_mapping(schema), .thread_count = thread_count}},
                      bytes);
  return read_all(source);
} catch (const InvalidRecordError& error) {
  return error.what();
}

std::string read_cell(const std::string& value, std::uint32_t length, const std::string& type, int scale = 0,
                      const std::string& encoding = "") {
  return read_csv(make_csv_schema({{"a", length, type, scale}}, encoding), "a\n\"" + value + "\"\n");
}

std::string print_csv(const pb::Schema& schema, std::string_view records) {
  std::string text;
  const auto sink = create_file_sink({{pb::csv}}, schema, [&](Bytes bytes) {
    text.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  });
  sink->write(std::as_bytes(std::span(records)));
  sink->finish();
  return text;
}

auto has_cell_error(const std::string& text) {
  return testing::AllOf(testing::StartsWith("x: line 2, column 1 (\"a\") "), testing::HasSubstr(text));
}

const pb::Schema& get_pair_schema() {
  static const pb::Schema kSchema = make_csv_schema({{"first-name", 4}, {"b", 2, "zoned"}});
  return kSchema;
}

TEST(CsvSourceTest, ReadsFilesAsProgramsSaveThem) {
  for (const std::string& text :
       {"first-name,b\nx\"y,1\nz,2\n"s, "\xEF\xBB\xBF\"B\",\"First_Name\"\r\n1,\"x\"\"y\"\r\n\r\n\"2\",z"s,
        "first-name; b;\rx\"y;1;\rz;2,0;\r"s, "\nb\tfirst-name\n1\tx\"y\n 2\tz     \n\n"s,
        "sep=:\r\nfirst-name:b\r\nx\"y:1\r\nz:+2\r\n"s, "first-name|b\nx\"y|1\n  \nz|2\n"s,
        "b, first-name\n0.1e1, \"x\"\"y\"\n2, z\n"s}) {
    EXPECT_EQ(read_csv(get_pair_schema(), text), "x\"y 01z   02") << text;
  }
  EXPECT_EQ(read_csv(make_csv_schema({{"a", 3}}),
                     "\xFF\xFE"
                     "a\0\n\0\xE9\0"s),
            "é ");
  EXPECT_EQ(read_csv(get_pair_schema(), "b,first-name"), "");
  EXPECT_EQ(read_csv(get_pair_schema(), "b,first-name\n,\n"), "      ");
  EXPECT_EQ(read_csv(make_csv_schema({{"a", 1, "int-be"}, {"b", 1}}), "a,b\n,\n65,b\n,\n"), "Ab");
}

TEST(CsvSourceTest, NamesTheLineAndColumnOfASyntaxError) {
  const auto read_rows = [](const std::string& rows) {
    return read_csv(get_pair_schema(), "first-name,b\r\n\"\r\n\",1\n\n" + rows);
  };
  EXPECT_THAT(read_rows("a"), testing::StartsWith("x: line 5, column 2 (\"b\") is missing"));
  EXPECT_THAT(read_rows("a,1,"), testing::StartsWith("x: line 5, column 3 is not in the header"));
  EXPECT_THAT(read_rows("a,\"1\n"), testing::StartsWith("x: line 5, column 2 (\"b\") has no closing"));
  EXPECT_THAT(read_rows("\"a\"b,1\n"), testing::StartsWith("x: line 5, column 1 (\"first-name\") has text after"));
  EXPECT_THAT(read_rows("\"" + std::string(3 * kMiB, '\n')),
              testing::StartsWith("x: line 5 starts a row of more than"));
  EXPECT_THAT(read_rows(std::string(20'000, ',')), testing::HasSubstr("exceeds max_column_count"));
}

TEST(CsvSourceTest, IgnoresColumnsWithoutAField) {
  EXPECT_EQ(read_csv(get_pair_schema(), "remarks,b,first-name,remarks\nx,1,a,y\n"),
            read_csv(get_pair_schema(), "b,first-name\n1,a\n"));
}

TEST(CsvSourceTest, RefusesAHeaderThatDoesNotFit) {
  for (const auto& [text, error] : std::vector<std::pair<std::string, std::string>>{
           {"", "the file is empty"},
           {"4111,1\n", "has none of the names"},
           {"b\n", "has no column for the field \"first-name\""},

           {"b,first-name,B\n", "several columns"},
           {"b,,first-name\n1,x,y\n", "line 2, column 2 has a value, but no name"},
           {compress_text(pb::gzip, "b,first-name\n"), "data in gzip format"}}) {
    EXPECT_THAT(read_csv(get_pair_schema(), text),
                testing::AllOf(testing::HasSubstr(error), testing::Not(testing::HasSubstr("4111"))));
  }
}

TEST(CsvSourceTest, EncodesEachType) {
  EXPECT_EQ(read_cell("-12.5", 3, "packed", 2), "\x01\x25\x0D");
  EXPECT_EQ(read_cell("-0.00", 1, "packed", 2), "\x0C");
  EXPECT_EQ(read_cell("", 2, "packed", 0, "cp037"), "\x40\x40");
  EXPECT_EQ(read_cell("-12", 3, "zoned"), "01K");
  EXPECT_EQ(read_cell("-12", 3, "zoned-leading", 0, "cp037"), "\xD0\xF1\xF2");
  EXPECT_EQ(read_cell("12000", 2, "zoned", -3), "12");
  EXPECT_EQ(read_cell("-128", 1, "int-be"), "\x80");
  EXPECT_EQ(read_cell("2.58", 2, "uint-le", 2), "\x02\x01");
  EXPECT_EQ(read_cell("340282366920938463463374607431768211455", 16, "uint-be"), std::string(16, '\xFF'));
  EXPECT_EQ(read_cell("0.50", 2, "decimal"), ".5");
  EXPECT_EQ(read_cell("0.1", 4, "float-be"), "\x3D\xCC\xCC\xCD");
  EXPECT_EQ(read_cell("0aFf", 2, "bytes"), "\x0A\xFF");
  EXPECT_EQ(read_cell("Aü", 3, "text", 0, "cp037"), "\xC1\xDC\x40");
}

TEST(CsvSourceTest, NeverCutsOrRoundsAValue) {
  EXPECT_THAT(read_cell("1.234", 9, "packed", 2), has_cell_error("would be rounded"));
  EXPECT_THAT(read_cell("12100", 9, "zoned", -3), has_cell_error("would be rounded"));
  EXPECT_THAT(read_cell("16777217", 4, "float-le"), has_cell_error("would be rounded"));
  EXPECT_THAT(read_cell("1e39", 4, "float-le"), has_cell_error("out of range"));
  EXPECT_THAT(read_cell("1000", 2, "packed"), has_cell_error("out of range"));
  EXPECT_THAT(read_cell("1000", 3, "zoned"), has_cell_error("out of range"));
  EXPECT_THAT(read_cell("1.25", 3, "decimal"), has_cell_error("out of range"));
  EXPECT_THAT(read_cell("128", 1, "int-be"), has_cell_error("out of range"));
  EXPECT_THAT(read_cell("-129", 1, "int-be"), has_cell_error("out of range"));
  EXPECT_THAT(read_cell("-1", 8, "uint-be"), has_cell_error("out of range"));
  EXPECT_THAT(read_cell("340282366920938463463374607431768211456", 16, "uint-be"), has_cell_error("out of range"));
  EXPECT_THAT(read_cell("", 8, "int-be"), has_cell_error("is empty"));
  EXPECT_THAT(read_cell("4.11111E+15", 9, "packed"), has_cell_error("has an exponent"));
  EXPECT_THAT(read_cell("1,234", 9, "packed"), has_cell_error("is not a number"));
  EXPECT_THAT(read_cell("abcd", 3, "text"), has_cell_error("has 4 bytes"));
  EXPECT_THAT(read_cell("abü", 3, "text"), has_cell_error("has 4 bytes"));
  EXPECT_THAT(read_cell("\xFC", 3, "text"), has_cell_error("not valid UTF-8"));
  EXPECT_THAT(read_cell("€", 3, "text", 0, "cp037"), has_cell_error("the encoding cp037 lacks"));
  EXPECT_THAT(read_cell("0a", 2, "bytes"), has_cell_error("4 hex digits"));
  for (const std::string value : {"1.200", "1,200"}) {
    EXPECT_THAT(read_csv(make_csv_schema({{"a", 9, "packed", 2}, {"b", 1}}), "a;b\n" + value + ";"),
                has_cell_error("is ambiguous"));
  }
}

TEST(CsvSourceTest, OverlappingFieldsMustAgree) {
  pb::Schema schema = make_csv_schema({{"a", 4}, {"b", 2}});
  schema.mutable_fields(1)->set_offset(2);
  EXPECT_EQ(read_csv(schema, "a,b\n2027,27\n"), "2027  ");
  EXPECT_THAT(read_csv(schema, "a,b\n2027,28\n"), has_cell_error("contradicts"));
}

TEST(CsvSourceTest, RandomRecordsSurviveARoundTripThroughManyChunks) {
  const pb::Schema schema = make_csv_schema(
      {{"a", 9}, {"b", 16, "int-le", 7}, {"c", 4, "float-be"}, {"d", 8, "float-le"}, {"e", 3, "bytes"}, {"f", 40}});
  std::mt19937 random(1);
  std::string records;
  for (int index = 0; index < 20'000; ++index) {
    std::string record(schema.record_size(), ' ');
    for (std::size_t offset = 0; offset < 40; ++offset)
      record[offset] = offset < 9 ? "a \",\r\n"[random() % 6] : static_cast<char>(random());
    // No NaN, whose payload the text lacks.
    record[25] &= ~1;
    record[36] &= ~1;
    records += record;
  }
  const std::string text = print_csv(schema, records);
  for (const std::size_t thread_count : {1, 3}) {
    EXPECT_TRUE(read_csv(schema, text, thread_count) == records);
    std::size_t line_count = std::ranges::count(text, '\n');
    for (std::size_t index = 0; index < text.size(); ++index)
      line_count += text[index] == '\r' && text[index + 1] != '\n' ? 1 : 0;
    EXPECT_THAT(read_csv(schema, fmt::format("{0}a,x,1,1,000000,\n{0}", text), thread_count),
                testing::StartsWith(fmt::format("x: line {}, column 2 ", line_count + 1)));
  }
}

TEST(CsvSourceTest, ShortRowsOfLargeRecordsKeepTheirOrder) {
  const pb::Schema schema = make_csv_schema({{"a", 100'000}});
  std::string text = "a\n";
  std::string records;
  for (int index = 0; index < 100; ++index) {
    text += fmt::format("{}\n", index);
    records += fmt::format("{:<100000}", index);
  }
  EXPECT_TRUE(read_csv(schema, text, /*thread_count=*/2) == records);
}

TEST(RecordSourceTest, RemovesHeaderAndTrailerOfTheDecompressedBytes) {
  std::string records;
  for (int index = 0; index < 9000; ++index) records += fmt::format("{:09}\n", index);
  for (const std::size_t trailer_size : {1, 37, 20'000}) {
    const std::string file = compress_text(pb::zstd, "head" + records + std::string(trailer_size, 't'));
    for (const std::size_t read_size : {7, 100, 30'000}) {
      MemorySource bytes(std::as_bytes(std::span(file)));
      RecordSource source({"x", {10, 4, trailer_size}, {pb::records, pb::zstd}}, bytes);
      EXPECT_TRUE(read_all(source, read_size) == records);
    }
  }
}

}  // namespace
}  // namespace pipesort::record
