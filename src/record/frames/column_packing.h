#pragma once

#include <cstddef>

#include "util/buffer.h"

// A column is one byte position of all records of a frame. Most columns of real records have few distinct values, or
// repeat them, which vector instructions exploit at several times the rate of zstd. docs/storage-format.md describes
// the packed form.
namespace pipesort::record {

// Returns the bytes that a column of `value_count` values occupies in memory. The functions below overwrite those after
// the values.
std::size_t get_column_capacity(std::size_t value_count);

// Writes the packed form of the first `value_count` bytes of `column` to `output`, and returns its size. Both must have
// get_column_capacity() bytes. It overwrites `column`. `value_count` must be positive.
std::size_t pack_column(std::byte* column, std::size_t value_count, std::byte* output);

// Removes one packed column from the start of `packed`, and writes its values to `column`, which must have
// get_column_capacity() bytes. Throws CorruptionError.
void unpack_column(Bytes& packed, std::size_t value_count, std::byte* column);

}  // namespace pipesort::record
