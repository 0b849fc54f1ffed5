#include "coordinator/sort/breakdown/round_recorder.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "coordinator/sort/breakdown/breakdown_recorder.h"
#include "coordinator/sort/breakdown/hardware_limit.h"
#include "plan/pipeline_settings.h"
#include "util/concurrency/blocked_time.h"
#include "util/numeric.h"

namespace pipesort::coordinator {
namespace {

using testing::HasSubstr;

// What one worker does in each second.
struct SecondOfWork {
  std::array<double, 2> disk_busy_seconds = {0.5, 0.5};
  std::array<double, 2> disk_bytes = {50, 50};
  std::uint64_t sent_bytes = 0;
  double cpu_seconds = 0;
  std::optional<Blocker> blocker;
  bool sends_heartbeat = true;
};

WorkerMap make_calibrated_workers(std::size_t worker_count) {
  WorkerMap workers;
  for (std::size_t index = 0; index < worker_count; ++index) {
    WorkerInfo worker{.name = fmt::format("worker-{:04}", index), .incarnation = 1, .is_live = true};
    worker.rack = fmt::format("rack-{}", index % 2);
    worker.hardware.set_thread_count(2);
    worker.hardware.set_memory_bytes(kGiB);
    worker.hardware.set_link_bytes_per_second(1000);
    worker.hardware.set_uplink_bytes_per_second(1000);
    for (int disk_index = 0; disk_index < 2; ++disk_index) {
      worker.hardware.add_disks()->set_read_bytes_per_second(100);
      worker.hardware.mutable_disks(disk_index)->set_write_bytes_per_second(100);
      worker.disks.emplace_back();
      worker.usage.add_disks();
    }
    worker.usage.mutable_blocked_seconds()->Resize(kBlockerCount, 0);
    workers[worker.name] = worker;
  }
  return workers;
}

// Ten workers with a heartbeat each second, which have ended the sample at 1 s.
class RoundRecorderTest : public testing::Test {
 protected:
  static constexpr std::size_t kWorkerCount = 10;
  enum class Position : std::uint8_t { kScan, kExchange, kMerge, kSync, kResult };

  RoundRecorderTest() { start_round({}); }

  void start_round(const pb::RoundBreakdown& header) {
    std::vector<std::string> names;
    for (const auto& [name, worker] : workers_) names.push_back(name);
    recorder_.emplace(header, names, workers_, /*record_size=*/1, /*heartbeat_seconds=*/1, get_time());
  }

  void end_sample() {
    run_until(1);
    for (std::size_t index = 0; index < kWorkerCount; ++index) report_sample(index, /*stage=*/0);
    report_all(Position::kScan);
  }

  JobTime get_time() const { return {seconds_, seconds_}; }
  WorkerInfo& get_worker(std::size_t index) { return std::next(workers_.begin(), std::ptrdiff_t(index))->second; }

  void run_until(double end_seconds) {
    while (seconds_ < end_seconds) {
      ++seconds_;
      for (std::size_t index = 0; index < kWorkerCount; ++index) add_work(work_[index], get_worker(index));
      recorder_->handle_tick(get_time());
    }
  }

  void add_work(const SecondOfWork& work, WorkerInfo& worker) const {
    if (!work.sends_heartbeat) return;
    pb::NodeUsage& usage = worker.usage;
    for (int index = 0; index < 2; ++index) {
      pb::DiskUsage& disk = *usage.mutable_disks(index);
      disk.set_busy_seconds(disk.busy_seconds() + work.disk_busy_seconds[index]);
      disk.set_bytes_read(disk.bytes_read() + std::llround(work.disk_bytes[index]));
    }
    usage.set_link_bytes_sent(usage.link_bytes_sent() + work.sent_bytes);
    usage.set_uplink_bytes_sent(usage.uplink_bytes_sent() + work.sent_bytes / 2);
    usage.set_cpu_seconds(usage.cpu_seconds() + work.cpu_seconds);
    if (work.blocker) ++*usage.mutable_blocked_seconds()->Mutable(static_cast<int>(*work.blocker));
    worker.usage_seconds = seconds_;
  }

