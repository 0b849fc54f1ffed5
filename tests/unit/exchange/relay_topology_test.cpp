#include "exchange/relay_topology.h"

#include <gmock/gmock.h>

#include <random>

#include "util/error.h"

namespace pipesort::exchange {
namespace {

using testing::Contains;

std::vector<std::uint32_t> make_group_indexes(const std::vector<std::size_t>& group_sizes) {
  std::vector<std::uint32_t> group_indexes;
  for (std::uint32_t index = 0; index < group_sizes.size(); ++index) {
    group_indexes.insert(group_indexes.end(), group_sizes[index], index);
  }
  std::shuffle(group_indexes.begin(), group_indexes.end(), std::mt19937(1));
  return group_indexes;
}

TEST(RelayTopologyTest, EqualGroupsNeedOneConnectionPerOtherGroup) {
  const RelayTopology topology(make_group_indexes(std::vector<std::size_t>(200, 5)));
  for (std::uint32_t index = 0; index < 1000; index += 7) EXPECT_EQ(topology.get_shape(index).peer_count, 199 + 4);
}

TEST(RelayTopologyTest, BothEndsOfEachFirstHopListEachOther) {
  const RelayTopology topology(make_group_indexes({5, 1, 4, 4, 7, 2}));
  for (std::uint32_t sender = 0; sender < topology.get_member_count(); ++sender) {
    EXPECT_EQ(topology.find_relay(sender, sender), sender);
    for (std::uint32_t receiver = 0; receiver < topology.get_member_count(); ++receiver) {
      const std::uint32_t relay = topology.find_relay(sender, receiver);
      EXPECT_THAT(topology.get_group(receiver), Contains(relay));
      EXPECT_THAT(topology.list_first_hop_members(sender), Contains(relay));
      EXPECT_THAT(topology.list_first_hop_members(relay), Contains(sender));
    }
  }
}

TEST(RelayTopologyTest, RelaysOfUnequalGroupsShareTheSendersEvenly) {
  const RelayTopology topology(make_group_indexes({5, 1, 4, 4, 7, 2}));
  const std::size_t member_count = topology.get_member_count();
  for (std::uint32_t relay = 0; relay < member_count; ++relay) {
    double sender_count = 0;
    for (std::uint32_t sender = 0; sender < member_count; ++sender) {
      if (topology.find_relay(sender, relay) == relay) ++sender_count;
    }
    EXPECT_NEAR(sender_count, static_cast<double>(member_count) / topology.get_group(relay).size(), 0.99);
  }
}

TEST(RelayTopologyTest, RejectsGapsInTheGroupIndexes) {
  EXPECT_THROW(RelayTopology(std::vector<std::uint32_t>{0, 2, 2}), InvalidInputError);
  EXPECT_THROW(RelayTopology(std::vector<std::uint32_t>{0, UINT32_MAX}), InvalidInputError);
}

}  // namespace
}  // namespace pipesort::exchange
