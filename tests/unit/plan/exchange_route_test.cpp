#include "plan/exchange_route.h"

#include <gmock/gmock.h>

#include "plan/cost_model.h"
#include "plan/profiles.h"

namespace pipesort::plan {
namespace {

using pb::ExchangeRoute;
using testing::ElementsAre;

struct RoutedSort {
  RoutedSort(const std::string& profile_name, std::size_t node_count)
      : nodes(node_count, find_profile(profile_name).to_hardware()),
        shape{.record_count = find_profile(profile_name).input_bytes_per_node / 100 * node_count} {}

  ExchangeRoute choose_route() const { return predict_sort(nodes, shape).exchange_route(); }

  std::vector<pb::NodeHardware> nodes;
  SortShape shape;
};

TEST(ExchangeRouteTest, OnlyLargeClustersOfSmallNodesUseTwoHops) {
  EXPECT_EQ(RoutedSort("ledger", 400).choose_route(), ExchangeRoute::deferred);
  EXPECT_EQ(RoutedSort("ledger", 1000).choose_route(), ExchangeRoute::deferred);
  EXPECT_EQ(RoutedSort("ratio", 400).choose_route(), ExchangeRoute::deferred);
  EXPECT_EQ(RoutedSort("ratio", 1000).choose_route(), ExchangeRoute::two_hop);
  EXPECT_EQ(RoutedSort("thousand", 1000).choose_route(), ExchangeRoute::two_hop);
}

TEST(ExchangeRouteTest, LinksWithoutCapacityForTheSecondHopKeepTheExchangeDirect) {
  RoutedSort sort("thousand", 1000);
  sort.nodes.back().set_link_bytes_per_second(15e6);
  EXPECT_EQ(sort.choose_route(), ExchangeRoute::two_hop);
  for (pb::NodeHardware& node : std::span(sort.nodes).first(200)) node.set_link_bytes_per_second(15e6);
  EXPECT_NE(sort.choose_route(), ExchangeRoute::two_hop);
}

TEST(ExchangeRouteTest, RequestOverridesThePlanner) {
  RoutedSort sort("ratio", 4);
  sort.shape.exchange_route = ExchangeRoute::two_hop;
  EXPECT_EQ(sort.choose_route(), ExchangeRoute::two_hop);
}

TEST(ExchangeRouteTest, PredictionNamesTheRouteAndRetainsMoreWithTwoHops) {
  RoutedSort sort("ratio", 1000);
  const pb::Prediction relayed = predict_sort(sort.nodes, sort.shape);
  sort.shape.exchange_route = ExchangeRoute::direct;
  const pb::Prediction direct = predict_sort(sort.nodes, sort.shape);
  EXPECT_EQ(relayed.exchange_route(), ExchangeRoute::two_hop);
  EXPECT_EQ(direct.exchange_route(), ExchangeRoute::direct);
  EXPECT_LT(relayed.spilled_bytes_per_node(), direct.spilled_bytes_per_node());
}

TEST(RelayGroupsTest, WorkersOfOneHostFormAGroupAndSmallHostsArePooled) {
  const std::vector<std::string> hosts = {"b", "a", "c", "b", "a", "d", "b", "a", "d"};
  EXPECT_THAT(assign_relay_groups(hosts), ElementsAre(0, 1, 2, 0, 1, 2, 0, 1, 2));
}

TEST(RelayGroupsTest, PooledGroupsHaveAdjacentMembers) {
  EXPECT_THAT(assign_relay_groups(std::vector<std::string>{"a", "c", "b", "d"}), ElementsAre(0, 0, 1, 1));
}

TEST(RelayGroupsTest, LargeHostIsDividedEvenly) {
  EXPECT_THAT(assign_relay_groups(std::vector<std::string>(10, "a")), ElementsAre(0, 0, 0, 0, 1, 1, 1, 2, 2, 2));
  EXPECT_THAT(assign_relay_groups(std::vector<std::string>(1, "a")), ElementsAre(0));
}

}  // namespace
}  // namespace pipesort::plan
