#include "coordinator/sort/deferral_trigger.h"

#include <gtest/gtest.h>

namespace pipesort::coordinator {
namespace {

// Four members with 6 GB each, whose disks could read that in 60 s.
class DeferralTriggerTest : public testing::Test {
 protected:
  struct Activity {
    double bytes_per_second = 50e6;
    double send_wait_fraction = 0.9;
    double receive_wait_fraction = 0.9;
    double disk_busy_fraction = 0.2;
    bool is_reporting = true;
  };

  // Reports once per second, and returns the first gain.
  double run_exchange(int seconds) {
    for (int second = 0; second < seconds; ++second) {
      for (std::size_t index = 0; index < members_.size(); ++index) advance(activities_[index], members_[index]);
      if (const double gain_seconds = trigger_->estimate_gain(members_); gain_seconds > 0) return gain_seconds;
    }
    return 0;
  }

  static void advance(const Activity& activity, MemberActivity& report) {
    if (!activity.is_reporting) return;
    if (report.usage.disks().empty()) report.usage.add_disks();
    pb::DiskUsage& disk = *report.usage.mutable_disks(0);
    disk.set_bytes_read(disk.bytes_read() + static_cast<std::uint64_t>(activity.bytes_per_second));
    disk.set_busy_seconds(disk.busy_seconds() + activity.disk_busy_fraction);
    pb::RoundProgress& member = report.progress;
    const auto record_count = static_cast<std::uint64_t>(activity.bytes_per_second / 100);
    member.set_elapsed_seconds(member.elapsed_seconds() + 1);
    member.set_scanned_record_count(member.scanned_record_count() + record_count);
    member.set_received_record_count(member.received_record_count() + record_count);
    member.set_send_wait_seconds(member.send_wait_seconds() + activity.send_wait_fraction);
    member.set_receive_wait_seconds(member.receive_wait_seconds() + activity.receive_wait_fraction);
  }

  static std::vector<pb::SampleSummary> make_summaries(std::uint64_t retained_bytes = 500'000'000) {
    pb::SampleSummary summary;
    summary.mutable_capacity()->set_disk_bytes_per_second(100e6);
    summary.mutable_capacity()->set_retained_bytes(retained_bytes);
    return {4, summary};
  }

  plan::SortShape shape_{.record_count = 240'000'000};
  std::optional<DeferralTrigger> trigger_{std::in_place, shape_, make_summaries()};
  std::vector<Activity> activities_{4};
  std::vector<MemberActivity> members_{4};
};

TEST_F(DeferralTriggerTest, SlowNetworkGainsTheTimeThatTheDisksWouldIdle) { EXPECT_NEAR(run_exchange(3), 58.5, 0.1); }

TEST_F(DeferralTriggerTest, GainIsLimitedToTheDurationOfTheMerge) {
  activities_.assign(4, {.bytes_per_second = 20e6});
  EXPECT_NEAR(run_exchange(3), 60, 0.1);
}

TEST_F(DeferralTriggerTest, NetworkThatIsAlmostAsFastAsTheDisksIsLeftAlone) {
  activities_.assign(4, {.bytes_per_second = 90e6});
  EXPECT_EQ(run_exchange(10), 0);
}

TEST_F(DeferralTriggerTest, DisksThatTheRunsWillSaturateGainNothing) {
  activities_.assign(4, {.disk_busy_fraction = 0.5});
  EXPECT_EQ(run_exchange(10), 0);
  trigger_.emplace(shape_, make_summaries(/*retained_bytes=*/6'000'000'000));
  EXPECT_GT(run_exchange(3), 50);
}

TEST_F(DeferralTriggerTest, OneBusyReceiverIsNotASlowNetwork) {
  activities_[2].receive_wait_fraction = 0.05;
  EXPECT_EQ(run_exchange(10), 0);
}

TEST_F(DeferralTriggerTest, SendersThatWaitForTheirDisksAreNotASlowNetwork) {
  activities_.assign(4, {.send_wait_fraction = 0.1});
  EXPECT_EQ(run_exchange(10), 0);
}

TEST_F(DeferralTriggerTest, OutputReplicasLeaveNoNetworkTimeInTheMerge) {
  shape_.output_replica_count = 2;
  trigger_.emplace(shape_, make_summaries());
  EXPECT_EQ(run_exchange(10), 0);
}

TEST_F(DeferralTriggerTest, PausedMemberIsNotASlowNetwork) {
  activities_.assign(4, {.bytes_per_second = 100e6});
  EXPECT_EQ(run_exchange(1), 0);
  activities_.assign(4, {.bytes_per_second = 0});
  activities_[1].is_reporting = false;
  EXPECT_EQ(run_exchange(4), 0);
  members_[1].progress.set_elapsed_seconds(members_[0].progress.elapsed_seconds());
  members_[1].progress.set_receive_wait_seconds(members_[0].progress.receive_wait_seconds());
  activities_.assign(4, {.bytes_per_second = 100e6});
  EXPECT_EQ(run_exchange(10), 0);
}

TEST(DeferralLimitsTest, AreTheSmallestOfAllOffers) {
  std::vector<MemberActivity> members(2);
  members[0].progress.mutable_deferral_offer()->set_piece_bytes(4096);
  members[0].progress.mutable_deferral_offer()->set_run_count(9);
  EXPECT_FALSE(combine_deferral_limits(members));
  members[1].progress.mutable_deferral_offer()->set_piece_bytes(8192);
  members[1].progress.mutable_deferral_offer()->set_run_count(5);
  const pb::DeferralLimits limits = combine_deferral_limits(members).value_or(pb::DeferralLimits());
  EXPECT_EQ(limits.piece_bytes(), 4096);
  EXPECT_EQ(limits.run_count(), 5);
}

}  // namespace
}  // namespace pipesort::coordinator
