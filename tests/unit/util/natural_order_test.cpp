#include "util/natural_order.h"

#include <gtest/gtest.h>

#include <vector>

namespace pipesort {
namespace {

TEST(NaturalOrderTest, IsAStrictTotalOrder) {
  const std::vector<std::string> ascending = {"",
                                              "0",
                                              "00",
                                              "1",
                                              "a",
                                              "a/z",
                                              "a-1",
                                              "a1",
                                              "part-02",
                                              "part-2",
                                              "part-2a",
                                              "part-02b",
                                              "part-10",
                                              "part-99999999999999999999",
                                              "part-100000000000000000000",
                                              "part-a",
                                              "\xc3\xa9"};
  for (std::size_t left = 0; left < ascending.size(); ++left) {
    for (std::size_t right = 0; right < ascending.size(); ++right) {
      EXPECT_EQ(is_natural_less(ascending[left], ascending[right]), left < right)
          << ascending[left] << " and " << ascending[right];
    }
  }
}

}  // namespace
}  // namespace pipesort
