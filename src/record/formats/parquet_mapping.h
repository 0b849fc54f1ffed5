#pragma once

#include "proto/schema.pb.h"
#include "record/formats/parquet_source.h"

namespace pipesort::record {

// Returns the mapping in which each field of `schema` that is not an overlay has the column of its name. Other columns
// are not read. docs/parquet.md lists the conversions.
std::shared_ptr<const ParquetMapping> create_parquet_mapping(const pb::Schema& schema);

// Returns the index of the column with each of `names`, as find_columns() matches them. Throws InvalidInputError, whose
// message continues a sentence about the file, if one is missing.
std::vector<std::size_t> find_parquet_columns(std::span<const ParquetColumn> columns,
                                              std::span<const std::string> names);

}  // namespace pipesort::record
