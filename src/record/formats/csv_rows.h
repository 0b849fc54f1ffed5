#pragma once

#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "record/formats/file_sink.h"
#include "record/formats/input_source.h"
#include "record/key_field.h"

namespace pipesort::record {

// Records that hold whole rows of CSV files without a schema, so that a sort changes only their order. Each has the key
// columns, and then the row as it is written.
struct CsvRowFormat {
  // Numbers sort by their value and before text, unless one in their column has a leading zero.
  KeyFieldMessages key;
  // The key columns that have both.
  std::vector<std::string> mixed_columns;
  std::shared_ptr<const CsvMapping> mapping;
  // Returns a sink that writes the header of the first file, and then the rows, with the line break of that header.
  SinkFactory create_sink;
};

// Reads `inputs` once, to find the sizes and types. They must be regular files of CSV with equal headers, and each
// field of `key` must name a column. Throws as InputReader does, and RefusedError if a few long rows would multiply the
// size.
CsvRowFormat infer_csv_row_format(std::vector<InputSource> inputs, const KeyFieldMessages& key,
                                  const std::stop_token& stop);

}  // namespace pipesort::record
