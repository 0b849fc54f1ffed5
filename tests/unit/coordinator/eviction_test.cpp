#include "coordinator/sort/eviction.h"

#include <gmock/gmock.h>

namespace pipesort::coordinator {
namespace {

using testing::ElementsAre;
using Links = std::vector<BrokenLink>;

int get_equal_cost(std::uint32_t /*index*/) { return 0; }

TEST(EvictionTest, IsolatedMemberLeavesInsteadOfItsPeers) {
  const auto get_cost = [](std::uint32_t index) { return index == 0 ? 3 : 0; };
  EXPECT_THAT(choose_evictions(Links{{1, 0}, {2, 0}, {0, 3}}, get_cost), ElementsAre(0));
}

TEST(EvictionTest, DirectionAndRepetitionOfReportsDoNotMatter) {
  EXPECT_THAT(choose_evictions(Links{{2, 5}}, get_equal_cost), ElementsAre(5));
  EXPECT_THAT(choose_evictions(Links{{5, 2}, {2, 5}, {2, 5}}, get_equal_cost), ElementsAre(5));
}

TEST(EvictionTest, CheaperMemberOfAPairLeaves) {
  EXPECT_THAT(choose_evictions(Links{{2, 5}}, [](std::uint32_t index) { return index == 5 ? 1 : 0; }), ElementsAre(2));
}

TEST(EvictionTest, MinoritySideOfAPartitionLeaves) {
  Links links;
  for (const std::uint32_t minority : {0, 1}) {
    for (const std::uint32_t majority : {2, 3, 4}) links.emplace_back(majority, minority);
  }
  EXPECT_THAT(choose_evictions(links, get_equal_cost), ElementsAre(0, 1));
}

}  // namespace
}  // namespace pipesort::coordinator
