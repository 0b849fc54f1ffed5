#pragma once

#include <functional>

#include "record/formats/byte_source.h"
#include "record/formats/parquet_reader.h"
#include "util/error.h"

namespace pipesort::record {

// The message continues a sentence that names the value, and does not contain it.
class ParquetValueError : public InvalidInputError {
 public:
  // `row_index` is that in the batch, and `column_index` that in the file.
  ParquetValueError(std::size_t row_index, std::size_t column_index, std::string_view description)
      : InvalidInputError("{}", description), row_index_(row_index), column_index_(column_index) {}

  std::size_t get_row_index() const { return row_index_; }
  std::size_t get_column_index() const { return column_index_; }

 private:
  std::size_t row_index_;
  std::size_t column_index_;
};

// How the rows of one file become records.
struct ParquetConverter {
  std::vector<parquet_protocol::SelectedColumn> columns;
  // Writes a record for each row. Throws ParquetValueError. Thread-safe.
  std::function<void(const ColumnBatch& batch, char* records)> convert_batch;
};

// Immutable.
struct ParquetMapping {
  std::size_t record_size = 0;
  // Throws InvalidInputError, whose message continues a sentence about the file, if the columns do not fit.
  std::function<ParquetConverter(const ParquetMetadata& metadata)> create_converter;
};

struct ParquetSourceOptions {
  // Error messages begin with it.
  std::string name;
  std::shared_ptr<const ParquetMapping> mapping;
  std::size_t thread_count = 1;
  RowGroupRange row_groups;
};

// Returns the records of the rows of `file`. `reader` serves only the result while that exists, and must outlive it.
// Its read() throws as `reader` does, and InvalidRecordError with the row and the column.
std::unique_ptr<ByteSource> create_parquet_source(ParquetSourceOptions options, std::unique_ptr<RandomAccessFile> file,
                                                  ParquetReader& reader);

// Returns the most memory that such a source and its reader take, without ParquetMemory.
std::size_t get_parquet_source_memory(std::size_t record_size, std::size_t thread_count);

}  // namespace pipesort::record
