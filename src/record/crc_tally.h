#pragma once

#include <cstdint>
#include <span>

#include "record/tally.h"

namespace pipesort::record {

// Returns the tally of the records with `ordinals`, where crcs[i] is the CRC-32 of that with first_ordinal + i. So one
// pass over a batch gives the tallies of several of its subsets.
Tally tally_selected_crcs(std::span<const std::uint32_t> crcs, std::uint64_t first_ordinal,
                          std::span<const std::uint64_t> ordinals);

// The same for all of them.
Tally tally_crcs(std::span<const std::uint32_t> crcs, std::uint64_t first_ordinal);

}  // namespace pipesort::record
