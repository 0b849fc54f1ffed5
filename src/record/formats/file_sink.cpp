#include "record/formats/file_sink.h"

#include "record/formats/compressor.h"
#include "record/parquet/column_formatter.h"
#include "record/parquet/helper_process.h"

namespace pipesort::record {
namespace {

class ChainedSink final : public RecordSink {
 public:
  ChainedSink(const SinkFactory& create_first, std::unique_ptr<RecordSink> second)
      : second_(std::move(second)), first_(create_first(std::bind_front(&RecordSink::write, second_.get()))) {}

  void write(Bytes records) override { first_->write(records); }

  void finish() override {
    first_->finish();
    second_->finish();
  }

 private:
  const std::unique_ptr<RecordSink> second_;
  const std::unique_ptr<RecordSink> first_;
};

constexpr std::size_t kRowGroupBytes = 16 * kMiB;
// The helper's libraries, a row group that does not compress, and the open pages.
constexpr std::size_t kParquetHelperBytes = 32 * kMiB + kRowGroupBytes;

}  // namespace

parquet_protocol::FileHeader make_parquet_header(const FileSinkOptions& options) {
  parquet_protocol::FileHeader header{.thread_count = static_cast<std::uint32_t>(options.thread_count),
                                      .row_group_bytes = kRowGroupBytes};
  if (options.encoding.compression == pb::gzip) header.codec = parquet_protocol::Codec::kGzip;
  if (options.encoding.compression == pb::zstd) header.codec = parquet_protocol::Codec::kZstd;
  return header;
}

std::unique_ptr<RecordSink> create_parquet_sink(std::unique_ptr<const RowFormatter> formatter, std::size_t record_size,
                                                std::size_t thread_count, ByteSink write_bytes) {
  const auto create_formatter = [&](ByteSink write_columns) {
    return create_formatting_sink(std::move(formatter), record_size, thread_count, std::move(write_columns));
  };
  return chain_sinks(create_formatter, create_process_sink(find_parquet_helper(), "write", std::move(write_bytes)));
}

std::size_t estimate_sink_memory(const FileSinkOptions& options) {
  constexpr std::size_t kStageBytesPerThread = 4 * kMiB;
  const std::size_t stage_count =
      (options.encoding.format == pb::records ? 0 : 1) + (options.encoding.compression == pb::uncompressed ? 0 : 1);
  return stage_count * (options.thread_count + 1) * kStageBytesPerThread +
         (options.encoding.format == pb::parquet ? kParquetHelperBytes : 0);
}

std::unique_ptr<RecordSink> create_file_sink(const FileSinkOptions& options, const pb::Schema& schema,
                                             ByteSink write_bytes) {
  if (options.encoding.format == pb::parquet) {
    require_fields(schema, "Parquet");
    return create_parquet_sink(
        std::make_unique<ColumnFormatter>(schema, options.sort_fields, make_parquet_header(options)),
        schema.record_size(), options.thread_count, std::move(write_bytes));
  }
  OutputFormat format = OutputFormat::kRecords;
  if (options.encoding.format == pb::csv)
    format = options.is_for_spreadsheet ? OutputFormat::kSpreadsheetCsv : OutputFormat::kCsv;
  const auto create_formatter = std::bind_front(create_record_sink, format, std::cref(schema), options.thread_count);
  if (options.encoding.compression == pb::uncompressed) return create_formatter(std::move(write_bytes));
  return chain_sinks(create_formatter,
                     create_compressor(options.encoding.compression, options.thread_count, std::move(write_bytes)));
}

std::unique_ptr<RecordSink> chain_sinks(const SinkFactory& create_first, std::unique_ptr<RecordSink> second) {
  return std::make_unique<ChainedSink>(create_first, std::move(second));
}

}  // namespace pipesort::record
