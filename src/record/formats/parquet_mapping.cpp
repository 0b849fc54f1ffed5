#include "record/formats/parquet_mapping.h"

#include "record/formats/parquet_values.h"
#include "record/formats/record_encoder.h"
#include "record/schema/schema.h"
#include "util/hex.h"
#include "util/utf8.h"

namespace pipesort::record {
namespace {

using parquet_protocol::ColumnHeader;
using parquet_protocol::ColumnType;
using parquet_protocol::ColumnView;

enum class ValueConversion : std::uint8_t { kString, kBytes, kHex, kNumber, kDateDigits, kFloat, kFormattedText };

// Returns nothing if the field cannot take values of that type.
std::optional<ValueConversion> choose_conversion(ColumnType type, const RecordEncoder::Field& field) {
  const bool is_bytes = field.type == pb::SchemaField::bytes;
  if (type == ColumnType::kRepeated || type == ColumnType::kOther) return std::nullopt;
  if (type == ColumnType::kString || type == ColumnType::kNull) return ValueConversion::kString;
  if (type == ColumnType::kBytes || type == ColumnType::kUuid) {
    if (field.is_numeric) return std::nullopt;
    if (is_bytes) return ValueConversion::kBytes;
    if (field.is_hex) return ValueConversion::kHex;
    // Old writers do not mark their strings.
    return type == ColumnType::kBytes ? ValueConversion::kString : ValueConversion::kFormattedText;
  }
  if (is_bytes) return std::nullopt;
  if (!field.is_numeric) return ValueConversion::kFormattedText;
  if (type == ColumnType::kFloat) return ValueConversion::kFloat;
  return type == ColumnType::kDate && field.encoder.has_decimal_digits() ? ValueConversion::kDateDigits
                                                                         : ValueConversion::kNumber;
}

// Writes one field of the records from one column. Immutable.
class ColumnConverter {
 public:
  // `field` must outlive the object.
  ColumnConverter(const RecordEncoder::Field& field, const ParquetColumn& column, std::size_t column_index)
      : field_(field), column_(column.header), column_index_(column_index) {
    const std::optional<ValueConversion> conversion = choose_conversion(column_.type, field);
    if (!conversion) {
      throw InvalidInputError("has {} in column {} ({:?}), which a field of the type {} cannot hold",
                              describe_column_type(column_.type), column_index + 1, column.name,
                              get_field_type_name(field.type));
    }
    conversion_ = *conversion;
  }

  // A character of a code page takes up to three bytes. The rest allows for blanks, and for the zeros of a scale.
  parquet_protocol::SelectedColumn get_selection() const {
    return {static_cast<std::uint32_t>(column_index_), 3 * field_.length + 32 + std::abs(field_.scale)};
  }

  // The field of the first row is at `output`, and has its padding. Throws ParquetValueError.
  void convert_column(const ColumnView& view, char* output, std::size_t stride) const {
    const FieldEncoder& encoder = field_.encoder;
    const auto convert = [&](const auto& encode_value) { convert_values(view, output, stride, encode_value); };
    ValueTextBuffer buffer;
    switch (conversion_) {
      case ValueConversion::kString:
        return convert([encoder, is_ascii = is_ascii_text(view.characters.empty() ? view.values : view.characters)](
                           std::string_view value, char* field) { encoder.encode_value(value, is_ascii, field); });
      case ValueConversion::kBytes:
        return convert([&](std::string_view value, char* field) {
          if (value.size() != field_.length) throw_size_error(value.size());
          copy_short(value, field);
        });
      case ValueConversion::kHex:
        return convert([&](std::string_view value, char* field) {
          encoder.encode_value(value.empty() ? std::string(1, '\0') : encode_hex(value), /*is_ascii=*/true, field);
        });
      case ValueConversion::kNumber:
        return convert([&](std::string_view value, char* field) {
          encoder.encode_number(read_column_number(column_, value), field);
        });
      case ValueConversion::kDateDigits:
        return convert(
            [&](std::string_view value, char* field) { encoder.encode_number(read_date_digits(value), field); });
      case ValueConversion::kFloat:
        return convert([&](std::string_view value, char* field) {
          if (!encoder.try_encode_exact_float(read_column_float(value), field))
            encoder.encode_value(format_column_value(column_, value, buffer), /*is_ascii=*/true, field);
        });
      case ValueConversion::kFormattedText:
        return convert([&](std::string_view value, char* field) {
          encoder.encode_value(format_column_value(column_, value, buffer), /*is_ascii=*/true, field);
        });
    }
  }

  void mark_present_values(const ColumnView& view, char* records, std::size_t record_size) const {
    for (std::size_t index = 0; field_.presence_offset && index < view.row_count; ++index) {
      if (view.levels.empty() || std::cmp_equal(view.levels[index], column_.max_level))
        RecordEncoder::mark_present(field_, records + index * record_size);
    }
  }

