#include "parquet_helper/file_writer.h"

#include <arrow/memory_pool.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/file_writer.h>
#include <parquet/page_index.h>

#include "parquet_helper/chunk_writer.h"
#include "parquet_helper/file_description.h"
#include "parquet_helper/heap_pool.h"
#include "parquet_helper/value_encoding.h"

namespace pipesort::parquet_helper {
namespace {

constexpr std::string_view kFileMagic = "PAR1";
// A column whose dictionary was useless tries again in each row group whose index is a multiple of this.
constexpr std::size_t kDictionaryRetryInterval = 8;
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
      ->compression(parquet::Compression::SNAPPY)
      ->codec_options(std::make_shared<parquet::CodecOptions>());
  if (header.codec == Codec::kGzip) builder.compression(parquet::Compression::GZIP)->compression_level(1);
  if (header.codec == Codec::kZstd) builder.compression(parquet::Compression::ZSTD)->compression_level(1);
  return builder.build();
}

// Writes the row groups, the page index and the footer. Not thread-safe.
class ParquetOutput {
 public:
  ParquetOutput(std::vector<ColumnHeader> columns, const parquet::schema::NodePtr& schema,
                std::shared_ptr<parquet::WriterProperties> properties, std::size_t thread_count,
                std::shared_ptr<arrow::io::OutputStream> output)
      : columns_(std::move(columns)),
        properties_(std::move(properties)),
        thread_count_(thread_count),
        output_(std::move(output)),
        uses_dictionary_(columns_.size(), true) {
    schema_.Init(schema);
    metadata_ = parquet::FileMetaDataBuilder::Make(&schema_, properties_);
    page_index_ = parquet::PageIndexBuilder::Make(&schema_);
    PARQUET_THROW_NOT_OK(output_->Write(kFileMagic));
  }

  void add_batch(const BatchHeader& header, PartReader batch) {
    // Arrow reads this list when a row group is finished, but has no function that changes it.
    auto& sorting_columns = const_cast<std::vector<parquet::SortingColumn>&>(properties_->sorting_columns());
    if (header.sort_column_count < sorting_columns.size()) sorting_columns.resize(header.sort_column_count);
    std::vector<ColumnView> views;
    for (const ColumnHeader& column : columns_) views.push_back(batch.take_column(column, header.row_count));
    for (std::size_t index = chunks_.size(); index < columns_.size(); ++index) {
      chunks_.push_back(ChunkWriter::create(columns_[index], *schema_.Column(static_cast<int>(index)), *properties_,
                                            uses_dictionary_[index]));
    }
    process_columns(columns_.size(), thread_count_, [&](std::size_t index) { chunks_[index]->add_rows(views[index]); });
    row_count_ += header.row_count;
  }

  void finish_row_group() {
    process_columns(chunks_.size(), thread_count_, [&](std::size_t index) { chunks_[index]->finish_page(); });
    parquet::RowGroupMetaDataBuilder& row_group = *metadata_->AppendRowGroup();
    page_index_->AppendRowGroup();
    const parquet::ColumnProperties& defaults = properties_->default_column_properties();
    const bool retries_dictionaries = ++row_group_count_ % kDictionaryRetryInterval == 0;
    std::int64_t size = 0;
    for (int index = 0; index < std::ssize(chunks_); ++index) {
      parquet::ColumnChunkMetaDataBuilder& chunk = *row_group.NextColumnChunk();
      const std::unique_ptr<parquet::PageWriter> writer = parquet::PageWriter::Open(
          output_, defaults.compression(), &chunk, /*row_group_ordinal=*/-1, /*column_chunk_ordinal=*/-1,
          &get_heap_pool(), /*buffered_row_group=*/false, /*header_encryptor=*/nullptr, /*data_encryptor=*/nullptr,
          /*page_write_checksum_enabled=*/true, page_index_->GetColumnIndexBuilder(index),
          page_index_->GetOffsetIndexBuilder(index), *defaults.codec_options());
      uses_dictionary_[index] = retries_dictionaries || chunks_[index]->has_useful_dictionary();
      size += chunks_[index]->write_pages(*writer, chunk);
    }
    row_group.set_num_rows(std::exchange(row_count_, 0));
    row_group.Finish(size);
    chunks_.clear();
  }

  void finish_file(const std::shared_ptr<const arrow::KeyValueMetadata>& key_values) {
    page_index_->Finish();
    const parquet::PageIndexBuilder::WriteResult indexes = page_index_->WriteTo(output_.get());
    metadata_->SetIndexLocations(parquet::IndexKind::kColumnIndex, indexes.column_index_locations);
    metadata_->SetIndexLocations(parquet::IndexKind::kOffsetIndex, indexes.offset_index_locations);
    parquet::WriteFileMetaData(*metadata_->Finish(key_values), output_.get());
  }

 private:
  const std::vector<ColumnHeader> columns_;
  const std::shared_ptr<parquet::WriterProperties> properties_;
  const std::size_t thread_count_;
  const std::shared_ptr<arrow::io::OutputStream> output_;
  // For each column, in the next row group.
  std::vector<bool> uses_dictionary_;
  std::size_t row_group_count_ = 0;
  parquet::SchemaDescriptor schema_;
  std::unique_ptr<parquet::FileMetaDataBuilder> metadata_;
  std::unique_ptr<parquet::PageIndexBuilder> page_index_;
  // Of the open row group.
  std::vector<std::unique_ptr<ChunkWriter>> chunks_;
  std::int64_t row_count_ = 0;
};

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
  ParquetOutput writer(std::move(columns),
                       template_file ? template_file->schema()->schema_root()
                                     : parquet::schema::GroupNode::Make("schema", parquet::Repetition::REQUIRED, nodes),
                       make_properties(header, input), header.thread_count, output);
  std::string batch;
  std::string next_batch;
  while (!is_at_end(input)) {
    // With several threads, one batch is encoded while the next is read.
    std::future<void> encoding;
    for (std::uint64_t byte_count = 0; byte_count < header.row_group_bytes && !is_at_end(input);) {
      const auto batch_header = read_value<BatchHeader>(input);
      next_batch.resize(batch_header.byte_count + kValueOverreadBytes);
      read_exactly(input, next_batch.data(), batch_header.byte_count);
      byte_count += batch_header.byte_count;
      if (encoding.valid()) encoding.get();
      batch.swap(next_batch);
      encoding = std::async(header.thread_count > 1 ? std::launch::async : std::launch::deferred,
                            &ParquetOutput::add_batch, &writer, batch_header, PartReader(batch));
    }
    encoding.get();
    writer.finish_row_group();
  }
  writer.finish_file(template_file ? template_file->key_value_metadata()
                                   : arrow::key_value_metadata({kSchemaKey}, {schema_text}));
}

}  // namespace pipesort::parquet_helper
