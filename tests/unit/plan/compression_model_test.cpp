#include <gmock/gmock.h>

#include <numeric>

#include "plan/cost_model.h"
#include "plan/parity_settings.h"
#include "plan/profiles.h"
#include "plan/time_model.h"

namespace pipesort::plan {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::HasSubstr;
using testing::Le;

// 100 TB with parity on 400 machines in 8 racks.
class LargeSortModelTest : public testing::Test {
 protected:
  LargeSortModelTest() {
    assume_input_parity(nodes_, shape_);
    shape_.has_output_parity = true;
    shape_.output_parity_fraction = estimate_parity_fraction(nodes_.size());
    for (std::size_t index = 0; index < nodes_.size(); ++index)
      scenario_.uplinks.push_back({std::to_string(index % 8), 20.8e9});
  }

  pb::Prediction predict() const { return predict_sort(nodes_, shape_, scenario_); }

  void compress_datasets(double ratio) {
    shape_.input_compression_ratio = ratio;
    shape_.compresses_output = true;
  }

  std::vector<pb::NodeHardware> nodes_{400, find_profile("ledger").to_hardware()};
  SortShape shape_{.record_count = 1'000'000'000'000};
  SortScenario scenario_;
};

TEST_F(LargeSortModelTest, CompressedDatasetsGainAboutTheirRatioOnEveryRouteButReserveAsMuch) {
  for (const pb::ExchangeRoute route : {pb::direct, pb::deferred, pb::grouped}) {
    shape_.exchange_route = route;
    compress_datasets(1);
    const pb::Prediction plain = predict();
    compress_datasets(2.6);
    EXPECT_THAT(plain.seconds() / predict().seconds(), AllOf(Ge(2.1), Le(3.2))) << route;
    // Buckets in memory reserve nothing, and compression takes some of that memory.
    const std::uint64_t plain_bytes = plain.reserved_bytes_per_node();
    const std::uint64_t max_excess_bytes = route == pb::grouped ? plain_bytes / 100 : 0;
    EXPECT_THAT(predict().reserved_bytes_per_node(), AllOf(Ge(plain_bytes), Le(plain_bytes + max_excess_bytes)))
        << route;
  }
}

TEST_F(LargeSortModelTest, PlainOutputOfCompressedInputGainsLess) {
  const double plain_seconds = predict().seconds();
  compress_datasets(2.6);
  const double compressed_seconds = predict().seconds();
  shape_.compresses_output = false;
  EXPECT_THAT(predict().seconds(), AllOf(Ge(1.5 * compressed_seconds), Le(0.8 * plain_seconds)));
}

TEST_F(LargeSortModelTest, RereadingStaysPossibleIfOnlyCompressedRunsFitInMemory) {
  compress_datasets(2.6);
  shape_.may_use_groups = false;
  scenario_.uplinks.clear();
  shape_.record_count = 400'000'000'000;
  EXPECT_EQ(predict().exchange_route(), pb::deferred);
  EXPECT_EQ(plan_sort(nodes_, shape_).early_fraction, 1);
  shape_.record_count /= 4;
  EXPECT_EQ(predict().exchange_route(), pb::direct);
}

TEST_F(LargeSortModelTest, NeededCoresAreTheFewestThatComeNearTheTimeOfMany) {
  const std::uint32_t plain_count = count_needed_cores(nodes_, shape_, scenario_);
  compress_datasets(2.6);
  const std::uint32_t count = count_needed_cores(nodes_, shape_, scenario_);
  EXPECT_GT(count, plain_count);
  const auto predict_seconds = [&](std::uint32_t thread_count) {
    for (pb::NodeHardware& node : nodes_) node.set_thread_count(thread_count);
    return predict().seconds();
  };
  EXPECT_LE(predict_seconds(count), 1.05 * predict_seconds(64));
  EXPECT_GT(predict_seconds(count - 1), 1.05 * predict_seconds(64));
}

TEST_F(LargeSortModelTest, DeadlineDecidesIfOnlyOneExchangeMeetsIt) {
  // Without the uplinks' limit, rereading is faster by more than its expected faults cost.
  for (Uplink& uplink : scenario_.uplinks) uplink.bytes_per_second = 0;
  shape_.record_count = 400'000'000'000;
  const pb::Prediction unhurried = predict();
  ASSERT_EQ(unhurried.exchange_route(), pb::deferred);
  const pb::ExchangeOption& direct = unhurried.exchange_options(0);
  const pb::ExchangeOption& grouped = unhurried.exchange_options(1);
  ASSERT_LT(grouped.seconds_with_loss(), direct.seconds_with_loss());

  shape_.deadline_seconds = 1.05 * std::midpoint(grouped.seconds_with_loss(), direct.seconds_with_loss());
  EXPECT_EQ(predict().exchange_route(), pb::grouped);
  EXPECT_EQ(predict().exchange_reason(), "only merge groups meet the deadline if a machine is lost");
  shape_.deadline_seconds = 1.05 * std::midpoint(direct.seconds(), grouped.seconds());
  EXPECT_EQ(predict().exchange_reason(), "only the direct exchange meets the deadline");
  for (const double seconds : {-1.0, 1.0, 1e6}) {
    shape_.deadline_seconds = seconds;
    EXPECT_THAT(predict().exchange_reason(), HasSubstr("expected faults")) << seconds;
  }
}

TEST_F(LargeSortModelTest, RunsAreNotCompressedTwiceWhenMembersMeasureTheAssumedRatio) {
  shape_.exchange_route = pb::direct;
  nodes_.assign(nodes_.size(), find_profile("fortieth").to_hardware());
  shape_.record_count /= 40;
  const double plain_bytes = plan_sort(nodes_, shape_).costs.spill().disk_bytes();
  compress_datasets(2.6);
  const pb::RoundCosts costs = plan_sort(nodes_, shape_).costs;
  EXPECT_LT(costs.spill().disk_bytes(), plain_bytes / 2);
  EXPECT_NEAR(compress_runs(costs, 2).spill().disk_bytes(), plain_bytes / 2, 0.001 * plain_bytes);
}

}  // namespace
}  // namespace pipesort::plan
