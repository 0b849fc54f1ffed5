#pragma once

#include <cstdio>

namespace pipesort::parquet_helper {

// Answers the messages of record/parquet/helper_protocol.h up to the end of `input`. Throws std::exception.
void read_parquet_files(std::FILE* input, std::FILE* output);

}  // namespace pipesort::parquet_helper
