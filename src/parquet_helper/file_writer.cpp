#include "parquet_helper/file_writer.h"

#include <arrow/memory_pool.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/column_writer.h>
#include <parquet/file_writer.h>

#include "parquet_helper/file_description.h"
#include "parquet_helper/heap_pool.h"

namespace pipesort::parquet_helper {
namespace {

// The open pages and the dictionaries of all columns take about this much each.
constexpr std::int64_t kPageBytes = 4 << 20;
constexpr std::int64_t kMinPageBytesPerColumn = 1 << 10;

parquet::schema::NodePtr make_column_node(const std::string& name, const ColumnHeader& column) {
  using parquet::LogicalType;
  using parquet::Type;
  const auto make_node = [&](const std::shared_ptr<const LogicalType>& logical_type, Type::type type) {
    return parquet::schema::PrimitiveNode::Make(
        name, column.max_level != 0 ? parquet::Repetition::OPTIONAL : parquet::Repetition::REQUIRED, logical_type, type,
        type == Type::FIXED_LEN_BYTE_ARRAY ? static_cast<int>(column.value_size) : -1);
  };
  const Type::type integer_type = column.value_size == 4 ? Type::INT32 : Type::INT64;
  switch (column.type) {
    case ColumnType::kSigned:
    case ColumnType::kUnsigned:
      return make_node(LogicalType::Int(8 * static_cast<int>(column.value_size), column.type == ColumnType::kSigned),
                       integer_type);
    case ColumnType::kFloat:
      return make_node(LogicalType::None(), column.value_size == 4 ? Type::FLOAT : Type::DOUBLE);
    case ColumnType::kDecimal:
      return make_node(LogicalType::Decimal(static_cast<int>(column.precision), static_cast<int>(column.scale)),
                       column.value_size == 16 ? Type::FIXED_LEN_BYTE_ARRAY : integer_type);
    case ColumnType::kBytes:
      return make_node(LogicalType::None(),
                       column.storage == Storage::kVariableBytes ? Type::BYTE_ARRAY : Type::FIXED_LEN_BYTE_ARRAY);
    case ColumnType::kString:
      return make_node(LogicalType::String(), Type::BYTE_ARRAY);
    default:
      throw std::runtime_error("column " + name + " has a type that needs a template");
  }
}

std::shared_ptr<parquet::WriterProperties> make_properties(const FileHeader& header, std::FILE* input) {
  std::vector<parquet::SortingColumn> sorting_columns;
  for (std::uint32_t index = 0; index < header.sort_column_count; ++index) {
    const auto column = read_value<SortColumn>(input);
    sorting_columns.push_back({static_cast<int>(column.column_index), column.is_descending != 0, /*nulls_first=*/true});
  }
  const std::int64_t page_bytes = std::max(kPageBytes / header.column_count, kMinPageBytesPerColumn);
  parquet::WriterProperties::Builder builder;
  builder.set_sorting_columns(std::move(sorting_columns))
      ->data_pagesize(page_bytes)
      ->dictionary_pagesize_limit(page_bytes / 4)
      ->enable_page_checksum()
      ->memory_pool(&get_heap_pool())
      ->compression(parquet::Compression::SNAPPY);
  if (header.codec == Codec::kGzip) builder.compression(parquet::Compression::GZIP)->compression_level(1);
  if (header.codec == Codec::kZstd) builder.compression(parquet::Compression::ZSTD)->compression_level(1);
  return builder.build();
}

template <typename Writer>
void write_values(const ColumnView& view, const void* values, parquet::ColumnWriter& writer) {
  static_cast<Writer&>(writer).WriteBatch(static_cast<std::int64_t>(view.row_count), view.levels.data(), nullptr,
                                          static_cast<const typename Writer::T*>(values));
}

void write_column(const ColumnHeader& column, const ColumnView& view, parquet::ColumnWriter& writer) {
  const std::size_t value_count = view.values.size() / column.value_size;
  switch (writer.type()) {
    case parquet::Type::BOOLEAN:
      return write_values<parquet::BoolWriter>(view, view.values.data(), writer);
    case parquet::Type::INT32:
      return write_values<parquet::Int32Writer>(view, view.values.data(), writer);
    case parquet::Type::INT64:
      return write_values<parquet::Int64Writer>(view, view.values.data(), writer);
    case parquet::Type::INT96:
      return write_values<parquet::Int96Writer>(view, view.values.data(), writer);
    case parquet::Type::FLOAT:
      return write_values<parquet::FloatWriter>(view, view.values.data(), writer);
    case parquet::Type::DOUBLE:
      return write_values<parquet::DoubleWriter>(view, view.values.data(), writer);
    case parquet::Type::FIXED_LEN_BYTE_ARRAY: {
      std::vector<parquet::FixedLenByteArray> values(value_count);
      for (std::size_t index = 0; index < values.size(); ++index)
        values[index].ptr = reinterpret_cast<const std::uint8_t*>(&view.values[index * column.value_size]);
      return write_values<parquet::FixedLenByteArrayWriter>(view, values.data(), writer);
    }
    default: {
      thread_local std::vector<parquet::ByteArray> values;
      values.resize(std::max(values.size(), value_count));
      const auto* characters = reinterpret_cast<const std::uint8_t*>(view.characters.data());
      const auto* sizes = reinterpret_cast<const std::uint32_t*>(view.values.data());
      for (parquet::ByteArray& value : std::span(values).first(value_count)) {
        value = {*sizes++, characters};
        characters += value.len;
      }
      return write_values<parquet::ByteArrayWriter>(view, values.data(), writer);
    }
  }
}

void write_batch(std::span<const ColumnHeader> columns, std::size_t row_count, PartReader batch,
                 std::size_t thread_count, parquet::RowGroupWriter& row_group) {
  std::vector<ColumnView> views;
  for (const ColumnHeader& column : columns) views.push_back(batch.take_column(column, row_count));
  process_columns(columns.size(), thread_count, [&](std::size_t index) {
    write_column(columns[index], views[index], *row_group.column(static_cast<int>(index)));
  });
}

}  // namespace

void write_parquet_file(std::FILE* input, const std::shared_ptr<arrow::io::OutputStream>& output) {
  const auto header = read_value<FileHeader>(input);
  check_version(header.version);
  const std::shared_ptr<parquet::FileMetaData> template_file =
      header.template_size > 0 ? parse_footer(read_part(input, header.template_size)) : nullptr;
  const std::string schema_text = read_part(input, header.schema_size);
  std::vector<ColumnHeader> columns;
  parquet::schema::NodeVector nodes;
  while (columns.size() < header.column_count) {
    const ColumnHeader& column = columns.emplace_back(read_value<ColumnHeader>(input));
    const std::string name = read_part(input, column.name_size);
    if (!template_file) nodes.push_back(make_column_node(name, column));
  }
  const std::shared_ptr<parquet::WriterProperties> properties = make_properties(header, input);
  const std::unique_ptr<parquet::ParquetFileWriter> writer = parquet::ParquetFileWriter::Open(
      output,
      std::static_pointer_cast<parquet::schema::GroupNode>(
          template_file ? template_file->schema()->schema_root()
                        : parquet::schema::GroupNode::Make("schema", parquet::Repetition::REQUIRED, nodes)),
      properties,
      template_file ? template_file->key_value_metadata() : arrow::key_value_metadata({kSchemaKey}, {schema_text}));
  // Arrow reads this list when a row group is closed, but has no function that changes it.
  auto& sorting_columns = const_cast<std::vector<parquet::SortingColumn>&>(properties->sorting_columns());
  std::string batch;
  std::string next_batch;
  while (!is_at_end(input)) {
    parquet::RowGroupWriter& row_group = *writer->AppendBufferedRowGroup();
    // With several threads, one batch is encoded while the next is read.
    std::future<void> encoding;
    for (std::uint64_t byte_count = 0; byte_count < header.row_group_bytes && !is_at_end(input);) {
      const auto batch_header = read_value<BatchHeader>(input);
      next_batch.resize(batch_header.byte_count);
      read_exactly(input, next_batch.data(), next_batch.size());
      byte_count += next_batch.size();
      if (encoding.valid()) encoding.get();
      batch.swap(next_batch);
      if (batch_header.sort_column_count < sorting_columns.size())
        sorting_columns.resize(batch_header.sort_column_count);
      encoding = std::async(header.thread_count > 1 ? std::launch::async : std::launch::deferred, write_batch,
                            std::span<const ColumnHeader>(columns), batch_header.row_count, PartReader(batch),
                            header.thread_count, std::ref(row_group));
    }
    if (encoding.valid()) encoding.get();
    row_group.Close();
  }
  writer->Close();
}

}  // namespace pipesort::parquet_helper
