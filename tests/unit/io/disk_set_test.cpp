#include "io/disk/disk_set.h"

#include <set>

#include "io/disk/calibration.h"
#include "io/memory_limit.h"
#include "io/small_file.h"
#include "io_fixture.h"

namespace pipesort::io {
namespace {

using DiskSetTest = IoTest;

std::set<std::size_t> collect_write_disks(DiskSet& disks) {
  std::set<std::size_t> disk_indexes;
  for (int index = 0; index < 12; ++index) disk_indexes.insert(disks.choose_write_disk(kMiB));
  return disk_indexes;
}

TEST_F(DiskSetTest, WritesAvoidFailedAndFullDisks) {
  DiskSet disks({{directory}, {directory / "unmounted"}, emulate_disk({.fault = DiskFault::kNoSpace}), {directory}});
  EXPECT_THAT(collect_write_disks(disks), testing::ElementsAre(0, 3));
  disks.get_disk(0).mark_failed("test");
  disks.get_disk(3).mark_failed("test");
  EXPECT_THROW(disks.choose_write_disk(kMiB), NoSpaceError);
  disks.get_disk(2).mark_failed("test");
  EXPECT_THROW(disks.choose_write_disk(kMiB), DiskFailedError);
  EXPECT_EQ(disks.get_bytes_per_second(), 0);
}

TEST_F(DiskSetTest, ReusesOnlyRecentAndAmpleFreeSpace) {
  class ReportingDevice final : public Device {
   public:
    std::size_t execute(const DiskOperation& /*operation*/, const std::stop_token& /*stop*/) override { return 0; }
    std::size_t get_queue_depth() const override { return 1; }
    std::uint64_t get_available_bytes(const std::filesystem::path& /*directory*/) override {
      ++query_count;
      return available_bytes;
    }
    std::atomic<std::uint64_t> available_bytes = 100 * kGiB;
    std::atomic<std::size_t> query_count = 0;
  };
  auto owner = std::make_unique<ReportingDevice>();
  ReportingDevice& device = *owner;
  const Disk disk({directory}, std::move(owner));
  for (int count = 0; count < 10'000; ++count) ASSERT_EQ(disk.estimate_available_bytes(), 100 * kGiB);
  EXPECT_LT(device.query_count, 5000);

  device.available_bytes = kGiB;
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  EXPECT_EQ(disk.estimate_available_bytes(), kGiB);
  device.available_bytes = 0;
  EXPECT_EQ(disk.estimate_available_bytes(), 0);
}

TEST_F(DiskSetTest, WritesAvoidADiskWithDeclaredReadsUntilTheyAreWithdrawn) {
  DiskSet disks({{directory}, {directory}, {directory}});
  DeclaredBytes reads = disks.get_disk(1).declare_reads(kGiB);
  reads.subtract(kMiB);
  EXPECT_EQ(disks.get_disk(1).get_declared_read_bytes(), kGiB - kMiB);
  EXPECT_THAT(collect_write_disks(disks), testing::ElementsAre(0, 2));
  reads = {};
  EXPECT_THAT(collect_write_disks(disks), testing::ElementsAre(0, 1, 2));
}

TEST_F(DiskSetTest, WatchdogFailsAHungDisk) {
  DiskOptions options = emulate_disk({.fault = DiskFault::kHang});
  options.io_timeout = Seconds(0.05);
  const DiskSet disks({options});
  Disk& disk = disks.get_disk(0);
  EXPECT_THROW(disk.write(disk.create_scratch_file(), 0, make_buffer(1)), DiskFailedError);
}

TEST_F(DiskSetTest, RejectsInvalidArguments) {
  EXPECT_THROW(DiskSet(std::vector<DiskOptions>()), InvalidInputError);
  EXPECT_THROW(DiskSet({DiskOptions{.directory = directory, .io_timeout = Seconds(0)}}), InvalidInputError);
  EXPECT_THROW(DiskSet({DiskOptions{directory}}).get_disk(1), InvalidInputError);
}

// The disk is slow, so that scheduling delays on a loaded machine are small beside its requests.
TEST_F(DiskSetTest, CalibrationMeasuresEmulatedRatesAndSkipsUnusableDisks) {
  DiskSet disks({emulate_disk({.bytes_per_second = 250e3, .seek_seconds = 0.2}),
                 emulate_disk({.fault = DiskFault::kNoSpace}, "full.toml")});
  const DiskCalibration calibration = calibrate_disks(disks, *arena, CalibrationMode::kQuick);
  const pb::DiskRates& rates = calibration.together.at(0);
  EXPECT_NEAR(rates.read_bytes_per_second(), 250e3, 100e3);
  EXPECT_NEAR(rates.write_bytes_per_second(), 250e3, 100e3);
  EXPECT_NEAR(rates.seek_seconds(), 0.2, 0.08);
  EXPECT_EQ(disks.get_disk(0).get_rates().seek_seconds(), rates.seek_seconds());
  EXPECT_EQ(calibration.together.at(1).write_bytes_per_second(), 0);
}

class MemoryLimitTest : public IoTest {
 protected:
  void write_text(const std::string& path, std::string_view text) {
    std::filesystem::create_directories((directory / path).parent_path());
    write_file_atomically(directory / path, text);
  }
};

TEST_F(MemoryLimitTest, UsesTheSmallestLimitOfCgroupV2Ancestors) {
  write_text("proc/self/cgroup", "0::/system.slice/worker:1\n");
  write_text("sys/fs/cgroup/system.slice/worker:1/memory.max", "max\n");
  EXPECT_GT(get_usable_memory_bytes(directory), 256 * kMiB);
  write_text("sys/fs/cgroup/system.slice/memory.max", "268435456\n");
  EXPECT_EQ(get_usable_memory_bytes(directory), 256 * kMiB);
  write_text("sys/fs/cgroup/system.slice/worker:1/memory.high", "1048576\n");
  EXPECT_EQ(get_usable_memory_bytes(directory), kMiB);
}

TEST_F(MemoryLimitTest, FindsTheCgroupV1LimitOfAContainer) {
  write_text("proc/self/cgroup", "5:cpu,cpuacct:/a\n4:memory:/docker/abc\n0::/\n");
  write_text("sys/fs/cgroup/memory/memory.limit_in_bytes", "268435456\n");
  EXPECT_EQ(get_usable_memory_bytes(directory), 256 * kMiB);
}

}  // namespace
}  // namespace pipesort::io
