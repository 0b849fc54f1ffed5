#pragma once

#include <span>

#include "record/formats/file_sink.h"
#include "record/formats/input_source.h"

// What `put` and `sort-file` do with Parquet files that come without a schema. The functions read the inputs once, and
// throw as InputReader does.
namespace pipesort::record {

// Returns the schema that holds all values of `inputs`, or nothing if none of them is Parquet. Throws InvalidInputError
// if only some are.
std::optional<pb::Schema> infer_parquet_schema(std::span<const InputSource> inputs, const std::stop_token& stop);

// Records that hold whole rows with their nulls and types, so that a sort changes only their order.
struct ParquetRowFormat {
  // Nulls come first.
  KeyFieldMessages key;
  std::shared_ptr<const ParquetMapping> mapping;
  // Returns a sink that writes the rows with the columns and the metadata of the first input.
  std::function<std::unique_ptr<RecordSink>(const FileSinkOptions& options, ByteSink write_bytes)> create_sink;
};

// `inputs` are Parquet files with equal columns, and each field of `key` names a column. Returns nothing if pipesort
// has written the first from records, whose schema then applies. Throws RefusedError if a few long values would
// multiply the size.
std::optional<ParquetRowFormat> infer_parquet_row_format(std::span<const InputSource> inputs,
                                                         const KeyFieldMessages& key, const std::stop_token& stop);

}  // namespace pipesort::record
