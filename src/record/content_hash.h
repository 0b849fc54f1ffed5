#pragma once

#include <cstdint>

#include "util/buffer.h"

namespace pipesort::record {

// Returns a hash of raw records and of their ordinals, which start at `first_ordinal`. The hashes of disjoint parts add
// up, modulo 2^64, to that of the whole. Unlike a Tally, it distinguishes records that end with their own CRC. The
// catalog stores it, so it must be the same in every release. Thread-safe.
std::uint64_t compute_content_hash(Bytes records, std::size_t record_size, std::uint64_t first_ordinal);

// Like compute_content_hash(), but independent of the order of the records.
std::uint64_t compute_multiset_hash(Bytes records, std::size_t record_size);

}  // namespace pipesort::record
