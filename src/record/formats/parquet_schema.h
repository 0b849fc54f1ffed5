#pragma once

#include "proto/file_format.pb.h"
#include "record/formats/parquet_reader.h"

// Derives a schema from Parquet files. docs/parquet.md lists the fields.
namespace pipesort::record {

struct ColumnStatistics {
  bool has_nulls = false;
  // Of its values, if their sizes vary.
  std::uint32_t min_size = UINT32_MAX;
  std::uint32_t max_size = 0;
  std::uint64_t total_size = 0;
};

// Reads those columns of the open file with `metadata` that `is_selected`. Returns an element for each of all columns.
std::vector<ColumnStatistics> scan_parquet_columns(ParquetReader& reader, const ParquetMetadata& metadata,
                                                   bool (*is_selected)(const parquet_protocol::ColumnHeader&),
                                                   const std::stop_token& stop);

// Reads the columns whose fields depend on their values. Throws as `reader` does, and InvalidInputError, which begins
// with `name`, for a column that no field can hold.
pb::ParquetSummary summarize_parquet_file(const std::string& name, RandomAccessFile& file, ParquetReader& reader,
                                          const std::stop_token& stop);

// Widens `total`, which may be empty, to hold the values of `summary` too. Throws InvalidInputError if their columns
// differ.
void merge_parquet_summary(const pb::ParquetSummary& summary, pb::ParquetSummary& total);

// Throws InvalidInputError if the result would be invalid.
pb::Schema derive_parquet_schema(const pb::ParquetSummary& summary);

}  // namespace pipesort::record
