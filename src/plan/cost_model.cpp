#include "plan/cost_model.h"

#include <cmath>
#include <limits>
#include <numeric>

#include "plan/calibration_noise.h"
#include "plan/exchange_route.h"
#include "plan/node_model.h"
#include "plan/range_sizes.h"
#include "plan/rebuild_load.h"
#include "plan/recovery_choice.h"
#include "plan/replica_peers.h"
#include "plan/reread_plan.h"
#include "plan/space.h"
#include "util/error.h"

namespace pipesort::plan {
namespace {

// A step that waits for all workers and for one catalog transaction.
constexpr double kCoordinationSeconds = 0.03;
constexpr double kCoordinationSecondsPerNode = 0.001;
// Rereading couples the merges and makes a loss during them more expensive, so it has to gain something.
constexpr double kMaxRereadTimeFraction = 0.99;
// The model does not know what the small frames of a direct exchange without batches cost.
constexpr double kMaxTwoHopTimeFactor = 1.02;
// The largest range relative to its planned size.
constexpr double kRangeImbalance = 1.01;
// What the busiest disk adopts of a lost node's files, relative to the mean of its replica peers' disks.
constexpr double kAdoptionImbalance = 2;

struct RoundPrediction {
  ResourceSeconds sample;
  ResourceSeconds exchange;
  ResourceSeconds merge;
  ResourceSeconds commit;
  SpillEstimate largest_spill;
  double largest_range_bytes = 0;
  // The part of the merge that follows the last step.
  double sealed_fraction = 1;
};

void validate_factor(std::string_view name, double value) {
  if (!(value >= 1 && value <= 1e6)) throw InvalidInputError("{}={} must be in [1, 1e6]", name, value);
}

void validate_scenario(const SortScenario& scenario, const SortShape& shape, std::size_t node_count) {
  validate_factor("compression_ratio", scenario.compression_ratio);
  validate_factor("slow_disk_factor", scenario.slow_disk_factor);
  validate_factor("network_oversubscription", scenario.network_oversubscription);
  const std::uint32_t replica_count = std::max(shape.input_replica_count, shape.output_replica_count);
  if (node_count < replica_count) {
    throw InvalidInputError("node_count={} is less than replica_count={}", node_count, replica_count);
  }
  if (!scenario.node_loss_progress) return;
  const double progress = *scenario.node_loss_progress;
  if (!(progress >= 0 && progress <= 1) || (shape.input_replica_count < 2 && shape.input_column_count == 0)) {
    throw InvalidInputError(
        "node_loss_progress={} must be in [0, 1], with input parity or input_replica_count={} at least 2", progress,
        shape.input_replica_count);
  }
}

// Predicts a round that scans the whole input and sorts shape.sorted_fraction of it.
RoundPrediction predict_round(std::span<const pb::NodeHardware> hardware, const SortShape& shape,
                              const SortScenario& scenario, pb::ExchangeRoute route) {
  const double sorted_fraction = shape.sorted_fraction;
  const double sorted_bytes = shape.get_bytes() * sorted_fraction;
  const double input_bytes_per_node = shape.get_bytes() / static_cast<double>(hardware.size());
  RangeReceivers receivers{.nodes = {hardware.begin(), hardware.end()}};
  pb::DiskRates& slow_disk = *receivers.nodes.front().mutable_disks(0);
  slow_disk.set_read_bytes_per_second(slow_disk.read_bytes_per_second() / scenario.slow_disk_factor);
  slow_disk.set_write_bytes_per_second(slow_disk.write_bytes_per_second() / scenario.slow_disk_factor);

  const RoundShape round_shape = make_round_shape(hardware, shape, scenario, route);
  std::vector<NodeModel> nodes;
  double total_scan_rate = 0;
  for (const pb::NodeHardware& node : receivers.nodes)
    total_scan_rate += nodes.emplace_back(node, shape, scenario, round_shape).get_scan_rate();
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (shape.input_replica_count > 1) {
      receivers.inputs.push_back({.bytes = shape.get_bytes() * nodes[index].get_scan_rate() / total_scan_rate});
    } else {
      receivers.inputs.push_back(scenario.disk_input_bytes.empty()
                                     ? nodes[index].make_even_input(input_bytes_per_node)
                                     : nodes[index].make_input(scenario.disk_input_bytes[index]));
    }
  }
  const std::vector<double> range_sizes =
      choose_range_sizes(receivers, shape, scenario, route, sorted_bytes, sorted_bytes);

