#include <gtest/gtest.h>

#include "util/numeric.h"
#include "worker/round/chunk_buffers.h"
#include "worker/round/send_machine.h"
#include "worker/round/slow_run_detector.h"

namespace pipesort::worker {
namespace {

constexpr std::uint64_t kChunkCount = 200;
constexpr std::uint64_t kChunkRecordCount = 10;
// A typical disk reads ten chunks per second, and all of them in 20 s.
constexpr double kTypicalRate = 10'000;
constexpr double kTickSeconds = 0.1;

// One member with one disk and one file, whose dataset has parity.
class FetchTest : public testing::Test {
 protected:
  FetchTest() {
    spec_.set_record_size(100);
    spec_.add_inputs()->set_unit_record_count(kChunkRecordCount);
    spec_.add_members();
    pb::InputFile& file = *spec_.add_input_files();
    file.set_record_count(kChunkCount * kChunkRecordCount);
    file.set_stripe_record_count(file.record_count());
    file.add_stripe_first_ordinals(0);
    advice_.set_typical_bytes_per_second(kTypicalRate);
    advice_.set_column_bytes_per_second(kTypicalRate);
    advice_.set_scan_seconds(20);
  }

  SendMachine& start_scan(double disk_rate) {
    SendMachine& machine = machine_.emplace(input_.emplace(spec_), /*disk_count=*/1,
                                            ChunkSizes{.record_count = kChunkRecordCount, .fetch_buffer_count = 2});
    pb::RoundUpdate update;
    update.add_ranges();
    update.mutable_reread()->set_step_count(4);
    machine.set_ranges(update);
    machine.set_schedule({});
    machine.get_policy().set_advice(advice_);
    machine.advance_time(0, std::array{disk_rate});
    return machine;
  }

  // Runs a scan in which fetches take no time, and returns their number.
  std::uint64_t count_fetches(double disk_rate) {
    SendMachine& machine = start_scan(disk_rate);
    machine.set_has_parity_groups();
    std::uint64_t fetch_count = 0;
    std::optional<ChunkRead> read;
    for (double read_bytes = 0; !machine.has_marker(); machine.advance_time(kTickSeconds, std::array{disk_rate})) {
      if (read && (read_bytes += disk_rate * kTickSeconds) >= static_cast<double>(input_->get_size(read->chunk))) {
        if (machine.end_local_read(*read, /*has_succeeded=*/true)) machine.finish_read(*read, {});
        read.reset();
        read_bytes = 0;
      }
      for (; !read && machine.has_fetch(); ++fetch_count) {
        const ChunkRead fetch = machine.take_fetch();
        if (machine.end_fetch(fetch)) machine.finish_read(fetch, {});
      }
      if (!read && machine.has_read(0)) read = machine.take_read(0);
    }
    return fetch_count;
  }

  void add_replica() { spec_.mutable_input_files(0)->add_other_replicas()->set_worker("peer"); }

