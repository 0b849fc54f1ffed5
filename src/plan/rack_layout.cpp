#include "plan/rack_layout.h"

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <set>

#include "storage/parity/codec.h"
#include "storage/parity/topology.h"

namespace pipesort::plan {
namespace {

constexpr double kMinLocalNodeFraction = 7.0 / 8;
// Groups inside the racks are narrower, and take more space, so they must gain this much.
constexpr double kMaxLocalTimeFraction = 0.99;
constexpr double kMinLocalGainSeconds = 3;

// Node counts by rack and failure domain.
using RackContents = std::map<std::string_view, std::map<std::string_view, std::size_t>>;
using DomainIndexes = std::map<std::string_view, std::uint32_t>;

RackContents count_nodes(std::span<const NodeLocation> nodes) {
  RackContents racks;
  for (const NodeLocation& node : nodes) ++racks[node.rack][node.failure_domain];
  return racks;
}

// Divides the failure domains of each rack into two halves, and returns the index of each one's half. A half takes the
// place of a failure domain, so no choice of rings can give a rack a third column. Returns nothing if that would make
// the rings narrow in a cluster with a large rack, or if the rack of some failure domain is not one known rack.
std::optional<DomainIndexes> halve_racks(std::span<const NodeLocation> nodes, RackPolicy policy) {
  const RackContents racks = count_nodes(nodes);
  if (racks.size() < 2 || racks.contains("")) return std::nullopt;
  DomainIndexes half_indexes;
  std::size_t half_count = 0;
  std::size_t max_half_size = 0;
  std::size_t max_rack_size = 0;
  for (const auto& [rack, domain_sizes] : racks) {
    std::vector<std::pair<std::string_view, std::size_t>> domains(domain_sizes.begin(), domain_sizes.end());
    std::ranges::stable_sort(domains, std::greater(), [](const auto& domain) { return domain.second; });
    std::array<std::size_t, storage::kMaxParityCount> half_sizes{};
    for (const auto& [domain, size] : domains) {
      auto* const half = std::ranges::min_element(half_sizes);
      if (!half_indexes.emplace(domain, half_count + (half - half_sizes.begin())).second) return std::nullopt;
      max_half_size = std::max(max_half_size, *half += size);
    }
    max_rack_size = std::max(max_rack_size, half_sizes[0] + half_sizes[1]);
    half_count += std::min(half_sizes.size(), domains.size());
  }
  if (policy == RackPolicy::kRequiredSpread) return half_indexes;
  // Domains with several nodes can make the halves of small racks unequal, which costs only space.
  if (max_rack_size * (storage::kMaxRingDomainCount / storage::kMaxParityCount) <= nodes.size()) return half_indexes;
  const std::size_t domain_count = half_indexes.size();
  if (half_count < std::min<std::size_t>(domain_count, storage::kMinWideRingSize) ||
      max_half_size > storage::count_affordable_rings(nodes.size(), domain_count)) {
    return std::nullopt;
  }
  return half_indexes;
}

}  // namespace

bool can_spread_over_racks(std::span<const NodeLocation> nodes, RackPolicy policy) {
  return halve_racks(nodes, policy).has_value();
}

bool can_stay_in_racks(std::span<const NodeLocation> nodes) {
  const RackContents racks = count_nodes(nodes);
  const auto local_count = std::ranges::count_if(
      nodes, [&](const NodeLocation& node) { return racks.at(node.rack).size() >= storage::kMinRingDomainCount; });
  return racks.size() > 1 &&
         static_cast<double>(local_count) >= kMinLocalNodeFraction * static_cast<double>(nodes.size());
}

pb::ParityPlan locate_parity_members(std::span<const NodeLocation> nodes, RackPolicy policy) {
  DomainIndexes domain_indexes;
  if (policy != RackPolicy::kLocal) domain_indexes = halve_racks(nodes, policy).value_or(DomainIndexes());
  std::map<std::string_view, std::uint32_t> rack_indexes;
  pb::ParityPlan plan;
  for (const NodeLocation& node : nodes) {
    pb::ParityMember& member = *plan.add_members();
    member.set_domain_index(domain_indexes.emplace(node.failure_domain, domain_indexes.size()).first->second);
    if (policy == RackPolicy::kLocal) {
      member.set_rack_index(rack_indexes.emplace(node.rack, rack_indexes.size()).first->second);
    }
  }
  return plan;
}

double estimate_parity_fraction(std::span<const NodeLocation> nodes, RackPolicy policy) {
  pb::ParityPlan plan = locate_parity_members(nodes, policy);
  for (pb::ParityMember& member : *plan.mutable_members()) member.add_disk_indexes(0);
  storage::assign_rings(/*layout_count=*/1, plan);
  return std::ranges::max(storage::ParityTopology(plan, 0).estimate_parity_bytes(std::vector(nodes.size(), 1.0)));
}

std::optional<SortShape> choose_rack_local_parity(std::span<const pb::NodeHardware> nodes,
                                                  std::span<const NodeLocation> locations, const SortShape& shape,
                                                  const SortScenario& scenario) {
  const RackPolicy policy = get_rack_policy(/*is_rack_local=*/false, shape.keeps_rack_protection);
  if (!shape.has_output_parity || can_spread_over_racks(locations, policy) || !can_stay_in_racks(locations))
    return std::nullopt;
  SortShape local_shape = shape;
  local_shape.is_protection_inside_racks = true;
  local_shape.output_parity_fraction = estimate_parity_fraction(locations, RackPolicy::kLocal);
  const double local_seconds = predict_sort(nodes, local_shape, scenario).seconds();
  const double spread_seconds = predict_sort(nodes, shape, scenario).seconds();
  if (local_seconds >= kMaxLocalTimeFraction * spread_seconds) return std::nullopt;
  if (spread_seconds - local_seconds < kMinLocalGainSeconds) return std::nullopt;
  return local_shape;
}

}  // namespace pipesort::plan
