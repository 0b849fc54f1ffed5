#pragma once

#include <cstdint>

#include "record/tally.h"
#include "util/buffer.h"

namespace pipesort::record {

// Returns a hash of raw records and of their ordinals, which start at `first_ordinal`. The hashes of disjoint parts add
// up, modulo 2^64, to that of the whole. Unlike a Tally, it distinguishes records that end with their own CRC. The
// catalog stores it, so it must be the same in every release. Thread-safe.
std::uint64_t compute_content_hash(Bytes records, std::size_t record_size, std::uint64_t first_ordinal);

// Records that end with their own CRC-32 all have the same one, so their `tally` says nothing about their content.
inline bool may_have_equal_crcs(const Tally& tally) {
  return tally.record_count > 0 && tally.checksum % tally.record_count == 0;
}

// Returns a tally with a hash of each record in place of its CRC-32. The catalog stores it too. Thread-safe.
Tally tally_contents(Bytes records, std::size_t record_size, std::uint64_t first_ordinal);

}  // namespace pipesort::record