  // Throws ParquetValueError if a later column has changed the field in one of the `records`.
  void check_overlaps(const ColumnView& view, const char* records, std::size_t record_size) const {
    const std::size_t length = field_.length;
    std::string fields(view.row_count * length, field_.encoder.get_padding());
    convert_column(view, fields.data(), length);
    for (std::size_t index = 0; index < view.row_count; ++index) {
      if (std::memcmp(&fields[index * length], records + index * record_size + field_.offset, length) != 0)
        throw ParquetValueError(index, column_index_, kOverlapDescription);
    }
  }

 private:
  [[noreturn]] void throw_size_error(std::size_t size) const {
    throw InvalidInputError("has {} bytes, but its field has length={}", size, field_.length);
  }

  template <typename EncodeValue>
  void convert_values(const ColumnView& view, char* output, std::size_t stride, const EncodeValue& encode_value) const {
    const auto locate_errors = [this](std::size_t index, const auto& function) {
      try {
        function();
      } catch (const InvalidInputError& error) {
        throw ParquetValueError(index, column_index_, error.what() + get_hint());
      }
    };
    visit_column(
        column_, get_selection().max_value_size, view,
        [&](std::size_t index, std::string_view value) {
          locate_errors(index, [&] { encode_value(value, output + index * stride); });
        },
        [&](std::size_t index) {
          if (field_.has_blank_value) return;
          if (field_.presence_offset) return field_.encode_absent_value(output + index * stride);
          throw ParquetValueError(index, column_index_,
                                  fmt::format("is null, but the type {} has no blank value, unlike text and packed",
                                              get_field_type_name(field_.type)));
        },
        [&](std::size_t index, std::size_t size) { locate_errors(index, [&] { throw_size_error(size); }); });
  }

  std::string get_hint() const {
    const bool is_time = column_.type == ColumnType::kTime || column_.type == ColumnType::kTimestamp;
    if (!is_time || conversion_ != ValueConversion::kNumber) return "";
    return fmt::format("; a number gets the seconds, and the column's unit needs scale={}", column_.scale);
  }

  const RecordEncoder::Field& field_;
  ColumnHeader column_;
  std::size_t column_index_;
  ValueConversion conversion_ = ValueConversion::kString;
};

void convert_batch(const RecordEncoder& encoder, std::span<const ColumnConverter> converters, const ColumnBatch& batch,
                   char* records) {
  const std::string& blank_record = encoder.get_blank_record();
  const std::size_t record_size = blank_record.size();
  for (std::size_t index = 0; index < batch.row_count; ++index)
    blank_record.copy(records + index * record_size, record_size);
  for (std::size_t index = 0; index < converters.size(); ++index) {
    converters[index].convert_column(batch.columns[index], records + encoder.get_fields()[index].offset, record_size);
    converters[index].mark_present_values(batch.columns[index], records, record_size);
  }
  for (std::size_t index = 0; encoder.has_overlaps() && index < converters.size(); ++index)
    converters[index].check_overlaps(batch.columns[index], records, record_size);
}

}  // namespace

std::shared_ptr<const ParquetMapping> create_parquet_mapping(const pb::Schema& schema) {
  const auto create_converter = [encoder =
                                     std::make_shared<const RecordEncoder>(schema)](const ParquetMetadata& metadata) {
    encoder->require_presence_columns();
    ParquetConverter result;
    std::vector<ColumnConverter> converters;
    for (const std::size_t index : find_parquet_columns(metadata.columns, encoder->get_names())) {
      converters.emplace_back(encoder->get_fields()[converters.size()], metadata.columns[index], index);
      result.columns.push_back(converters.back().get_selection());
    }
    result.convert_batch = [encoder, converters](const ColumnBatch& batch, char* records) {
      convert_batch(*encoder, converters, batch, records);
    };
    return result;
  };
  return std::make_shared<ParquetMapping>(ParquetMapping{schema.record_size(), create_converter});
}

std::vector<std::size_t> find_parquet_columns(std::span<const ParquetColumn> columns,
                                              std::span<const std::string> names) {
  constexpr std::size_t kMaxListedColumnCount = 20;
  std::vector<std::string> column_names;
  for (const ParquetColumn& column : columns) column_names.push_back(column.name);
  std::vector<std::size_t> indexes;
  for (const std::optional<std::size_t>& index : find_columns(column_names, names)) {
    if (!index) {
      column_names.resize(std::min(column_names.size(), kMaxListedColumnCount));
      throw InvalidInputError("has no column {:?}; it has {:?}{}", names[indexes.size()], fmt::join(column_names, ", "),
                              columns.size() > kMaxListedColumnCount ? ", ..." : "");
    }
    indexes.push_back(*index);
  }
  return indexes;
}

}  // namespace pipesort::record