  void report_sample(std::size_t index, std::uint32_t stage) {
    pb::TaskReport report;
    report.mutable_sample()->set_stage(stage);
    recorder_->add_report(index, report, /*is_truncated=*/false, get_time());
  }

  void report(std::size_t index, Position position, std::uint64_t received_count = 1000) {
    pb::TaskReport report;
    pb::RoundProgress& progress = *report.mutable_round_progress();
    progress.set_phase(position <= Position::kExchange
                           ? pb::RoundProgress::exchange
                           : (position == Position::kMerge ? pb::RoundProgress::merge : pb::RoundProgress::sync));
    progress.set_is_scan_complete(position > Position::kScan);
    progress.set_received_record_count(received_count);
    if (position == Position::kResult) report.mutable_round_result();
    recorder_->add_report(index, report, /*is_truncated=*/false, get_time());
  }

  void report_all(Position position, std::size_t worker_count = kWorkerCount) {
    for (std::size_t index = 0; index < worker_count; ++index) report(index, position);
  }

  pb::PhaseBreakdown describe_phase(const std::string& name) const {
    const pb::RoundBreakdown round = recorder_->describe_round(get_time());
    const auto phase = std::ranges::find(round.phases(), name, &pb::PhaseBreakdown::name);
    return phase == round.phases().end() ? pb::PhaseBreakdown() : *phase;
  }

  // The last worker merges until 41 s with `work`, and the others until 21 s.
  pb::TailWorker explain_late_merge(const SecondOfWork& work, std::uint64_t received_count = 1000) {
    end_sample();
    report_all(Position::kMerge);
    work_.fill({.disk_busy_seconds = {1, 1}, .disk_bytes = {100, 100}});
    work_.back() = work;
    run_until(21);
    report_all(Position::kResult, kWorkerCount - 1);
    run_until(40);
    work_.back().sends_heartbeat = true;
    run_until(41);
    report(kWorkerCount - 1, Position::kResult, received_count);
    const pb::PhaseBreakdown phase = describe_phase("merge");
    EXPECT_EQ(phase.late_worker_count(), 1);
    EXPECT_THAT(describe_phase("sync").tail_workers(), testing::IsEmpty());
    if (phase.tail_workers_size() != 1) return {};
    EXPECT_EQ(phase.tail_workers(0).worker(), "worker-0009");
    EXPECT_EQ(phase.tail_workers(0).lag_seconds(), 20);
    return phase.tail_workers(0);
  }

