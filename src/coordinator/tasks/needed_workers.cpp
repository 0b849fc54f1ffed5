#include "coordinator/tasks/needed_workers.h"

#include <algorithm>
#include <map>
#include <optional>

#include "plan/memory_reserve.h"
#include "storage/parity/topology.h"
#include "util/fingerprint.h"

namespace pipesort::coordinator {
namespace {

// A worker gets this part of the reserve's size. Its disks need about a tenth of a second for that.
constexpr std::size_t kReserveBytesPerAssignedByte = 8;

bool has_space(const WorkerInfo& worker, std::uint64_t byte_count) {
  return std::ranges::all_of(worker.list_writable_disks({}), [&](std::uint32_t disk_index) {
    return worker.disks[disk_index].available_bytes() >= byte_count;
  });
}

// Afterwards each prefix of `workers` is spread evenly over the racks, so that its data can survive the loss of one.
void interleave_racks(std::vector<const WorkerInfo*>& workers) {
  std::map<std::string_view, std::size_t> rack_sizes;
  std::map<const WorkerInfo*, std::size_t> indexes_in_rack;
  for (const WorkerInfo* worker : workers) indexes_in_rack[worker] = rack_sizes[worker->rack]++;
  std::ranges::stable_sort(workers, {}, [&](const WorkerInfo* worker) { return indexes_in_rack.at(worker); });
}

}  // namespace

std::size_t find_common_reserve_bytes(const WorkerMap& workers) {
  std::optional<std::size_t> min_bytes;
  for (const auto& [name, worker] : workers) {
    if (!worker.is_live) continue;
    min_bytes = std::min(min_bytes.value_or(SIZE_MAX), plan::get_reserve_bytes(worker.hardware.memory_bytes()));
  }
  return min_bytes.value_or(0);
}

std::set<std::string> list_unneeded_workers(const WorkerMap& workers, std::vector<const WorkerInfo*> candidates,
                                            const WorkerNeed& need) {
  const std::size_t reserve_bytes = find_common_reserve_bytes(workers);
  if (reserve_bytes == 0) return {};
  const std::uint64_t min_worker_count =
      divide_rounding_up(need.byte_count, reserve_bytes / kReserveBytesPerAssignedByte);
  const std::size_t min_domain_count = need.has_parity ? storage::kMinRingDomainCount : need.replica_count;
  std::ranges::sort(candidates, {}, [&](const WorkerInfo* worker) {
    return std::pair(!need.preferred_workers.contains(worker->name),
                     mix_bits(compute_fingerprint(worker->name) ^ need.seed));
  });
  interleave_racks(candidates);
  std::set<std::string> unneeded_workers;
  std::set<std::string_view> domains;
  std::uint64_t worker_count = 0;
  for (const WorkerInfo* worker : candidates) {
    const bool is_needed = worker_count < min_worker_count ||
                           (domains.size() < min_domain_count && !domains.contains(worker->failure_domain));
    if (is_needed && has_space(*worker, reserve_bytes)) {
      ++worker_count;
      domains.insert(worker->failure_domain);
    } else {
      unneeded_workers.insert(worker->name);
    }
  }
  if (worker_count < min_worker_count || domains.size() < min_domain_count) return {};
  return unneeded_workers;
}

std::set<std::string> list_unneeded_workers(const WorkerMap& workers, const pb::DatasetHeader& header,
                                            std::uint64_t byte_count) {
  return list_unneeded_workers(workers, list_writable_workers(workers),
                               {.byte_count = byte_count,
                                .replica_count = header.replica_count(),
                                .has_parity = header.parity_count() > 0,
                                .seed = header.dataset_id()});
}

}  // namespace pipesort::coordinator
