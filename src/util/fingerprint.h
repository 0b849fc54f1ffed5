#pragma once

#include <cstdint>
#include <string_view>

namespace pipesort {

// Returns the CRC-64 of `bytes`, continuing from the `previous_fingerprint` of the bytes before them. It recognizes
// accidental changes, and is the same in every release. Thread-safe.
std::uint64_t compute_fingerprint(std::string_view bytes, std::uint64_t previous_fingerprint = 0);

}  // namespace pipesort
