#include "plan/range_sizes.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "plan/calibration_noise.h"
#include "plan/load/disk_spread.h"
#include "plan/reread_plan.h"
#include "util/slowness.h"

namespace pipesort::plan {
namespace {

// If the cluster's disks need less time than this per pass, unequal ranges cannot gain what a wrong rate would cost.
constexpr double kMinPassSeconds = 15;
// Ranges stay equal if no member would then need this much longer than another.
constexpr double kMinTimeFactor = 1.02;
// The sizes at which the model is evaluated, as multiples of the mean.
constexpr double kSizeFactors[] = {0,   0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8,
                                   0.9, 1,    1.1, 1.2, 1.4, 1.7, 2,   3,   5,   8};
constexpr std::size_t kMeanSizeIndex = 11;
constexpr std::size_t kDoubleSizeIndex = 16;
constexpr int kExchangeStepCount = 64;
constexpr int kBisectionStepCount = 20;
// With spread rates, a range grows with this power of its member's rate. It is below 1 because memory does not grow, so
// the further records are also spilled. See journal/spread-disk-rates.md.
constexpr double kSpreadSizeExponent = 0.8;

// The seconds of one pass of one member at each of kSizeFactors. They do not descend.
struct PassTimes {
  std::vector<double> seconds;

  void add(const WorkTime& time) { seconds.push_back(std::max(time.seconds, seconds.empty() ? 0 : seconds.back())); }

  // Returns the largest size factor that takes at most `max_seconds`.
  double find_size(double max_seconds) const {
    const std::size_t index = std::ranges::upper_bound(seconds, max_seconds) - seconds.begin();
    if (index == 0 || index == seconds.size()) return kSizeFactors[index == 0 ? 0 : index - 1];
    return std::lerp(kSizeFactors[index - 1], kSizeFactors[index],
                     (max_seconds - seconds[index - 1]) / (seconds[index] - seconds[index - 1]));
  }
};

struct MemberTimes {
  PassTimes exchange;
  PassTimes merge;

