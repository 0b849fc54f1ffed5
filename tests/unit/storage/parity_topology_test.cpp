#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <set>

#include "storage/parity/row_window.h"
#include "storage/parity/topology.h"
#include "util/error.h"

namespace pipesort::storage {
namespace {

pb::ParityPlan make_plan(const std::vector<std::size_t>& domain_sizes, std::uint32_t layout_count = 1) {
  pb::ParityPlan plan;
  for (std::uint32_t domain_index = 0; domain_index < domain_sizes.size(); ++domain_index) {
    for (std::size_t count = 0; count < domain_sizes[domain_index]; ++count) {
      pb::ParityMember& member = *plan.add_members();
      member.set_domain_index(domain_index);
      member.add_disk_indexes(0);
    }
  }
  assign_rings(layout_count, plan);
  return plan;
}

double get_parity_fraction(const pb::ParityPlan& plan) {
  const std::vector<double> bytes =
      ParityTopology(plan, plan.layout_count() - 1).estimate_parity_bytes(std::vector(plan.members_size(), 1.0));
  return std::accumulate(bytes.begin(), bytes.end(), 0.0) / plan.members_size();
}

TEST(ParityTopologyTest, EachMemberHasAccumulatorsWhoseFilesLieInTwoOtherDomains) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    std::vector<std::size_t> domain_sizes(3 + random() % 38);
    for (std::size_t& size : domain_sizes) size = random() % 8 == 0 ? 1 + random() % 40 : 1 + random() % (1 + seed % 3);
    const pb::ParityPlan plan = make_plan(domain_sizes, /*layout_count=*/1 + seed % 3);
    const ParityTopology topology(plan, plan.layout_count() - 1);
    const auto get_domain = [&](std::uint32_t index) { return plan.members(static_cast<int>(index)).domain_index(); };
    for (int index = 0; index < plan.members_size(); ++index) {
      const std::vector<std::uint32_t> accumulator_indexes = topology.list_accumulators(index);
      ASSERT_FALSE(accumulator_indexes.empty());
      for (const std::uint32_t accumulator_index : accumulator_indexes) {
        const AccumulatorRole role = topology.get_role(accumulator_index).value_or(AccumulatorRole());
        std::set domains(role.column_domain_indexes.begin(), role.column_domain_indexes.end());
        ASSERT_TRUE(domains.contains(get_domain(index)));
        ASSERT_TRUE(domains.insert(get_domain(accumulator_index)).second);
        ASSERT_TRUE(domains.insert(get_domain(role.partner_index.value_or(accumulator_index))).second);
        ASSERT_LE(domains.size(), kMaxRingDomainCount);
      }
    }
  }
}

TEST(ParityTopologyTest, ParityTakesASeventhOfTheDataFromSixteenDomainsOn) {
  EXPECT_NEAR(get_parity_fraction(make_plan(std::vector<std::size_t>(16, 1))), 2.0 / 14, 1e-9);
  EXPECT_NEAR(get_parity_fraction(make_plan(std::vector<std::size_t>(400, 1), 4)), 2.0 / 14, 1e-9);
  EXPECT_NEAR(get_parity_fraction(make_plan(std::vector<std::size_t>(20, 20), 4)), 2.0 / 14, 1e-9);
  EXPECT_NEAR(get_parity_fraction(make_plan(std::vector<std::size_t>(5, 8), 4)), 2.0 / 3, 1e-9);
}

// Otherwise all members of one rack would send their surplus to the same other rack.
TEST(ParityTopologyTest, MemberOfAFullRingSendsOneUnitOfEachRowToEveryOtherMember) {
  const ParityTopology topology(make_plan(std::vector<std::size_t>(kMaxRingDomainCount, 1)), 0);
  for (std::uint32_t index = 0; index < kMaxRingDomainCount; ++index) {
    const std::vector<std::uint32_t> accumulator_indexes = topology.list_accumulators(index);
    std::set receivers(accumulator_indexes.begin(), accumulator_indexes.end());
    receivers.insert(topology.get_role(index).value_or(AccumulatorRole()).partner_index.value_or(index));
    receivers.erase(index);
    EXPECT_EQ(receivers.size(), kMaxRingDomainCount - 1);
  }
}

