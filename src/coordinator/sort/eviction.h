#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <utility>
#include <vector>

namespace pipesort::coordinator {

// Two members of which at least one cannot exchange data with the other.
using BrokenLink = std::pair<std::uint32_t, std::uint32_t>;

// Returns whether no member has broken links to two others, so that nothing says which end of a link is at fault.
bool is_tie(std::span<const BrokenLink> links);

// Returns members, in ascending order, without which no broken link remains. It repeatedly takes the member with the
// most broken links; among those the one with the lowest `get_cost`, and then the highest index. The result does not
// depend on the order or direction of `links`.
std::vector<std::uint32_t> choose_evictions(std::span<const BrokenLink> links,
                                            const std::function<int(std::uint32_t)>& get_cost);

}  // namespace pipesort::coordinator
