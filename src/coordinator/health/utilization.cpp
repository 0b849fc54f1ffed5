#include "coordinator/health/utilization.h"

#include <algorithm>

namespace pipesort::coordinator {
namespace {

// Heartbeats that report state changes can arrive in bursts, and counters over such intervals are noise.
constexpr double kMinSnapshotIntervalSeconds = 0.25;
constexpr double kMinBottleneckUtilization = 0.15;

double get_fraction(double used, double capacity) { return capacity > 0 ? std::clamp(used / capacity, 0.0, 1.0) : 0; }

}  // namespace

void UtilizationTracker::Utilization::add(const Utilization& other, double weight) {
  disk += weight * other.disk;
  link += weight * other.link;
  cpu += weight * other.cpu;
}

void UtilizationTracker::add_heartbeat(const std::string& worker, double now, const pb::Heartbeat& heartbeat,
                                       const pb::NodeHardware& hardware, const std::string& rack) {
  if (!heartbeat.has_usage()) return;
  Node& node = nodes_[worker];
  node.rack = rack;
  if (!node.window.empty() && now - node.window.back().time < kMinSnapshotIntervalSeconds) return;
  node.window.push_back({now, heartbeat.usage()});
  while (node.window.size() > 2 && now - node.window[1].time >= kRateWindowSeconds) node.window.pop_front();

  utilization_sum_.add(node.utilization, -1);
  update_utilization(node, hardware);
  utilization_sum_.add(node.utilization, 1);

  const pb::NodeUsage& previous = node.window[std::max<std::size_t>(node.window.size(), 2) - 2].usage;
  node.disk_rates.resize(
      std::min({heartbeat.disks_size(), heartbeat.usage().disks_size(), previous.disks_size(), hardware.disks_size()}));
  for (int index = 0; index < std::ssize(node.disk_rates); ++index) {
    node.disk_rates[index].add_interval(previous.disks(index), heartbeat.usage().disks(index), heartbeat.disks(index),
                                        hardware.disks(index));
  }
  extend_history(now);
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
  const double uplink_capacity = seconds * hardware.uplink_bytes_per_second();
  node.uplink_send_fraction =
      get_fraction(static_cast<double>(last.uplink_bytes_sent() - first.uplink_bytes_sent()), uplink_capacity);
  node.uplink_receive_fraction =
      get_fraction(static_cast<double>(last.uplink_bytes_received() - first.uplink_bytes_received()), uplink_capacity);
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
  for (auto& [worker, node] : nodes_) node.disk_rates.clear();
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
  for (const auto direction : {&Node::uplink_send_fraction, &Node::uplink_receive_fraction}) {
    std::map<std::string_view, double> rack_sums;
    for (const auto& [worker, node] : nodes_) {
      sample.set_uplink(std::clamp(rack_sums[node.rack] += node.*direction, sample.uplink(), 1.0));
    }
  }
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
  const double max_utilization = std::max({sample.disk(), sample.link(), sample.uplink(), sample.cpu()});
  if (max_utilization < kMinBottleneckUtilization) return;
  for (const auto& [name, utilization] : {std::pair("disk", sample.disk()), std::pair("link", sample.link()),
                                          std::pair("uplink", sample.uplink()), std::pair("cpu", sample.cpu())}) {
    if (utilization == max_utilization) return status.set_bottleneck(name);
  }
}

std::vector<SlowResource> UtilizationTracker::list_slow_resources(const WorkerMap& workers) const {
  std::vector<WorkerDisks> measured_workers;
  for (const auto& [name, node] : nodes_) {
    WorkerDisks& measured = measured_workers.emplace_back(WorkerDisks{.worker = &workers.at(name)});
    for (std::size_t index = 0; index < std::min(node.disk_rates.size(), node.disk_utilization.size()); ++index) {
      measured.disks.push_back({node.disk_rates[index].get_rate(), node.disk_utilization[index]});
    }
  }
  return find_slow_resources(measured_workers);
}

}  // namespace pipesort::coordinator
