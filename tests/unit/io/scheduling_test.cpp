#include "io/disk/rate_estimator.h"
#include "io/disk/request_queue.h"
#include "io/disk/write_placement.h"
#include "io_fixture.h"

namespace pipesort::io {
namespace {

using testing::ElementsAre;

class RequestQueueTest : public IoTest {
 protected:
  RequestQueueTest() { queue.set_time_slice(Seconds(2.5)); }

  void push_blocks(std::initializer_list<std::uint64_t> offsets, bool is_urgent = false) {
    for (const std::uint64_t offset : offsets) {
      queue.push({.request = {.file = file, .offset = offset, .is_urgent = is_urgent}, .size = 1});
    }
  }

  // Returns the offsets in service order. Each request takes one second.
  std::vector<std::uint64_t> drain_queue() {
    std::vector<std::uint64_t> offsets;
    for (Clock::time_point now; queue.get_size() > 0; now += std::chrono::seconds(1)) {
      offsets.push_back(queue.pop(now).request.offset);
    }
    return offsets;
  }

  const std::shared_ptr<File> file = File::create_anonymous(directory);
  RequestQueue queue;
};

TEST_F(RequestQueueTest, ContinuesAStreamUntilItsTimeSliceEnds) {
  push_blocks({10, 50, 11, 51, 12, 13, 14});
  EXPECT_THAT(drain_queue(), ElementsAre(10, 11, 12, 50, 51, 13, 14));
}

TEST_F(RequestQueueTest, StartsAStreamAtItsLowestQueuedOffset) {
  push_blocks({12, 50, 11, 10});
  EXPECT_THAT(drain_queue(), ElementsAre(10, 11, 12, 50));
}

TEST_F(RequestQueueTest, ReadThatRepeatsTheLastBlockContinuesTheStream) {
  for (const std::uint64_t offset : {std::uint64_t{0}, 9 * kMiB, kMiB - kIoAlignment}) {
    queue.push({.request = {.file = file, .offset = offset}, .size = kMiB});
  }
  EXPECT_THAT(drain_queue(), ElementsAre(0, kMiB - kIoAlignment, 9 * kMiB));
}

TEST_F(RequestQueueTest, UrgentRequestsGoFirst) {
  push_blocks({10, 11});
  push_blocks({90, 70}, /*is_urgent=*/true);
  EXPECT_THAT(drain_queue(), ElementsAre(90, 70, 10, 11));
}

TEST_F(RequestQueueTest, UrgentRequestWaitsOnlyForTheTimeSliceOfWrites) {
  for (const IoDirection direction : {IoDirection::kRead, IoDirection::kWrite}) {
    for (const std::uint64_t offset : {10, 11, 12, 13, 14}) {
      queue.push({.request = {.direction = direction, .file = file, .offset = offset}, .size = 1});
    }
    queue.pop({});
    push_blocks({90}, /*is_urgent=*/true);
    if (direction == IoDirection::kRead) {
      EXPECT_THAT(drain_queue(), ElementsAre(90, 11, 12, 13, 14));
    } else {
      EXPECT_THAT(drain_queue(), ElementsAre(11, 12, 13, 90, 14));
    }
  }
}

TEST(RateEstimatorTest, ExcludesSeeksAndNoticesASlowdownWithinFourRequests) {
  pb::DiskRates rates;
  rates.set_read_bytes_per_second(20e6);
  rates.set_write_bytes_per_second(20e6);
  rates.set_seek_seconds(0.008);
  RateEstimator estimator;
  estimator.reset(rates);
  for (int index = 0; index < 50; ++index) estimator.add_request(2'000'000, 0.108, /*needed_seek=*/true);
  estimator.add_request(4096, 1, /*needed_seek=*/true);
  EXPECT_NEAR(estimator.get_bytes_per_second(), 20e6, 1);
  for (int index = 0; index < 4; ++index) estimator.add_request(2'000'000, 0.3, /*needed_seek=*/false);
  EXPECT_LT(estimator.get_bytes_per_second(), 9e6);
}

TEST(RateEstimatorTest, RecentRatesAreThoseOfTheLastTwoRequests) {
  RateEstimator estimator;
  estimator.add_request(2'000'000, 0.125, /*needed_seek=*/false);
  EXPECT_EQ(estimator.get_recent_rates(), (std::array{0.0, 16e6}));
  estimator.add_request(2'000'000, 0.25, /*needed_seek=*/false);
  estimator.add_request(3'000'000, 0.25, /*needed_seek=*/false);
  EXPECT_EQ(estimator.get_recent_rates(), (std::array{8e6, 12e6}));
}

// Returns the number of writes of 1 byte that each disk gets, if none completes meanwhile.
std::vector<int> place_writes(std::vector<DiskLoad> loads, int write_count, std::uint64_t future_bytes,
                              DiskPolicy policy = DiskPolicy::kTimeSliced) {
  std::vector<int> counts(loads.size());
  for (int index = 0; index < write_count; ++index) {
    const std::size_t disk_index = choose_write_target(loads, 1, future_bytes - index, policy);
    ++counts[disk_index];
    ++loads[disk_index].queued_write_bytes;
  }
  return counts;
}

TEST(WritePlacementTest, DisksFinishTogether) {
  EXPECT_THAT(place_writes({{0, 1, 100}, {1, 1, 40}, {2, 2, 0}}, 340, 340),
              ElementsAre(testing::Eq(20), testing::Eq(80), testing::Eq(240)));
}

TEST(WritePlacementTest, SlowDiskWithMuchToReadGetsNoWrites) {
  EXPECT_THAT(place_writes({{0, 1, 500}, {1, 3, 500}, {2, 3, 500}}, 1000, 1000), ElementsAre(0, 500, 500));
}

TEST(WritePlacementTest, IdleSlowDiskGetsAWriteThatEndsInTime) {
  const std::vector<DiskLoad> loads = {{0, 1, 0, 0}, {1, 10, 0, 1}, {2, 10, 0, 1}};
  EXPECT_THAT(place_writes(loads, 4, 1000), ElementsAre(1, testing::_, testing::_));
  EXPECT_THAT(place_writes(loads, 4, 10), ElementsAre(0, 2, 2));
}

TEST(WritePlacementTest, SmallDifferenceInReadsDoesNotSendAllWritesToOneDisk) {
  EXPECT_THAT(place_writes({{0, 1, 1050}, {1, 1, 1000}}, 6, 2000), ElementsAre(3, 3));
}

TEST(WritePlacementTest, SeparateRolesWritesOnlyToTheHalfWithLeastToRead) {
  EXPECT_THAT(place_writes({{0, 1, 10}, {1, 1, 0}, {2, 1, 10}, {3, 1, 0}}, 100, 100, DiskPolicy::kSeparateRoles),
              ElementsAre(0, 50, 0, 50));
}

}  // namespace
}  // namespace pipesort::io
