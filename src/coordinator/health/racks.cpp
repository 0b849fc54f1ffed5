#include "coordinator/health/racks.h"

#include "coordinator/health/protection.h"
#include "net/transport/address.h"
#include "util/slowness.h"

namespace pipesort::coordinator {
namespace {

bool have_most_workers_racks(const WorkerMap& workers) {
  std::vector<std::string_view> racks;
  for (const auto& [name, worker] : workers) {
    if (!worker.rack.empty()) racks.push_back(worker.rack);
  }
  return 2 * racks.size() > workers.size() && can_replicas_cross_racks(racks, /*is_required=*/true);
}

}  // namespace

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

bool has_rack_protection(const ManifestPointer& manifest, const WorkerMap& workers) {
  const pb::DatasetHeader& header = manifest->header();
  if (header.keeps_rack_protection()) return true;
  if (header.tally().record_count() == 0 || !(header.had_balanced_racks() || have_most_workers_racks(workers)))
    return false;
  const auto is_known = [&](std::uint64_t, const pb::Replica& replica) { return workers.contains(replica.worker()); };
  return Protection(storage::ParityIndex(manifest), workers, is_known, &WorkerInfo::rack).get_dataset_tolerance() > 0;
}

void record_rack_protection(const WorkerMap& workers, pb::Manifest& manifest) {
  std::vector<const WorkerInfo*> staying_workers;
  std::vector<std::string_view> racks;
  for (const auto& [name, worker] : workers) {
    if (worker.is_draining) continue;
    staying_workers.push_back(&worker);
    racks.push_back(worker.rack);
  }
  if (!have_most_workers_racks(workers) && !can_replicas_cross_racks(racks, /*is_required=*/true)) return;
  pb::DatasetHeader& header = *manifest.mutable_header();
  header.set_had_balanced_racks(true);
  if (header.parity_count() > 0 && !plan::can_spread_over_racks(list_locations(staying_workers)))
    header.set_keeps_rack_protection(has_rack_protection(borrow_manifest(manifest), workers));
}

bool can_parity_survive_rack_loss(const WorkerMap& workers, plan::RackPolicy policy) {
  return has_racks(workers) && plan::can_spread_over_racks(list_locations(list_writable_workers(workers)), policy);
}

plan::RackPolicy get_rack_policy(const pb::DatasetHeader& header) {
  return plan::get_rack_policy(/*is_rack_local=*/false, header.keeps_rack_protection());
}

bool can_replicas_cross_racks(std::span<const std::string_view> node_racks, bool is_required) {
  std::map<std::string_view, double> node_counts;
  double max_count = 0;
  for (const std::string_view rack : node_racks) max_count = std::max(max_count, ++node_counts[rack]);
  return node_counts.size() > 1 && !node_counts.contains("") &&
         (is_required || max_count <= plan::kMaxReplicatedRackFraction * static_cast<double>(node_racks.size()));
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
