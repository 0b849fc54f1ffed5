#include "record/formats/parquet_source.h"

#include <deque>
#include <future>

#include "record/input_validation.h"
#include "record/schema/schema.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kBatchRecordBytes = kMiB;

// Converts the batches of the helper on several threads.
class ParquetSource final : public ByteSource {
 public:
  ParquetSource(ParquetSourceOptions options, std::unique_ptr<RandomAccessFile> file, ParquetReader& reader)
      : options_(std::move(options)), file_(std::move(file)), reader_(reader) {}
  ~ParquetSource() override { reader_.close(); }

  std::size_t read(MutableBytes destination, const std::stop_token& stop) override {
    if (!converter_.convert_batch) open_file(stop);
    std::size_t filled_size = unread_records_.read(destination, stop);
    while (filled_size < destination.size() && try_take_records(stop))
      filled_size += unread_records_.read(destination.subspan(filled_size), stop);
    return filled_size;
  }

 private:
  void open_file(const std::stop_token& stop) {
    const ParquetMetadata& metadata = reader_.open(options_.name, *file_, stop);
    columns_ = metadata.columns;
    try {
      converter_ = options_.mapping->create_converter(metadata);
    } catch (const InvalidInputError& error) {
      throw InvalidRecordError("{} {}", options_.name, error.what());
    }
    reader_.select(converter_.columns, options_.row_groups, kBatchRecordBytes / options_.mapping->record_size);
  }

  // Returns `records` with those of `batch`. Thread-safe.
  std::vector<char> convert_batch(const ColumnBatch& batch, std::vector<char> records) const try {
    records.resize(batch.row_count * options_.mapping->record_size);
    converter_.convert_batch(batch, records.data());
    return records;
  } catch (const ParquetValueError& error) {
    throw InvalidRecordError("{}: row {}, column {} ({:?}) {}", options_.name,
                             batch.first_row + error.get_row_index() + 1, error.get_column_index() + 1,
                             columns_[error.get_column_index()].name.substr(0, kMaxFieldNameSize), error.what());
  }

  // Makes unread_records_ refer to the next records. Returns false at the end.
  bool try_take_records(const std::stop_token& stop) {
    while (conversions_.size() < options_.thread_count) {
      std::optional<ColumnBatch> batch = reader_.read_batch(stop);
      if (!batch) break;
      conversions_.push_back(std::async(options_.thread_count > 1 ? std::launch::async : std::launch::deferred,
                                        &ParquetSource::convert_batch, this, *std::move(batch),
                                        std::exchange(records_, {})));
    }
    if (conversions_.empty()) return false;
    records_ = conversions_.front().get();
    conversions_.pop_front();
    unread_records_ = MemorySource(std::as_bytes(std::span(records_)));
    return true;
  }

  const ParquetSourceOptions options_;
  const std::unique_ptr<RandomAccessFile> file_;
  ParquetReader& reader_;
  std::vector<ParquetColumn> columns_;
  ParquetConverter converter_;
  std::vector<char> records_;
  MemorySource unread_records_{{}};
  // Their destructors wait for the threads, which use the members above.
  std::deque<std::future<std::vector<char>>> conversions_;
};

}  // namespace

std::unique_ptr<ByteSource> create_parquet_source(ParquetSourceOptions options, std::unique_ptr<RandomAccessFile> file,
                                                  ParquetReader& reader) {
  return std::make_unique<ParquetSource>(std::move(options), std::move(file), reader);
}

std::size_t get_parquet_source_memory(std::size_t record_size, std::size_t thread_count) {
  return get_parquet_reader_memory() +
         thread_count * (std::max(kMaxColumnBatchBytes, 3 * record_size) + std::max(kBatchRecordBytes, record_size));
}

}  // namespace pipesort::record
