#include "coordinator/health/slow_parts.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>

namespace pipesort::coordinator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

constexpr std::size_t kRackCount = 8;

// The steady state of a worker with 20 MB/s of disks and a link of 31 MB/s. The defaults are those of a healthy sort.
struct SteadyLoad {
  double link_bytes_per_second = 13e6;
  double link_queue_length = 4;
  double disk_busy_fraction = 0.95;
  double cpu_busy_fraction = 0.5;
  double cpu_queue_length = cpu_busy_fraction;
};

// The state of a healthy worker that waits for one slow peer.
constexpr SteadyLoad kWaiting{3e6, 1.2, 0.2, 0.1};

pb::PartLoad make_part(double seconds, double bytes_per_second, double busy_fraction, double queue_length) {
  pb::PartLoad part;
  part.set_bytes(static_cast<std::uint64_t>(seconds * bytes_per_second));
  part.set_busy_seconds(seconds * busy_fraction);
  part.set_queue_seconds(seconds * queue_length);
  return part;
}

WorkerInfo make_worker(std::size_t index, const SteadyLoad& steady) {
  WorkerInfo worker{.name = fmt::format("w{}", index)};
  worker.rack = fmt::format("r{}", index % kRackCount);
  worker.hardware.add_disks()->set_read_bytes_per_second(20e6);
  worker.hardware.set_link_bytes_per_second(31e6);
  for (int seconds = 1; seconds < 10; ++seconds) {
    pb::NodeLoad load;
    load.set_seconds(seconds);
    load.set_cpu_seconds(seconds * steady.cpu_busy_fraction);
    *load.mutable_receive() = *load.mutable_send() = make_part(
        seconds, steady.link_bytes_per_second, std::min(1.0, steady.link_queue_length), steady.link_queue_length);
    *load.mutable_cpu() =
        make_part(seconds, 3.5 * steady.link_bytes_per_second, steady.cpu_busy_fraction, steady.cpu_queue_length);
    pb::NodeUsage usage;
    usage.add_disks()->set_busy_seconds(seconds * steady.disk_busy_fraction);
    worker.load.add_report(load, usage);
  }
  return worker;
}

SlowParts find_slow_parts_of(const std::vector<SteadyLoad>& loads) {
  std::deque<WorkerInfo> workers;
  std::vector<const WorkerInfo*> pointers;
  pointers.reserve(loads.size());
  for (const SteadyLoad& load : loads) pointers.push_back(&workers.emplace_back(make_worker(workers.size(), load)));
  return find_slow_parts(pointers);
}

TEST(SlowPartsTest, CongestedLinkIsBlamedAlthoughAllLinksAreBusyAndEquallySlow) {
  std::vector<SteadyLoad> loads(400, kWaiting);
  loads[7].link_queue_length = 300;
  const SlowParts parts = find_slow_parts_of(loads);
  ASSERT_THAT(parts.workers, ElementsAre(Key("w7")));
  EXPECT_EQ(describe_slowness(parts.workers.at("w7")), "link: 3.0 MB/s, needs 14.0 MB/s");
  EXPECT_THAT(parts.uplinks, IsEmpty());
}

TEST(SlowPartsTest, LinkIsBlamedWhileBuffersStillHideItFromTheOthers) {
  std::vector<SteadyLoad> loads(400);
  loads[7] = {3e6, 5, 0.2, 0.1};
  EXPECT_THAT(find_slow_parts_of(loads).workers, ElementsAre(Key("w7")));
}

TEST(SlowPartsTest, LastSenderIsBlamedOnlyIfItsLinkIsSlow) {
  std::vector<SteadyLoad> loads(32, {0.1e6, 1, 0, 0.01});
  loads[7] = {3e6, 31, 0.15, 0.05};
  EXPECT_THAT(find_slow_parts_of(loads).workers, ElementsAre(Key("w7")));
  loads[7] = {12e6, 31, 0.6, 0.2};
  EXPECT_THAT(find_slow_parts_of(loads).workers, IsEmpty());
}

TEST(SlowPartsTest, RateNearTheMarginIsWeakEvidence) {
  pb::Slowness slowness;
  slowness.set_needed_bytes_per_second(100);
  for (const auto& [rate, expected_weight] : {std::pair(0, 1.0), {33, 1}, {54, 0.23}, {66, 0.01}}) {
    slowness.set_bytes_per_second(rate);
    EXPECT_NEAR(get_evidence_weight(slowness), expected_weight, 0.01) << rate;
  }
}

TEST(SlowPartsTest, ParityGroupOfASlowLinkIsNotBlamedWhenTheOthersHaveFinished) {
  std::vector<SteadyLoad> loads(400, {0, 0, 0, 0});
  std::fill_n(loads.begin(), 16, SteadyLoad{1e6, 2, 0.05, 0.02});
  EXPECT_THAT(find_slow_parts_of(loads).workers, IsEmpty());
  loads[3].link_queue_length = 5;
  loads[7] = {3e6, 20, 0.1, 0.05};
  EXPECT_THAT(find_slow_parts_of(loads).workers, ElementsAre(Key("w7")));
}

TEST(SlowPartsTest, TwoWorkersAreATie) {
  EXPECT_THAT(find_slow_parts_of({{3e6, 2, 0.2, 0.1}, {3e6, 2, 0.2, 0.1}}).workers, IsEmpty());
}

TEST(SlowPartsTest, LongRoundTripThatDelaysNothingIsNotSlow) {
  std::vector<SteadyLoad> loads(32, {.link_bytes_per_second = 5e6, .link_queue_length = 0.3});
  loads[7].link_queue_length = 6;
  EXPECT_THAT(find_slow_parts_of(loads).workers, IsEmpty());
}

TEST(SlowPartsTest, LateRackIsBlamedOnItsUplink) {
  std::vector<SteadyLoad> loads(400, {3e6, 40, 0.2, 0.1});
  for (std::size_t index = 3; index < loads.size(); index += kRackCount) loads[index].link_queue_length = 150;
  loads[3].link_queue_length = 350;
  const SlowParts parts = find_slow_parts_of(loads);
  EXPECT_THAT(parts.uplinks, ElementsAre(Key("r3")));
  EXPECT_THAT(parts.workers, IsEmpty());
}

TEST(SlowPartsTest, StarvedProcessorIsBlamedInsteadOfItsLateLink) {
  std::vector<SteadyLoad> loads(32, kWaiting);
  loads[7] = {3e6, 20, 0.2, 1, 5};
  const SlowParts parts = find_slow_parts_of(loads);
  ASSERT_THAT(parts.workers, ElementsAre(Key("w7")));
  EXPECT_EQ(describe_slowness(parts.workers.at("w7")), "cpu: 22% of the speed that it needs");
  EXPECT_NEAR(parts.workers.at("w7").needed_core_count(), 0.46, 0.01);
}

TEST(SlowPartsTest, CongestedLinkIsBlamedInsteadOfItsBusyProcessor) {
  std::vector<SteadyLoad> loads(32, {.cpu_busy_fraction = 0.9});
  loads[7] = {3e6, 20, 0.2, 0.95};
  EXPECT_EQ(find_slow_parts_of(loads).workers.at("w7").part(), pb::Slowness::link);
}

TEST(SlowPartsTest, BusyProcessorOfHalfTheSpeedIsNotBlamedForAnotherDelay) {
  std::vector<SteadyLoad> loads(400, {7e6, 1, 0.5, 0.48});
  loads[7] = {7e6, 1, 0.5, 0.96, 3};
  EXPECT_THAT(find_slow_parts_of(loads).workers, IsEmpty());
}

}  // namespace
}  // namespace pipesort::coordinator