  double get_mean_size_seconds() const { return exchange.seconds[kMeanSizeIndex] + merge.seconds[kMeanSizeIndex]; }
};

std::vector<double> find_sizes(std::span<const MemberTimes> members, double exchange_seconds, double merge_seconds,
                               double max_size) {
  std::vector<double> sizes;
  sizes.reserve(members.size());
  for (const MemberTimes& member : members) {
    sizes.push_back(
        std::min({max_size, member.exchange.find_size(exchange_seconds), member.merge.find_size(merge_seconds)}));
  }
  return sizes;
}

double find_max_seconds(std::span<const MemberTimes> members, PassTimes MemberTimes::*pass, std::size_t size_index) {
  double seconds = 0;
  for (const MemberTimes& member : members) seconds = std::max(seconds, (member.*pass).seconds[size_index]);
  return seconds;
}

// Returns size factors whose sum is at least the member count.
std::vector<double> find_best_sizes(std::span<const MemberTimes> members, double max_size) {
  const double min_exchange_seconds = find_max_seconds(members, &MemberTimes::exchange, 0);
  const double equal_exchange_seconds = find_max_seconds(members, &MemberTimes::exchange, kMeanSizeIndex);
  const double max_exchange_seconds = find_max_seconds(members, &MemberTimes::exchange, kDoubleSizeIndex);
  double best_seconds = equal_exchange_seconds + find_max_seconds(members, &MemberTimes::merge, kMeanSizeIndex);
  std::vector<double> best_sizes(members.size(), 1);
  for (int step = -kExchangeStepCount; step <= kExchangeStepCount; ++step) {
    // The candidates are densest around the time with equal sizes.
    const double exchange_seconds =
        std::lerp(equal_exchange_seconds, step < 0 ? min_exchange_seconds : max_exchange_seconds,
                  std::pow(1.0 * step / kExchangeStepCount, 2));
    const auto is_feasible = [&](double merge_seconds) {
      const std::vector<double> sizes = find_sizes(members, exchange_seconds, merge_seconds, max_size);
      return std::reduce(sizes.begin(), sizes.end()) >= static_cast<double>(members.size());
    };
    double merge_seconds = best_seconds - exchange_seconds;
    if (!is_feasible(merge_seconds)) continue;
    double infeasible_seconds = 0;
    for (int bisection = 0; bisection < kBisectionStepCount; ++bisection) {
      const double middle = std::midpoint(infeasible_seconds, merge_seconds);
      (is_feasible(middle) ? merge_seconds : infeasible_seconds) = middle;
    }
    best_seconds = exchange_seconds + merge_seconds;
    best_sizes = find_sizes(members, exchange_seconds, merge_seconds, max_size);
  }
  return best_sizes;
}

sort::RereadSchedule predict_typical_schedule(std::span<const NodeModel> models, const SortShape& shape,
                                              double range_bytes) {
  std::vector<pb::RoundCosts> costs;
  std::vector<RangeComposition> ranges;
  for (const NodeModel& model : models) {
    costs.push_back(model.get_costs(range_bytes));
    ranges.push_back(model.describe_range(range_bytes));
  }
  std::ranges::sort(ranges, {}, &RangeComposition::retained_fraction);
  return predict_reread_schedule(find_limiting_costs(costs, /*ignored_fraction=*/0.5), ranges[ranges.size() / 2], shape,
                                 models.size());
}

// Returns sizes that add up to `total_bytes`.
std::vector<double> scale_sizes(std::vector<double> sizes, double total_bytes) {
  const double scale = total_bytes / std::reduce(sizes.begin(), sizes.end());
  for (double& size : sizes) size *= scale;
  return sizes;
}

// Returns the ratio of each member's measured disk rate to that of its element of `nodes`. The first reads of a hard
// disk say nothing about the tracks that its output will get.
std::vector<double> list_spread_factors(std::span<const pb::NodeHardware> nodes,
                                        std::span<const pb::MemberCapacity> capacities) {
  std::vector<double> factors;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    double rate = 0;
    for (const pb::DiskScan& disk : capacities[index].disk_scans()) rate += disk.bytes_per_second();
    const bool is_known = rate > 0 && std::ranges::none_of(nodes[index].disks(), &pb::DiskRates::is_hard_disk);
    factors.push_back(is_known ? std::clamp(rate / get_nominal_rate(nodes[index]), 1 / kSlowFactor, kSlowFactor) : 1);
  }
  return factors;
}

// Returns `sizes` unchanged if the round would not gain, which is so if links or processors limit it.
std::vector<double> adapt_sizes_to_spread(std::span<const NodeModel> models, const sort::RereadSchedule& schedule,
                                          std::span<const double> spread_factors, const std::vector<double>& sizes,
                                          double max_bytes) {
  const auto predict_seconds = [&](std::span<const double> candidate_sizes) {
    double exchange_seconds = 0;
    double merge_seconds = 0;
    for (std::size_t index = 0; index < models.size(); ++index) {
      const pb::RoundCosts costs = models[index].get_costs(candidate_sizes[index]);
      const RoundWork work(models[index].describe_range(candidate_sizes[index]), schedule);
      const double time_factor = 1 / spread_factors[index];
      exchange_seconds = std::max(exchange_seconds, predict_time(costs, work.exchange, time_factor).seconds);
      merge_seconds = std::max(merge_seconds, predict_time(costs, work.merge, time_factor).seconds);
    }
    return exchange_seconds + merge_seconds;
  };
  std::vector<double> adapted_sizes = sizes;
  for (std::size_t index = 0; index < sizes.size(); ++index)
    adapted_sizes[index] *= std::pow(spread_factors[index], kSpreadSizeExponent);
  adapted_sizes = scale_sizes(adapted_sizes, std::reduce(sizes.begin(), sizes.end()));
  const bool is_better =
      std::ranges::max(adapted_sizes) <= max_bytes && predict_seconds(adapted_sizes) < predict_seconds(sizes);
  return is_better ? adapted_sizes : sizes;
}

}  // namespace