  sort::RereadSchedule schedule;
  if (sorted_fraction >= kMinRereadSortedFraction) {
    // The node whose memory holds the smallest part of its range decides.
    const auto get_retained_fraction = [&](std::size_t index) {
      return nodes[index].get_retained_bytes() / (range_sizes[index] + 1);
    };
    std::size_t fullest_index = 0;
    for (std::size_t index = 1; index < nodes.size(); ++index) {
      if (get_retained_fraction(index) < get_retained_fraction(fullest_index)) fullest_index = index;
    }
    schedule =
        nodes[fullest_index].choose_schedule(range_sizes[fullest_index] * kRangeImbalance,
                                             find_limiting_link_rate(hardware) / scenario.network_oversubscription);
  }
  const double streamed_fraction =
      nodes.front().get_streamed_fraction(sorted_bytes / static_cast<double>(nodes.size()));
  const double first_fraction =
      1 - streamed_fraction - (1 - shape.presorted_fraction) * schedule.get_withheld_fraction();

  RoundPrediction round{.sealed_fraction = streamed_fraction > 0
                                               ? 0
                                               : (1 - schedule.merged_fraction) / (1 + schedule.get_reread_fraction())};
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const NodeModel& node = nodes[index];
    const double rate_share = node.get_scan_rate() / total_scan_rate;
    const NodeInput& input = receivers.inputs[index];
    const double range_bytes = std::min(sorted_bytes, range_sizes[index] * kRangeImbalance);
    round.sample.raise_to(node.predict_sample(input_bytes_per_node));
    ResourceSeconds exchange = node.predict_exchange(
        {input.bytes * (1 - streamed_fraction), input.slowest_disk_seconds * (1 - streamed_fraction)},
        sorted_fraction * first_fraction / (1 - streamed_fraction), range_bytes * first_fraction);
    node.add_rebuilding(input.bytes, exchange);
    ResourceSeconds merge =
        node.predict_merge(range_bytes, sorted_bytes * (shape.output_replica_count - 1) * rate_share, input.bytes,
                           schedule, streamed_fraction);
    round.exchange.raise_to(exchange);
    round.merge.raise_to(merge);
    round.exchange.disk_bytes += exchange.disk_bytes / static_cast<double>(nodes.size());
    round.merge.disk_bytes += merge.disk_bytes / static_cast<double>(nodes.size());
    round.commit.raise_to(node.predict_commit());
    if (range_bytes > round.largest_range_bytes) {
      round.largest_range_bytes = range_bytes;
      round.largest_spill = node.estimate_spill(range_bytes * first_fraction);
    }
  }
  return round;
}

void add_phase(pb::Prediction& prediction, const std::string& name, const ResourceSeconds& resources,
               double fixed_seconds) {
  const double seconds = resources.get_seconds();
  pb::PlanPhase& phase = *prediction.add_phases();
  phase.set_name(name);
  phase.set_seconds(seconds + fixed_seconds);
  phase.set_disk_bytes_per_node(static_cast<std::uint64_t>(resources.disk_bytes));
  phase.set_bottleneck(seconds == resources.disk ? "disk" : seconds == resources.link ? "link" : "cpu");
  prediction.set_seconds(prediction.seconds() + phase.seconds());
}

pb::Prediction predict_route(std::span<const pb::NodeHardware> nodes, const SortShape& shape,
                             const SortScenario& scenario, pb::ExchangeRoute route);

// Adds the phase for the loss of the last node to `prediction`, which has the phases of `round` up to its merge.
void add_recovery_phase(std::span<const pb::NodeHardware> nodes, const SortShape& shape, SortScenario scenario,
                        pb::ExchangeRoute route, const RoundPrediction& round, pb::Prediction& prediction) {
  const auto node_count = static_cast<double>(nodes.size());
  RoundLoss loss{.remaining_seconds = (1 - scenario.node_loss_progress.value_or(1)) * prediction.seconds(),
                 .lost_fraction = 1 / node_count};
  // Members that still need input stall until the loss is detected, and sealed ones go on.
  const bool is_sealed = loss.remaining_seconds <= round.sealed_fraction * round.merge.get_seconds();
  const double stall_seconds =
      std::max(0.0, scenario.failure_timeout_seconds - (is_sealed ? loss.remaining_seconds : 0));
  const bool is_rebuilt = shape.input_replica_count < 2;
  if (!is_sealed) {
    loss.adopted_fraction = 1 / node_count;
    loss.adopter_load =
        is_rebuilt ? estimate_rebuild_load(shape, 1 / node_count, nodes.size() - 1).max_reads
                   : std::min(1.0, kAdoptionImbalance / std::min<double>(kMaxReplicaPeerCount, node_count - 1));
  }
  scenario.node_loss_progress.reset();
  pb::PlanPhase& phase = *prediction.add_phases();
  const RecoveryPrediction recovery = predict_recovery(loss, [&](double sorted_fraction) {
    SortShape round_shape = shape;
    round_shape.sorted_fraction = sorted_fraction;
    if (is_rebuilt) round_shape.rebuilt_fraction = 1 / node_count;
    pb::Prediction next_round = predict_route(nodes.first(nodes.size() - 1), round_shape, scenario, route);
    phase.set_bottleneck(next_round.bottleneck());
    return next_round;
  });
  const double seconds = !is_sealed && recovery.should_restart() ? recovery.restart_seconds : recovery.continue_seconds;
  phase.set_name("recovery");
  phase.set_seconds(stall_seconds + seconds - loss.remaining_seconds);
  prediction.set_seconds(prediction.seconds() + phase.seconds());
}

