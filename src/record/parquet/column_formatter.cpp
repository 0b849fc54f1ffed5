#include "record/parquet/column_formatter.h"

#include <algorithm>
#include <cmath>

#include "record/parquet/short_copy.h"
#include "record/schema/field_values.h"
#include "record/schema/schema_file.h"
#include "record/schema/word_reader.h"
#include "util/hex.h"
#include "util/utf8.h"

namespace pipesort::record {
namespace {

using parquet_protocol::ColumnHeader;
using parquet_protocol::ColumnType;
using parquet_protocol::Storage;

// Readers such as DuckDB round a wider decimal to a floating-point number, so that becomes a string.
constexpr std::uint32_t kMaxDecimalPrecision = 38;

bool is_binary_integer(const pb::SchemaField& field) {
  return field.type() >= pb::SchemaField::uint_be && field.type() <= pb::SchemaField::int_le;
}

bool is_unsigned(const pb::SchemaField& field) {
  return field.type() == pb::SchemaField::uint_be || field.type() == pb::SchemaField::uint_le;
}

std::uint32_t count_max_digits(const pb::SchemaField& field) {
  if (field.type() == pb::SchemaField::packed) return 2 * field.length() - 1;
  if (!is_binary_integer(field)) return field.length();
  return static_cast<std::uint32_t>((8 * field.length() - (is_unsigned(field) ? 0 : 1)) * std::log10(2)) + 1;
}

ColumnHeader choose_number_column(const pb::SchemaField& field) {
  if (is_binary_integer(field) && field.scale() == 0 && field.length() <= 8)
    return {is_unsigned(field) ? ColumnType::kUnsigned : ColumnType::kSigned, field.length() <= 4 ? 4U : 8U};
  ColumnHeader header{.type = ColumnType::kDecimal,
                      .scale = static_cast<std::uint32_t>(std::max(0, field.scale())),
                      .max_level = is_binary_integer(field) ? 0U : 1U};
  header.precision = std::max(count_max_digits(field) + std::max(0, -field.scale()), header.scale);
  if (field.type() == pb::SchemaField::decimal) {
    // Its point can be anywhere.
    if (field.scale() == 0) header.scale = field.length() - 1;
    header.precision = field.length() + header.scale;
  }
  if (header.precision > kMaxDecimalPrecision)
    return {.type = ColumnType::kString,
            .value_size = 4,
            .storage = Storage::kVariableBytes,
            .max_level = header.max_level};
  header.value_size = header.precision <= 9 ? 4 : header.precision <= 18 ? 8 : 16;
  if (header.value_size == 16) header.storage = Storage::kFixedBytes;
  return header;
}

ColumnHeader choose_column(const pb::SchemaField& field) {
  if (field.hex())
    return {.type = ColumnType::kBytes, .value_size = 4, .storage = Storage::kVariableBytes, .max_level = 1};
  switch (field.type()) {
    case pb::SchemaField::text:
    case pb::SchemaField::ebcdic:
      return {ColumnType::kString, 4, Storage::kVariableBytes};
    case pb::SchemaField::bytes:
      return {ColumnType::kBytes, field.length(), Storage::kFixedBytes};
    case pb::SchemaField::float_be:
    case pb::SchemaField::float_le:
      return {ColumnType::kFloat, field.length()};
    default:
      return choose_number_column(field);
  }
}

// Parquet orders strings by their bytes in UTF-8, and does not order NaN.
bool has_key_order(const pb::SchemaField& field, ColumnType type, const TextEncoding& encoding) {
  return type == ColumnType::kString ? field.type() == pb::SchemaField::text && encoding.is_utf8()
                                     : type != ColumnType::kFloat && !field.hex();
}

// Returns `number` times 10^scale, in two's complement.
Uint128 scale_to_integer(const Decimal& number, std::size_t scale) {
  Uint128 value = 0;
  for (const char digit : number.integer) value = value * 10 + (digit - '0');
  for (const char digit : number.fraction) value = value * 10 + (digit - '0');
  for (std::size_t count = number.fraction.size(); count < scale; ++count) value *= 10;
  return number.is_negative ? -value : value;
}

// Returns the end of what it has written.
template <typename Value>
char* write_value(Value value, char* output) {
  std::memcpy(output, &value, sizeof value);
  return output + sizeof value;
}

char* write_integer(Uint128 value, std::size_t size, char* output) {
  if (size == 4) return write_value(static_cast<std::uint32_t>(value), output);
  if (size == 8) return write_value(static_cast<std::uint64_t>(value), output);
  output = write_value(htobe64(static_cast<std::uint64_t>(value >> 64)), output);
  return write_value(htobe64(static_cast<std::uint64_t>(value)), output);
}

std::string print_number(const Decimal& number) {
  return fmt::format("{}{}{}{}", number.is_negative && !number.is_zero() ? "-" : "",
                     number.integer.empty() ? "0" : number.integer, number.fraction.empty() ? "" : ".",
                     number.fraction);
}

}  // namespace

ColumnFormatter::ColumnFormatter(pb::Schema schema, std::span<const SortField> sort_fields,
                                 const parquet_protocol::FileHeader& header)
    : schema_(std::move(schema)), header_(header) {
  for (const pb::SchemaField& field : schema_.fields()) {
    if (field.overlay()) continue;
    columns_.push_back({field, choose_column(field), &get_field_encoding(schema_, field)});
    if (field.has_presence()) columns_.back().header.max_level = 1;
  }
  for (const SortField& sort_field : sort_fields) {
    const auto column = std::ranges::find_if(
        columns_, [&](const Column& candidate) { return candidate.field.name() == sort_field.name; });
    if (column == columns_.end() || column->field.has_presence() ||
        !has_key_order(column->field, column->header.type, *column->encoding))
      break;
    sort_columns_.push_back({static_cast<std::uint32_t>(column - columns_.begin()), sort_field.descending ? 1U : 0U});
  }
}

std::string ColumnFormatter::format_header() const {
  std::vector<ParquetColumn> columns;
  columns.reserve(columns_.size());
  for (const Column& column : columns_) columns.push_back({column.field.name(), column.header});
  // The fields of a join do not hold their nulls themselves, so a reader derives other ones.
  const bool has_presence = std::ranges::any_of(schema_.fields(), &pb::SchemaField::has_presence);
  return format_parquet_header(header_, {.schema_text = has_presence ? "" : format_schema(schema_)}, columns,
                               sort_columns_);
}

std::string ColumnFormatter::format_rows(Bytes records, std::uint64_t first_ordinal) const {
  ParquetBatchBuilder batch(records.size() / schema_.record_size(), records.size());
  for (const Column& column : columns_) batch.add_column(column.header, convert_column(column, records, first_ordinal));
  return batch.finish(count_ordered_columns(records));
}

ColumnParts ColumnFormatter::convert_column(const Column& column, Bytes records, std::uint64_t first_ordinal) const {
  const pb::SchemaField& field = column.field;
  const std::size_t record_size = schema_.record_size();
  const std::size_t row_count = records.size() / record_size;
  ColumnParts parts{.values = std::string(row_count * column.header.value_size, '\0')};
  if (column.header.max_level != 0) parts.levels.assign(row_count, 1);
  if (field.type() == pb::SchemaField::text && column.encoding->is_utf8() && column.header.max_level == 0 &&
      try_copy_ascii(column, records, parts))
    return parts;
  if (try_convert_words(column, records, parts)) return parts;
  char* output = parts.values.data();
  const auto write_string = [&](std::string_view text) {
    output = write_value(static_cast<std::uint32_t>(text.size()), output);
    parts.characters += text;
  };
  DigitBuffer buffer;
  for (std::size_t index = 0; index < row_count; ++index) {
    const std::string_view value = view_field(field, &records[index * record_size]);
    const auto make_invalid_error = [&] {
      return InvalidKeyError(first_ordinal + index, describe_invalid_field(schema_, field, value));
    };
    if (!is_present(field, &records[index * record_size]) ||
        (field.hex() && value.find_first_not_of(column.encoding->get_blank()) == std::string_view::npos)) {
      parts.levels[index] = 0;
    } else if (field.hex()) {
      const std::optional<std::string> bytes =
          decode_hex(column.encoding->decode(column.encoding->trim_padding(value)));
      if (!bytes)
        throw InvalidKeyError(first_ordinal + index, fmt::format("has no hex digits in field {}", field.name()));
      write_string(*bytes);
    } else if (column.header.type == ColumnType::kBytes) {
      output = copy_short(value, output);
    } else if (column.header.type == ColumnType::kFloat) {
      const double number = read_float(static_cast<KeyType>(field.type()), value);
      output = value.size() == 4 ? write_value(static_cast<float>(number), output) : write_value(number, output);
    } else if (!is_numeric(field)) {
      const std::string_view text = column.encoding->trim_padding(value);
      if (!column.encoding->is_valid(text)) throw make_invalid_error();
      write_string(column.encoding->decode(text));
    } else if (is_binary_integer(field) && field.scale() >= 0 && column.header.type != ColumnType::kString) {
      output = write_integer(read_integer(static_cast<KeyType>(field.type()), value), column.header.value_size, output);
    } else if (const Decimal number = read_number(field, value, buffer); !number.is_valid) {
      if (!is_blank_value(value)) throw make_invalid_error();
      parts.levels[index] = 0;
    } else if (column.header.type == ColumnType::kString) {
      write_string(print_number(number));
    } else if (number.fraction.size() > column.header.scale) {
      throw InvalidKeyError(first_ordinal + index,
                            fmt::format("has more digits behind the point in field {} than its scale={}; raise that",
                                        field.name(), field.scale()));
    } else {
      output = write_integer(scale_to_integer(number, column.header.scale), column.header.value_size, output);
    }
  }
  parts.values.resize(output - parts.values.data());
  return parts;
}

bool ColumnFormatter::try_copy_ascii(const Column& column, Bytes records, ColumnParts& parts) const {
  const std::size_t record_size = schema_.record_size();
  std::string characters(records.size() / record_size * column.field.length(), '\0');
  char* size_output = parts.values.data();
  char* output = characters.data();
  const std::size_t length = column.field.length();
  const char* const fields = reinterpret_cast<const char*>(records.data()) + column.field.offset();
  const TextEncoding& encoding = *column.encoding;
  for (std::size_t offset = 0; offset < records.size(); offset += record_size) {
    const std::string_view text = encoding.trim_padding({fields + offset, length});
    size_output = write_value(static_cast<std::uint32_t>(text.size()), size_output);
    output = copy_short(text, output);
  }
  characters.resize(output - characters.data());
  if (!is_ascii_text(characters)) return false;
  parts.characters = std::move(characters);
  return true;
}

bool ColumnFormatter::try_convert_words(const Column& column, Bytes records, ColumnParts& parts) const {
  const pb::SchemaField& field = column.field;
  if (!WordReader::can_read(schema_, field) || field.has_presence() || field.scale() < 0 ||
      column.header.type == ColumnType::kString) {
    return false;
  }
  const WordReader reader(schema_, field);
  const std::size_t record_size = schema_.record_size();
  const std::size_t value_size = column.header.value_size;
  char* output = parts.values.data();
  for (std::size_t offset = 0; offset < records.size(); offset += record_size) {
    const std::optional<WordReader::Value> value = reader.read(&records[offset]);
    if (!value) return false;
    output = write_integer(static_cast<Uint128>(*value), value_size, output);
  }
  return true;
}

// Text loses its padding, which changes its order only if it has a byte below the blank.
std::uint32_t ColumnFormatter::count_ordered_columns(Bytes records) const {
  for (std::uint32_t count = 0; count < sort_columns_.size(); ++count) {
    const pb::SchemaField& field = columns_[sort_columns_[count].column_index].field;
    if (field.type() != pb::SchemaField::text) continue;
    unsigned char min_byte = ' ';
    for (std::size_t offset = 0; offset < records.size(); offset += schema_.record_size()) {
      for (const unsigned char byte : view_field(field, &records[offset])) min_byte = std::min(min_byte, byte);
    }
    if (min_byte < ' ') return count;
  }
  return sort_columns_.size();
}

}  // namespace pipesort::record
