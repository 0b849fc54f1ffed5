#include "plan/range_sizes.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

namespace pipesort::plan {
namespace {

// Rates differ by this factor through measurement noise alone. Output offload covers smaller differences that are real.
constexpr double kDiskRateTolerance = 1.15;
// A link is measured against two peers, whose speed and load enter the result.
constexpr double kLinkRateTolerance = 2;
// A short measurement cannot justify a larger difference from the median.
constexpr double kMaxRateFactor = 8;
// If the cluster's disks need less time than this per pass, their measured rates are mostly noise, and ranges are
// equal.
constexpr double kMinPassSeconds = 15;
constexpr int kExchangeStepCount = 100;
constexpr int kBisectionStepCount = 40;

struct Member {
  double disk_rate;
  double link_rate;
  double scan_bytes;
  double retained_bytes;
};

// Replaces missing and nearly median values of one field by the median.
void remove_noise(std::vector<Member>& members, double Member::*field, double tolerance) {
  std::vector<double> values;
  for (const Member& member : members) {
    if (member.*field > 0) values.push_back(member.*field);
  }
  std::ranges::sort(values);
  const double median = values.empty() ? std::numeric_limits<float>::max() : values[values.size() / 2];
  for (Member& member : members) {
    double& value = member.*field;
    const bool is_typical = !(value > 0) || std::max(value / median, median / value) < tolerance;
    value = is_typical ? median : std::clamp(value, median / kMaxRateFactor, median * kMaxRateFactor);
  }
}

// Returns the most bytes that `member` can receive and merge in the given times.
double get_capacity(const Member& member, double exchange_seconds, double merge_seconds) {
  const double spill_bytes = std::max(0.0, member.disk_rate * exchange_seconds - member.scan_bytes);
  const double merge_io_bytes = member.disk_rate * merge_seconds;
  return std::min({member.retained_bytes + spill_bytes, member.link_rate * exchange_seconds, merge_io_bytes,
                   (merge_io_bytes + member.retained_bytes) / 2});
}

class SizeSearch {
 public:
  SizeSearch(std::vector<Member> members, double total_bytes, double max_bytes)
      : members_(std::move(members)), total_bytes_(total_bytes), max_bytes_(max_bytes) {}

  std::vector<double> find_best_sizes(double min_exchange_seconds) const {
    double slowest_rate = std::numeric_limits<double>::max();
    for (const Member& member : members_) slowest_rate = std::min({slowest_rate, member.disk_rate, member.link_rate});
    // Equal sizes fit in this much time per pass.
    const double equal_seconds = 2 * total_bytes_ / static_cast<double>(members_.size()) / slowest_rate;

    double best_seconds = std::numeric_limits<double>::max();
    std::vector<double> best_sizes(members_.size(), 1);
    for (int step = 0; step <= kExchangeStepCount; ++step) {
      const double exchange_seconds = min_exchange_seconds + equal_seconds * step / kExchangeStepCount;
      if (!is_feasible(exchange_seconds, 2 * equal_seconds)) continue;
      const double merge_seconds = find_merge_seconds(exchange_seconds, 2 * equal_seconds);
      if (exchange_seconds + merge_seconds >= best_seconds) continue;
      best_seconds = exchange_seconds + merge_seconds;
      best_sizes = get_sizes(exchange_seconds, merge_seconds);
    }
    const double scale = total_bytes_ / std::reduce(best_sizes.begin(), best_sizes.end());
    for (double& size : best_sizes) size *= scale;
    return best_sizes;
  }

 private:
  std::vector<double> get_sizes(double exchange_seconds, double merge_seconds) const {
    std::vector<double> sizes;
    sizes.reserve(members_.size());
    for (const Member& member : members_) {
      sizes.push_back(std::min(max_bytes_, get_capacity(member, exchange_seconds, merge_seconds)));
    }
    return sizes;
  }

  bool is_feasible(double exchange_seconds, double merge_seconds) const {
    const std::vector<double> sizes = get_sizes(exchange_seconds, merge_seconds);
    return std::reduce(sizes.begin(), sizes.end()) >= total_bytes_;
  }

  double find_merge_seconds(double exchange_seconds, double feasible_seconds) const {
    double infeasible_seconds = 0;
    for (int step = 0; step < kBisectionStepCount; ++step) {
      const double middle = std::midpoint(infeasible_seconds, feasible_seconds);
      (is_feasible(exchange_seconds, middle) ? feasible_seconds : infeasible_seconds) = middle;
    }
    return feasible_seconds;
  }

  std::vector<Member> members_;
  double total_bytes_;
  double max_bytes_;
};

}  // namespace

std::vector<double> choose_range_sizes(std::span<const pb::MemberCapacity> capacities, double total_bytes,
                                       double max_bytes) {
  std::vector<Member> members;
  double total_scan_bytes = 0;
  for (const pb::MemberCapacity& capacity : capacities) {
    members.push_back({capacity.disk_bytes_per_second(), capacity.link_bytes_per_second(),
                       static_cast<double>(capacity.scan_bytes()), static_cast<double>(capacity.retained_bytes())});
    total_scan_bytes += members.back().scan_bytes;
  }
  remove_noise(members, &Member::disk_rate, kDiskRateTolerance);
  remove_noise(members, &Member::link_rate, kLinkRateTolerance);
  double total_disk_rate = 0;
  for (const Member& member : members) total_disk_rate += member.disk_rate;
  if (2 * total_bytes / total_disk_rate < kMinPassSeconds) {
    std::vector<double> equal_sizes(members.size(), total_bytes / static_cast<double>(members.size()));
    return equal_sizes;
  }

  double min_exchange_seconds = total_scan_bytes / total_disk_rate;
  for (std::size_t index = 0; index < members.size(); ++index) {
    Member& member = members[index];
    if (capacities[index].can_steal()) {
      member.scan_bytes = total_scan_bytes * member.disk_rate / total_disk_rate;
    } else {
      min_exchange_seconds = std::max(min_exchange_seconds, capacities[index].scan_seconds());
    }
  }
  return SizeSearch(std::move(members), total_bytes, max_bytes).find_best_sizes(min_exchange_seconds);
}

}  // namespace pipesort::plan
