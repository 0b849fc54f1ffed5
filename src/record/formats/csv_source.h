#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "record/formats/byte_source.h"
#include "record/formats/csv_parser.h"

namespace pipesort::record {

struct CsvHeader {
  CsvDialect dialect;
  // Without outer blanks.
  std::vector<std::string> names;
  // The file up to its first row of values.
  std::string text;
};

// Writes the record of a row that has a cell for each column. `is_ascii` is true only if all of its characters are.
// Throws CsvCellError. Thread-safe.
using CsvRowEncoder = std::function<void(const CsvRow& row, bool is_ascii, std::byte* record)>;

// How rows become records. Immutable.
struct CsvMapping {
  std::size_t record_size = 0;
  // The separator is the comma, semicolon, tab or bar with which the header has the most of these names.
  std::vector<std::string> column_names;
  // Throws InvalidInputError, whose message continues a sentence about the header, if the columns do not fit.
  std::function<CsvRowEncoder(const CsvHeader& header)> create_encoder;
};

// Returns the size of the longest row that can be read.
std::size_t get_max_csv_row_size(std::size_t record_size);

// Returns the most heap memory that a CSV source takes.
std::size_t get_csv_source_memory(std::size_t record_size, std::size_t thread_count);

struct CsvSourceOptions {
  // Error messages begin with it.
  std::string name;
  std::shared_ptr<const CsvMapping> mapping;
  std::size_t thread_count = 1;
  // If present, the input is a later part of a file that begins with these bytes. Line numbers are then wrong.
  std::optional<std::string> file_head;
};

// Returns the records of the rows of `input`, which is UTF-8 with a header row, and must outlive the result. Its read()
// throws InvalidRecordError with the line and the column.
std::unique_ptr<ByteSource> create_csv_source(CsvSourceOptions options, ByteSource& input);

}  // namespace pipesort::record
