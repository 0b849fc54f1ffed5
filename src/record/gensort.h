#pragma once

#include <cstdint>

#include "util/buffer.h"
#include "util/numeric.h"

// The records of the Sort Benchmark's gensort 1.5. Each function fills `output`, whose size is a multiple of
// kGensortRecordSize, starting with record `first_number`. Thread-safe.
namespace pipesort::record {

inline constexpr std::size_t kGensortRecordSize = 100;

void generate_gensort_binary(Uint128 first_number, MutableBytes output);

// As `gensort -a`.
void generate_gensort_ascii(Uint128 first_number, MutableBytes output);

// As `gensort -s`, which defines records with numbers below 2^60.
void generate_gensort_skewed(Uint128 first_number, MutableBytes output);

}  // namespace pipesort::record
