#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>
#include <tuple>
#include <vector>

namespace pipesort {

using IndexesByName = std::map<std::string, std::vector<std::uint32_t>>;

// Returns the indexes of all `groups`, ordered so that those of each group are evenly spaced and keep their order.
inline std::vector<std::uint32_t> interleave_groups(const IndexesByName& groups) {
  // Sorted by position, in (0, 1), and then by the group's first index.
  std::vector<std::tuple<double, std::uint32_t, std::uint32_t>> entries;
  for (const auto& [name, indexes] : groups) {
    for (std::size_t rank = 0; rank < indexes.size(); ++rank) {
      const double position = (static_cast<double>(rank) + 0.5) / static_cast<double>(indexes.size());
      entries.emplace_back(position, indexes.front(), indexes[rank]);
    }
  }
  std::ranges::sort(entries);
  std::vector<std::uint32_t> order(entries.size());
  std::ranges::transform(entries, order.begin(), [](const auto& entry) { return std::get<2>(entry); });
  return order;
}

}  // namespace pipesort
