#include "record/formats/file_sink.h"

#include "record/formats/compressor.h"
#include "util/error.h"

namespace pipesort::record {
namespace {

class CompressedSink final : public RecordSink {
 public:
  CompressedSink(const FileSinkOptions& options, OutputFormat format, const pb::Schema& schema, ByteSink write_bytes)
      : compressor_(create_compressor(options.encoding.compression, options.thread_count, std::move(write_bytes))),
        formatter_(create_record_sink(format, schema, options.thread_count,
                                      std::bind_front(&RecordSink::write, compressor_.get()))) {}

  void write(Bytes records) override { formatter_->write(records); }

  void finish() override {
    formatter_->finish();
    compressor_->finish();
  }

 private:
  const std::unique_ptr<RecordSink> compressor_;
  const std::unique_ptr<RecordSink> formatter_;
};

}  // namespace

std::size_t estimate_sink_memory(const FileSinkOptions& options) {
  constexpr std::size_t kStageBytesPerThread = 4 * kMiB;
  const std::size_t stage_count =
      (options.encoding.format == pb::records ? 0 : 1) + (options.encoding.compression == pb::uncompressed ? 0 : 1);
  return stage_count * (options.thread_count + 1) * kStageBytesPerThread;
}

std::unique_ptr<RecordSink> create_file_sink(const FileSinkOptions& options, const pb::Schema& schema,
                                             ByteSink write_bytes) {
  if (options.encoding.format == pb::parquet) {
    throw InvalidInputError("the format parquet cannot be written; use csv or records");
  }
  OutputFormat format = OutputFormat::kRecords;
  if (options.encoding.format == pb::csv)
    format = options.is_for_spreadsheet ? OutputFormat::kSpreadsheetCsv : OutputFormat::kCsv;
  if (options.encoding.compression == pb::uncompressed)
    return create_record_sink(format, schema, options.thread_count, std::move(write_bytes));
  return std::make_unique<CompressedSink>(options, format, schema, std::move(write_bytes));
}

}  // namespace pipesort::record
