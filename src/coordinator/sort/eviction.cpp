#include "coordinator/sort/eviction.h"

#include <algorithm>
#include <map>
#include <tuple>

namespace pipesort::coordinator {

bool is_tie(std::span<const BrokenLink> links) {
  std::map<std::uint32_t, std::uint32_t> peers;
  return std::ranges::all_of(links, [&](const BrokenLink& link) {
    return peers.try_emplace(link.first, link.second).first->second == link.second &&
           peers.try_emplace(link.second, link.first).first->second == link.first;
  });
}

std::vector<std::uint32_t> choose_evictions(std::span<const BrokenLink> links,
                                            const std::function<int(std::uint32_t)>& get_cost) {
  struct Vertex {
    std::vector<std::uint32_t> neighbors;
    std::size_t degree = 0;
    int cost = 0;
  };
  std::map<std::uint32_t, Vertex> vertices;
  for (const auto& [first, second] : links) {
    vertices[first].neighbors.push_back(second);
    vertices[second].neighbors.push_back(first);
  }
  for (auto& [index, vertex] : vertices) {
    std::ranges::sort(vertex.neighbors);
    vertex.neighbors.erase(std::unique(vertex.neighbors.begin(), vertex.neighbors.end()), vertex.neighbors.end());
    vertex.degree = vertex.neighbors.size();
    vertex.cost = get_cost(index);
  }

  std::vector<std::uint32_t> evicted_indexes;
  while (!vertices.empty()) {
    const auto node = vertices.extract(std::ranges::max_element(vertices, {}, [](const auto& entry) {
      return std::tuple(entry.second.degree, -entry.second.cost, entry.first);
    }));
    if (node.mapped().degree == 0) break;
    evicted_indexes.push_back(node.key());
    for (const std::uint32_t neighbor : node.mapped().neighbors) {
      if (const auto entry = vertices.find(neighbor); entry != vertices.end()) --entry->second.degree;
    }
  }
  std::ranges::sort(evicted_indexes);
  return evicted_indexes;
}

}  // namespace pipesort::coordinator
