#include "plan/range_sizes.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "plan/calibration_noise.h"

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
constexpr int kExchangeStepCount = 50;
constexpr int kBisectionStepCount = 20;

// The seconds of one pass of one member at each of kSizeFactors. They do not descend.
struct PassTimes {
  std::vector<double> seconds;

  void add(const ResourceSeconds& time) {
    seconds.push_back(std::max(time.get_seconds(), seconds.empty() ? 0 : seconds.back()));
  }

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

// Returns size factors whose sum is at least the member count.
std::vector<double> find_best_sizes(std::span<const MemberTimes> members, double max_size) {
  double min_exchange_seconds = 0;
  double max_exchange_seconds = 0;
  double best_seconds = 0;
  for (const MemberTimes& member : members) {
    min_exchange_seconds = std::max(min_exchange_seconds, member.exchange.seconds.front());
    max_exchange_seconds = std::max(max_exchange_seconds, member.exchange.seconds[kMeanSizeIndex]);
    best_seconds = std::max(best_seconds, member.merge.seconds[kMeanSizeIndex]);
  }
  best_seconds += max_exchange_seconds;
  std::vector<double> best_sizes(members.size(), 1);
  for (int step = 0; step <= kExchangeStepCount; ++step) {
    const double exchange_seconds =
        std::lerp(min_exchange_seconds, max_exchange_seconds, 1.0 * step / kExchangeStepCount);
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

}  // namespace

void RangeReceivers::add_member(pb::NodeHardware hardware, const pb::MemberCapacity& capacity) {
  double calibrated_rate = 0;
  for (const pb::DiskRates& disk : hardware.disks()) calibrated_rate += disk.read_bytes_per_second();
  const bool is_measured = calibrated_rate > 0 && capacity.disk_bytes_per_second() > 0;
  rate_factors.push_back(is_measured ? capacity.disk_bytes_per_second() / calibrated_rate : 1);
  nodes.push_back(std::move(hardware));
  inputs.push_back({static_cast<double>(capacity.scan_bytes()), capacity.can_steal() ? 0 : capacity.scan_seconds()});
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

  const RoundShape round_shape = make_round_shape(nodes, shape, scenario, route);
  std::vector<MemberTimes> members(nodes.size());
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const NodeModel model(nodes[index], shape, scenario, round_shape);
    const double rate_share = get_nominal_rate(nodes[index]) / total_rate;
    NodeInput input = receivers.inputs[index];
    if (input.slowest_disk_seconds == 0 && input.bytes > 0) input.bytes = shape.get_bytes() * rate_share;
    // Rereading costs a member about what spilling does, so the sizes are chosen without it.
    for (const double factor : kSizeFactors) {
      members[index].exchange.add(model.predict_exchange(input, total_bytes / shape.get_bytes(), factor * mean_bytes));
      members[index].merge.add(model.predict_merge(
          factor * mean_bytes, total_bytes * (shape.output_replica_count - 1) * rate_share, input.bytes, {}));
    }
  }
  const auto [fastest, slowest] = std::ranges::minmax_element(members, {}, &MemberTimes::get_mean_size_seconds);
  if (slowest->get_mean_size_seconds() < kMinTimeFactor * fastest->get_mean_size_seconds()) return sizes;

  sizes = find_best_sizes(members, max_bytes / mean_bytes);
  const double scale = total_bytes / std::reduce(sizes.begin(), sizes.end());
  for (double& size : sizes) size *= scale;
  return sizes;
}

}  // namespace pipesort::plan
