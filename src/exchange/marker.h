#pragma once

#include <cstdint>

namespace pipesort::exchange {

// A sender's statement that it has no more pages for this many steps. Each marker of a sender is above its previous
// one. Zero stands for none.
using Marker = std::uint32_t;

// The last marker of a round.
inline constexpr Marker kAllSteps = 255;

}  // namespace pipesort::exchange
