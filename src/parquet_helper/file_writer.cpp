#include "parquet_helper/file_writer.h"

#include <arrow/memory_pool.h>
#include <parquet/column_writer.h>
#include <parquet/file_writer.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <span>

#include "record/parquet/helper_protocol.h"

namespace pipesort::parquet_helper {
namespace {

using namespace record::parquet_protocol;

// The open pages and the dictionaries of all columns take about this much each.
constexpr std::int64_t kPageBytes = 4 << 20;
constexpr std::int64_t kMinPageBytesPerColumn = 1 << 10;

std::size_t pad_size(std::size_t size) { return (size + kPartAlignment - 1) / kPartAlignment * kPartAlignment; }

void read_exactly(std::FILE* input, void* destination, std::size_t size) {
  if (std::fread(destination, 1, size, input) != size) throw std::runtime_error("the input is truncated");
}

template <typename Value>
Value read_value(std::FILE* input) {
  Value value;
  read_exactly(input, &value, sizeof value);
  return value;
}

parquet::schema::NodePtr make_column_node(const std::string& name, const ColumnHeader& column) {
  using parquet::LogicalType;
  using parquet::Type;
  const auto make_node = [&](const std::shared_ptr<const LogicalType>& logical_type, Type::type type) {
    return parquet::schema::PrimitiveNode::Make(
        name, column.is_nullable != 0 ? parquet::Repetition::OPTIONAL : parquet::Repetition::REQUIRED, logical_type,
        type, type == Type::FIXED_LEN_BYTE_ARRAY ? static_cast<int>(column.value_size) : -1);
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
      return make_node(LogicalType::None(), Type::FIXED_LEN_BYTE_ARRAY);
    case ColumnType::kString:
      return make_node(LogicalType::String(), Type::BYTE_ARRAY);
  }
  throw std::runtime_error("column " + name + " has an unknown type");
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
      ->memory_pool(arrow::system_memory_pool())
      ->compression(parquet::Compression::SNAPPY);
  if (header.codec == Codec::kGzip) builder.compression(parquet::Compression::GZIP)->compression_level(1);
  if (header.codec == Codec::kZstd) builder.compression(parquet::Compression::ZSTD)->compression_level(1);
  return builder.build();
}

// The parts of one column of a batch.
struct ColumnView {
  std::int64_t row_count = 0;
  std::size_t value_count = 0;
  // Null unless the column is nullable.
  const std::int16_t* levels = nullptr;
  const std::uint8_t* values = nullptr;
  const std::uint8_t* characters = nullptr;
};

template <typename Writer>
void write_values(const ColumnView& view, const void* values, parquet::ColumnWriter& writer) {
  static_cast<Writer&>(writer).WriteBatch(view.row_count, view.levels, nullptr,
                                          static_cast<const typename Writer::T*>(values));
}

void write_column(const ColumnHeader& column, const ColumnView& view, parquet::ColumnWriter& writer) {
  switch (writer.type()) {
    case parquet::Type::INT32:
      return write_values<parquet::Int32Writer>(view, view.values, writer);
    case parquet::Type::INT64:
      return write_values<parquet::Int64Writer>(view, view.values, writer);
    case parquet::Type::FLOAT:
      return write_values<parquet::FloatWriter>(view, view.values, writer);
    case parquet::Type::DOUBLE:
      return write_values<parquet::DoubleWriter>(view, view.values, writer);
    case parquet::Type::FIXED_LEN_BYTE_ARRAY: {
      std::vector<parquet::FixedLenByteArray> values(view.value_count);
      for (std::size_t index = 0; index < values.size(); ++index)
        values[index].ptr = view.values + index * column.value_size;
      return write_values<parquet::FixedLenByteArrayWriter>(view, values.data(), writer);
    }
    default: {
      std::vector<parquet::ByteArray> values;
      values.reserve(view.value_count);
      const std::uint8_t* characters = view.characters;
      for (const std::uint32_t size : std::span(reinterpret_cast<const std::uint32_t*>(view.values), view.value_count))
        values.emplace_back(size, std::exchange(characters, characters + size));
      return write_values<parquet::ByteArrayWriter>(view, values.data(), writer);
    }
  }
}

std::vector<ColumnView> split_batch(std::span<const ColumnHeader> columns, std::uint32_t row_count,
                                    std::span<const std::uint8_t> batch) {
  const auto take_part = [&](std::size_t size) {
    if (pad_size(size) > batch.size()) throw std::runtime_error("a column exceeds its batch");
    return std::exchange(batch, batch.subspan(pad_size(size))).data();
  };
  std::vector<ColumnView> views;
  for (const ColumnHeader& column : columns) {
    const ColumnData data = *reinterpret_cast<const ColumnData*>(take_part(sizeof(ColumnData)));
    ColumnView& view = views.emplace_back(ColumnView{.row_count = row_count, .value_count = data.value_count});
    if (column.is_nullable != 0)
      view.levels = reinterpret_cast<const std::int16_t*>(take_part(row_count * sizeof(std::int16_t)));
    view.values = take_part(data.value_count * column.value_size);
    view.characters = take_part(data.character_count);
  }
  return views;
}

// The columns of a buffered row group are independent, so threads take them in turn.
void write_batch(std::span<const ColumnHeader> columns, std::span<const ColumnView> views, std::size_t thread_count,
                 parquet::RowGroupWriter& row_group) {
  std::atomic<std::size_t> next_index = 0;
  const auto write_columns = [&] {
    for (std::size_t index = next_index++; index < columns.size(); index = next_index++)
      write_column(columns[index], views[index], *row_group.column(static_cast<int>(index)));
  };
  std::vector<std::future<void>> threads;
  while (threads.size() + 1 < std::min(thread_count, columns.size()))
    threads.push_back(std::async(std::launch::async, write_columns));
  write_columns();
  for (std::future<void>& thread : threads) thread.get();
}

bool is_at_end(std::FILE* input) { return std::ungetc(std::getc(input), input) == EOF && std::feof(input) != 0; }

}  // namespace

void write_parquet_file(std::FILE* input, const std::shared_ptr<arrow::io::OutputStream>& output) {
  const auto header = read_value<FileHeader>(input);
  if (header.version != kVersion) {
    throw std::runtime_error("pipesort has protocol_version=" + std::to_string(header.version) + ", expected " +
                             std::to_string(kVersion) + "; install both programs of one release");
  }
  std::vector<ColumnHeader> columns;
  parquet::schema::NodeVector nodes;
  while (columns.size() < header.column_count) {
    const ColumnHeader& column = columns.emplace_back(read_value<ColumnHeader>(input));
    std::string name(pad_size(column.name_size), '\0');
    read_exactly(input, name.data(), name.size());
    nodes.push_back(make_column_node(name.substr(0, column.name_size), column));
  }
  const std::shared_ptr<parquet::WriterProperties> properties = make_properties(header, input);
  const std::unique_ptr<parquet::ParquetFileWriter> writer = parquet::ParquetFileWriter::Open(
      output,
      std::static_pointer_cast<parquet::schema::GroupNode>(
          parquet::schema::GroupNode::Make("schema", parquet::Repetition::REQUIRED, nodes)),
      properties);
  // Arrow reads this list when a row group is closed, but has no function that changes it.
  auto& sorting_columns = const_cast<std::vector<parquet::SortingColumn>&>(properties->sorting_columns());
  std::vector<std::uint8_t> batch;
  while (!is_at_end(input)) {
    parquet::RowGroupWriter& row_group = *writer->AppendBufferedRowGroup();
    for (std::uint64_t byte_count = 0; byte_count < header.row_group_bytes && !is_at_end(input);
         byte_count += batch.size()) {
      const auto batch_header = read_value<BatchHeader>(input);
      batch.resize(batch_header.byte_count);
      read_exactly(input, batch.data(), batch.size());
      if (batch_header.sort_column_count < sorting_columns.size())
        sorting_columns.resize(batch_header.sort_column_count);
      write_batch(columns, split_batch(columns, batch_header.row_count, batch), header.thread_count, row_group);
    }
    row_group.Close();
  }
  writer->Close();
}

}  // namespace pipesort::parquet_helper
