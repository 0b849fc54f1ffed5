#include "coordinator/sort/control/link_check.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace pipesort::coordinator {
namespace {

// Each worker has sent to its two neighbors.
class LinkCheckTest : public testing::Test {
 protected:
  static constexpr int kCheckedCount = 32;
  static constexpr double kSufficientRate = 5e6;

  LinkCheckTest() {
    for (int index = 0; index < kCheckedCount; ++index) {
      rates_[std::to_string(index)] = kSufficientRate;
      for (const int offset : {1, kCheckedCount - 1}) {
        tasks_[std::to_string(index)].mutable_calibrate()->add_peer_workers(
            std::to_string((index + offset) % kCheckedCount));
      }
    }
  }

  std::vector<std::string> slow_down_and_check(std::initializer_list<const char*> names) {
    for (const char* name : names) rates_[name] = kSufficientRate / 2;
    return find_slow_links(tasks_, rates_, kSufficientRate);
  }

  MeasurementTasks tasks_;
  std::map<std::string, double> rates_;
};

TEST_F(LinkCheckTest, FindsSlowLinksBesideFastOnes) {
  EXPECT_THAT(slow_down_and_check({}), testing::IsEmpty());
  EXPECT_THAT(slow_down_and_check({"3", "4"}), testing::ElementsAre("3", "4"));
}

TEST_F(LinkCheckTest, SparesAWorkerBetweenASlowAndASilentPeer) {
  rates_.erase("5");
  EXPECT_THAT(slow_down_and_check({"3", "4"}), testing::ElementsAre("3"));
}

TEST_F(LinkCheckTest, FindsNoLinkIfManyAreSlow) {
  EXPECT_THAT(slow_down_and_check({"1", "5", "9", "13"}), testing::SizeIs(4));
  EXPECT_THAT(slow_down_and_check({"17"}), testing::IsEmpty());
}

}  // namespace
}  // namespace pipesort::coordinator
