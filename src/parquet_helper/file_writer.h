#pragma once

#include <arrow/io/interfaces.h>

#include <cstdio>
#include <memory>

namespace pipesort::parquet_helper {

// Reads the stream of record/parquet/helper_protocol.h up to its end, and writes it as one Parquet file. Throws
// std::exception.
void write_parquet_file(std::FILE* input, const std::shared_ptr<arrow::io::OutputStream>& output);

}  // namespace pipesort::parquet_helper
