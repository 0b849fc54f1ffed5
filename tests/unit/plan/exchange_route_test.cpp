#include <gtest/gtest.h>

#include "plan/cost_model.h"
#include "plan/profiles.h"

namespace pipesort::plan {
namespace {

using pb::ExchangeRoute;

struct RoutedSort {
  RoutedSort(const std::string& profile_name, std::size_t node_count)
      : nodes(node_count, find_profile(profile_name).to_hardware()),
        shape{.record_count = find_profile(profile_name).input_bytes_per_node / 100 * node_count} {}

  ExchangeRoute choose_route() const { return predict_sort(nodes, shape).exchange_route(); }

  std::vector<pb::NodeHardware> nodes;
  SortShape shape;
};

TEST(ExchangeRouteTest, SortsOfLessThanTwiceTheMemoryReread) {
  EXPECT_EQ(RoutedSort("ledger", 400).choose_route(), ExchangeRoute::deferred);
  EXPECT_EQ(RoutedSort("ledger", 1000).choose_route(), ExchangeRoute::deferred);
  EXPECT_EQ(RoutedSort("ratio", 400).choose_route(), ExchangeRoute::deferred);
}

TEST(ExchangeRouteTest, RequestOverridesThePlanner) {
  RoutedSort sort("ratio", 4);
  sort.shape.exchange_route = ExchangeRoute::direct;
  EXPECT_EQ(sort.choose_route(), ExchangeRoute::direct);
}

}  // namespace
}  // namespace pipesort::plan
