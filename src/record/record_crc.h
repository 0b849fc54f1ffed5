#pragma once

#include <cstdint>
#include <span>

#include "util/buffer.h"

namespace pipesort::record {

// Sets crcs[i] to the CRC-32 (zlib's) of record i. `records` must hold crcs.size() records. Thread-safe.
void compute_record_crcs(Bytes records, std::size_t record_size, std::span<std::uint32_t> crcs);

// The x86-64 kernel for CPUs without AVX-512, declared for tests. Requires has_clmul256(). Returns the number of
// leading records whose CRC it has computed.
std::size_t compute_record_crcs_avx2(const std::byte* record, std::size_t record_size, std::span<std::uint32_t> crcs);

}  // namespace pipesort::record
