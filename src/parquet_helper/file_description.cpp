#include "parquet_helper/file_description.h"

#include <arrow/util/key_value_metadata.h>
#include <parquet/schema.h>

namespace pipesort::parquet_helper {
namespace {

using parquet::LogicalType;

std::uint32_t get_unit_scale(LogicalType::TimeUnit::unit unit) {
  return unit == LogicalType::TimeUnit::MILLIS ? 3 : unit == LogicalType::TimeUnit::MICROS ? 6 : 9;
}

ColumnHeader describe_physical_type(const parquet::ColumnDescriptor& column) {
  switch (column.physical_type()) {
    case parquet::Type::BOOLEAN:
      return {ColumnType::kBoolean, 1};
    case parquet::Type::INT32:
      return {ColumnType::kSigned, 4};
    case parquet::Type::INT64:
      return {ColumnType::kSigned, 8};
    case parquet::Type::INT96:
      return {.type = ColumnType::kTimestamp, .value_size = sizeof(parquet::Int96), .scale = 9};
    case parquet::Type::FLOAT:
      return {ColumnType::kFloat, 4};
    case parquet::Type::DOUBLE:
      return {ColumnType::kFloat, 8};
    case parquet::Type::BYTE_ARRAY:
      return {ColumnType::kBytes, sizeof(std::uint32_t), Storage::kVariableBytes};
    default:
      if (column.type_length() <= 0) throw std::runtime_error("column " + column.name() + " has no size");
      return {ColumnType::kBytes, static_cast<std::uint32_t>(column.type_length()), Storage::kFixedBytes};
  }
}

// Another program that rewrites the file may copy the metadata, although it changes the columns. It then adds its own.
std::string find_schema_text(const parquet::FileMetaData& metadata) {
  const auto& entries = metadata.key_value_metadata();
  return entries && entries->size() == 1 && entries->key(0) == kSchemaKey ? entries->value(0) : "";
}

ByteRange get_chunk_range(const parquet::ColumnChunkMetaData& chunk, std::uint64_t file_size) {
  std::int64_t offset = chunk.data_page_offset();
  if (chunk.has_dictionary_page() && chunk.dictionary_page_offset() > 0)
    offset = std::min(offset, chunk.dictionary_page_offset());
  const auto begin = static_cast<std::uint64_t>(offset);
  const auto size = static_cast<std::uint64_t>(chunk.total_compressed_size());
  if (!chunk.file_path().empty()) throw std::runtime_error("its columns are in other files");
  if (begin > file_size || size > file_size - begin) throw std::runtime_error("a column chunk lies outside the file");
  return {begin, begin + size};
}

}  // namespace

std::shared_ptr<parquet::FileMetaData> parse_footer(std::string_view footer) {
  auto size = static_cast<std::uint32_t>(footer.size());
  return parquet::FileMetaData::Make(footer.data(), &size);
}

ColumnHeader describe_column(const parquet::ColumnDescriptor& column) {
  ColumnHeader header = describe_physical_type(column);
  header.max_level = column.max_definition_level();
  const LogicalType& type = *column.logical_type();
  if (column.max_repetition_level() > 0) {
    header.type = ColumnType::kRepeated;
  } else if (type.is_string() || type.is_enum() || type.is_JSON()) {
    header.type = ColumnType::kString;
  } else if (type.is_decimal()) {
    header.type = ColumnType::kDecimal;
    header.precision = static_cast<const parquet::DecimalLogicalType&>(type).precision();
    header.scale = static_cast<const parquet::DecimalLogicalType&>(type).scale();
  } else if (type.is_int()) {
    const auto& integer_type = static_cast<const parquet::IntLogicalType&>(type);
    header.type = integer_type.is_signed() ? ColumnType::kSigned : ColumnType::kUnsigned;
    if (std::cmp_less(integer_type.bit_width(), 8 * header.value_size)) header.precision = integer_type.bit_width();
  } else if (type.is_time()) {
    header.type = ColumnType::kTime;
    header.scale = get_unit_scale(static_cast<const parquet::TimeLogicalType&>(type).time_unit());
  } else if (type.is_timestamp()) {
    header.type = ColumnType::kTimestamp;
    const auto& timestamp_type = static_cast<const parquet::TimestampLogicalType&>(type);
    header.scale = get_unit_scale(timestamp_type.time_unit());
    header.is_utc = timestamp_type.is_adjusted_to_utc() ? 1 : 0;
  } else if (type.is_date()) {
    header.type = ColumnType::kDate;
  } else if (type.is_UUID()) {
    header.type = ColumnType::kUuid;
  } else if (type.is_null()) {
    header.type = ColumnType::kNull;
  } else if (!type.is_none()) {
    header.type = ColumnType::kOther;
  }
  return header;
}

std::string describe_file(const parquet::FileMetaData& metadata, std::uint64_t file_size) {
  const std::string schema_text = find_schema_text(metadata);
  std::string body;
  append_value(FileSummary{static_cast<std::uint64_t>(metadata.num_columns()),
                           static_cast<std::uint64_t>(metadata.num_row_groups()), schema_text.size()},
               body);
  append_part(schema_text, body);
  for (int index = 0; index < metadata.num_columns(); ++index) {
    const parquet::ColumnDescriptor& column = *metadata.schema()->Column(index);
    ColumnHeader header = describe_column(column);
    const std::string name = header.type == ColumnType::kRepeated ? metadata.schema()->GetColumnRoot(index)->name()
                                                                  : column.path()->ToDotString();
    header.name_size = name.size();
    append_value(header, body);
    append_part(name, body);
  }
  std::int64_t remaining_count = metadata.num_rows();
  for (int group_index = 0; group_index < metadata.num_row_groups(); ++group_index) {
    const std::unique_ptr<parquet::RowGroupMetaData> group = metadata.RowGroup(group_index);
    if (group->num_rows() < 0 || group->num_rows() > remaining_count)
      throw std::runtime_error("its row groups have more rows than the file");
    remaining_count -= group->num_rows();
    append_value(static_cast<std::uint64_t>(group->num_rows()), body);
    for (int index = 0; index < metadata.num_columns(); ++index)
      append_value(get_chunk_range(*group->ColumnChunk(index), file_size), body);
  }
  if (remaining_count != 0) throw std::runtime_error("its row groups have fewer rows than the file");
  return body;
}

}  // namespace pipesort::parquet_helper
