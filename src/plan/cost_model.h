#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "plan/sort_shape.h"
#include "proto/api.pb.h"
#include "proto/time_model.pb.h"

namespace pipesort::plan {

// The connection of a rack to the other racks, which its nodes share.
struct Uplink {
  std::string rack;
  // In each direction. Zero means unlimited.
  double bytes_per_second = 0;
};

// Conditions that a prediction assumes. The defaults are incompressible records and no fault.
struct SortScenario {
  // Raw size of the records divided by their compressed size, if that is more than the input's ratio. At least 1.
  double compression_ratio = 1;
  // One disk of one node is this many times slower than measured. At least 1.
  double slow_disk_factor = 1;
  // The network core carries the sum of the link rates divided by this. At least 1.
  double network_oversubscription = 1;
  // One node is lost at this fraction, in [0, 1], of the fault-free time. Needs input replicas or parity.
  std::optional<double> node_loss_progress;
  double failure_timeout_seconds = 10;
  bool uses_tls = false;
  // The uplink of each node. Empty if there are no racks.
  std::vector<Uplink> uplinks;
  // Slow nodes get as large a range as the others, as in a round that began before they were known to be slow.
  bool has_equal_ranges = false;
  // The longest time that a slow worker without a range would need to send all input that only it can read.
  double slow_sender_seconds = 0;
  // For each node, the input bytes that each of its disks has to read. Empty if they are equal, or replicated.
  std::vector<std::vector<double>> disk_input_bytes;
};

struct SortPlan {
  pb::Prediction prediction;
  // Of the members that pace the round.
  pb::RoundCosts costs;
  // The part of its records that a first read before the merge sends.
  double early_fraction = 1;
  // The bytes of replicas and parity that are written for each byte of the output.
  double output_factor = 1;
};

// Chooses the route with the shortest expected time for a sort on `nodes`, faults included, unless shape.exchange_route
// names one that fits in memory, and predicts that time. The phases are sample, exchange, merge and commit, with
// recovery before commit if a node is lost. Disks without rates are left out, or count as kUnmeasuredBytesPerSecond if
// a node has no others; a link without a rate is unlimited. Takes linear time. Throws InvalidInputError if there are
// fewer nodes than replicas, a node has no disk, or a parameter is out of range, and RefusedError if a node has too
// little memory.
SortPlan plan_sort(std::span<const pb::NodeHardware> nodes, const SortShape& shape, const SortScenario& scenario = {});

inline pb::Prediction predict_sort(std::span<const pb::NodeHardware> nodes, const SortShape& shape,
                                   const SortScenario& scenario = {}) {
  return plan_sort(nodes, shape, scenario).prediction;
}

// Returns the fewest threads for each of `nodes` with which the sort takes at most 5% longer than with any number.
// Throws like plan_sort().
std::uint32_t count_needed_cores(std::span<const pb::NodeHardware> nodes, const SortShape& shape,
                                 const SortScenario& scenario);

// Returns an empty phase if `prediction` has none of that name.
const pb::PlanPhase& get_phase(const pb::Prediction& prediction, std::string_view name);

// Returns the seconds of the phases sample and exchange.
double get_scan_seconds(const pb::Prediction& prediction);

}  // namespace pipesort::plan
