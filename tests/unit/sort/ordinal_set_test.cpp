#include "sort/partition/ordinal_set.h"

#include <gtest/gtest.h>

#include "record/tally.h"
#include "util/error.h"

namespace pipesort::sort {
namespace {

TEST(OrdinalSetTest, JoinsIntervalsThatTouch) {
  OrdinalSet ordinals;
  ordinals.add_interval(20, 30);
  ordinals.add_interval(0, 10);
  ordinals.add_interval(40, 50);
  ordinals.add_interval(10, 20);
  EXPECT_EQ(ordinals.list_bounds(), (std::vector<std::uint64_t>{0, 30, 40, 50}));
  EXPECT_TRUE(ordinals.contains(29));
  EXPECT_FALSE(ordinals.contains(30));
  EXPECT_EQ(ordinals.find_next_bound(0), 30);
  EXPECT_EQ(ordinals.find_next_bound(30), 40);
  EXPECT_EQ(ordinals.find_next_bound(50), UINT64_MAX);
  EXPECT_NE(ordinals.get_coverage(), record::get_ordinal_coverage(0, 50));
  ordinals.add_interval(30, 40);
  EXPECT_EQ(ordinals.get_coverage(), record::get_ordinal_coverage(0, 50));
}

TEST(OrdinalSetTest, RejectsAnOrdinalThatIsAddedTwice) {
  OrdinalSet ordinals;
  ordinals.add_interval(10, 20);
  EXPECT_THROW(ordinals.add_interval(19, 21), ProofError);
  EXPECT_THROW(ordinals.add_interval(9, 11), ProofError);
  EXPECT_THROW(ordinals.add_interval(0, 30), ProofError);
  EXPECT_THROW(ordinals.add_interval(5, 5), ProofError);
}

}  // namespace
}  // namespace pipesort::sort
