#include "coordinator/health/racks.h"

#include "net/transport/address.h"
#include "util/slowness.h"

namespace pipesort::coordinator {

std::vector<plan::NodeLocation> list_locations(std::span<const WorkerInfo* const> workers) {
  std::vector<plan::NodeLocation> locations;
  for (const WorkerInfo* worker : workers) locations.push_back({worker->failure_domain, worker->rack});
  return locations;
}

bool has_racks(const WorkerMap& workers) {
  std::set<std::string_view> racks;
  for (const auto& [name, worker] : workers) {
    // A restored catalog knows only the name of an adopted worker.
    if (worker.is_live || !worker.disks.empty()) racks.insert(worker.rack);
  }
  return racks.size() > 1 && !racks.contains("");
}

bool has_balanced_racks(const WorkerMap& workers) {
  std::vector<std::string_view> racks;
  for (const auto& [name, worker] : workers) {
    if (!worker.rack.empty()) racks.push_back(worker.rack);
  }
  return 2 * racks.size() > workers.size() && can_replicas_cross_racks(racks);
}

void record_rack_balance(const WorkerMap& workers, pb::DatasetHeader& header) {
  std::vector<std::string_view> staying_racks;
  for (const auto& [name, worker] : workers) {
    if (!worker.is_draining) staying_racks.push_back(worker.rack);
  }
  std::vector<std::string_view> writable_racks;
  for (const WorkerInfo* worker : list_writable_workers(workers)) writable_racks.push_back(worker->rack);
  if (has_balanced_racks(workers) || can_replicas_cross_racks(staying_racks) ||
      (can_replicas_cross_racks(writable_racks) &&
       can_replicas_cross_racks(staying_racks, plan::kMaxKeptRackFraction))) {
    header.set_had_balanced_racks(true);
  }
}

bool can_parity_survive_rack_loss(const WorkerMap& workers, plan::RackPolicy policy) {
  return has_racks(workers) && plan::can_spread_over_racks(list_locations(list_writable_workers(workers)), policy);
}

plan::RackPolicy get_rack_policy(const pb::DatasetHeader& header) {
  return plan::get_rack_policy(/*is_rack_local=*/false, header.keeps_rack_protection());
}

bool can_replicas_cross_racks(std::span<const std::string_view> node_racks, double max_rack_fraction) {
  std::map<std::string_view, double> node_counts;
  double max_count = 0;
  for (const std::string_view rack : node_racks) max_count = std::max(max_count, ++node_counts[rack]);
  return node_counts.size() > 1 && !node_counts.contains("") &&
         max_count <= max_rack_fraction * static_cast<double>(node_racks.size());
}

std::map<std::string, double> find_uplink_rates(std::span<const WorkerInfo* const> workers) {
  std::map<std::string, std::vector<double>> reported_rates;
  for (const WorkerInfo* worker : workers) {
    reported_rates[worker->rack].push_back(worker->hardware.uplink_bytes_per_second());
  }
  std::map<std::string, double> rates;
  for (const auto& [rack, reports] : reported_rates) rates[rack] = find_typical_rate(reports);
  return rates;
}

}  // namespace pipesort::coordinator
