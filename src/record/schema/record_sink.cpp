#include "record/schema/record_sink.h"

#include <deque>
#include <future>
#include <utility>

#include "record/schema/csv_formatter.h"
#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kParallelBatchBytes = kMiB;
// Such a batch stays in the cache, and its buffers cause no page faults.
constexpr std::size_t kSerialBatchBytes = 128 * kKiB;

class PlainRecordSink final : public RecordSink {
 public:
  explicit PlainRecordSink(ByteSink write_bytes) : write_bytes_(std::move(write_bytes)) {}

  void write(Bytes records) override { write_bytes_(records); }
  void finish() override {}

 private:
  const ByteSink write_bytes_;
};

class FormattingSink final : public RecordSink {
 public:
  FormattingSink(std::unique_ptr<const RowFormatter> formatter, std::size_t record_size, std::size_t thread_count,
                 ByteSink write_bytes)
      : formatter_(std::move(formatter)),
        record_size_(record_size),
        thread_count_(thread_count),
        write_bytes_(std::move(write_bytes)),
        header_(formatter_->format_header()) {}

  void write(Bytes records) override {
    const std::size_t batch_bytes = round_up(thread_count_ > 1 ? kParallelBatchBytes : kSerialBatchBytes, record_size_);
    while (!records.empty()) {
      const Bytes part = records.first(std::min(records.size(), batch_bytes - batch_.size()));
      records = records.subspan(part.size());
      if (thread_count_ == 1 && part.size() == batch_bytes) {
        write_rows(formatter_->format_rows(part, take_ordinals(part)));
        continue;
      }
      batch_.reserve(batch_bytes);
      batch_.insert(batch_.end(), part.begin(), part.end());
      if (batch_.size() == batch_bytes) start_batch(thread_count_ > 1 ? std::launch::async : std::launch::deferred);
      if (rows_.size() >= thread_count_) write_first_rows();
    }
  }

  void finish() override {
    start_batch(std::launch::deferred);
    while (!rows_.empty()) write_first_rows();
  }

 private:
  // Returns the ordinal of the first of the next `records`.
  std::uint64_t take_ordinals(Bytes records) {
    return std::exchange(record_count_, record_count_ + records.size() / record_size_);
  }

  void start_batch(std::launch policy) {
    const std::uint64_t first_ordinal = take_ordinals(batch_);
    rows_.push_back(std::async(policy, [this, first_ordinal, batch = std::exchange(batch_, {})] {
      return formatter_->format_rows(batch, first_ordinal);
    }));
  }

  void write_first_rows() {
    std::string rows = rows_.front().get();
    rows_.pop_front();
    write_rows(std::move(rows));
  }

  void write_rows(std::string rows) {
    rows.insert(0, std::exchange(header_, {}));
    write_bytes_(std::as_bytes(std::span(rows)));
  }

  const std::unique_ptr<const RowFormatter> formatter_;
  const std::size_t record_size_;
  const std::size_t thread_count_;
  const ByteSink write_bytes_;
  // Empty once it has been written.
  std::string header_;
  std::vector<std::byte> batch_;
  std::uint64_t record_count_ = 0;
  // Their destructors wait for the threads, which use formatter_.
  std::deque<std::future<std::string>> rows_;
};

}  // namespace

std::unique_ptr<RecordSink> create_formatting_sink(std::unique_ptr<const RowFormatter> formatter,
                                                   std::size_t record_size, std::size_t thread_count,
                                                   ByteSink write_bytes) {
  return std::make_unique<FormattingSink>(std::move(formatter), record_size, thread_count, std::move(write_bytes));
}

void require_fields(const pb::Schema& schema, std::string_view format_name) {
  if (!schema.fields().empty()) return;
  throw InvalidInputError(
      "{} needs fields, but the records have no schema; pass --schema or --fields, or --format records for their bytes",
      format_name);
}

std::unique_ptr<RecordSink> create_record_sink(OutputFormat format, const pb::Schema& schema, std::size_t thread_count,
                                               ByteSink write_bytes) {
  if (format == OutputFormat::kRecords) return std::make_unique<PlainRecordSink>(std::move(write_bytes));
  require_fields(schema, "CSV");
  return create_formatting_sink(std::make_unique<CsvFormatter>(schema, format == OutputFormat::kSpreadsheetCsv),
                                schema.record_size(), thread_count, std::move(write_bytes));
}

}  // namespace pipesort::record