  pb::RoundSpec spec_;
  pb::ReadAdvice advice_;
  std::optional<InputLayout> input_;
  std::optional<SendMachine> machine_;
};

TEST_F(FetchTest, SlowDiskReadsWhatItCanInTheTimeOfTheOthers) {
  EXPECT_NEAR(count_fetches(kTypicalRate / 4), 0.75 * kChunkCount, 3);
  EXPECT_EQ(count_fetches(0), kChunkCount);
}

TEST_F(FetchTest, ReplicaHelpsADiskThatIsNotSlowOnlyWhileMostOthersAreIdle) {
  advice_.set_has_idle_disks(true);
  EXPECT_EQ(count_fetches(0.7 * kTypicalRate), 0);
  add_replica();
  EXPECT_GT(count_fetches(0.7 * kTypicalRate), 0);
  advice_.set_has_idle_disks(false);
  EXPECT_EQ(count_fetches(0.7 * kTypicalRate), 0);
}

TEST_F(FetchTest, IdleColumnsHelpAHealthyDiskOnlyWithALongBacklog) {
  advice_.set_has_idle_disks(true);
  advice_.set_has_idle_columns(true);
  // The disk keeps the 30 chunks that it reads in kRateWindowSeconds.
  EXPECT_NEAR(count_fetches(kTypicalRate), kChunkCount - 30, 2);
  EXPECT_FALSE(start_scan(10 * kTypicalRate).needs_parity_groups());
}

TEST_F(FetchTest, SourcesThatAreSlowTooAreNotUsed) {
  advice_.set_column_bytes_per_second(kTypicalRate / 4);
  EXPECT_EQ(count_fetches(kTypicalRate / 4), 0);
  add_replica();
  advice_.add_slow_disks()->set_worker("peer");
  EXPECT_EQ(count_fetches(kTypicalRate / 4), 0);
}

TEST_F(FetchTest, HungDiskWithoutPendingReadsUsesASlowReplica) {
  add_replica();
  spec_.mutable_input_files(0)->mutable_replica()->set_worker("owner");
  advice_.add_slow_disks()->set_worker("owner");
  advice_.add_slow_disks()->set_worker("peer");
  EXPECT_TRUE(start_scan(/*disk_rate=*/1).get_policy().has_faster_source(0));
}

TEST_F(FetchTest, DiskGoesOnReadingUntilTheParityGroupsArrive) {
  EXPECT_FALSE(start_scan(kTypicalRate).needs_parity_groups());
  SendMachine& machine = start_scan(/*disk_rate=*/1);
  EXPECT_TRUE(machine.needs_parity_groups() && machine.has_read(0) && !machine.has_fetch());
  machine.set_has_parity_groups();
  EXPECT_TRUE(!machine.needs_parity_groups() && !machine.has_read(0) && machine.has_fetch());
}

TEST_F(FetchTest, OverdueReadIsRepeatedAndOnlyTheFirstAnswerCounts) {
  add_replica();
  for (const bool is_fetch_first : {false, true}) {
    SendMachine& machine = start_scan(kTypicalRate);
    const ChunkRead read = machine.take_read(0);
    machine.advance_time(1, std::array{kTypicalRate / 10});
    ASSERT_TRUE(machine.has_fetch());
    const ChunkRead fetch = machine.take_fetch();
    EXPECT_EQ(fetch.chunk.first_record, read.chunk.first_record);
    EXPECT_TRUE(is_fetch_first ? machine.end_fetch(fetch) : machine.end_local_read(read, /*has_succeeded=*/true));
    EXPECT_FALSE(is_fetch_first ? machine.end_local_read(read, /*has_succeeded=*/true) : machine.end_fetch(fetch));
  }
}

TEST_F(FetchTest, OnlyTheRecordsAfterACorruptBlockAreFetched) {
  add_replica();
  SendMachine& machine = start_scan(kTypicalRate);
  const ChunkRead read = machine.take_read(0);
  machine.end_local_read(read, /*has_succeeded=*/true);
  machine.finish_read(read, {.damaged_record_count = 3});
  ASSERT_TRUE(machine.has_fetch());
  const Chunk rest = machine.take_fetch().chunk;
  EXPECT_EQ(rest.first_record, read.chunk.first_record + kChunkRecordCount - 3);
  EXPECT_EQ(rest.record_count, 3);
  EXPECT_FALSE(machine.has_fetch());
}

TEST_F(FetchTest, SharesAndFetchesAndASlowSourceDiskDoNotWaitForEachOther) {
  add_replica();
  pb::InputFile share = spec_.input_files(0);
  share.set_first_rebuilt_record(0);
  *spec_.add_input_files() = share;
  spec_.mutable_input_files(0)->set_is_rebuild_source(true);
  SendMachine& machine = start_scan(kTypicalRate / 3);
  std::array<int, 2> fetch_counts{};
  while (machine.has_fetch()) ++fetch_counts.at(machine.take_fetch().chunk.file_index);
  EXPECT_EQ(fetch_counts, (std::array{2, 2}));
  EXPECT_TRUE(machine.has_read(0));
}

TEST_F(FetchTest, SlowDiskLeavesItsTimeToItsRuns) {
  advice_.set_step_seconds(1);
  SourcePolicy& policy = start_scan(kTypicalRate / 4).get_policy();
  EXPECT_FALSE(policy.should_fetch({.step = 1}, /*bytes=*/2000));
  policy.set_run_bytes(0, 25'000);
  EXPECT_TRUE(policy.should_fetch({.step = 1}, /*bytes=*/2000));
  EXPECT_FALSE(policy.should_fetch({.step = 1}, /*bytes=*/1000));
}

TEST_F(FetchTest, RangeIsGivenUpOnlyIfItsRunsStaySlowerThanAnotherRound) {
  // A typical disk needs 100 s for the input, for the runs, and for the output.
  constexpr std::uint64_t kBytes = 1'000'000;
  SlowRunDetector detector(kBytes, /*member_count=*/400);
  const auto is_given_up = [&](double seconds, double disk_rate) {
    return detector.find_slow_disk(seconds, start_scan(disk_rate).get_policy(), std::array{kBytes}, kBytes).has_value();
  };
  EXPECT_FALSE(is_given_up(100, kTypicalRate / 3));
  EXPECT_FALSE(is_given_up(110, kTypicalRate / 10));
  EXPECT_FALSE(is_given_up(120, kTypicalRate));
  EXPECT_FALSE(is_given_up(140, kTypicalRate / 10));
  EXPECT_TRUE(is_given_up(150, kTypicalRate / 10));
}

TEST_F(FetchTest, DiskThatBarelyDelaysTheMergeNeedsLongerEvidence) {
  // The merge takes 200 s, the slow disk 250 s, and another round 10 s.
  constexpr std::uint64_t kBytes = 1'000'000;
  const SourcePolicy& policy = start_scan(kTypicalRate / 2.5).get_policy();
  SlowRunDetector detector(/*input_bytes=*/0, /*member_count=*/SIZE_MAX);
  EXPECT_FALSE(detector.find_slow_disk(15, policy, std::array{kBytes}, kBytes));
  EXPECT_TRUE(detector.find_slow_disk(20, policy, std::array{kBytes}, kBytes));
}

TEST_F(FetchTest, DisksThatAreSlowTogetherNeedLongerEvidence) {
  // Another round takes 35 s, so the evidence is 7 s for one disk.
  constexpr std::uint64_t kBytes = 1'000'000;
  SourcePolicy policy(input_.emplace(spec_), /*disk_count=*/4, /*extent_bytes=*/0);
  policy.set_advice(advice_);
  const auto is_given_up = [&](double seconds, std::size_t slow_disk_count) {
    std::vector<double> rates(4, kTypicalRate);
    std::fill_n(rates.begin(), slow_disk_count, kTypicalRate / 10);
    policy.advance_time(0, rates);
    SlowRunDetector detector(kBytes, /*member_count=*/SIZE_MAX, /*common_evidence_factor=*/5);
    return detector.find_slow_disk(seconds, policy, std::vector(4, kBytes), kBytes).has_value();
  };
  EXPECT_TRUE(is_given_up(8, /*slow_disk_count=*/2));
  EXPECT_FALSE(is_given_up(34, /*slow_disk_count=*/3));
  EXPECT_TRUE(is_given_up(36, /*slow_disk_count=*/3));
}

TEST_F(FetchTest, SmallClusterWaitsLongerForRunsBecauseFewerMembersShareTheRest) {
  // The slow disk needs 400 s. The other members need 200 s more, and then 140 s for the scan of another round.
  constexpr std::uint64_t kBytes = 1'000'000;
  const SourcePolicy& policy = start_scan(kTypicalRate / 4).get_policy();
  const auto is_given_up = [&](std::size_t member_count) {
    return SlowRunDetector(kBytes, member_count).find_slow_disk(100, policy, std::array{kBytes}, kBytes).has_value();
  };
  EXPECT_TRUE(is_given_up(400));
  EXPECT_FALSE(is_given_up(4));
}

TEST(ChunkBuffersTest, EarlyBuffersTakeMemoryOnlyWhileReadsUseThem) {
  const auto arena = std::make_shared<MemoryArena>(3 * kIoAlignment);
  ChunkBuffers buffers(arena, /*disk_count=*/1,
                       {.buffer_bytes = kIoAlignment, .buffers_per_disk = 1, .early_buffers_per_disk = 2});
  EXPECT_EQ(arena->get_free_bytes(), 2 * kIoAlignment);
  Buffer early_buffer = buffers.try_acquire(0, /*has_ranges=*/false);
  EXPECT_EQ(arena->get_free_bytes(), kIoAlignment);
  const Buffer pooled_buffer = buffers.try_acquire(0, /*has_ranges=*/true);
  EXPECT_TRUE(pooled_buffer && !buffers.try_acquire(0, /*has_ranges=*/true));
  early_buffer = {};
  EXPECT_EQ(arena->get_free_bytes(), 2 * kIoAlignment);
}

}  // namespace
}  // namespace pipesort::worker
