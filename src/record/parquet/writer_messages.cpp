#include "record/parquet/writer_messages.h"

namespace pipesort::record {

std::string format_parquet_header(parquet_protocol::FileHeader header, const ParquetOrigin& origin,
                                  std::span<const ParquetColumn> columns,
                                  std::span<const parquet_protocol::SortColumn> sort_columns) {
  header.column_count = columns.size();
  header.sort_column_count = sort_columns.size();
  header.template_size = origin.template_footer.size();
  header.schema_size = origin.schema_text.size();
  std::string bytes;
  parquet_protocol::append_value(header, bytes);
  parquet_protocol::append_part(origin.template_footer, bytes);
  parquet_protocol::append_part(origin.schema_text, bytes);
  for (ParquetColumn column : columns) {
    column.header.name_size = column.name.size();
    parquet_protocol::append_value(column.header, bytes);
    parquet_protocol::append_part(column.name, bytes);
  }
  for (const parquet_protocol::SortColumn& column : sort_columns) parquet_protocol::append_value(column, bytes);
  return bytes;
}

ParquetBatchBuilder::ParquetBatchBuilder(std::size_t row_count, std::size_t record_bytes)
    : row_count_(row_count), bytes_(sizeof(parquet_protocol::BatchHeader), '\0') {
  bytes_.reserve(2 * record_bytes);
}

void ParquetBatchBuilder::add_column(const parquet_protocol::ColumnHeader& column, const ColumnParts& parts) {
  parquet_protocol::append_column(column, {row_count_, parts.levels, parts.values, parts.characters}, bytes_);
}

std::string ParquetBatchBuilder::finish(std::size_t sort_column_count) {
  if (row_count_ == 0) return {};
  const parquet_protocol::BatchHeader header{bytes_.size() - sizeof header, static_cast<std::uint32_t>(row_count_),
                                             static_cast<std::uint32_t>(sort_column_count)};
  std::memcpy(bytes_.data(), &header, sizeof header);
  return std::move(bytes_);
}

}  // namespace pipesort::record
