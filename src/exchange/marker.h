#pragma once

#include <compare>
#include <cstdint>

namespace pipesort::exchange {

// The step count of the last marker of an epoch.
inline constexpr std::uint32_t kAllSteps = 255;

// A sender's statement that, with the members of `epoch`, it has no more pages for the first `step_count` steps.
// Each marker of a sender is above its previous one. The default is below all.
struct Marker {
  std::uint32_t epoch = 0;
  std::uint32_t step_count = 0;

  auto operator<=>(const Marker&) const = default;

  // The encoding of pb::ExchangeHeader, which keeps the order.
  std::uint32_t to_number() const { return epoch * (kAllSteps + 1) + step_count; }
  static Marker from_number(std::uint32_t number) { return {number / (kAllSteps + 1), number % (kAllSteps + 1)}; }
};

}  // namespace pipesort::exchange
