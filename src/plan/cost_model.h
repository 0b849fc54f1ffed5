#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "plan/sort_shape.h"
#include "proto/api.pb.h"

namespace pipesort::plan {

// Conditions that a prediction assumes. The defaults are incompressible records and no fault.
struct SortScenario {
  // Raw size of the records divided by their compressed size. At least 1.
  double compression_ratio = 1;
  // One disk of one node is this many times slower than measured. At least 1.
  double slow_disk_factor = 1;
  // The network core carries the sum of the link rates divided by this. At least 1.
  double network_oversubscription = 1;
  // One node is lost at this fraction, in [0, 1], of the fault-free time. Needs input replicas or parity.
  std::optional<double> node_loss_progress;
  double failure_timeout_seconds = 10;
  bool uses_tls = false;
  // The host of each node. Empty if each has its own.
  std::vector<std::string> hosts;
  // For each node, the input bytes that each of its disks has to read. Empty if they are equal, or replicated.
  std::vector<std::vector<double>> disk_input_bytes;
};

// Returns shape.exchange_route unless it is automatic, or rereading does not fit in memory. Otherwise returns the route
// with the shortest prediction. Two hops are considered only where a direct exchange lacks the memory for its batches.
pb::ExchangeRoute choose_exchange_route(std::span<const pb::NodeHardware> nodes, const SortShape& shape,
                                        const SortScenario& scenario = {});

// Predicts the time of a sort on `nodes`. The phases are sample,
// exchange, merge and commit, with recovery before commit if a node is lost. Disks without rates are left out, or count
// as kUnmeasuredBytesPerSecond if a node has no others; a link without a rate is unlimited. Takes linear time.
// Throws InvalidInputError if there are fewer nodes than replicas, a node has no disk, or a parameter is out of range,
// and RefusedError if a node has too little memory.
pb::Prediction predict_sort(std::span<const pb::NodeHardware> nodes, const SortShape& shape,
                            const SortScenario& scenario = {});

// Returns an empty phase if `prediction` has none of that name.
const pb::PlanPhase& get_phase(const pb::Prediction& prediction, std::string_view name);

// Returns the seconds of the phases sample and exchange.
double get_scan_seconds(const pb::Prediction& prediction);

}  // namespace pipesort::plan
