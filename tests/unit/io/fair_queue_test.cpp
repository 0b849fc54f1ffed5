#include "io/disk/fair_queue.h"

#include <map>

#include "io/disk/request_pieces.h"
#include "io_fixture.h"

namespace pipesort::io {
namespace {

using testing::ElementsAre;

constexpr double kBytesPerSecond = kMiB / kPieceSeconds;
constexpr double kSeekSeconds = 0.008;
constexpr WorkClass kNightlySort{.job_key = 1};
constexpr WorkClass kLookup{.kind = WorkClass::Kind::kLookup};

class FairQueueTest : public IoTest {
 protected:
  FairQueueTest() { queue.set_seek_seconds(kSeekSeconds); }

  void push_request(const WorkClass& work_class, std::uint64_t offset, std::size_t size, bool is_urgent = false) {
    DiskOperation operation{.request = make_request(IoDirection::kRead, file, offset, size), .size = size};
    operation.request.work_class = work_class;
    operation.request.is_urgent = is_urgent;
    for (DiskOperation& piece : split_operation(std::move(operation), kBytesPerSecond)) queue.push(std::move(piece));
  }

  // Advances the time as a disk would.
  DiskRequest serve_request() {
    FairQueue::Selection selection = queue.pop(now, kBytesPerSecond);
    const Seconds duration(static_cast<double>(selection.operation.size) / kBytesPerSecond +
                           (selection.needs_seek ? kSeekSeconds : 0));
    now += std::chrono::ceil<Clock::duration>(duration);
    seek_count += selection.needs_seek ? 1 : 0;
    return std::move(selection.operation.request);
  }

  // Returns the offsets in service order, in MiB.
  std::vector<std::uint64_t> drain_queue() {
    std::vector<std::uint64_t> offsets;
    while (queue.get_size() > 0) offsets.push_back(serve_request().offset / kMiB);
    return offsets;
  }

  // Returns the share of `second` while both classes keep two requests of a stream queued.
  double measure_share(const WorkClass& first, const WorkClass& second, int request_count = 2000) {
    for (const std::uint64_t offset : {std::size_t{0}, kMiB}) {
      push_request(first, offset, kMiB);
      push_request(second, 100 * kGiB + offset, kMiB);
    }
    double second_count = 0;
    for (int index = 0; index < request_count; ++index) {
      const DiskRequest request = serve_request();
      second_count += request.work_class == second ? 1 : 0;
      push_request(request.work_class, request.offset + 2 * kMiB, kMiB);
    }
    drain_queue();
    return second_count / request_count;
  }

  const std::shared_ptr<File> file = File::create_anonymous(directory);
  FairQueue queue;
  Clock::time_point now;
  int seek_count = 0;
};

TEST_F(FairQueueTest, LookupsAndSmallJobsGoBetweenThePiecesOfALongRequest) {
  for (const WorkClass& work_class : {kLookup, WorkClass{.job_key = 2}}) {
    push_request(kNightlySort, 0, 4 * kMiB, /*is_urgent=*/true);
    serve_request();
    push_request(work_class, 90 * kMiB, 16 * kKiB);
    EXPECT_THAT(drain_queue(), ElementsAre(90, 1, 2, 3));
  }
}

TEST_F(FairQueueTest, RequestsOfOneClassDoNotInterruptEachOther) {
  push_request(kNightlySort, 0, 8 * kMiB);
  serve_request();
  push_request(kNightlySort, 90 * kMiB, kMiB, /*is_urgent=*/true);
  EXPECT_THAT(drain_queue(), ElementsAre(1, 2, 3, 4, 5, 6, 7, 90));
  EXPECT_EQ(seek_count, 2);
}

TEST_F(FairQueueTest, BusyClassesShareTheDiskByWeightInLongTurns) {
  EXPECT_NEAR(measure_share(kNightlySort, {.job_key = 2}), 0.5, 0.02);
  EXPECT_LT(seek_count * kSeekSeconds, 0.04 * Seconds(now.time_since_epoch()).count());
  EXPECT_NEAR(measure_share(kNightlySort, {.job_key = 2, .priority = 5}), 2.0 / 3, 0.02);
  EXPECT_NEAR(measure_share(kNightlySort, {.job_key = 2, .priority = INT32_MAX}), 0.8, 0.02);
  EXPECT_NEAR(measure_share(kNightlySort, kLookup), 0.8, 0.02);
}

TEST_F(FairQueueTest, RepairHasTheSameShareBesideAnyPriority) {
  for (const int priority : {-100, 0, 100}) {
    EXPECT_NEAR(measure_share({.job_key = 1, .priority = priority}, {WorkClass::Kind::kRepair, 2, INT32_MIN}), 3.0 / 7,
                0.02);
  }
}

TEST_F(FairQueueTest, ClassThatHadTheDiskAloneIsNotStarvedAfterward) {
  measure_share(kNightlySort, kNightlySort);
  EXPECT_NEAR(measure_share(kNightlySort, {.job_key = 2}, /*request_count=*/100), 0.5, 0.1);
}

TEST_F(FairQueueTest, PiecesOfAVectoredRequestTransferItsBytesUpToTheEndOfTheFile) {
  Disk disk({directory});
  pb::DiskRates rates;
  rates.set_read_bytes_per_second(1e6);
  const auto written = std::make_shared<Buffer>(make_buffer(2 * kMiB));
  for (std::size_t index = 0; index < written->size(); ++index) written->data()[index] = std::byte(index % 251);
  const std::size_t first_size = 75 * kIoAlignment;
  disk.set_rates(rates);
  disk.submit({IoDirection::kWrite,
               file,
               0,
               {written->get_bytes().first(first_size), written->get_bytes().subspan(first_size)},
               written})
      .wait();
  EXPECT_EQ(written.use_count(), 1);
  file->truncate(kMiB + 7);
  disk.set_rates(rates);
  EXPECT_TRUE(
      std::ranges::equal(disk.read(file, 0, make_buffer(2 * kMiB)).get_bytes(), written->get_bytes().first(kMiB + 7)));
}

}  // namespace
}  // namespace pipesort::io
