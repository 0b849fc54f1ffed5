#include "plan/range_sizes.h"

#include <gmock/gmock.h>

#include "plan/calibration_noise.h"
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

// Returns the sizes for eight `standin` nodes with hard disks. The disks of the first were calibrated at
// `calibration_factor` times the others' rate, and its first reads ran at `read_factor` times that of the others.
std::vector<double> choose_hard_disk_sizes(double calibration_factor, double read_factor) {
  RangeReceivers receivers;
  for (int index = 0; index < 8; ++index) {
    pb::NodeHardware hardware = find_profile("standin").to_hardware();
    for (pb::DiskRates& disk : *hardware.mutable_disks()) disk.set_is_hard_disk(true);
    const double live_rate = hardware.disks(0).read_bytes_per_second() * (index == 0 ? read_factor : 1);
    if (index == 0) scale_disk_rates(hardware, calibration_factor);
    pb::MemberCapacity capacity;
    capacity.set_disk_bytes_per_second(hardware.disks_size() * estimate_sustained_rate(live_rate, hardware.disks(0)));
    capacity.set_scan_bytes(kBytesPerMember);
    capacity.set_scan_seconds(kBytesPerMember / capacity.disk_bytes_per_second());
    receivers.add_member(hardware, capacity);
  }
  const SortShape shape{.record_count = 8 * kBytesPerMember / 100};
  return choose_range_sizes(receivers, shape, {}, pb::ExchangeRoute::direct, shape.get_bytes(), 4e9);
}

TEST(RangeSizesTest, InnerTracksOfHardDisksLeaveRangesEqual) {
  EXPECT_THAT(choose_hard_disk_sizes(0.5, 1), Each(DoubleNear(2e9, 2e7)));
  EXPECT_THAT(choose_hard_disk_sizes(1, 0.5), Each(DoubleNear(2e9, 2e7)));
}

TEST(RangeSizesTest, HardDisksSlowerThanInnerTracksGetASmallerRange) {
  EXPECT_LT(choose_hard_disk_sizes(1.0 / 3, 1.0 / 3).front(), 1e9);
  EXPECT_LT(choose_hard_disk_sizes(1, 1.0 / 3).front(), 1e9);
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
