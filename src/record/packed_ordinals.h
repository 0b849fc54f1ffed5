#pragma once

#include <cstddef>
#include <optional>

#include "util/buffer.h"

// A sender's page has the records of a few chunks in their input order, so each ordinal is close to the one before. The
// packed form is the records without ordinals, the differences of the ordinals as zigzag varints, and a 32-bit record
// count. Both directions work in place.
namespace pipesort::record {

// Returns the packed size, which is smaller by at least `min_saved_bytes`. Returns nothing and changes nothing if the
// differences take more than half as much as the ordinals.
std::optional<std::size_t> pack_ordinals(MutableBytes tagged_records, std::size_t tagged_size,
                                         std::size_t min_saved_bytes);

// Returns the size of the tagged records in `packed`. Throws CorruptionError.
std::size_t get_unpacked_size(Bytes packed, std::size_t tagged_size);

// `buffer` has the size that get_unpacked_size() has returned for its first `packed_size` bytes. Throws
// CorruptionError.
void unpack_ordinals(MutableBytes buffer, std::size_t packed_size, std::size_t tagged_size);

}  // namespace pipesort::record
