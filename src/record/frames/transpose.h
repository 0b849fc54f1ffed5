#pragma once

#include <cstddef>

namespace pipesort::record {

// Copies source[row * source_stride + column] to destination[column * destination_stride + row], for every row below
// `row_count` and column below `column_count`. The two matrices must not overlap.
void transpose_bytes(const std::byte* source, std::size_t source_stride, std::byte* destination,
                     std::size_t destination_stride, std::size_t row_count, std::size_t column_count);

}  // namespace pipesort::record
