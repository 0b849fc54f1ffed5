#include "plan/range_sizes.h"

#include <gmock/gmock.h>

#include "plan/profiles.h"

namespace pipesort::plan {
namespace {

using testing::DoubleNear;
using testing::Each;

constexpr std::uint64_t kBytesPerMember = 2'000'000'000;

// Returns the sizes for `standin` nodes that have measured these rates while sampling.
std::vector<double> choose_sizes(const std::vector<double>& disk_rates, double max_bytes) {
  RangeReceivers receivers;
  for (const double rate : disk_rates) {
    pb::MemberCapacity capacity;
    capacity.set_disk_bytes_per_second(rate);
    capacity.set_scan_bytes(kBytesPerMember);
    capacity.set_scan_seconds(kBytesPerMember / rate);
    receivers.add_member(find_profile("standin").to_hardware(), capacity);
  }
  const SortShape shape{.record_count = disk_rates.size() * kBytesPerMember / 100};
  return choose_range_sizes(receivers, shape, {}, pb::ExchangeRoute::direct, shape.get_bytes(), max_bytes);
}

TEST(RangeSizesTest, IgnoresMeasurementNoise) {
  EXPECT_THAT(choose_sizes({77e6, 80e6, 83e6}, 4e9), Each(DoubleNear(2e9, 1e4)));
}

TEST(RangeSizesTest, LeavesASlowMemberTimeToScanItsInput) {
  std::vector<double> rates(8, 80e6);
  rates[0] = rates[1] = 40e6;
  const std::vector<double> sizes = choose_sizes(rates, 4e9);
  EXPECT_LT(sizes[0], sizes[2] / 4);
  EXPECT_THAT(choose_sizes(rates, 2.2e9), Each(testing::Le(2.2e9)));
}

}  // namespace
}  // namespace pipesort::plan
