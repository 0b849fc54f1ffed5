#include "record/formats/parquet_schema.h"

#include <algorithm>
#include <unordered_set>

#include "record/formats/parquet_values.h"
#include "record/formats/record_encoder.h"
#include "record/schema/schema.h"
#include "record/schema/schema_file.h"
#include "record/sort_key.h"

namespace pipesort::record {
namespace {

using parquet_protocol::ColumnHeader;
using parquet_protocol::ColumnType;

pb::SchemaField make_inferred_field(pb::SchemaField::Type type, std::size_t length, int scale = 0) {
  pb::SchemaField field;
  field.set_type(type);
  field.set_length(std::max<std::size_t>(length, 1));
  field.set_scale(scale);
  return field;
}

pb::SchemaField make_packed_field(std::size_t digit_count, int scale) {
  return make_inferred_field(pb::SchemaField::packed, digit_count / 2 + 1, scale);
}

pb::SchemaField make_hex_field(std::size_t value_size) {
  pb::SchemaField field = make_inferred_field(pb::SchemaField::text, 2 * value_size);
  field.set_hex(true);
  return field;
}

pb::SchemaField make_nullable_float_field(std::size_t length) {
  pb::SchemaField field = make_inferred_field(pb::SchemaField::float_be, length);
  field.mutable_presence()->set_is_own(true);
  return field;
}

bool depends_on_values(const ColumnHeader& column) {
  if (column.type == ColumnType::kString) return true;
  if (column.type == ColumnType::kBytes && column.storage == parquet_protocol::Storage::kVariableBytes) return true;
  return column.max_level > 0 && (column.type == ColumnType::kSigned || column.type == ColumnType::kUnsigned ||
                                  column.type == ColumnType::kFloat || column.type == ColumnType::kBytes);
}

// Returns nothing for a type that no field can hold.
std::optional<pb::ParquetSummary::Column> summarize_column(const ColumnHeader& header, const ColumnStatistics& values) {
  pb::ParquetSummary::Column column;
  const auto use_fields = [&](const pb::SchemaField& field, const pb::SchemaField& general_field) {
    if (!values.has_nulls) *column.mutable_field() = field;
    *column.mutable_general_field() = general_field;
    return column;
  };
  const auto use_text = [&](std::size_t length) {
    *column.mutable_general_field() = make_inferred_field(pb::SchemaField::text, length);
    return column;
  };
  const std::size_t size = header.value_size;
  switch (header.type) {
    case ColumnType::kSigned:
      return use_fields(make_inferred_field(pb::SchemaField::int_be, size), make_packed_field(size == 4 ? 10 : 19, 0));
    case ColumnType::kUnsigned:
      return use_fields(make_inferred_field(pb::SchemaField::uint_be, size), make_packed_field(size == 4 ? 10 : 20, 0));
    case ColumnType::kFloat:
      return use_fields(make_inferred_field(pb::SchemaField::float_be, size), make_nullable_float_field(size));
    case ColumnType::kDecimal:
      *column.mutable_general_field() = make_packed_field(header.precision, static_cast<int>(header.scale));
      return column;
    case ColumnType::kBytes: {
      const bool is_fixed = header.storage == parquet_protocol::Storage::kFixedBytes;
      const std::size_t length = is_fixed ? size : values.max_size;
      if (is_fixed || (values.min_size == length && length > 0))
        return use_fields(make_inferred_field(pb::SchemaField::bytes, length), make_hex_field(length));
      *column.mutable_general_field() = make_hex_field(length);
      return column;
    }
    case ColumnType::kString:
      return use_text(values.max_size);
    case ColumnType::kBoolean:
      return use_text(std::size("false") - 1);
    case ColumnType::kDate:
      return use_text(std::size("YYYY-MM-DD") - 1);
    case ColumnType::kTime:
      return use_text(std::size("HH:MM:SS.") - 1 + header.scale);
    case ColumnType::kTimestamp:
      return use_text(std::size("YYYY-MM-DD HH:MM:SS.") - 1 + header.scale);
    case ColumnType::kUuid:
      return use_text(2 * size + 4);
    case ColumnType::kNull:
      return column;
    default:
      return std::nullopt;
  }
}

// Returns false unless one field can hold the values of both.
bool try_widen_field(const pb::SchemaField& other, pb::SchemaField& field) {
  if (other.type() != field.type() || other.hex() != field.hex() ||
      (field.type() == pb::SchemaField::bytes && other.length() != field.length()))
    return false;
  if (field.type() == pb::SchemaField::packed) {
    const auto count_integer_digits = [](const pb::SchemaField& number) {
      return 2 * static_cast<int>(number.length()) - 1 - number.scale();
    };
    const int scale = std::max(field.scale(), other.scale());
    field = make_packed_field(std::max(count_integer_digits(field), count_integer_digits(other)) + scale, scale);
  } else {
    field.set_length(std::max(field.length(), other.length()));
  }
  return true;
}

bool try_widen_column(const pb::ParquetSummary::Column& other, pb::ParquetSummary::Column& column) {
  if (column.has_field() && !(other.has_field() && try_widen_field(other.field(), *column.mutable_field())))
    column.clear_field();
  if (!other.has_general_field()) return true;
  if (!column.has_general_field()) *column.mutable_general_field() = other.general_field();
  return try_widen_field(other.general_field(), *column.mutable_general_field());
}

std::vector<std::string> list_column_names(const pb::ParquetSummary& summary) {
  std::vector<std::string> names;
  for (const pb::ParquetSummary::Column& column : summary.columns()) names.push_back(column.name());
  return names;
}

// Appends a byte to the record for each nullable field, and names it unless a column has that name.
void add_presence_bytes(pb::Schema& schema) {
  std::unordered_set<std::string> names;
  for (const pb::SchemaField& field : schema.fields()) names.insert(normalize_field_name(field.name()));
  for (int index = 0, column_count = schema.fields_size(); index < column_count; ++index) {
    if (!schema.fields(index).has_presence()) continue;
    pb::SchemaField presence = make_inferred_field(pb::SchemaField::text, 1);
    presence.set_name(schema.fields(index).name() + "_present");
    presence.set_offset(schema.record_size());
    presence.set_overlay(true);
    schema.mutable_fields(index)->mutable_presence()->set_offset(presence.offset());
    schema.set_record_size(presence.offset() + 1);
    if (presence.name().size() <= kMaxFieldNameSize && !names.contains(normalize_field_name(presence.name())))
      *schema.add_fields() = presence;
  }
}

}  // namespace

std::vector<ColumnStatistics> scan_parquet_columns(ParquetReader& reader, const ParquetMetadata& metadata,
                                                   bool (*is_selected)(const ColumnHeader&),
                                                   const std::stop_token& stop) {
  std::vector<ColumnStatistics> statistics(metadata.columns.size());
  std::vector<parquet_protocol::SelectedColumn> selection;
  for (std::uint32_t index = 0; index < metadata.columns.size(); ++index) {
    if (is_selected(metadata.columns[index].header)) selection.push_back({index, /*max_value_size=*/0});
  }
  if (selection.empty()) return statistics;
  reader.select(selection, {}, SIZE_MAX);
  while (const std::optional<ColumnBatch> batch = reader.read_batch(stop)) {
    for (std::size_t rank = 0; rank < selection.size(); ++rank) {
      ColumnStatistics& column = statistics[selection[rank].column_index];
      const auto add_size = [&](std::size_t /*row_index*/, std::uint32_t size) {
        column.min_size = std::min(column.min_size, size);
        column.max_size = std::max(column.max_size, size);
        column.total_size += size;
      };
      visit_column(
          metadata.columns[selection[rank].column_index].header, /*max_value_size=*/0, batch->columns[rank],
          [&](std::size_t row_index, std::string_view value) { add_size(row_index, value.size()); },
          [&](std::size_t /*row_index*/) { column.has_nulls = true; }, add_size);
    }
  }
  return statistics;
}

pb::ParquetSummary summarize_parquet_file(const std::string& name, RandomAccessFile& file, ParquetReader& reader,
                                          const std::stop_token& stop) {
  const ParquetMetadata& metadata = reader.open(name, file, stop);
  pb::ParquetSummary summary;
  summary.set_file_name(name);
  summary.set_schema_text(metadata.schema_text);
  if (metadata.schema_text.empty()) {
    for (const auto& [column_name, header] : metadata.columns) {
      if (summarize_column(header, {})) continue;
      throw InvalidInputError("{} has {} in column {:?}, which no field can hold; pass a --schema without that column",
                              name, describe_column_type(header.type), column_name);
    }
    const std::vector<ColumnStatistics> statistics = scan_parquet_columns(reader, metadata, depends_on_values, stop);
    for (std::size_t index = 0; index < statistics.size(); ++index) {
      pb::ParquetSummary::Column& column = *summary.add_columns();
      column = summarize_column(metadata.columns[index].header, statistics[index]).value_or(column);
      column.set_name(metadata.columns[index].name);
    }
  }
  reader.close();
  return summary;
}

void merge_parquet_summary(const pb::ParquetSummary& summary, pb::ParquetSummary& total) try {
  if (total.file_name().empty()) {
    total = summary;
    return;
  }
  if (summary.schema_text() != total.schema_text())
    throw InvalidInputError("has not been written from records of the same schema");
  if (summary.columns_size() != total.columns_size())
    throw InvalidInputError("has column_count={} instead of {}", summary.columns_size(), total.columns_size());
  const std::vector<std::optional<std::size_t>> indexes =
      find_columns(list_column_names(summary), list_column_names(total));
  for (int rank = 0; rank < total.columns_size(); ++rank) {
    pb::ParquetSummary::Column& column = *total.mutable_columns(rank);
    const std::optional<std::size_t> index = indexes[rank];
    if (!index) throw InvalidInputError("has no column {:?}", column.name());
    if (!try_widen_column(summary.columns(static_cast<int>(*index)), column))
      throw InvalidInputError("has another type in column {:?}", column.name());
  }
} catch (const InvalidInputError& error) {
  throw InvalidInputError("compared with {}, {} {}; such files need --schema", total.file_name(), summary.file_name(),
                          error.what());
}

pb::Schema derive_parquet_schema(const pb::ParquetSummary& summary) try {
  if (!summary.schema_text().empty()) return parse_schema_file(summary.schema_text(), {.path = "its metadata"});
  pb::Schema schema;
  for (const pb::ParquetSummary::Column& column : summary.columns()) {
    pb::SchemaField& field = *schema.add_fields() = make_inferred_field(pb::SchemaField::text, 1);
    if (column.has_general_field()) field = column.has_field() ? column.field() : column.general_field();
    if (field.length() > kMaxRecordSize - schema.record_size())
      throw InvalidInputError("the longest values of the columns have more than {} bytes together", kMaxRecordSize);
    field.set_name(column.name());
    field.set_offset(schema.record_size());
    schema.set_record_size(field.offset() + field.length());
  }
  add_presence_bytes(schema);
  validate_schema(schema);
  return schema;
} catch (const InvalidInputError& error) {
  throw InvalidInputError("no schema can be derived from {}, so pass --schema: {}", summary.file_name(), error.what());
}

}  // namespace pipesort::record
