#pragma once

#include <parquet/metadata.h>

#include "parquet_helper/support.h"

namespace pipesort::parquet_helper {

// Throws std::exception if `footer` is invalid.
std::shared_ptr<parquet::FileMetaData> parse_footer(std::string_view footer);

// Its name_size is not set.
ColumnHeader describe_column(const parquet::ColumnDescriptor& column);

// Returns the body of the message kFile. Throws std::exception if the footer contradicts itself or `file_size`.
std::string describe_file(const parquet::FileMetaData& metadata, std::uint64_t file_size);

}  // namespace pipesort::parquet_helper
