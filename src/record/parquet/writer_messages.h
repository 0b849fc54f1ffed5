#pragma once

#include <span>
#include <string>
#include <vector>

#include "record/parquet/helper_protocol.h"

// Builds the input of `pipesort-parquet write`.
namespace pipesort::record {

struct ParquetColumn {
  // A member of a struct has its path, with dots.
  std::string name;
  parquet_protocol::ColumnHeader header;

  bool operator==(const ParquetColumn&) const = default;
};

// At least one of these is empty.
struct ParquetOrigin {
  std::string_view template_footer;
  std::string_view schema_text;
};

// Returns what precedes the first batch. It sets the counts and the sizes of `header`.
std::string format_parquet_header(parquet_protocol::FileHeader header, const ParquetOrigin& origin,
                                  std::span<const ParquetColumn> columns,
                                  std::span<const parquet_protocol::SortColumn> sort_columns);

// The parts of one column of a batch.
struct ColumnParts {
  std::vector<std::int16_t> levels;
  std::string values;
  std::string characters;
};

class ParquetBatchBuilder {
 public:
  // `record_bytes` is the size of the rows as records.
  ParquetBatchBuilder(std::size_t row_count, std::size_t record_bytes);

  void add_column(const parquet_protocol::ColumnHeader& column, const ColumnParts& parts);
  // Returns the batch with its header, or nothing if it has no rows.
  std::string finish(std::size_t sort_column_count);

 private:
  const std::size_t row_count_;
  std::string bytes_;
};

}  // namespace pipesort::record
