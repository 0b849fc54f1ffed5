#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "plan/load/replica_peers.h"

namespace pipesort::coordinator {

// A worker that may receive replicas.
struct PlacementNode {
  std::string name;
  std::string failure_domain;
  // The usable disks. A node without any receives nothing.
  std::vector<std::uint32_t> disk_indexes;
  // Empty if unknown.
  std::string rack;
};

// One disk. `node_index` is an index into the caller's list of nodes.
struct DiskLocation {
  std::uint32_t node_index = 0;
  std::uint32_t disk_index = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison with 0.
  auto operator<=>(const DiskLocation&) const = default;
};

// The replica that a new one is copied from.
struct CopySource {
  // Need not be one of the placement's nodes.
  std::string worker;
  std::uint32_t disk_index = 0;
  // The number of earlier files that are copied from the same disk.
  std::size_t rank = 0;
  std::uint64_t byte_count = 0;
  // The rack of the replicas that stay, which need not be the source's. The copy goes to another one if there is any.
  std::string avoided_rack = {};
};

// Chooses the disks of replicas. The replicas of a file lie in different failure domains. A node's files are spread
// evenly over the disks of its peers, which are the next kMaxReplicaPeerCount nodes of other domains on a ring. They
// are in other racks too, unless one rack has well over half of the nodes. The choices are deterministic. Not
// thread-safe.
class ReplicaPlacement {
 public:
  explicit ReplicaPlacement(std::vector<PlacementNode> nodes);

  const std::vector<PlacementNode>& get_nodes() const { return nodes_; }

  // The number of failure domains with a usable disk.
  std::uint32_t get_domain_count() const { return domain_count_; }

  // Returns the number of files to cut `byte_count` bytes of node `node_index` into: one per disk for a single replica,
  // up to eight per disk with parity, and otherwise a multiple of the number of peer disks, up to about 64. Files are
  // not made smaller than 1 MB. The result is at least 1.
  std::size_t choose_file_count(std::uint32_t node_index, std::uint64_t byte_count, std::uint32_t replica_count,
                                bool has_parity = false) const;

  // Returns the disks of file `file_index` of node `node_index`, which must have a usable disk. The first is on that
  // node. There are `replica_count` of them, but at most one per failure domain.
  std::vector<DiskLocation> place_file(std::uint32_t node_index, std::size_t file_index,
                                       std::uint32_t replica_count) const;

  // Returns the disk for one more replica, or nothing if every domain is in `used_domains`. Among the peers of the
  // source's worker, it prefers the disks that earlier calls have given the fewest bytes. Among those it rotates, so
  // that a source disk's files reach all peers, and files of equal rank on different disks have different targets.
  // Only disks that pass `is_eligible` are considered, if it is given. If no peer has one, all successors are.
  std::optional<DiskLocation> place_additional_replica(const CopySource& source,
                                                       std::span<const std::string> used_domains,
                                                       const std::function<bool(DiskLocation)>& is_eligible = {});

 private:
  // Returns up to `limit` nodes outside `excluded_domains`, in ring order after `ring_index`. They are outside
  // `avoided_rack`, if there are any.
  std::vector<std::uint32_t> find_successors(std::size_t ring_index, std::span<const std::string> excluded_domains,
                                             const std::string& avoided_rack, std::size_t limit) const;
  std::string get_avoided_rack(const PlacementNode& node) const { return crosses_racks_ ? node.rack : ""; }
  std::vector<std::uint32_t> find_peers(std::uint32_t node_index) const;

  std::vector<PlacementNode> nodes_;
  // Indexes of the nodes with a usable disk, ordered so that the nodes of each rack, or else domain, are evenly spaced.
  std::vector<std::uint32_t> ring_;
  std::map<std::string, std::size_t> ring_index_by_name_;
  std::uint32_t domain_count_ = 0;
  bool crosses_racks_ = false;
  std::map<DiskLocation, std::uint64_t> added_bytes_;
};

// A file that one of its holders has to read.
struct OwnableFile {
  std::uint64_t byte_count = 0;
  // Not empty. In order of preference.
  std::vector<DiskLocation> holders;
};

// Returns for each file the index in `holders` of the replica to read, such that the most loaded disk has little to
// read. A file keeps its first holder unless another one improves the balance.
std::vector<std::size_t> assign_file_owners(std::span<const OwnableFile> files);

}  // namespace pipesort::coordinator
