#include "plan/rack_layout.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "plan/profiles.h"
#include "storage/parity/topology.h"

namespace pipesort::plan {
namespace {

class RackLayoutTest : public testing::Test {
 protected:
  std::vector<NodeLocation> make_racks(const std::vector<int>& rack_sizes, int workers_per_host = 1) {
    std::vector<NodeLocation> nodes;
    for (std::size_t rack = 0; rack < rack_sizes.size(); ++rack) {
      for (int index = 0; index < rack_sizes[rack]; ++index) {
        nodes.push_back({names_.emplace_back(fmt::format("host-{}-{}", rack, index / workers_per_host)),
                         names_.emplace_back(fmt::format("rack-{}", rack))});
      }
    }
    return nodes;
  }

  // The domain indexes of one ring, by rack.
  using RingColumns = std::map<std::string_view, std::set<std::uint32_t>>;

  static std::vector<RingColumns> list_rings(std::span<const NodeLocation> nodes, RackPolicy policy) {
    constexpr int kLayoutCount = 3;
    pb::ParityPlan plan = locate_parity_members(nodes, policy);
    for (pb::ParityMember& member : *plan.mutable_members()) member.add_disk_indexes(0);
    storage::assign_rings(kLayoutCount, plan);
    std::vector<RingColumns> rings;
    for (int layout = 0; layout < kLayoutCount; ++layout) {
      const std::size_t first_index = rings.size();
      for (int index = 0; index < plan.members_size(); ++index) {
        const std::size_t ring_index = first_index + plan.members(index).ring_indexes(layout);
        rings.resize(std::max(rings.size(), ring_index + 1));
        rings[ring_index][nodes[index].rack].insert(plan.members(index).domain_index());
      }
    }
    return rings;
  }

  bool is_rack_local(std::span<const NodeLocation> locations, double uplink_bytes_per_second) const {
    SortScenario scenario;
    for (const NodeLocation& node : locations)
      scenario.uplinks.push_back({std::string(node.rack), uplink_bytes_per_second});
    const SortShape shape{.record_count = locations.size() * profile_.input_bytes_per_node / 100,
                          .has_output_parity = true,
                          .output_parity_fraction = estimate_parity_fraction(locations, RackPolicy::kSpread)};
    return choose_rack_local_parity(std::vector(locations.size(), profile_.to_hardware()), locations, shape, scenario)
        .has_value();
  }

  const Profile& profile_ = find_profile("ledger");
  std::deque<std::string> names_;
};

TEST_F(RackLayoutTest, EightRacksStayCoveredWhenMachinesOrOneRackAreDown) {
  for (const auto& [rack_sizes, max_fraction] :
       std::vector<std::pair<std::vector<int>, double>>{{std::vector(8, 50), 2.0 / 14},
                                                        {std::vector(10, 40), 2.0 / 14},
                                                        {{49, 50, 50, 50, 50, 50, 50, 50}, 2.0 / 13},
                                                        {{50, 47, 47, 48, 48, 48, 48, 48}, 2.0 / 13},
                                                        {{49, 50, 50, 50, 50, 50, 50}, 2.0 / 11}}) {
    const std::vector<NodeLocation> nodes = make_racks(rack_sizes);
    EXPECT_TRUE(can_spread_over_racks(nodes)) << nodes.size();
    EXPECT_NEAR(estimate_parity_fraction(nodes, RackPolicy::kSpread), max_fraction, 1e-9) << nodes.size();
  }
  for (int size = 1; size <= 64; ++size) EXPECT_TRUE(can_spread_over_racks(make_racks(std::vector(8, size)))) << size;
}

TEST_F(RackLayoutTest, FewUnknownOrOverlappingRacksAreNotCovered) {
  EXPECT_FALSE(can_spread_over_racks(make_racks(std::vector(4, 16))));
  EXPECT_FALSE(can_spread_over_racks(make_racks({100, 30, 30, 30, 30, 30, 30, 30})));
  std::vector<NodeLocation> nodes = make_racks(std::vector(8, 50));
  const NodeLocation first = std::exchange(nodes.front(), {"unknown", ""});
  EXPECT_FALSE(can_spread_over_racks(nodes));
  nodes.front() = {nodes.back().failure_domain, first.rack};
  EXPECT_FALSE(can_spread_over_racks(nodes));
}

TEST_F(RackLayoutTest, RingsOfRandomRacksKeepTheirLimits) {
  int covered_count = 0;
  for (unsigned seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    std::vector<int> rack_sizes(5 + random() % 10);
    for (int& size : rack_sizes) size = static_cast<int>(1 + seed % 17 + random() % 6);
    const std::vector<NodeLocation> nodes = make_racks(rack_sizes, static_cast<int>(1 + seed % 3));
    covered_count += can_spread_over_racks(nodes) ? 1 : 0;
    for (const RackPolicy policy : {RackPolicy::kSpread, RackPolicy::kLocal}) {
      const std::size_t max_rack_columns = policy == RackPolicy::kSpread && can_spread_over_racks(nodes) ? 2 : 16;
      for (const RingColumns& ring : list_rings(nodes, policy)) {
        std::size_t column_count = 0;
        for (const auto& [rack, columns] : ring) {
          ASSERT_LE(columns.size(), max_rack_columns);
          column_count += columns.size();
        }
        ASSERT_GE(column_count, storage::kMinRingDomainCount);
        ASSERT_LE(column_count, storage::kMaxRingDomainCount);
      }
    }
  }
  EXPECT_GT(covered_count, 50);
}

TEST_F(RackLayoutTest, LocalRingsMixOnlyTheRemaindersOfLargeRacks) {
  const auto count_mixed_rings = [&](const std::vector<int>& rack_sizes) {
    return std::ranges::count_if(list_rings(make_racks(rack_sizes), RackPolicy::kLocal),
                                 [](const RingColumns& ring) { return ring.size() > 1; });
  };
  for (const int size : {8, 16, 40}) EXPECT_EQ(count_mixed_rings(std::vector(8, size)), 0) << size;
  EXPECT_EQ(count_mixed_rings(std::vector(8, 50)), 3) << "one in each layout";
  EXPECT_NEAR(estimate_parity_fraction(make_racks(std::vector(8, 50)), RackPolicy::kLocal), 2.0 / 14, 1e-9);
}

TEST_F(RackLayoutTest, ParityStaysInTheRacksOnlyBehindSlowUplinksOfTooFewRacks) {
  std::vector<NodeLocation> nodes = make_racks(std::vector(5, 50));
  const double rack_rate = 50 * profile_.link_bytes_per_second;
  EXPECT_FALSE(is_rack_local(make_racks(std::vector(8, 50)), rack_rate / 3));
  EXPECT_FALSE(is_rack_local(nodes, 0));
  EXPECT_FALSE(is_rack_local(nodes, rack_rate));
  EXPECT_TRUE(is_rack_local(nodes, rack_rate / 3));
  for (NodeLocation& node : nodes) node.failure_domain = node.rack;
  EXPECT_FALSE(is_rack_local(nodes, rack_rate / 3));
}

}  // namespace
}  // namespace pipesort::plan
