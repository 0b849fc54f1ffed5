#pragma once

#include <cstddef>

namespace pipesort::plan {

// The most peers over which a node's replicas are spread.
inline constexpr std::size_t kMaxReplicaPeerCount = 16;

}  // namespace pipesort::plan