void RangeReceivers::add_member(pb::NodeHardware hardware, const pb::MemberCapacity& capacity) {
  double calibrated_rate = 0;
  for (const pb::DiskRates& disk : hardware.disks()) calibrated_rate += disk.read_bytes_per_second();
  const bool is_measured = calibrated_rate > 0 && capacity.disk_bytes_per_second() > 0;
  rate_factors.push_back(is_measured ? capacity.disk_bytes_per_second() / calibrated_rate : 1);
  // The capacity describes only the slowest disk and the sums, so the other disks count as one.
  const auto bytes = static_cast<double>(capacity.scan_bytes());
  const double disk_count = hardware.disks_size();
  const double rate = capacity.disk_bytes_per_second();
  const double slowest_rate = bytes > 0 ? std::min(rate, bytes / capacity.scan_seconds()) / disk_count : 0;
  const double slowest_bytes = bytes / disk_count;
  inputs.push_back({{slowest_bytes, slowest_rate}, {bytes - slowest_bytes, rate - slowest_rate}});
  nodes.push_back(std::move(hardware));
  capacities.push_back(capacity);
}

std::vector<double> choose_range_sizes(const RangeReceivers& receivers, const SortShape& shape,
                                       const SortScenario& scenario, pb::ExchangeRoute route, double total_bytes,
                                       double max_bytes) {
  std::vector<pb::NodeHardware> nodes = remove_zone_differences(receivers.nodes);
  for (std::size_t index = 0; index < receivers.rate_factors.size(); ++index) {
    scale_disk_rates(nodes[index], receivers.rate_factors[index]);
  }
  nodes = remove_calibration_noise(nodes);
  const double mean_bytes = total_bytes / static_cast<double>(nodes.size());
  std::vector<double> sizes(nodes.size(), mean_bytes);
  const double total_rate = std::transform_reduce(nodes.begin(), nodes.end(), 0.0, std::plus(), get_nominal_rate);
  if (2 * total_bytes / total_rate < kMinPassSeconds) return sizes;

  SortShape round_shape = shape;
  round_shape.sorted_fraction = total_bytes / shape.get_bytes();
  const std::vector<NodeModel> models = make_node_models(nodes, receivers.inputs, round_shape, scenario, route);
  // A member's second reads do not shrink with its range.
  const sort::RereadSchedule schedule = route == pb::ExchangeRoute::deferred
                                            ? predict_typical_schedule(models, round_shape, mean_bytes)
                                            : sort::RereadSchedule();
  std::vector<MemberTimes> members(nodes.size());
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    for (const double factor : kSizeFactors) {
      const pb::RoundCosts costs = models[index].get_costs(factor * mean_bytes);
      const RoundWork work(models[index].describe_range(factor * mean_bytes), schedule);
      members[index].exchange.add(predict_time(costs, work.exchange));
      members[index].merge.add(predict_time(costs, work.merge));
    }
  }
  const auto [fastest, slowest] = std::ranges::minmax_element(members, {}, &MemberTimes::get_mean_size_seconds);
  if (slowest->get_mean_size_seconds() >= kMinTimeFactor * fastest->get_mean_size_seconds())
    sizes = scale_sizes(find_best_sizes(members, max_bytes / mean_bytes), total_bytes);
  // Without an early spill, the largest range would raise the second reads of all members.
  const bool can_spill_early = shape.input_replica_count == 1 && shape.presorted_fraction == 0;
  if (!has_spread_disk_rates(receivers.capacities) || (schedule.get_step_count() > 0 && !can_spill_early)) return sizes;
  return adapt_sizes_to_spread(models, schedule, list_spread_factors(nodes, receivers.capacities), sizes, max_bytes);
}

}  // namespace pipesort::plan
