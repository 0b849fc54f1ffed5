#include "plan/cost_model.h"

#include <cmath>
#include <limits>
#include <numeric>

#include "plan/calibration_noise.h"
#include "plan/group_model.h"
#include "plan/node_model.h"
#include "plan/range_sizes.h"
#include "plan/reread_plan.h"
#include "plan/space.h"
#include "util/error.h"

namespace pipesort::plan {
namespace {

// A step that waits for all workers and for one catalog transaction.
constexpr double kCoordinationSeconds = 0.03;
constexpr double kCoordinationSecondsPerNode = 0.001;
// The markers of one step of rereading. They make it a loss for a sort that takes a fraction of a second.
constexpr double kMarkerSeconds = 0.005;
// With compressed input, rereading stays possible if that costs less than this factor.
constexpr double kRereadingTolerance = 1.05;
// The largest range relative to its planned size.
constexpr double kRangeImbalance = 1.01;

// A sort expects one crash or slow part in this much time of all machines together; see journal/exchange-choice.md.
constexpr double kMachineSecondsPerFault = 1e6;
// Below this expected number of faults, the errors of the model would decide.
constexpr double kMinExpectedFaultCount = 0.01;
// Both exchanges lose the most near the end of the merge.
constexpr double kWorstLossProgress = 0.9;
// An exchange meets a deadline if it would with a prediction that is too short by this factor.
constexpr double kDeadlineMargin = 1.05;

constexpr std::uint32_t kMaxNeededCoreCount = 64;
constexpr double kNeededCoreTolerance = 1.05;

struct RoundPrediction {
  WorkTime sample;
  WorkTime exchange;
  WorkTime merge;
  WorkTime commit;
  pb::RoundCosts costs;
  // Of the member with the largest range.
  RoundWork work{{}, {}};
  SpillEstimate spill;
  // Some range would exceed the memory if its runs were not compressed.
  bool needs_compression = false;
};

void validate_factor(std::string_view name, double value) {
  if (!(value >= 1 && value <= kMaxCompressionRatio)) throw InvalidInputError("{}={} must be in [1, 1e6]", name, value);
}

void validate_scenario(const SortScenario& scenario, const SortShape& shape, std::size_t node_count) {
  validate_factor("compression_ratio", scenario.compression_ratio);
  validate_factor("compression_ratio", shape.input_compression_ratio);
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

RangeReceivers describe_receivers(std::span<const pb::NodeHardware> nodes, const SortShape& shape,
                                  const SortScenario& scenario) {
  RangeReceivers receivers{.nodes = {nodes.begin(), nodes.end()}};
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    std::vector<pb::DiskRates> disks = select_disks(nodes[index]);
    if (index == 0) {
      disks[0].set_read_bytes_per_second(disks[0].read_bytes_per_second() / scenario.slow_disk_factor);
      disks[0].set_write_bytes_per_second(disks[0].write_bytes_per_second() / scenario.slow_disk_factor);
      receivers.nodes[0].mutable_disks()->Assign(disks.begin(), disks.end());
    }
    const std::vector<double> disk_bytes =
        scenario.disk_input_bytes.empty()
            ? std::vector(disks.size(), shape.get_input_bytes() / static_cast<double>(nodes.size() * disks.size()))
            : scenario.disk_input_bytes[index];
    NodeInput& input = receivers.inputs.emplace_back();
    for (const double bytes : disk_bytes) {
      input.push_back({bytes, disks[std::min(input.size(), disks.size() - 1)].read_bytes_per_second()});
    }
  }
  return receivers;
}

// A phase ends with its slowest member. Its disk bytes are the mean of `member_count` members.
void add_member_time(const WorkTime& member, std::size_t member_count, WorkTime& phase) {
  phase.disk_bytes += member.disk_bytes / static_cast<double>(member_count);
  if (member.seconds > phase.seconds) phase = {member.seconds, member.bottleneck, phase.disk_bytes};
}

// Predicts a round that scans the whole input and sorts shape.sorted_fraction of it.
RoundPrediction predict_round(std::span<const pb::NodeHardware> hardware, const SortShape& shape,
                              const SortScenario& scenario, pb::ExchangeRoute route) {
  const std::size_t node_count = hardware.size();
  const double sorted_bytes = shape.get_bytes() * shape.sorted_fraction;
  const RangeReceivers receivers = describe_receivers(hardware, shape, scenario);
  const std::vector<NodeModel> nodes = make_node_models(receivers.nodes, receivers.inputs, shape, scenario, route);
  std::vector<double> range_sizes =
      scenario.has_equal_ranges ? std::vector(node_count, sorted_bytes / static_cast<double>(node_count))
                                : choose_range_sizes(receivers, shape, scenario, route, sorted_bytes, sorted_bytes);
  range_sizes[0] =
      std::max(range_sizes[0], shape.largest_range_factor * sorted_bytes / static_cast<double>(node_count));
  std::vector<pb::RoundCosts> costs;
  std::vector<RangeComposition> ranges;
  bool needs_compression = false;
  for (std::size_t index = 0; index < node_count; ++index) {
    range_sizes[index] = std::min(sorted_bytes, range_sizes[index] * kRangeImbalance);
    costs.push_back(nodes[index].get_costs(range_sizes[index]));
    costs.back().mutable_exchange()->set_slow_sender(scenario.slow_sender_seconds * shape.sorted_fraction);
    ranges.push_back(nodes[index].describe_range(range_sizes[index]));
    needs_compression |= ranges.back().retained_fraction < nodes[index].get_compression_ratio();
  }

  RoundPrediction round{.costs = find_limiting_costs(costs, kIgnoredNodeFraction),
                        .needs_compression = needs_compression && shape.input_compression_ratio > 1};
  const RangeComposition fullest_range = std::ranges::min(ranges, {}, &RangeComposition::retained_fraction);
  const sort::RereadSchedule schedule = route == pb::ExchangeRoute::deferred
                                            ? predict_reread_schedule(round.costs, fullest_range, shape, node_count)
                                            : sort::RereadSchedule();
  const std::size_t largest_index = std::ranges::max_element(range_sizes) - range_sizes.begin();
  for (std::size_t index = 0; index < node_count; ++index) {
    const RoundWork work(ranges[index], schedule);
    add_member_time(nodes[index].predict_sample(), node_count, round.sample);
    add_member_time(predict_time(costs[index], work.exchange), node_count, round.exchange);
    add_member_time(predict_time(costs[index], work.merge), node_count, round.merge);
    add_member_time(nodes[index].predict_commit(), node_count, round.commit);
    if (index != largest_index) continue;
    round.work = work;
    round.spill = nodes[index].estimate_spill(work.exchange.spill * range_sizes[index]);
  }
  round.merge.seconds += kMarkerSeconds * schedule.get_step_count();
  return round;
}

void add_phase(const std::string& name, const WorkTime& time, double fixed_seconds, pb::Prediction& prediction) {
  pb::PlanPhase& phase = *prediction.add_phases();
  phase.set_name(name);
  phase.set_seconds(time.seconds + fixed_seconds);
  phase.set_disk_bytes_per_node(static_cast<std::uint64_t>(time.disk_bytes));
  phase.set_bottleneck(std::string(time.bottleneck));
  prediction.set_seconds(prediction.seconds() + phase.seconds());
}

// Returns the time that the loss of the last node adds. The others end their output where their merges are, unless they
// need no more input. A further round sorts the rest. `prediction` has the phases of `round` up to its merge.
WorkTime predict_recovery(std::span<const pb::NodeHardware> nodes, SortShape shape, SortScenario scenario,
                          const RoundPrediction& round, const pb::Prediction& prediction) {
  const double remaining_seconds = (1 - scenario.node_loss_progress.value_or(1)) * prediction.seconds();
  const Work& last_part = round.work.merge.back();
  const bool is_sealed = last_part.exchange == 0 && remaining_seconds <= predict_time(round.costs, last_part).seconds;
  const double merged_fraction =
      is_sealed ? 1 : find_merged_fraction(round.costs, round.work, round.merge.seconds - remaining_seconds);
  const double lost_fraction = 1 / static_cast<double>(nodes.size());
  shape.sorted_fraction *= 1 - merged_fraction * (1 - lost_fraction);
  if (shape.input_replica_count < 2) shape.rebuilt_fraction = lost_fraction;
  scenario.node_loss_progress.reset();
  scenario.disk_input_bytes.clear();
  shape.may_use_groups = false;
  const double round_end_seconds = std::max(scenario.failure_timeout_seconds, is_sealed ? remaining_seconds : 0);
  return {.seconds = round_end_seconds - remaining_seconds +
                     predict_sort(nodes.first(nodes.size() - 1), shape, scenario).seconds(),
          .bottleneck = round.exchange.bottleneck};
}

// Sets the phases, and the fields that do not depend on the route.
pb::Prediction make_prediction(std::span<const pb::NodeHardware> nodes, const SortShape& shape,
                               const RoundPrediction& round,
                               const std::function<WorkTime(const pb::Prediction&)>& predict_loss) {
  const double total_disk_rate = std::transform_reduce(nodes.begin(), nodes.end(), 0.0, std::plus(), get_nominal_rate);
  const auto node_count = static_cast<double>(nodes.size());
  const double coordination_seconds = kCoordinationSeconds + kCoordinationSecondsPerNode * node_count;
  pb::Prediction prediction;
  add_phase("sample", round.sample, coordination_seconds, prediction);
  add_phase("exchange", round.exchange, 0, prediction);
  add_phase("merge", round.merge, 0, prediction);
  if (predict_loss) add_phase("recovery", predict_loss(prediction), 0, prediction);
  add_phase("commit", round.commit, coordination_seconds, prediction);
  prediction.set_bottleneck(std::ranges::max_element(prediction.phases(), {}, &pb::PlanPhase::seconds)->bottleneck());
  prediction.set_two_pass_seconds(4 * shape.get_bytes() / total_disk_rate);
  prediction.set_node_count(nodes.size());
  prediction.set_runs_per_node(
      static_cast<std::uint32_t>(std::min<double>(round.spill.run_count, std::numeric_limits<std::uint32_t>::max())));
  prediction.set_spilled_bytes_per_node(static_cast<std::uint64_t>(round.spill.spilled_bytes));
  prediction.set_reserved_bytes_per_node(compute_space_reservation(shape, nodes.size(), 1 / node_count).bytes);
  return prediction;
}

SortPlan plan_groups(std::span<const pb::NodeHardware> nodes, SortShape shape, const SortScenario& scenario) {
  const RangeReceivers receivers = describe_receivers(nodes, shape, scenario);
  const GroupPrediction groups = predict_groups(receivers.nodes, receivers.inputs, shape, scenario);
  const RoundPrediction round{.sample = groups.sample,
                              .exchange = groups.distribution,
                              .merge = groups.merge,
                              .commit = groups.commit,
                              .spill = {.spilled_bytes = groups.spilled_bytes_per_node}};
  std::function<WorkTime(const pb::Prediction&)> predict_loss;
  if (scenario.node_loss_progress)
    predict_loss = [&](const pb::Prediction&) { return predict_group_recovery(groups, shape, scenario); };
  shape.bucket_fraction = estimate_spilled_fraction(receivers.nodes, shape);
  pb::Prediction prediction = make_prediction(nodes, shape, round, predict_loss);
  prediction.set_exchange_route(pb::ExchangeRoute::grouped);
  return {.prediction = prediction, .costs = groups.costs, .output_factor = shape.get_output_disk_factor()};
}

SortPlan plan_route(std::span<const pb::NodeHardware> nodes, const SortShape& shape, const SortScenario& scenario,
                    pb::ExchangeRoute route) {
  const RoundPrediction round =
      shape.record_count > 0 ? predict_round(nodes, shape, scenario, route) : RoundPrediction{};
  // If the first pass sends all records, an exchange beside the merge would only take memory. A member that is short of
  // CPU does not compress its runs, though, and rereading compressed input is then far cheaper than spilling.
  if (route == pb::ExchangeRoute::deferred && shape.exchange_route != route && round.work.exchange.exchange == 1 &&
      !round.needs_compression) {
    return plan_route(nodes, shape, scenario, pb::ExchangeRoute::direct);
  }
  std::function<WorkTime(const pb::Prediction&)> predict_loss;
  if (scenario.node_loss_progress && shape.record_count > 0)
    predict_loss = std::bind_front(predict_recovery, nodes, std::cref(shape), std::cref(scenario), std::cref(round));
  pb::Prediction prediction = make_prediction(nodes, shape, round, predict_loss);
  prediction.set_exchange_route(route);
  return {.prediction = prediction,
          .costs = round.costs,
          .early_fraction = round.work.exchange.exchange / round.work.exchange.first_read,
          .output_factor = shape.get_output_disk_factor()};
}

// Returns the better one of the routes without groups.
pb::ExchangeRoute choose_exchange_route(std::span<const pb::NodeHardware> nodes, const SortShape& shape,
                                        SortScenario scenario) {
  const pb::ExchangeRoute request = shape.exchange_route;
  if (request == pb::ExchangeRoute::direct) return request;
  // The planner knows of no fault.
  scenario.node_loss_progress.reset();
  scenario.slow_disk_factor = 1;
  const std::vector<pb::NodeHardware> known_nodes = ignore_slowest_links(nodes);
  const auto predict_seconds = [&](pb::ExchangeRoute route) {
    try {
      return plan_route(known_nodes, shape, scenario, route).prediction.seconds();
    } catch (const RefusedError&) {
      return HUGE_VAL;
    }
  };
  const double direct_seconds =
      request == pb::ExchangeRoute::deferred ? HUGE_VAL : predict_seconds(pb::ExchangeRoute::direct);
  const double deferred_seconds = predict_seconds(pb::ExchangeRoute::deferred);
  const double tolerance = shape.input_compression_ratio > 1 ? kRereadingTolerance : 1;
  return deferred_seconds < tolerance * direct_seconds ? pb::ExchangeRoute::deferred : pb::ExchangeRoute::direct;
}

// Returns nothing if the route does not fit in memory.
std::optional<pb::ExchangeOption> predict_option(std::span<const pb::NodeHardware> nodes, const SortShape& shape,
                                                 SortScenario scenario, pb::ExchangeRoute route) {
  scenario.slow_disk_factor = 1;
  scenario.node_loss_progress = kWorstLossProgress;
  if (!shape.has_protected_input() || nodes.size() <= std::max(shape.input_replica_count, shape.output_replica_count))
    scenario.node_loss_progress.reset();
  try {
    const pb::Prediction prediction = (route == pb::ExchangeRoute::grouped ? plan_groups(nodes, shape, scenario)
                                                                           : plan_route(nodes, shape, scenario, route))
                                          .prediction;
    pb::ExchangeOption option;
    option.set_exchange_route(prediction.exchange_route());
    option.set_seconds(prediction.seconds() - get_phase(prediction, "recovery").seconds());
    option.set_seconds_with_loss(scenario.node_loss_progress ? prediction.seconds() : 0);
    return option;
  } catch (const RefusedError&) {
    return std::nullopt;
  }
}

// Returns 2 if the exchange meets the deadline even with a lost node, 1 if it does only without, and otherwise 0.
int rank_by_deadline(const pb::ExchangeOption& option, double deadline_seconds) {
  if (kDeadlineMargin * option.seconds() > deadline_seconds) return 0;
  return kDeadlineMargin * option.seconds_with_loss() > deadline_seconds ? 1 : 2;
}

// Returns a prediction with only the route, its reason and the options. `direct_route` is the best without groups.
pb::Prediction compare_with_groups(std::span<const pb::NodeHardware> nodes, const SortShape& shape,
                                   const SortScenario& scenario, pb::ExchangeRoute direct_route) {
  pb::Prediction choice;
  choice.set_exchange_route(direct_route);
  const std::vector<pb::NodeHardware> known_nodes = ignore_slowest_links(nodes);
  const std::optional<pb::ExchangeOption> direct = predict_option(known_nodes, shape, scenario, direct_route);
  const std::optional<pb::ExchangeOption> grouped =
      predict_option(known_nodes, shape, scenario, pb::ExchangeRoute::grouped);
  if (direct) *choice.add_exchange_options() = *direct;
  if (grouped) *choice.add_exchange_options() = *grouped;
  if (!direct || !grouped) {
    choice.set_exchange_reason(grouped ? "only merge groups fit in the memory"
                                       : "merge groups do not fit in the memory");
    if (grouped) choice.set_exchange_route(pb::ExchangeRoute::grouped);
    return choice;
  }
  const double fault_count = static_cast<double>(nodes.size()) * direct->seconds() / kMachineSecondsPerFault;
  const auto get_expected_seconds = [&](const pb::ExchangeOption& option) {
    return option.seconds() + fault_count * std::max(0.0, option.seconds_with_loss() - option.seconds());
  };
  const int direct_rank = rank_by_deadline(*direct, shape.deadline_seconds);
  const int grouped_rank = rank_by_deadline(*grouped, shape.deadline_seconds);
  if (shape.exchange_route == pb::ExchangeRoute::two_hop) {
    choice.set_exchange_route(pb::ExchangeRoute::grouped);
    choice.set_exchange_reason("the sort asks for two hops");
  } else if (shape.has_stalled) {
    choice.set_exchange_route(pb::ExchangeRoute::grouped);
    choice.set_exchange_reason("faults have ended several rounds before they made progress");
  } else if (fault_count < kMinExpectedFaultCount && shape.largest_range_factor == 0) {
    choice.set_exchange_reason("a fault is unlikely in so short a sort");
  } else if (shape.presorted_fraction > 0) {
    choice.set_exchange_reason("sorted input is read only once");
  } else if (direct_rank != grouped_rank) {
    if (grouped_rank > direct_rank) choice.set_exchange_route(pb::ExchangeRoute::grouped);
    choice.set_exchange_reason(fmt::format(
        "only {} the deadline{}", grouped_rank > direct_rank ? "merge groups meet" : "the direct exchange meets",
        std::min(direct_rank, grouped_rank) == 1 ? " if a machine is lost" : ""));
  } else {
    if (get_expected_seconds(*grouped) < get_expected_seconds(*direct))
      choice.set_exchange_route(pb::ExchangeRoute::grouped);
    choice.set_exchange_reason(
        fmt::format("with {:.2f} expected faults it takes {:.0f} s with merge groups, and {:.0f} s without",
                    fault_count, get_expected_seconds(*grouped), get_expected_seconds(*direct)));
  }
  return choice;
}

}  // namespace

SortPlan plan_sort(std::span<const pb::NodeHardware> nodes, const SortShape& shape, const SortScenario& scenario) {
  shape.validate();
  validate_scenario(scenario, shape, nodes.size());
  const bool may_use_groups = shape.may_use_groups && shape.record_count > 0;
  pb::Prediction choice;
  if (shape.exchange_route == pb::ExchangeRoute::grouped && may_use_groups) {
    choice.set_exchange_route(pb::ExchangeRoute::grouped);
  } else if ((shape.exchange_route == pb::automatic || shape.exchange_route == pb::two_hop) && may_use_groups) {
    choice = compare_with_groups(nodes, shape, scenario, choose_exchange_route(nodes, shape, scenario));
  } else {
    choice.set_exchange_route(choose_exchange_route(nodes, shape, scenario));
  }
  SortPlan plan = choice.exchange_route() == pb::ExchangeRoute::grouped
                      ? plan_groups(nodes, shape, scenario)
                      : plan_route(nodes, shape, scenario, choice.exchange_route());
  choice.clear_exchange_route();
  plan.prediction.MergeFrom(choice);
  return plan;
}

std::uint32_t count_needed_cores(std::span<const pb::NodeHardware> nodes, const SortShape& shape,
                                 const SortScenario& scenario) {
  std::vector<pb::NodeHardware> changed_nodes(nodes.begin(), nodes.end());
  const auto predict_seconds = [&](std::uint32_t thread_count) {
    for (pb::NodeHardware& node : changed_nodes) node.set_thread_count(thread_count);
    return predict_sort(changed_nodes, shape, scenario).seconds();
  };
  const double max_seconds = kNeededCoreTolerance * predict_seconds(kMaxNeededCoreCount);
  std::uint32_t insufficient_count = 0;
  std::uint32_t sufficient_count = kMaxNeededCoreCount;
  while (sufficient_count - insufficient_count > 1) {
    const std::uint32_t count = std::midpoint(insufficient_count, sufficient_count);
    (predict_seconds(count) > max_seconds ? insufficient_count : sufficient_count) = count;
  }
  return sufficient_count;
}

const pb::PlanPhase& get_phase(const pb::Prediction& prediction, std::string_view name) {
  const auto phase = std::ranges::find(prediction.phases(), name, &pb::PlanPhase::name);
  return phase == prediction.phases().end() ? pb::PlanPhase::default_instance() : *phase;
}

double get_scan_seconds(const pb::Prediction& prediction) {
  return get_phase(prediction, "sample").seconds() + get_phase(prediction, "exchange").seconds();
}

}  // namespace pipesort::plan
