#include "coordinator/tasks/placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "util/error.h"

namespace pipesort::coordinator {
namespace {

constexpr std::uint64_t kNodeBytes = 2'000'000'000;

std::vector<PlacementNode> make_nodes(std::size_t node_count, std::size_t nodes_per_domain = 1) {
  std::vector<PlacementNode> nodes;
  for (std::size_t index = 0; index < node_count; ++index) {
    nodes.push_back({fmt::format("w{}", index), fmt::format("host{}", index / nodes_per_domain), {0, 1, 2, 3}});
  }
  return nodes;
}

template <typename Key>
std::set<int> get_distinct_counts(const std::map<Key, int>& counts) {
  std::set<int> values;
  for (const auto& [key, count] : counts) values.insert(count);
  return values;
}

TEST(ReplicaPlacementTest, ReplicasLieInDistinctFailureDomains) {
  for (const std::uint32_t replica_count : {2, 3, 20}) {
    const ReplicaPlacement placement(make_nodes(83, /*nodes_per_domain=*/4));
    for (std::uint32_t node_index = 0; node_index < 83; ++node_index) {
      for (std::size_t file_index = 0; file_index < 64; ++file_index) {
        std::set<std::uint32_t> domains;
        const std::vector<DiskLocation> locations = placement.place_file(node_index, file_index, replica_count);
        for (const DiskLocation location : locations) domains.insert(location.node_index / 4);
        ASSERT_EQ(domains.size(), replica_count);
        ASSERT_EQ(locations.front().node_index, node_index);
      }
    }
  }
}

TEST(ReplicaPlacementTest, SecondReplicasGoEvenlyToOtherRacks) {
  std::vector<PlacementNode> nodes = make_nodes(120);
  for (std::size_t index = 0; index < nodes.size(); ++index) nodes[index].rack = fmt::format("rack{}", index / 40);
  const ReplicaPlacement placement(nodes);
  std::map<std::uint32_t, int> replica_counts;
  for (std::uint32_t node_index = 0; node_index < nodes.size(); ++node_index) {
    for (std::size_t file_index = 0; file_index < 64; ++file_index) {
      const std::uint32_t peer_index = placement.place_file(node_index, file_index, 2).at(1).node_index;
      ASSERT_NE(peer_index / 40, node_index / 40);
      ++replica_counts[peer_index];
    }
  }
  EXPECT_EQ(get_distinct_counts(replica_counts), std::set{64});
}

TEST(ReplicaPlacementTest, NodeSpreadsEvenlyOverTheDisksOfBoundedPeers) {
  for (const std::size_t node_count : {2, 3, 8, 16, 17, 400}) {
    const ReplicaPlacement placement(make_nodes(node_count));
    std::map<DiskLocation, int> cluster_file_counts;
    for (std::uint32_t node_index = 0; node_index < node_count; ++node_index) {
      std::map<DiskLocation, int> peer_file_counts;
      for (std::size_t index = 0; index < placement.choose_file_count(node_index, kNodeBytes, 2); ++index) {
        const std::vector<DiskLocation> locations = placement.place_file(node_index, index, 2);
        ++peer_file_counts[locations[1]];
        for (const DiskLocation location : locations) ++cluster_file_counts[location];
      }
      ASSERT_EQ(peer_file_counts.size(), 4 * std::min(node_count - 1, plan::kMaxReplicaPeerCount));
      ASSERT_EQ(get_distinct_counts(peer_file_counts).size(), 1);
    }
    EXPECT_EQ(get_distinct_counts(cluster_file_counts).size(), 1) << node_count;
  }
}

TEST(ReplicaPlacementTest, SkipsFailedDisksAndNodesWithoutDisks) {
  std::vector<PlacementNode> nodes = make_nodes(3);
  nodes[1].disk_indexes = {};
  nodes[2].disk_indexes = {0, 3};
  const ReplicaPlacement placement(nodes);
  std::set<DiskLocation> peers;
  for (std::size_t index = 0; index < 64; ++index) peers.insert(placement.place_file(0, index, 3).back());
  EXPECT_EQ(peers, (std::set<DiskLocation>{{2, 0}, {2, 3}}));
}

TEST(ReplicaPlacementTest, SmallDataGetsFewFiles) {
  const ReplicaPlacement placement(make_nodes(8));
  EXPECT_EQ(placement.choose_file_count(0, 100, 2), 1);
  EXPECT_EQ(placement.choose_file_count(0, 10'000'000, 2), 8);
  EXPECT_EQ(placement.choose_file_count(0, 400'000'000, 2), 28);
  EXPECT_EQ(placement.choose_file_count(0, kNodeBytes, 1), 4);
  EXPECT_EQ(placement.choose_file_count(0, 40'000'000, 1, /*has_parity=*/true), 4);
  EXPECT_EQ(placement.choose_file_count(0, 400'000'000, 1, /*has_parity=*/true), 32);
}

TEST(ReplicaPlacementTest, AdditionalReplicasFillDisksEvenly) {
  ReplicaPlacement placement(make_nodes(5));
  const std::vector<std::string> used_domains = {"host0"};
  std::map<DiskLocation, int> file_counts;
  for (std::size_t rank = 0; rank < 64; ++rank) {
    ++file_counts[placement.place_additional_replica({"w0", 0, rank, 1000}, used_domains).value_or(DiskLocation{})];
  }
  EXPECT_EQ(file_counts.begin()->first.node_index, 1);
  EXPECT_EQ(get_distinct_counts(file_counts), std::set{4});
  EXPECT_FALSE(ReplicaPlacement(make_nodes(1)).place_additional_replica({"w0", 0, 0, 1000}, used_domains));
}

TEST(ReplicaPlacementTest, CopiesOfEqualRankHaveDistinctTargetsAndEachSourceDiskReachesAllPeers) {
  ReplicaPlacement placement(make_nodes(8));
  std::map<DiskLocation, std::set<std::uint32_t>> peers_by_source;
  for (std::size_t rank = 0; rank < 7; ++rank) {
    std::set<DiskLocation> targets;
    for (std::uint32_t index = 0; index < 32; ++index) {
      const PlacementNode& node = placement.get_nodes()[index / 4];
      const CopySource source{node.name, index % 4, rank, 1000 + index % 3};
      const DiskLocation target =
          placement.place_additional_replica(source, std::span(&node.failure_domain, 1)).value_or(DiskLocation{});
      targets.insert(target);
      peers_by_source[{index / 4, index % 4}].insert(target.node_index);
    }
    EXPECT_EQ(targets.size(), 32);
  }
  for (const auto& [source, peers] : peers_by_source) EXPECT_EQ(peers.size(), 7);
}

std::vector<OwnableFile> make_ownable_files(std::uint32_t node_count, std::optional<std::uint32_t> lost_node_index) {
  const ReplicaPlacement placement(make_nodes(node_count));
  std::vector<OwnableFile> files;
  for (std::uint32_t node_index = 0; node_index < node_count; ++node_index) {
    for (std::size_t index = 0; index < placement.choose_file_count(node_index, kNodeBytes, 2); ++index) {
      OwnableFile& file = files.emplace_back(OwnableFile{1000 + index % 2, placement.place_file(node_index, index, 2)});
      std::erase_if(file.holders, [&](DiskLocation holder) { return holder.node_index == lost_node_index; });
    }
  }
  return files;
}

TEST(AssignFileOwnersTest, BalancedFilesKeepTheirFirstHolder) {
  const std::vector<OwnableFile> files = make_ownable_files(16, std::nullopt);
  EXPECT_EQ(assign_file_owners(files), std::vector<std::size_t>(files.size(), 0));
}

TEST(AssignFileOwnersTest, FilesOfLostNodeSpreadOverAllDisks) {
  const std::vector<OwnableFile> files = make_ownable_files(16, 3);
  const std::vector<std::size_t> owners = assign_file_owners(files);
  std::map<DiskLocation, int> file_counts;
  for (std::size_t index = 0; index < files.size(); ++index) ++file_counts[files[index].holders[owners[index]]];
  EXPECT_EQ(get_distinct_counts(file_counts), std::set{16});
}

TEST(AssignFileOwnersTest, OverloadedDiskSharesItsFiles) {
  const std::vector<OwnableFile> files(10, {1000, {{0, 0}, {1, 0}}});
  EXPECT_EQ(std::ranges::count(assign_file_owners(files), 1), 5);
}

}  // namespace
}  // namespace pipesort::coordinator