TEST(ParityTopologyTest, EachMemberOfAnOddRingIsThePartnerOfOne) {
  constexpr std::uint32_t kMemberCount = 15;
  const ParityTopology topology(make_plan(std::vector<std::size_t>(kMemberCount, 1)), 0);
  std::set<std::optional<std::uint32_t>> partner_indexes;
  for (std::uint32_t index = 0; index < kMemberCount; ++index)
    partner_indexes.insert(topology.get_role(index).value_or(AccumulatorRole()).partner_index);
  EXPECT_EQ(partner_indexes.size(), kMemberCount);
}

TEST(ParityTopologyTest, TwoDomainsMirrorEachOther) {
  const ParityTopology topology(make_plan({1, 1}), 0);
  EXPECT_THAT(topology.list_accumulators(0), testing::ElementsAre(1));
  EXPECT_EQ(topology.get_role(1).value_or(AccumulatorRole{0}).partner_index, std::nullopt);
}

TEST(ParityTopologyTest, PairsOfALargeClusterShareFewOfSixteenRings) {
  for (const std::size_t rack_size : {1, 20}) {
    const pb::ParityPlan plan = make_plan(std::vector<std::size_t>(400 / rack_size, rack_size), /*layout_count=*/16);
    int max_count = 0;
    for (int first = 0; first < plan.members_size(); ++first) {
      const auto& ring_indexes = plan.members(first).ring_indexes();
      for (int second = 0; second < first; ++second) {
        max_count = std::max(max_count, std::inner_product(ring_indexes.begin(), ring_indexes.end(),
                                                           plan.members(second).ring_indexes().begin(), 0, std::plus(),
                                                           std::equal_to()));
      }
    }
    // Random rings give 6 or 7.
    EXPECT_LE(max_count, rack_size == 1 ? 2 : 3) << rack_size;
  }
}

TEST(ParityTopologyTest, MembersWithoutDisksLeaveEachRingOfEachLayoutEnoughAccumulators) {
  pb::ParityPlan plan = make_plan(std::vector<std::size_t>(24, 1));
  for (int index = 0; index < 10; ++index) plan.mutable_members(index)->clear_disk_indexes();
  assign_rings(/*layout_count=*/12, plan);
  for (std::uint32_t layout_index = 0; layout_index < plan.layout_count(); ++layout_index) {
    const ParityTopology topology(plan, layout_index);
    for (std::uint32_t index = 0; index < 24; ++index) EXPECT_FALSE(topology.list_accumulators(index).empty());
  }
}

TEST(ParityTopologyTest, LayoutWithoutRingsIsRefused) {
  EXPECT_THROW(ParityTopology(make_plan({1, 1, 1}), /*layout_index=*/1), InvalidInputError);
}

TEST(ParityTopologyTest, RemaindersOfAllMembersLeaveFewRowsIncomplete) {
  const ParityTopology topology(make_plan(std::vector<std::size_t>(16, 1)), 0);
  for (std::uint64_t unit_count = 28; unit_count < 42; ++unit_count) {
    std::map<std::uint32_t, std::uint64_t> row_counts;
    for (std::uint32_t member_index = 0; member_index < 16; ++member_index) {
      std::uint64_t sent_count = 0;
      for (const auto& [accumulator_index, count] : topology.divide_units(member_index, unit_count)) {
        row_counts[accumulator_index] = std::max(row_counts[accumulator_index], count);
        sent_count += count;
      }
      EXPECT_EQ(sent_count, unit_count);
    }
    std::uint64_t row_count = 0;
    for (const auto& [accumulator_index, count] : row_counts) row_count += count;
    EXPECT_LE(row_count, 16 * unit_count / 14 + 2) << unit_count;
  }
}

