#include "coordinator/core/utilization.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "io/disk_limits.h"
#include "util/median.h"

namespace pipesort::coordinator {
namespace {

constexpr double kWindowSeconds = 3;
// Heartbeats that report state changes can arrive in bursts, and counters over such intervals are noise.
constexpr double kMinSnapshotIntervalSeconds = 0.25;
// A straggler runs below this fraction of the median rate.
constexpr double kStragglerRatio = 0.6;
// Only a resource that is busy for this fraction of the time can delay the job.
constexpr double kBusyUtilization = 0.7;
constexpr double kMinBottleneckUtilization = 0.15;
// The rate of a hard disk is a mean over several times the seconds of writes that its cache holds.
constexpr double kHardDiskDecaySeconds = 30;
constexpr double kMinHardDiskBusySeconds = 10;

double get_fraction(double used, double capacity) { return capacity > 0 ? std::clamp(used / capacity, 0.0, 1.0) : 0; }

// Returns the upper median of the positive values, or zero.
double find_positive_median(std::vector<double> values) {
  std::erase(values, 0.0);
  return find_median(std::move(values), std::greater());
}

SlowResource describe_slow_rate(std::string name, double rate, double median_rate) {
  return {std::move(name), fmt::format("{:.1f} MB/s, cluster median {:.1f} MB/s", rate / 1e6, median_rate / 1e6),
          rate / median_rate};
}

}  // namespace

void UtilizationTracker::Utilization::add(const Utilization& other, double weight) {
  disk += weight * other.disk;
  link += weight * other.link;
  cpu += weight * other.cpu;
}

void UtilizationTracker::add_heartbeat(const std::string& worker, double now, const pb::Heartbeat& heartbeat,
                                       const pb::NodeHardware& hardware) {
  if (!heartbeat.has_usage()) return;
  Node& node = nodes_[worker];
  if (!node.window.empty() && now - node.window.back().time < kMinSnapshotIntervalSeconds) return;
  node.window.push_back({now, heartbeat.usage()});
  while (node.window.size() > 2 && now - node.window[1].time >= kWindowSeconds) node.window.pop_front();

  utilization_sum_.add(node.utilization, -1);
  update_utilization(node, hardware);
  utilization_sum_.add(node.utilization, 1);

  node.link_bytes_per_second = hardware.link_bytes_per_second();
  node.has_hard_disks = std::ranges::any_of(hardware.disks(), &pb::DiskRates::is_hard_disk);
  node.disk_bytes_per_second.resize(std::min<std::size_t>(heartbeat.disks_size(), node.disk_utilization.size()));
  for (std::size_t index = 0; index < node.disk_bytes_per_second.size(); ++index) {
    // The estimate of a mostly idle disk is stale, or dominated by the latency of small requests.
    if (node.disk_utilization[index] < kBusyUtilization / 4) continue;
    node.disk_bytes_per_second[index] = heartbeat.disks(static_cast<int>(index)).current_bytes_per_second();
  }
  if (node.has_hard_disks) update_hard_disk_rates(node, hardware);
  extend_history(now);
}

// The worker's own estimate is too high while the drive's cache takes writes, and too low for the reads that follow.
void UtilizationTracker::update_hard_disk_rates(Node& node, const pb::NodeHardware& hardware) {
  if (node.window.size() < 2) return;
  const pb::NodeUsage& previous = node.window[node.window.size() - 2].usage;
  const pb::NodeUsage& last = node.window.back().usage;
  const int disk_count = std::min({previous.disks_size(), last.disks_size(), hardware.disks_size(),
                                   static_cast<int>(node.disk_bytes_per_second.size())});
  node.transfers.resize(disk_count);
  const auto get_bytes = [](const pb::DiskUsage& usage) {
    return static_cast<double>(usage.bytes_read() + usage.bytes_written());
  };
  for (int index = 0; index < disk_count; ++index) {
    if (!hardware.disks(index).is_hard_disk()) continue;
    const double seconds = last.disks(index).busy_seconds() - previous.disks(index).busy_seconds();
    const double decay = std::exp(-seconds / kHardDiskDecaySeconds);
    Transfers& transfers = node.transfers[index];
    transfers.bytes = decay * transfers.bytes + get_bytes(last.disks(index)) - get_bytes(previous.disks(index));
    transfers.busy_seconds = decay * transfers.busy_seconds + seconds;
    node.disk_bytes_per_second[index] =
        transfers.busy_seconds < kMinHardDiskBusySeconds
            ? 0
            : std::min(transfers.bytes / transfers.busy_seconds, hardware.disks(index).read_bytes_per_second());
  }
}

void UtilizationTracker::update_utilization(Node& node, const pb::NodeHardware& hardware) {
  const pb::NodeUsage& first = node.window.front().usage;
  const pb::NodeUsage& last = node.window.back().usage;
  const double seconds = node.window.back().time - node.window.front().time;
  const int disk_count = std::min(first.disks_size(), last.disks_size());
  node.utilization = {};
  node.disk_utilization.clear();
  for (int index = 0; index < disk_count; ++index) {
    node.disk_utilization.push_back(
        get_fraction(last.disks(index).busy_seconds() - first.disks(index).busy_seconds(), seconds));
    node.utilization.disk += node.disk_utilization.back() / disk_count;
  }
  const std::uint64_t link_bytes = std::max(last.link_bytes_sent() - first.link_bytes_sent(),
                                            last.link_bytes_received() - first.link_bytes_received());
  node.utilization.link = get_fraction(static_cast<double>(link_bytes), seconds * hardware.link_bytes_per_second());
  node.utilization.cpu = get_fraction(last.cpu_seconds() - first.cpu_seconds(), seconds * hardware.thread_count());
}

void UtilizationTracker::remove_worker(const std::string& worker) {
  const auto node = nodes_.extract(worker);
  if (node) utilization_sum_.add(node.mapped().utilization, -1);
}

void UtilizationTracker::start_job(const pb::JobStatus& status, double submitted_time, double now) {
  history_.assign(status.utilization().begin(), status.utilization().end());
  submitted_time_ = submitted_time;
  last_sample_time_ = now;
  sample_interval_seconds_ = 1;
  for (auto& [worker, node] : nodes_) {
    node.disk_bytes_per_second.clear();
    node.transfers.clear();
  }
}

void UtilizationTracker::extend_history(double now) {
  if (now - last_sample_time_ < sample_interval_seconds_) return;
  last_sample_time_ = now;
  if (history_.size() >= kMaxHistoryLength) {
    for (std::size_t index = 0; index < kMaxHistoryLength / 2; ++index) history_[index] = history_[2 * index + 1];
    history_.resize(kMaxHistoryLength / 2);
    sample_interval_seconds_ *= 2;
  }
  const auto node_count = static_cast<double>(nodes_.size());
  pb::UtilizationSample& sample = history_.emplace_back();
  sample.set_elapsed_seconds(now - submitted_time_);
  sample.set_disk(get_fraction(utilization_sum_.disk, node_count));
  sample.set_link(get_fraction(utilization_sum_.link, node_count));
  sample.set_cpu(get_fraction(utilization_sum_.cpu, node_count));
}

void UtilizationTracker::fill_node_status(const std::string& worker, pb::NodeStatus& status) const {
  const auto entry = nodes_.find(worker);
  if (entry == nodes_.end()) return;
  const Node& node = entry->second;
  status.mutable_disk_utilization()->Assign(node.disk_utilization.begin(), node.disk_utilization.end());
  status.set_link_utilization(node.utilization.link);
  status.set_cpu_utilization(node.utilization.cpu);
}

void UtilizationTracker::fill_job_status(pb::JobStatus& status) const {
  status.mutable_utilization()->Assign(history_.begin(), history_.end());
  if (history_.empty() || !status.bottleneck().empty()) return;
  const pb::UtilizationSample& sample = history_.back();
  // The job waits for something else, such as a lost worker or one slow disk.
  if (std::max({sample.disk(), sample.link(), sample.cpu()}) < kMinBottleneckUtilization) return;
  if (sample.disk() >= std::max(sample.link(), sample.cpu())) {
    status.set_bottleneck("disk");
  } else {
    status.set_bottleneck(sample.link() >= sample.cpu() ? "link" : "cpu");
  }
}

void UtilizationTracker::add_slow_disks(const std::string& worker, const Node& node, double median_rate,
                                        std::vector<SlowResource>& resources) {
  const std::vector<double>& rates = node.disk_bytes_per_second;
  const double min_rate = node.has_hard_disks ? median_rate / io::kZoneRateFactor : kStragglerRatio * median_rate;
  const auto is_slow = [&](double rate) { return rate > 0 && rate < min_rate; };
  if (rates.size() > 1 && std::ranges::all_of(rates, is_slow)) {
    resources.push_back(describe_slow_rate(worker + " all disks", find_positive_median(rates), median_rate));
    resources.back().is_busy = std::ranges::max(node.disk_utilization) >= kBusyUtilization;
    return;
  }
  for (std::size_t index = 0; index < rates.size(); ++index) {
    if (!is_slow(rates[index])) continue;
    resources.push_back(describe_slow_rate(fmt::format("{} disk {}", worker, index), rates[index], median_rate));
    resources.back().is_busy = node.disk_utilization[index] >= kBusyUtilization;
  }
}

std::vector<SlowResource> UtilizationTracker::list_slow_resources() const {
  std::vector<double> disk_rates;
  std::vector<double> link_rates;
  std::vector<double> cpu_utilizations;
  for (const auto& [worker, node] : nodes_) {
    disk_rates.insert(disk_rates.end(), node.disk_bytes_per_second.begin(), node.disk_bytes_per_second.end());
    link_rates.push_back(node.link_bytes_per_second);
    cpu_utilizations.push_back(node.utilization.cpu);
  }
  const double median_disk_rate = find_positive_median(disk_rates);
  const double median_link_rate = find_positive_median(link_rates);
  const double median_cpu = find_positive_median(cpu_utilizations);

  std::vector<SlowResource> resources;
  for (const auto& [worker, node] : nodes_) {
    add_slow_disks(worker, node, median_disk_rate, resources);
    if (node.utilization.link > kBusyUtilization && node.link_bytes_per_second < kStragglerRatio * median_link_rate) {
      resources.push_back(describe_slow_rate(worker + " link", node.link_bytes_per_second, median_link_rate));
    }
    if (node.utilization.cpu > kBusyUtilization && median_cpu < kStragglerRatio * node.utilization.cpu) {
      resources.push_back(
          {worker + " cpu",
           fmt::format("{:.0f}% busy, cluster median {:.0f}%", 100 * node.utilization.cpu, 100 * median_cpu),
           median_cpu / node.utilization.cpu});
    }
  }
  std::ranges::stable_sort(resources, {}, &SlowResource::relative_rate);
  return resources;
}

}  // namespace pipesort::coordinator
