#include "coordinator/tasks/placement.h"

#include <algorithm>
#include <numeric>

#include "coordinator/health/racks.h"
#include "plan/parity_settings.h"
#include "util/interleave.h"

namespace pipesort::coordinator {
namespace {

// One worker rebuilds each lost file, onto one disk. The last unit of each file wastes some parity.
constexpr std::uint64_t kMinParityFileBytes = 12'000'000;
constexpr std::size_t kReplicatedFileCount = 64;
// Each file costs about four seeks, so beyond one file per peer disk, files are not made smaller than this.
constexpr std::uint64_t kPreferredFileBytes = 30'000'000;
constexpr std::uint64_t kMinFileBytes = 1'000'000;
constexpr int kMaxBalancingPassCount = 16;

bool contains(std::span<const std::string> domains, const std::string& domain) {
  return std::ranges::find(domains, domain) != domains.end();
}

}  // namespace

ReplicaPlacement::ReplicaPlacement(std::vector<PlacementNode> nodes) : nodes_(std::move(nodes)) {
  IndexesByName nodes_by_domain;
  IndexesByName nodes_by_rack;
  std::vector<std::string_view> node_racks;
  for (std::uint32_t index = 0; index < nodes_.size(); ++index) {
    if (nodes_[index].disk_indexes.empty()) continue;
    nodes_by_domain[nodes_[index].failure_domain].push_back(index);
    nodes_by_rack[nodes_[index].rack].push_back(index);
    node_racks.push_back(nodes_[index].rack);
  }
  domain_count_ = nodes_by_domain.size();
  crosses_racks_ = can_replicas_cross_racks(node_racks);

  for (const std::uint32_t node_index : interleave_groups(crosses_racks_ ? nodes_by_rack : nodes_by_domain)) {
    ring_index_by_name_[nodes_[node_index].name] = ring_.size();
    ring_.push_back(node_index);
  }
}

std::size_t ReplicaPlacement::choose_file_count(std::uint32_t node_index, std::uint64_t byte_count,
                                                std::uint32_t replica_count, bool has_parity) const {
  const std::size_t disk_count = std::max<std::size_t>(nodes_[node_index].disk_indexes.size(), 1);
  std::size_t file_count = disk_count;
  if (has_parity) {
    const std::size_t max_count =
        std::max(plan::kPreferredSegmentCount, plan::count_useful_layouts(nodes_.size(), domain_count_));
    file_count *= std::clamp<std::size_t>(byte_count / disk_count / kMinParityFileBytes, 1, max_count);
  }
  if (replica_count > 1 && domain_count_ > 1 && !nodes_[node_index].disk_indexes.empty()) {
    // place_file() visits each pair of peer and disk once per cycle.
    const std::size_t cycle_length = disk_count * find_peers(node_index).size();
    const std::size_t preferred_count = std::min(kReplicatedFileCount, byte_count / kPreferredFileBytes);
    file_count = cycle_length * std::max<std::size_t>(preferred_count / cycle_length, 1);
  }
  const std::size_t size_limit = std::max<std::size_t>(byte_count / kMinFileBytes, 1);
  if (file_count <= size_limit) return file_count;
  return size_limit < disk_count ? size_limit : size_limit - size_limit % disk_count;
}

std::vector<DiskLocation> ReplicaPlacement::place_file(std::uint32_t node_index, std::size_t file_index,
                                                       std::uint32_t replica_count) const {
  const PlacementNode& node = nodes_[node_index];
  const std::size_t column = file_index % node.disk_indexes.size();
  const std::size_t row = file_index / node.disk_indexes.size();
  std::vector<DiskLocation> locations = {{node_index, node.disk_indexes[column]}};
  std::vector<std::string> used_domains = {node.failure_domain};
  const std::size_t location_count = std::min(replica_count, domain_count_);
  if (location_count <= 1) return locations;

  std::vector<std::uint32_t> peers = find_peers(node_index);
  std::rotate(peers.begin(), peers.begin() + static_cast<std::ptrdiff_t>((row + column) % peers.size()), peers.end());
  while (locations.size() < location_count) {
    const auto peer = std::ranges::find_if(
        peers, [&](std::uint32_t index) { return !contains(used_domains, nodes_[index].failure_domain); });
    const std::uint32_t target_index =
        peer != peers.end()
            ? *peer
            : find_successors(ring_index_by_name_.at(node.name), used_domains, get_avoided_rack(node), 1).front();
    const PlacementNode& target = nodes_[target_index];
    locations.push_back({target_index, target.disk_indexes[file_index % target.disk_indexes.size()]});
    used_domains.push_back(target.failure_domain);
  }
  return locations;
}

std::optional<DiskLocation> ReplicaPlacement::place_additional_replica(
    const CopySource& source, std::span<const std::string> used_domains,
    const std::function<bool(DiskLocation)>& is_eligible) {
  if (ring_.empty()) return std::nullopt;
  const auto entry = ring_index_by_name_.find(source.worker);
  const std::size_t ring_index =
      entry != ring_index_by_name_.end() ? entry->second : std::hash<std::string>()(source.worker) % ring_.size();
  const std::string avoided_rack =
      source.avoided_rack.empty() ? get_avoided_rack(nodes_[ring_[ring_index]]) : source.avoided_rack;
  std::vector<std::uint32_t> peers =
      find_successors(ring_index, used_domains, avoided_rack, plan::kMaxReplicaPeerCount);
  const auto has_eligible_disk = [&](std::uint32_t node_index) {
    return std::ranges::any_of(nodes_[node_index].disk_indexes, [&](std::uint32_t disk_index) {
      return is_eligible({node_index, disk_index});
    });
  };
  if (is_eligible && std::ranges::none_of(peers, has_eligible_disk))
    peers = find_successors(ring_index, used_domains, avoided_rack, ring_.size());
  std::optional<DiskLocation> best;
  std::uint64_t best_bytes = 0;
  for (std::size_t peer_step = 0; peer_step < peers.size(); ++peer_step) {
    const std::uint32_t node_index = peers[(source.rank + source.disk_index + peer_step) % peers.size()];
    const std::vector<std::uint32_t>& disks = nodes_[node_index].disk_indexes;
    for (std::size_t disk_step = 0; disk_step < disks.size(); ++disk_step) {
      const DiskLocation location{node_index, disks[(source.disk_index + disk_step) % disks.size()]};
      if (is_eligible && !is_eligible(location)) continue;
      const std::uint64_t added_bytes = added_bytes_[location];
      // Without the margin, rounding differences between file sizes would override the rotation.
      if (best && added_bytes + source.byte_count / 2 >= best_bytes) continue;
      best = location;
      best_bytes = added_bytes;
    }
  }
  if (best) added_bytes_[*best] += source.byte_count;
  return best;
}

std::vector<std::uint32_t> ReplicaPlacement::find_successors(std::size_t ring_index,
                                                             std::span<const std::string> excluded_domains,
                                                             const std::string& avoided_rack, std::size_t limit) const {
  std::vector<std::uint32_t> successors;
  const auto add_successors = [&](bool skips_avoided_rack) {
    for (std::size_t step = 1; step <= ring_.size() && successors.size() < limit; ++step) {
      const std::uint32_t node_index = ring_[(ring_index + step) % ring_.size()];
      if (skips_avoided_rack && nodes_[node_index].rack == avoided_rack) continue;
      if (!contains(excluded_domains, nodes_[node_index].failure_domain)) successors.push_back(node_index);
    }
  };
  if (!avoided_rack.empty()) add_successors(/*skips_avoided_rack=*/true);
  if (successors.empty()) add_successors(/*skips_avoided_rack=*/false);
  return successors;
}

std::vector<std::uint32_t> ReplicaPlacement::find_peers(std::uint32_t node_index) const {
  const PlacementNode& node = nodes_[node_index];
  return find_successors(ring_index_by_name_.at(node.name), std::span(&node.failure_domain, 1), get_avoided_rack(node),
                         plan::kMaxReplicaPeerCount);
}

std::vector<std::size_t> assign_file_owners(std::span<const OwnableFile> files) {
  std::vector<std::size_t> owners(files.size(), 0);
  std::map<DiskLocation, std::uint64_t> loads;
  for (const OwnableFile& file : files) loads[file.holders.front()] += file.byte_count;

  // Each move lowers the sum of the squared loads, so the passes converge.
  bool has_moved = true;
  for (int pass = 0; has_moved && pass < kMaxBalancingPassCount; ++pass) {
    has_moved = false;
    for (std::size_t file_index = 0; file_index < files.size(); ++file_index) {
      const OwnableFile& file = files[file_index];
      for (std::size_t holder_index = 0; holder_index < file.holders.size(); ++holder_index) {
        std::uint64_t& owner_load = loads[file.holders[owners[file_index]]];
        std::uint64_t& holder_load = loads[file.holders[holder_index]];
        // The margin keeps rounding differences between file sizes from causing moves.
        if (holder_load + file.byte_count + file.byte_count / 8 >= owner_load) continue;
        owner_load -= file.byte_count;
        holder_load += file.byte_count;
        owners[file_index] = holder_index;
        has_moved = true;
      }
    }
  }
  return owners;
}

}  // namespace pipesort::coordinator