TEST(ParityTopologyTest, MembersInLockstepSendToDifferentAccumulators) {
  const ParityTopology topology(make_plan(std::vector<std::size_t>(16, 1)), 0);
  for (std::size_t turn = 0; turn < 14; ++turn) {
    std::set<std::uint32_t> accumulator_indexes;
    for (std::uint32_t index = 0; index < 16; ++index)
      accumulator_indexes.insert(topology.list_accumulators(index).at(turn));
    EXPECT_EQ(accumulator_indexes.size(), 16);
  }
}

class RowWindowTest : public testing::Test {
 protected:
  std::optional<RowWindow::RowId> assign(std::size_t column_index, int milliseconds, bool can_open_row = true) {
    return window.assign_unit(0, column_index, can_open_row,
                              Clock::time_point() + std::chrono::milliseconds(milliseconds));
  }

  RowWindow window{{3, 3}, /*max_open_row_count=*/2, /*max_wait=*/Seconds(1)};
};

TEST_F(RowWindowTest, UnitGoesToTheOldestRowThatLacksItsColumn) {
  EXPECT_EQ(assign(0, 0), 0);
  EXPECT_EQ(assign(0, 0), 1);
  EXPECT_EQ(assign(1, 0), 0);
  EXPECT_THAT(window.take_closed_rows(), testing::IsEmpty());
  EXPECT_EQ(assign(2, 0), 0);
  EXPECT_THAT(window.take_closed_rows(), testing::ElementsAre(0));
  EXPECT_EQ(assign(2, 0), 1);
}

TEST_F(RowWindowTest, LayoutsShareNoRow) {
  EXPECT_EQ(assign(0, 0), 0);
  EXPECT_EQ(window.assign_unit(1, 1, /*can_open_row=*/true, Clock::time_point()), 1);
}

TEST_F(RowWindowTest, FullWindowWaitsNoLongerThanMaxWaitForAnActiveColumn) {
  assign(0, 0);
  assign(0, 0);
  assign(1, 900);
  EXPECT_EQ(assign(0, 999), std::nullopt);
  EXPECT_EQ(assign(0, 1000), 2);
  EXPECT_THAT(window.take_closed_rows(), testing::ElementsAre(0));
}

TEST_F(RowWindowTest, OldRowCanWaitForAColumnThatKeepsSending) {
  window.ignore_row_age();
  for (const std::size_t column_index : {0, 0, 1, 1}) assign(column_index, 0);
  EXPECT_EQ(assign(2, 900), 0);
  EXPECT_EQ(assign(0, 900), 2);
  EXPECT_EQ(assign(0, 1899), std::nullopt);
  EXPECT_EQ(assign(0, 1900), 3);
}

TEST_F(RowWindowTest, SilentColumnsDelayOnlyOnce) {
  assign(0, 0);
  assign(0, 0);
  for (RowWindow::RowId row_id = 2; row_id < 10; ++row_id) EXPECT_EQ(assign(0, 1000), row_id);
}

TEST_F(RowWindowTest, RowWaitsForAnEndedColumnOnlyAfterItsNextUnit) {
  assign(0, 0);
  assign(0, 0);
  window.end_column(0, 1, Clock::time_point());
  EXPECT_EQ(assign(0, 1), std::nullopt);
  window.end_column(0, 2, Clock::time_point());
  EXPECT_EQ(assign(0, 1), 2);
  EXPECT_EQ(assign(1, 2), 1);
  EXPECT_EQ(assign(0, 3), 3);
  EXPECT_EQ(assign(0, 4), std::nullopt);
}

TEST_F(RowWindowTest, OverdueRowClosesEvenWithoutMemoryForANewOne) {
  assign(0, 0);
  assign(0, 0);
  EXPECT_EQ(assign(0, 1000, /*can_open_row=*/false), std::nullopt);
  EXPECT_THAT(window.take_closed_rows(), testing::ElementsAre(0));
  EXPECT_EQ(assign(1, 1000, /*can_open_row=*/false), 1);
}

}  // namespace
}  // namespace pipesort::storage