pb::Prediction predict_route(std::span<const pb::NodeHardware> nodes, const SortShape& shape,
                             const SortScenario& scenario, pb::ExchangeRoute route) {
  const double total_disk_rate = std::transform_reduce(nodes.begin(), nodes.end(), 0.0, std::plus(), get_nominal_rate);
  const auto node_count = static_cast<double>(nodes.size());
  const double coordination_seconds = kCoordinationSeconds + kCoordinationSecondsPerNode * node_count;
  const RoundPrediction round =
      shape.record_count > 0 ? predict_round(nodes, shape, scenario, route) : RoundPrediction{};

  pb::Prediction prediction;
  add_phase(prediction, "sample", round.sample, coordination_seconds);
  add_phase(prediction, "exchange", round.exchange, 0);
  add_phase(prediction, "merge", round.merge, 0);
  if (scenario.node_loss_progress && shape.record_count > 0) {
    add_recovery_phase(nodes, shape, scenario, route, round, prediction);
  }
  add_phase(prediction, "commit", round.commit, coordination_seconds);

  prediction.set_bottleneck(std::ranges::max_element(prediction.phases(), {}, &pb::PlanPhase::seconds)->bottleneck());
  prediction.set_two_pass_seconds(4 * shape.get_bytes() / total_disk_rate);
  prediction.set_exchange_route(route);
  prediction.set_node_count(nodes.size());
  prediction.set_runs_per_node(static_cast<std::uint32_t>(
      std::min<double>(round.largest_spill.run_count, std::numeric_limits<std::uint32_t>::max())));
  prediction.set_spilled_bytes_per_node(static_cast<std::uint64_t>(round.largest_spill.spilled_bytes));
  prediction.set_reserved_bytes_per_node(compute_space_reservation(shape, nodes.size(), 1 / node_count).bytes);
  return prediction;
}

}  // namespace

pb::ExchangeRoute choose_exchange_route(std::span<const pb::NodeHardware> nodes, const SortShape& shape,
                                        const SortScenario& scenario) {
  const pb::ExchangeRoute request = shape.exchange_route;
  if (request == pb::ExchangeRoute::direct || request == pb::ExchangeRoute::two_hop) return request;
  // The planner knows of no fault.
  SortScenario known_scenario = scenario;
  known_scenario.node_loss_progress.reset();
  known_scenario.slow_disk_factor = 1;
  const std::vector<pb::NodeHardware> known_nodes = ignore_slowest_links(nodes);
  const auto predict_seconds = [&](pb::ExchangeRoute route) {
    try {
      return predict_route(known_nodes, shape, known_scenario, route).seconds();
    } catch (const RefusedError&) {
      return HUGE_VAL;
    }
  };
  const double direct_seconds = predict_seconds(pb::ExchangeRoute::direct);
  if (request == pb::ExchangeRoute::automatic && lacks_batch_memory(nodes) &&
      predict_seconds(pb::ExchangeRoute::two_hop) <=
          kMaxTwoHopTimeFactor * direct_seconds + kCoordinationSecondsPerNode * static_cast<double>(nodes.size())) {
    return pb::ExchangeRoute::two_hop;
  }
  const double max_seconds =
      request == pb::ExchangeRoute::deferred ? HUGE_VAL : kMaxRereadTimeFraction * direct_seconds;
  return predict_seconds(pb::ExchangeRoute::deferred) < max_seconds ? pb::ExchangeRoute::deferred
                                                                    : pb::ExchangeRoute::direct;
}

pb::Prediction predict_sort(std::span<const pb::NodeHardware> nodes, const SortShape& shape,
                            const SortScenario& scenario) {
  shape.validate();
  validate_scenario(scenario, shape, nodes.size());
  return predict_route(nodes, shape, scenario, choose_exchange_route(nodes, shape, scenario));
}

const pb::PlanPhase& get_phase(const pb::Prediction& prediction, std::string_view name) {
  const auto phase = std::ranges::find(prediction.phases(), name, &pb::PlanPhase::name);
  return phase == prediction.phases().end() ? pb::PlanPhase::default_instance() : *phase;
}

double get_scan_seconds(const pb::Prediction& prediction) {
  return get_phase(prediction, "sample").seconds() + get_phase(prediction, "exchange").seconds();
}

}  // namespace pipesort::plan
