#pragma once

#include <span>
#include <string_view>

#include "plan/cost_model.h"
#include "proto/parity.pb.h"

// How the parity groups of a set of nodes lie in their racks.
namespace pipesort::plan {

// The replicas of a larger rack stay in it, because the others would get too many. This leaves two equal racks some
// space for lost nodes.
inline constexpr double kMaxReplicatedRackFraction = 0.6;

struct NodeLocation {
  std::string_view failure_domain;
  // Empty if unknown.
  std::string_view rack;
};

enum class RackPolicy : std::uint8_t {
  // A group has at most two columns in each rack, if can_spread_over_racks().
  kSpread,
  // The same, but also if the groups become narrow, and take more space.
  kRequiredSpread,
  // A group lies in one rack, so that its units pass no uplink. Only nodes that their racks have left over are mixed.
  kLocal,
};

inline RackPolicy get_rack_policy(bool is_rack_local, bool keeps_rack_protection) {
  if (is_rack_local) return RackPolicy::kLocal;
  return keeps_rack_protection ? RackPolicy::kRequiredSpread : RackPolicy::kSpread;
}

// Returns whether groups of `nodes` can survive the loss of any rack in nearly the same space. That holds if no rack
// has more than an eighth of the nodes, and still after one of those racks, or a tenth of the nodes, is lost.
// Under kRequiredSpread it suffices that there are two racks.
bool can_spread_over_racks(std::span<const NodeLocation> nodes, RackPolicy policy = RackPolicy::kSpread);

// Returns whether there are several racks, and nearly all nodes are in racks with enough failure domains for a group.
bool can_stay_in_racks(std::span<const NodeLocation> nodes);

// Returns a plan that has only the domain_index and the rack_index of a member for each of `nodes`.
pb::ParityPlan locate_parity_members(std::span<const NodeLocation> nodes, RackPolicy policy);

// Returns the parity bytes per data byte on the node that stores the most, if all have equal data.
double estimate_parity_fraction(std::span<const NodeLocation> nodes, RackPolicy policy);

// Returns `shape` with the output's parity inside the racks, if the uplinks would otherwise delay the sort, and no
// parity on these nodes could survive the loss of a rack. Throws as plan_sort() does.
std::optional<SortShape> choose_rack_local_parity(std::span<const pb::NodeHardware> nodes,
                                                  std::span<const NodeLocation> locations, const SortShape& shape,
                                                  const SortScenario& scenario);

}  // namespace pipesort::plan
