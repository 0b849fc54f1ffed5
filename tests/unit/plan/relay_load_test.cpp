#include "plan/load/relay_load.h"

#include <gtest/gtest.h>

#include <functional>

#include "plan/exchange_route.h"
#include "sort/partition/key_range.h"

namespace pipesort::plan {
namespace {

// 10 groups of 10 members of the `ratio` profile. Member i has the range of the one-byte key i.
class RelayLoadTest : public testing::Test {
 protected:
  static constexpr std::size_t kMemberCount = 100;
  static constexpr std::size_t kRecordSize = 100;

  static std::string make_key(std::size_t index) { return {static_cast<char>(index)}; }

  // `get_receiver` maps a sender and the index of one of its kMemberCount quantiles to a receiver, ascending.
  bool is_overloaded(const std::function<std::size_t(std::size_t, std::size_t)>& get_receiver) const {
    std::vector<pb::SampleSummary> summaries(kMemberCount);
    std::vector<pb::KeyRange> ranges;
    for (std::size_t sender = 0; sender < kMemberCount; ++sender) {
      ranges.push_back(sort::make_key_range(make_key(sender), make_key(sender + 1), sender));
      pb::SampleSummary& summary = summaries[sender];
      for (std::size_t index = 0; index < kMemberCount; ++index) {
        summary.mutable_quantiles()->append(make_key(get_receiver(sender, index)));
      }
      summary.set_quantile_size(1);
      summary.set_quantile_weight(static_cast<double>(input_bytes) / kRecordSize / kMemberCount);
      summary.mutable_capacity()->set_link_bytes_per_second(link_bytes_per_second);
    }
    const exchange::RelayTopology topology(assign_relay_groups(std::vector<std::string>(kMemberCount, "host")));
    return has_overloaded_relay(
        topology, summaries, ranges, kRecordSize,
        /*exchange_seconds=*/static_cast<double>(input_bytes) / std::min(12.5e6, link_bytes_per_second + 1));
  }

  // All senders that share a relay send only to its group.
  static std::size_t transpose(std::size_t sender, std::size_t /*index*/) { return sender % 10 * 10 + sender / 10; }

  std::uint64_t input_bytes = 420'000'000;
  double link_bytes_per_second = 31.25e6;
};

TEST_F(RelayLoadTest, UniformAndReversedInputLoadTheRelaysEvenly) {
  link_bytes_per_second = 1e6;
  EXPECT_FALSE(is_overloaded([](std::size_t /*sender*/, std::size_t index) { return index; }));
  EXPECT_FALSE(is_overloaded([](std::size_t sender, std::size_t /*index*/) { return kMemberCount - 1 - sender; }));
}

TEST_F(RelayLoadTest, FlowsThatShareARelayOverloadIt) { EXPECT_TRUE(is_overloaded(transpose)); }

TEST_F(RelayLoadTest, FastOrUnmeasuredLinkIsNotOverloaded) {
  for (const double rate : {1e9, 0.0}) {
    link_bytes_per_second = rate;
    EXPECT_FALSE(is_overloaded(transpose)) << "link_bytes_per_second=" << rate;
  }
}

TEST_F(RelayLoadTest, ShortExchangeDoesNotPayForARestart) {
  input_bytes = 1'000'000;
  EXPECT_FALSE(is_overloaded(transpose));
}

}  // namespace
}  // namespace pipesort::plan
