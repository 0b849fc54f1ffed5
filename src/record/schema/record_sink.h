#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "proto/schema.pb.h"
#include "util/buffer.h"

namespace pipesort::record {

enum class OutputFormat : std::uint8_t {
  kRecords,
  kCsv,
  // CSV whose values a spreadsheet keeps unchanged.
  kSpreadsheetCsv,
};

// Receives the records of one output in order. One call runs at a time, and none follows an exception.
class RecordSink {
 public:
  virtual ~RecordSink() = default;

  // `records` are whole. Both functions throw InvalidKeyError, whose ordinal is an index in the records that the sink
  // has received, and the errors of the destination.
  virtual void write(Bytes records) = 0;
  // Passes on whatever is still buffered.
  virtual void finish() = 0;
};

// Receives the bytes of an output in order, during the calls of its sink and on their thread.
using ByteSink = std::function<void(Bytes bytes)>;

// Converts batches of records, each by itself. Its functions are thread-safe.
class RowFormatter {
 public:
  virtual ~RowFormatter() = default;

  // Returns what precedes the first batch.
  virtual std::string format_header() const = 0;
  // Throws InvalidKeyError for a value that is invalid, but not blank. The first record has `first_ordinal`.
  virtual std::string format_rows(Bytes records, std::uint64_t first_ordinal) const = 0;
};

// Returns a sink that formats batches on up to `thread_count` threads, and writes their rows in order.
std::unique_ptr<RecordSink> create_formatting_sink(std::unique_ptr<const RowFormatter> formatter,
                                                   std::size_t record_size, std::size_t thread_count,
                                                   ByteSink write_bytes);

// Throws InvalidInputError unless `schema` has fields, which the format named `format_name` needs.
void require_fields(const pb::Schema& schema, std::string_view format_name);

// Returns a sink that writes records of `schema` in `format`, formatting on up to `thread_count` threads. Throws
// InvalidInputError if the format needs fields, and the schema has none.
std::unique_ptr<RecordSink> create_record_sink(OutputFormat format, const pb::Schema& schema, std::size_t thread_count,
                                               ByteSink write_bytes);

}  // namespace pipesort::record
