#include "record/schema/record_sink.h"

#include <deque>
#include <future>
#include <utility>

#include "record/schema/csv_formatter.h"
#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kCsvBatchBytes = kMiB;

class PlainRecordSink final : public RecordSink {
 public:
  explicit PlainRecordSink(ByteSink write_bytes) : write_bytes_(std::move(write_bytes)) {}

  void write(Bytes records) override { write_bytes_(records); }
  void finish() override {}

 private:
  const ByteSink write_bytes_;
};

// Formats batches in parallel, and writes their rows in order.
class CsvSink final : public RecordSink {
 public:
  CsvSink(const pb::Schema& schema, bool is_for_spreadsheet, std::size_t thread_count, ByteSink write_bytes)
      : formatter_(schema, is_for_spreadsheet),
        record_size_(schema.record_size()),
        thread_count_(thread_count),
        write_bytes_(std::move(write_bytes)),
        header_(formatter_.format_header()) {}

  void write(Bytes records) override {
    const std::size_t batch_bytes = round_up(kCsvBatchBytes, record_size_);
    while (!records.empty()) {
      const Bytes part = records.first(std::min(records.size(), batch_bytes - batch_.size()));
      batch_.reserve(batch_bytes);
      batch_.insert(batch_.end(), part.begin(), part.end());
      records = records.subspan(part.size());
      if (batch_.size() == batch_bytes) start_batch(thread_count_ > 1 ? std::launch::async : std::launch::deferred);
      if (rows_.size() >= thread_count_) write_first_rows();
    }
  }

  void finish() override {
    start_batch(std::launch::deferred);
    while (!rows_.empty()) write_first_rows();
  }

 private:
  void start_batch(std::launch policy) {
    const std::uint64_t first_ordinal = std::exchange(record_count_, record_count_ + batch_.size() / record_size_);
    rows_.push_back(std::async(policy, [this, first_ordinal, batch = std::exchange(batch_, {})] {
      return formatter_.format_rows(batch, first_ordinal);
    }));
  }

  void write_first_rows() {
    const std::string rows = std::exchange(header_, {}) + rows_.front().get();
    rows_.pop_front();
    write_bytes_(std::as_bytes(std::span(rows)));
  }

  const CsvFormatter formatter_;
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

std::unique_ptr<RecordSink> create_record_sink(OutputFormat format, const pb::Schema& schema, std::size_t thread_count,
                                               ByteSink write_bytes) {
  if (format == OutputFormat::kRecords) return std::make_unique<PlainRecordSink>(std::move(write_bytes));
  if (schema.fields().empty()) {
    throw InvalidInputError(
        "CSV needs fields, but the records have no schema; pass --schema or --fields, or --format records for their "
        "bytes");
  }
  return std::make_unique<CsvSink>(schema, format == OutputFormat::kSpreadsheetCsv, thread_count,
                                   std::move(write_bytes));
}

}  // namespace pipesort::record
