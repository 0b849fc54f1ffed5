#pragma once

#include <memory>

#include "record/formats/file_encoding.h"
#include "record/parquet/helper_protocol.h"
#include "record/schema/record_sink.h"
#include "record/schema/schema.h"
#include "util/numeric.h"

namespace pipesort::record {

struct FileSinkOptions {
  FileEncoding encoding;
  // Only for CSV.
  bool is_for_spreadsheet = false;
  // For the format, and as many for the compression.
  std::size_t thread_count = 1;
  // The order of the records, if known. Only Parquet stores it.
  std::vector<SortField> sort_fields;
};

// Returns about the heap memory of such a sink, for records of usual sizes.
std::size_t estimate_sink_memory(const FileSinkOptions& options);

// Returns the sink that turns records of `schema` into the bytes of a user's file. gzip has one member, and zstd one
// frame with a checksum, so that any reader notices a truncation. Parquet compresses its pages instead. Throws
// InvalidInputError if the format cannot be written, or needs fields that the schema lacks.
std::unique_ptr<RecordSink> create_file_sink(const FileSinkOptions& options, const pb::Schema& schema,
                                             ByteSink write_bytes);

// These two give a Parquet sink with other columns. `formatter` starts with that header, and its counts.
parquet_protocol::FileHeader make_parquet_header(const FileSinkOptions& options);
std::unique_ptr<RecordSink> create_parquet_sink(std::unique_ptr<const RowFormatter> formatter, std::size_t record_size,
                                                std::size_t thread_count, ByteSink write_bytes);

using SinkFactory = std::function<std::unique_ptr<RecordSink>(ByteSink write_bytes)>;

// Returns the result of `create_first`, whose bytes go to `second`.
std::unique_ptr<RecordSink> chain_sinks(const SinkFactory& create_first, std::unique_ptr<RecordSink> second);

}  // namespace pipesort::record
