#pragma once

#include <cstdint>
#include <span>

#include "util/buffer.h"

namespace pipesort {

// Sets crcs[i] to the CRC-32 (zlib's) of record i. `records` must hold crcs.size() records. Thread-safe.
void compute_record_crcs(Bytes records, std::size_t record_size, std::span<std::uint32_t> crcs);

}  // namespace pipesort
