// Schema files in TOML and COBOL, and the CSV of arbitrary records.
#include "fuzz_target.h"
#include "record/key_values.h"
#include "record/schema/csv_formatter.h"
#include "record/schema/schema_file.h"
#include "record/schema/text_encoding.h"

namespace pipesort::fuzz {

void test_input(std::string_view input) {
  record::SchemaFileOptions options;
  if (input.size() % 2 == 0) options.encoding = "ebcdic";
  std::optional<pb::Schema> schema;
  allow_refusal<InvalidInputError>([&] { schema = record::parse_schema_file(input, options); });
  if (!schema) return;
  check_property(
      record::parse_schema_file(record::format_schema(*schema), {}).SerializeAsString() == schema->SerializeAsString(),
      "a schema survives formatting");
  if (input.size() < schema->record_size()) return;
  const record::CsvFormatter formatter(*schema, /*is_for_spreadsheet=*/input.size() % 3 == 0);
  allow_refusal<record::InvalidKeyError>([&] {
    const std::string row = formatter.format_rows(std::as_bytes(std::span(input).last(schema->record_size())), 0);
    check_property(record::TextEncoding::get("utf-8").is_valid(formatter.format_header() + row), "CSV is UTF-8");
  });
}

}  // namespace pipesort::fuzz
