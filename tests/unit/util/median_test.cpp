#include "util/median.h"

#include <gtest/gtest.h>

namespace pipesort {
namespace {

TEST(MedianTest, ComparisonSelectsAmongTwoMiddleElements) {
  EXPECT_EQ(find_median<int>({9, 1, 5}), 5);
  EXPECT_EQ(find_median<int>({9, 1, 5, 3}), 3);
  EXPECT_EQ(find_median<int>({9, 1, 5, 3}, std::greater()), 5);
  EXPECT_EQ(find_median<int>({}), 0);
}

}  // namespace
}  // namespace pipesort