  WorkerMap workers_ = make_calibrated_workers(kWorkerCount);
  std::array<SecondOfWork, kWorkerCount> work_;
  double seconds_ = 0;
  std::optional<RoundRecorder> recorder_;
};

TEST_F(RoundRecorderTest, QuantilesAppearAsTheWorkersEndAPhase) {
  end_sample();
  for (std::size_t index = 0; index < kWorkerCount; ++index) {
    EXPECT_EQ(describe_phase("scan").has_half_seconds(), index >= 5);
    EXPECT_FALSE(describe_phase("scan").has_all_seconds());
    run_until(10 * static_cast<double>(index + 1));
    report(index, Position::kExchange);
  }
  const pb::PhaseBreakdown scan = describe_phase("scan");
  EXPECT_EQ(std::tuple(scan.first_seconds(), scan.half_seconds(), scan.ninety_percent_seconds(), scan.all_seconds()),
            std::tuple(10, 50, 90, 100));
  EXPECT_EQ(describe_phase("exchange").start_seconds(), 90);
  EXPECT_EQ(describe_phase("merge").name(), "");
  EXPECT_THAT(recorder_->describe_round(get_time()).timelines(2).end_ms(), testing::ElementsAre(1000, 30000));
}

TEST_F(RoundRecorderTest, SharesEndAtNinetyPercentAndDivideTheIdleTimeByBlockedThreads) {
  end_sample();
  work_.fill({.disk_busy_seconds = {0.5, 0.3}, .sent_bytes = 200, .cpu_seconds = 0.2, .blocker = Blocker::kGrants});
  work_[0].blocker = Blocker::kChunks;
  work_[1].blocker.reset();
  run_until(11);
  report_all(Position::kExchange, kWorkerCount - 1);
  work_.fill({.disk_busy_seconds = {0, 0}});
  run_until(50);
  const pb::TimeShares shares = describe_phase("scan").shares();
  EXPECT_NEAR(shares.cpu(), 0.1, 1e-9);
  EXPECT_NEAR(shares.disks(), 0.4, 1e-9);
  EXPECT_NEAR(shares.links(), 0.2, 1e-9);
  // Five workers send 100 bytes per second each through an uplink of 1,000.
  EXPECT_NEAR(shares.uplinks(), 0.5, 1e-9);
  EXPECT_NEAR(shares.waiting(), 0.6, 1e-9);
  EXPECT_NEAR(shares.waiting_for().at("grants"), 0.48, 1e-9);
  EXPECT_NEAR(shares.waiting_for().at("disks"), 0.06, 1e-9);
  EXPECT_NEAR(shares.waiting_for().at("unknown"), 0.06, 1e-9);
  EXPECT_NEAR(describe_phase("exchange").shares().waiting_for().at("input"), 0.9, 1e-9);
}

TEST_F(RoundRecorderTest, ExtendedSampleEndsWithItsLastSummary) {
  run_until(1);
  for (std::size_t index = 0; index < kWorkerCount; ++index) report_sample(index, /*stage=*/0);
  run_until(9);
  report_sample(0, /*stage=*/1);
  EXPECT_FALSE(describe_phase("sample").has_half_seconds());
  for (std::size_t index = 1; index < kWorkerCount; ++index) report_sample(index, /*stage=*/1);
  EXPECT_EQ(describe_phase("sample").first_seconds(), 9);
  EXPECT_EQ(describe_phase("sample").all_seconds(), 9);
}

TEST_F(RoundRecorderTest, MemberWithoutARangeScansAlthoughItReportsTheMerge) {
  end_sample();
  pb::TaskReport report;
  report.mutable_round_progress()->set_phase(pb::RoundProgress::merge);
  recorder_->add_report(0, report, /*is_truncated=*/false, get_time());
  EXPECT_FALSE(describe_phase("scan").has_first_seconds());
}

TEST_F(RoundRecorderTest, RoundsOfMergeGroupsHaveTheirOwnPhases) {
  const auto list_phase_names = [&](pb::RoundBreakdown::Kind kind, pb::RoundProgress::Phase phase) {
    pb::RoundBreakdown header;
    header.set_kind(kind);
    start_round(header);
    pb::TaskReport report;
    report.mutable_round_progress()->set_phase(phase);
    report.mutable_round_progress()->set_is_scan_complete(kind == pb::RoundBreakdown::distribution);
    recorder_->add_report(0, report, /*is_truncated=*/false, get_time());
    const pb::RoundBreakdown round = recorder_->describe_round(get_time());
    EXPECT_EQ(round.timelines(0).end_ms_size(), round.phases_size() - 1);
    std::vector<std::string> names;
    for (const pb::PhaseBreakdown& description : round.phases()) names.push_back(description.name());
    return names;
  };
  EXPECT_THAT(list_phase_names(pb::RoundBreakdown::distribution, pb::RoundProgress::sync),
              testing::ElementsAre("sample", "scan", "exchange"));
  EXPECT_THAT(list_phase_names(pb::RoundBreakdown::merge, pb::RoundProgress::merge),
              testing::ElementsAre("sample", "exchange", "merge"));
}

TEST_F(RoundRecorderTest, LateWorkerWithOneSlowDisk) {
  const pb::TailWorker tail_worker = explain_late_merge({.disk_busy_seconds = {0.1, 1}, .disk_bytes = {10, 10}});
  EXPECT_EQ(tail_worker.cause(), pb::TailWorker::slow_disk);
  EXPECT_EQ(tail_worker.evidence(), "disk 1 moved 10 B/s, the median disk 100 B/s");
}

TEST_F(RoundRecorderTest, StarvedCpuIsBlamedBeforeTheDisksThatItSlowsDown) {
  for (std::size_t index = 0; index < kWorkerCount; ++index) {
    pb::NodeLoad load;
    for (const double seconds : {1, 2}) {
      load.set_seconds(seconds);
      load.mutable_cpu()->set_busy_seconds(seconds * (index + 1 == kWorkerCount ? 1 : 0.2));
      get_worker(index).load.add_report(load, {});
    }
  }
  const pb::TailWorker tail_worker = explain_late_merge({.disk_busy_seconds = {1, 1}, .disk_bytes = {50, 50}});
  EXPECT_EQ(tail_worker.cause(), pb::TailWorker::slow_cpu);
  EXPECT_THAT(tail_worker.evidence(), HasSubstr("10% of the median's speed"));
}

TEST_F(RoundRecorderTest, LateWorkerWithALargerRange) {
  const pb::TailWorker tail_worker =
      explain_late_merge({.disk_busy_seconds = {1, 1}, .disk_bytes = {100, 100}}, /*received_count=*/2000);
  EXPECT_EQ(tail_worker.cause(), pb::TailWorker::more_work);
  EXPECT_EQ(tail_worker.evidence(), "it received 2 kB, the median worker 1 kB");
}

TEST_F(RoundRecorderTest, LateWorkerThatWasPaused) {
  const pb::TailWorker tail_worker = explain_late_merge({.sends_heartbeat = false});
  EXPECT_EQ(tail_worker.cause(), pb::TailWorker::fault);
  EXPECT_EQ(tail_worker.evidence(), "it sent no heartbeat for 40 s");
}

TEST_F(RoundRecorderTest, LateWorkerThatWaitedForItsOutput) {
  const pb::TailWorker tail_worker = explain_late_merge({.blocker = Blocker::kOutput});
  EXPECT_EQ(tail_worker.cause(), pb::TailWorker::waiting);
  EXPECT_THAT(tail_worker.evidence(), HasSubstr("20 s longer for output"));
}

TEST_F(RoundRecorderTest, LateWorkerWithoutEvidenceHasAnUnknownCause) {
  EXPECT_EQ(explain_late_merge({}).evidence(), "its disks were 50% busy, its link 0% and its CPU 0%");
}

TEST_F(RoundRecorderTest, WorkerThatHoldsUpAllOthersIsNamedAlthoughItIsNotLate) {
  end_sample();
  work_.fill({.disk_busy_seconds = {0.2, 0.2}, .disk_bytes = {20, 20}, .blocker = Blocker::kGrants});
  work_[3] = {.disk_busy_seconds = {1, 1}, .disk_bytes = {20, 20}, .blocker = Blocker::kMemory};
  run_until(30);
  report_all(Position::kExchange);
  const pb::PhaseBreakdown scan = describe_phase("scan");
  EXPECT_EQ(scan.late_worker_count(), 0);
  ASSERT_EQ(scan.tail_workers_size(), 1);
  EXPECT_EQ(scan.tail_workers(0).worker(), "worker-0003");
  EXPECT_EQ(scan.tail_workers(0).cause(), pb::TailWorker::slow_disk);
}

TEST_F(RoundRecorderTest, WaitForParityAfterTheLastResultIsAPhaseWithItsCause) {
  end_sample();
  report_all(Position::kResult);
  EXPECT_EQ(describe_phase("parity").name(), "");
  work_.fill({.disk_busy_seconds = {0, 0}, .disk_bytes = {0, 0}});
  work_[4] = {.disk_busy_seconds = {1, 0}, .disk_bytes = {10, 0}};
  run_until(21);
  const pb::PhaseBreakdown parity = describe_phase("parity");
  EXPECT_EQ(parity.all_seconds(), 21);
  ASSERT_EQ(parity.tail_workers_size(), 1);
  EXPECT_EQ(parity.tail_workers(0).worker(), "worker-0004");
  EXPECT_EQ(parity.tail_workers(0).cause(), pb::TailWorker::slow_disk);
}

TEST_F(RoundRecorderTest, LostWorkerIsAFaultAndDoesNotCountTowardTheQuantiles) {
  end_sample();
  work_.back().sends_heartbeat = false;
  run_until(11);
  recorder_->remove_member(kWorkerCount - 1, "it is lost", get_time());
  report_all(Position::kExchange);
  const pb::PhaseBreakdown scan = describe_phase("scan");
  EXPECT_EQ(scan.all_seconds(), 11);
  ASSERT_EQ(scan.tail_workers_size(), 1);
  EXPECT_EQ(scan.tail_workers(0).evidence(), "it is lost, after 10 s without a heartbeat");
  EXPECT_EQ(recorder_->describe_round(get_time()).timelines(kWorkerCount - 1).left_ms(), 11000);
}

TEST_F(RoundRecorderTest, MemberThatAbandonsItsRangesIsNamedAlthoughItEndsFirst) {
  end_sample();
  report_all(Position::kMerge);
  get_worker(1).disks[0].set_is_unresponsive(true);
  pb::TaskReport report;
  report.mutable_round_progress()->set_phase(pb::RoundProgress::sync);
  report.mutable_round_progress()->set_is_scan_complete(true);
  report.mutable_round_progress()->set_abandonment_reason("disk 0");
  for (const std::size_t index : {0, 1, 1}) recorder_->add_report(index, report, /*is_truncated=*/false, get_time());
  const pb::PhaseBreakdown merge = describe_phase("merge");
  ASSERT_EQ(merge.tail_workers_size(), 2);
  EXPECT_EQ(merge.tail_workers(0).cause(), pb::TailWorker::slow_disk);
  EXPECT_EQ(merge.tail_workers(1).cause(), pb::TailWorker::fault);
  EXPECT_THAT(describe_phase("sync").tail_workers(), testing::IsEmpty());
}

TEST_F(RoundRecorderTest, TimesBeforeAFailoverAreAbsent) {
  run_until(20);
  pb::RoundBreakdown header;
  header.set_resumed_seconds(20);
  start_round(header);
  report_all(Position::kExchange, /*worker_count=*/6);
  for (std::size_t index = 6; index < kWorkerCount; ++index) report(index, Position::kScan);
  run_until(30);
  report_all(Position::kExchange);
  EXPECT_FALSE(describe_phase("sample").has_all_seconds());
  EXPECT_FALSE(describe_phase("sample").has_shares());
  const pb::PhaseBreakdown scan = describe_phase("scan");
  EXPECT_FALSE(scan.has_half_seconds());
  EXPECT_EQ(scan.start_seconds(), 20);
  EXPECT_EQ(scan.all_seconds(), 30);
  EXPECT_THAT(recorder_->describe_round(get_time()).timelines(0).end_ms(), testing::ElementsAre(0, 0));
}

TEST(StoredBreakdownTest, ThousandRoundsOfThousandWorkersStayWithinTheLimitsAndKeepTheirTime) {
  constexpr int kRoundCount = 1000;
  pb::RoundBreakdown template_round;
  for (int index = 0; index < 1000; ++index) {
    pb::WorkerTimeline& timeline = *template_round.add_timelines();
    timeline.set_worker(fmt::format("worker-{}.example.com", index));
    timeline.mutable_end_ms()->Resize(5, 100'000'000);
  }
  pb::TailWorker tail_worker;
  tail_worker.set_evidence(std::string(100, 'x'));
  for (int index = 0; index < 5; ++index) {
    pb::PhaseBreakdown& phase = *template_round.add_phases();
    for (int count = 0; count < kMaxTailWorkerCount; ++count) *phase.add_tail_workers() = tail_worker;
  }
  pb::SortBreakdown breakdown;
  for (int index = 0; index < kRoundCount; ++index) {
    append_round(20.0 * index, pb::RoundBreakdown::direct, breakdown);
    pb::RoundBreakdown round = template_round;
    round.MergeFrom(*breakdown.rounds().rbegin());
    round.set_end_seconds(round.start_seconds() + (index == 3 ? 20 : 10));
    round.set_outcome(pb::RoundBreakdown::discarded);
    replace_last_round(std::move(round), breakdown);
  }
  EXPECT_LT(breakdown.ByteSizeLong(), 400'000);
  EXPECT_EQ(breakdown.rounds().rbegin()->number(), kRoundCount);
  EXPECT_EQ(breakdown.rounds(3).timelines_size(), 1000);
  EXPECT_EQ(breakdown.discarded_round_seconds() + breakdown.between_rounds_seconds(), 20 * kRoundCount - 10);
}

TEST(StoredBreakdownTest, OverlappingTailsCountOnce) {
  pb::SortBreakdown breakdown;
  append_round(0, pb::RoundBreakdown::direct, breakdown);
  pb::RoundBreakdown round;
  for (const auto& [ninety_percent_seconds, all_seconds] : {std::pair(10, 15), {50, 80}, {52, 83}}) {
    round.add_phases()->set_ninety_percent_seconds(ninety_percent_seconds);
    round.mutable_phases()->rbegin()->set_all_seconds(all_seconds);
  }
  replace_last_round(round, breakdown);
  EXPECT_EQ(breakdown.tail_seconds(), 5 + 33);
}

class HardwareLimitTest : public testing::Test {
 protected:
  pb::SortBreakdown compute_limits(const plan::SortShape& shape, double kept_fraction = 1) const {
    pb::SortBreakdown breakdown;
    add_resource_limits(shape, stored_, list_writable_workers(workers_), breakdown);
    evaluate_resource_limits(kept_fraction, breakdown);
    return breakdown;
  }

  WorkerMap workers_ = make_calibrated_workers(10);
  StoredFractions stored_;
};

TEST_F(HardwareLimitTest, CountsEachResourceAndTakesTheLargest) {
  const plan::SortShape shape{.record_count = 1000, .output_replica_count = 2};
  const pb::SortBreakdown breakdown = compute_limits(shape);
  ASSERT_EQ(breakdown.limits_size(), 3);
  EXPECT_NEAR(breakdown.limits(0).seconds(), 3e5 / 2000, 1e-6);
  EXPECT_NEAR(breakdown.limits(1).seconds(), 1.9e5 / 10000, 1e-6);
  EXPECT_NEAR(breakdown.limits(2).seconds(), 1.5e5 / 2000, 1e-6);
  EXPECT_NEAR(breakdown.limit_seconds(), 150, 1e-6);
  EXPECT_NEAR(compute_limits(shape, /*kept_fraction=*/0.5).limit_seconds(), 100, 1e-6);
  stored_ = {.input = 0.5, .output = 0.5};
  EXPECT_NEAR(compute_limits(shape).limit_seconds(), 75, 1e-6);
}

TEST_F(HardwareLimitTest, DataBeyondTheMemoryIsRereadOrSpilled) {
  const std::uint64_t memory_bytes = 10 * plan::get_arena_bytes(kGiB);
  for (const auto& [ratio, expected_factor] : {std::pair(1, 0.0), {2, std::log(2)}, {1000, 2 - std::exp(1) / 1000}}) {
    const pb::ResourceLimit limit = compute_limits({.record_count = ratio * memory_bytes, .record_size = 1}).limits(0);
    EXPECT_NEAR(static_cast<double>(limit.overflow_bytes()) / static_cast<double>(limit.input_bytes()), expected_factor,
                1e-6);
  }
}

TEST_F(HardwareLimitTest, IsUnknownWithAWorkerThatHasNotRegistered) {
  workers_.rbegin()->second.hardware.Clear();
  EXPECT_EQ(compute_limits({.record_count = 1000}).limit_seconds(), 0);
}

TEST_F(HardwareLimitTest, IsUnknownWithAnUncalibratedDisk) {
  workers_.begin()->second.hardware.mutable_disks(1)->Clear();
  EXPECT_EQ(compute_limits({.record_count = 1000}).limit_seconds(), 0);
}

}  // namespace
}  // namespace pipesort::coordinator
