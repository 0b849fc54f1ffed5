#pragma once

#include <cstddef>
#include <cstdint>

#include "proto/parity.pb.h"

namespace pipesort::storage {

// The failure domains of a ring: 14 for the columns of a row, and 2 for its parity.
inline constexpr std::uint32_t kMaxRingDomainCount = 16;
// With fewer failure domains parity takes as much space as a second replica, or more.
inline constexpr std::uint32_t kMinRingDomainCount = 5;
// Rings of this size have 18% of parity instead of 14%, which delays a sort by about 1%.
inline constexpr std::uint32_t kMinWideRingSize = 13;
inline constexpr std::uint32_t kMaxLayoutCount = 32;

// Returns the number of rings for `member_count` members in `domain_count` failure domains of similar sizes.
std::size_t count_rings(std::size_t member_count, std::size_t domain_count);

// Returns the most rings that are formed to keep the members of a large failure domain apart.
std::size_t count_affordable_rings(std::size_t member_count, std::size_t domain_count);

// Sets the layout_count of `plan`, in [1, kMaxLayoutCount], and the ring_indexes of its members. A ring has one
// rack_index, unless it is formed of what the racks have left over. The members of a failure domain are in different
// rings where possible, and all other pairs share about equally many rings. The result depends only on the arguments.
// Each layout after the first takes time quadratic in the number of members. Each `seed` gives other layouts.
void assign_rings(std::uint32_t layout_count, pb::ParityPlan& plan, std::uint32_t seed = 0);

}  // namespace pipesort::storage
