// Users' files in gzip, zstd and CSV. Accepted CSV must also survive a round trip, and be cut only between rows.
#include <array>

#include "fuzz_target.h"
#include "record/formats/csv_mapping.h"
#include "record/formats/file_sink.h"
#include "record/formats/record_source.h"
#include "record/schema/schema.h"

namespace pipesort::fuzz {
namespace {

constexpr std::size_t kMaxDecodedBytes = kMiB;

// The fields a to c have these types and scales.
pb::Schema make_schema(unsigned selector) {
  constexpr std::array kTypes{"text",  "bytes",         "int-be",  "uint-le",  "packed",
                              "zoned", "zoned-leading", "decimal", "float-le", "ebcdic"};
  pb::Schema schema;
  schema.set_encoding(selector % 2 == 0 ? "" : "cp037");
  for (const char* name : {"a", "b", "c"}) {
    pb::SchemaField& field = *schema.add_fields();
    selector = selector * 37 + 11;
    field.set_name(name);
    field.set_offset(schema.record_size());
    field.set_length(selector / 16 % 2 == 0 ? 4 : 8);
    field.set_type(record::parse_field_type(kTypes.at(selector / 2 % kTypes.size())));
    const bool has_scale = record::is_numeric(field) && field.type() != pb::SchemaField::float_le &&
                           field.type() != pb::SchemaField::decimal;
    field.set_scale(has_scale ? static_cast<int>(selector / 32 % 5) - 2 : 0);
    schema.set_record_size(schema.record_size() + field.length());
  }
  return schema;
}

std::string decode_bytes(std::string_view bytes, const pb::Schema& schema, record::FileEncoding encoding) {
  const auto limit_window = [](std::size_t size, const std::stop_token&) {
    if (size > kMaxDecodedBytes) throw record::InvalidRecordError("the window is too large");
    return nullptr;
  };
  const record::DecodeOptions decoding{.csv_mapping = record::create_csv_mapping(schema),
                                       .reserve_window = limit_window};
  record::MemorySource input(std::as_bytes(std::span(bytes)));
  const std::size_t record_size = encoding.format == pb::csv ? schema.record_size() : 1;
  record::RecordSource source({"input", {.record_size = record_size, .format = pb::binary}, encoding, decoding}, input);
  std::string records;
  std::string block(1021, '\0');
  while (const std::size_t size = source.read(std::as_writable_bytes(std::span(block)), {})) {
    records.append(block, 0, size);
    if (records.size() > kMaxDecodedBytes) throw record::InvalidRecordError("the content is too large");
  }
  return records;
}

std::string encode_records(std::string_view records, const pb::Schema& schema, record::FileEncoding encoding) {
  std::string bytes;
  const auto sink = record::create_file_sink(
      {encoding}, schema, [&](Bytes part) { bytes.append(reinterpret_cast<const char*>(part.data()), part.size()); });
  sink->write(std::as_bytes(std::span(records)));
  sink->finish();
  return bytes;
}

// The complete rows must end where the parser ends one.
void check_row_bounds(std::string_view text, record::CsvDialect dialect) {
  const std::string_view rows = text.substr(0, record::find_complete_rows(text, dialect));
  std::size_t parsed_size = 0;
  allow_refusal<record::CsvCellError>([&] {
    for (record::CsvParser parser(text, dialect); parser.try_parse_row();) {
      const std::size_t start = parser.get_row().text.data() - text.data();
      parsed_size = text.size() - parser.get_rest().size();
      check_property(rows.size() <= start || rows.size() >= parsed_size, "no cut lies inside a row");
      check_property(rows.size() >= start, "only the last row is incomplete");
    }
  });
}

}  // namespace

void test_input(std::string_view input) {
  if (input.size() < 2) return;
  const record::FileEncoding encoding{(input[0] & 1) == 0 ? pb::csv : pb::records,
                                      static_cast<pb::Compression>((input[0] >> 1 & 3) % 3)};
  const pb::Schema schema = make_schema(static_cast<unsigned char>(input[1]));
  input.remove_prefix(2);
  check_row_bounds(input, {',', input.size() % 2 == 0});
  std::optional<std::string> records;
  allow_refusal<record::InvalidRecordError>([&] { records = decode_bytes(input, schema, encoding); });
  if (!records) return;
  const std::string copy = decode_bytes(encode_records(*records, schema, encoding), schema, encoding);
  // Equal values may have other bytes.
  check_property(encode_records(copy, schema, {encoding.format}) == encode_records(*records, schema, {encoding.format}),
                 "a round trip is exact");
}

}  // namespace pipesort::fuzz
