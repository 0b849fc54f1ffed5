#include "io/disk/disk.h"

#include <future>
#include <semaphore>

#include "io/disk/disk_dispatcher.h"
#include "io/disk/disk_marker.h"
#include "io_fixture.h"
#include "util/concurrency/thread_group.h"

namespace pipesort::io {
namespace {

// Blocks each operation until the test releases it and ignores stop requests, like a system call.
class BlockingDevice final : public Device {
 public:
  struct Gate {
    std::counting_semaphore<> started{0};
    std::promise<void> release;
    std::shared_future<void> released = release.get_future().share();
  };

  BlockingDevice(std::shared_ptr<Gate> gate, std::size_t queue_depth)
      : gate_(std::move(gate)), queue_depth_(queue_depth) {}

  std::size_t execute(const DiskOperation& operation, const std::stop_token& /*stop*/) override {
    gate_->started.release();
    gate_->released.wait();
    return operation.size;
  }
  std::size_t get_queue_depth() const override { return queue_depth_; }
  std::uint64_t get_available_bytes(const std::filesystem::path& /*directory*/) override { return 0; }

 private:
  std::shared_ptr<Gate> gate_;
  std::size_t queue_depth_;
};

class DiskTest : public IoTest {
 protected:
  std::unique_ptr<Disk> make_blocking_disk(std::size_t queue_depth = 1) {
    return std::make_unique<Disk>(DiskOptions{directory}, std::make_unique<BlockingDevice>(gate, queue_depth));
  }

  DiskFuture submit_write(Disk& disk, std::uint64_t offset = 0) {
    return disk.submit(make_request(IoDirection::kWrite, file, offset));
  }

  // Waits until the requests have dropped their references to `hung_file`.
  void release_hung_requests(const std::shared_ptr<File>& hung_file) {
    gate->release.set_value();
    while (hung_file.use_count() > 1) std::this_thread::yield();
  }

  const std::shared_ptr<File> file = File::create_anonymous(directory);
  const std::shared_ptr<BlockingDevice::Gate> gate = std::make_shared<BlockingDevice::Gate>();
};

TEST_F(DiskTest, BlockingCallsPadWritesAndShrinkReads) {
  Disk disk({directory});
  make_buffer(kIoAlignment, std::byte{0xff});
  disk.write(file, 0, make_buffer(100, std::byte{7}));
  disk.write(file, kIoAlignment, make_buffer(kIoAlignment, std::byte{7}));
  file->truncate(kIoAlignment + 50);
  disk.sync(file);
  disk.sync(File::open_directory(directory));
  const Buffer buffer = disk.read(file, 0, make_buffer(kMiB, std::byte{1}));
  EXPECT_EQ(buffer.size(), kIoAlignment + 50);
  EXPECT_EQ(std::ranges::count(buffer.get_bytes(), std::byte{7}), 150);
  EXPECT_EQ(std::ranges::count(buffer.get_bytes(), std::byte{0}), kIoAlignment - 100);

  const pb::DiskUsage usage = disk.get_usage();
  EXPECT_EQ(usage.bytes_written(), 2 * kIoAlignment);
  EXPECT_EQ(usage.bytes_read(), kIoAlignment + 50);
  EXPECT_EQ(usage.seek_count(), 4);
  EXPECT_EQ(disk.get_queued_bytes(), 0);
}

TEST_F(DiskTest, ConcurrentCallersReadWhatTheyWrote) {
  Disk disk({directory});
  ThreadGroup threads;
  for (std::size_t thread_index = 0; thread_index < 8; ++thread_index) {
    threads.spawn("caller", [&, thread_index](const std::stop_token&) {
      for (std::size_t index = thread_index; index < 256; index += 8) {
        disk.write(file, index * kIoAlignment, make_buffer(kIoAlignment, static_cast<std::byte>(index)));
        const Buffer buffer = disk.read(file, index * kIoAlignment, make_buffer(kIoAlignment));
        EXPECT_EQ(std::ranges::count(buffer.get_bytes(), static_cast<std::byte>(index)), kIoAlignment);
      }
    });
  }
  threads.join();
}

TEST_F(DiskTest, RunsAsManyRequestsAtOnceAsTheDeviceAllows) {
  const auto disk = make_blocking_disk(/*queue_depth=*/3);
  for (int index = 0; index < 5; ++index) submit_write(*disk);
  for (int index = 0; index < 3; ++index) gate->started.acquire();
  EXPECT_FALSE(gate->started.try_acquire());
  EXPECT_EQ(disk->get_queued_bytes(IoDirection::kWrite), 5 * kIoAlignment);
  gate->release.set_value();
}

TEST_F(DiskTest, CancelledCallerLeavesItsBufferWithTheRunningRequest) {
  const auto disk = make_blocking_disk();
  std::stop_source stop;
  auto reader = std::async(std::launch::async, [&] { disk->read(file, 0, make_buffer(kMiB), stop.get_token()); });
  gate->started.acquire();
  DiskRequest queued_request = make_request(IoDirection::kWrite, file, 0);
  queued_request.stop = stop.get_token();
  const DiskFuture queued = disk->submit(std::move(queued_request));
  stop.request_stop();
  EXPECT_THROW(reader.get(), CancelledError);
  EXPECT_LE(arena->get_free_bytes(), arena->get_capacity() - kMiB);

  gate->release.set_value();
  EXPECT_THROW(queued.wait(), CancelledError);
  EXPECT_EQ(arena->get_free_bytes(), arena->get_capacity());
  EXPECT_EQ(disk->get_usage().bytes_written(), 0);
}

TEST_F(DiskTest, HungRequestFailsAllWaitersButKeepsItsBuffer) {
  auto disk = make_blocking_disk();
  DiskRequest request = make_request(IoDirection::kWrite, file, 0);
  const std::byte* const hung_address = request.spans.front().data();
  const DiskFuture running = disk->submit(std::move(request));
  gate->started.acquire();
  const DiskFuture queued = submit_write(*disk);
  for (int index = 0; index < kChecksPerIoTimeout; ++index) disk->enforce_deadline();
  EXPECT_FALSE(running.is_ready());
  disk->enforce_deadline();

  EXPECT_THAT([&] { running.wait(); }, testing::ThrowsMessage<DiskFailedError>(testing::HasSubstr("io_timeout")));
  EXPECT_THROW(queued.wait(), DiskFailedError);
  EXPECT_THROW(submit_write(*disk).wait(), DiskFailedError);
  disk.reset();
  ASSERT_EQ(arena->get_free_bytes(), arena->get_capacity());
  for (const Buffer& slab : arena->allocate_multiple(kIoAlignment, arena->get_capacity() / kIoAlignment)) {
    EXPECT_TRUE(hung_address < slab.data() || hung_address >= slab.data() + slab.size());
  }
  release_hung_requests(file);
}

TEST_F(DiskTest, StallFailsOnlyRedundantRequestsAndReleasesTheirBuffers) {
  const auto disk = make_blocking_disk();
  const auto submit_redundant_write = [&] {
    DiskRequest request = make_request(IoDirection::kWrite, file, 0, kMiB);
    request.stall_policy = StallPolicy::kFailAndRelease;
    return disk->submit(std::move(request));
  };
  const DiskFuture running = submit_redundant_write();
  gate->started.acquire();
  const DiskFuture queued = submit_redundant_write();
  const DiskFuture only_copy = submit_write(*disk);
  disk->set_stalled(true);
  for (const DiskFuture& future : {running, queued, submit_redundant_write()}) {
    EXPECT_THAT([&] { future.wait(); }, testing::ThrowsMessage<IoError>(testing::HasSubstr("stalled")));
  }
  EXPECT_EQ(arena->get_free_bytes(), arena->get_capacity() - kIoAlignment);
  gate->release.set_value();
  EXPECT_EQ(only_copy.wait(), kIoAlignment);
  disk->set_stalled(false);
  EXPECT_EQ(submit_redundant_write().wait(), kMiB);
}

TEST_F(DiskTest, CancelledRequestBehindAHungOneReleasesItsBuffer) {
  const auto disk = make_blocking_disk();
  submit_write(*disk);
  gate->started.acquire();
  const std::stop_source stop;
  DiskRequest request = make_request(IoDirection::kRead, file, 0, kMiB);
  request.stop = stop.get_token();
  const DiskFuture queued = disk->submit(std::move(request));
  stop.request_stop();
  disk->measure_backlog();
  EXPECT_THROW(queued.wait(), CancelledError);
  EXPECT_EQ(arena->get_free_bytes(), arena->get_capacity() - kIoAlignment);
  gate->release.set_value();
}

TEST_F(DiskTest, DestructionCancelsPendingRequests) {
  auto disk = std::make_unique<Disk>(emulate_disk({.fault = DiskFault::kHang}));
  const std::vector<DiskFuture> futures = {submit_write(*disk), submit_write(*disk)};
  disk.reset();
  for (const DiskFuture& future : futures) {
    ASSERT_TRUE(future.is_ready());
    EXPECT_THROW(future.wait(), CancelledError);
  }
}

TEST_F(DiskTest, DeviceErrorFailsTheDiskButNoSpaceDoesNot) {
  Disk disk(emulate_disk({.fault = DiskFault::kNoSpace}));
  EXPECT_THROW(submit_write(disk).wait(), NoSpaceError);
  EXPECT_TRUE(disk.is_usable());
  emulate_disk({.fault = DiskFault::kIoError});
  EXPECT_THROW(disk.sync(file), DiskFailedError);
  emulate_disk({});
  EXPECT_THROW(submit_write(disk).wait(), DiskFailedError);
  EXPECT_THROW(disk.create_scratch_file(), DiskFailedError);
  EXPECT_THAT(disk.get_status().failure(), testing::HasSubstr("Input/output error"));
}

TEST_F(DiskTest, ErrorOnAnotherFileSystemLeavesTheDiskUsable) {
  Disk disk(emulate_disk({.fault = DiskFault::kIoError}));
  EXPECT_THROW(disk.read(File::open_for_reading("/proc/self/comm"), 0, make_buffer(1)), IoError);
  EXPECT_TRUE(disk.is_usable());
}

TEST_F(DiskTest, BadSectorFailsOnlyItsRead) {
  create_disk_marker(directory);
  Disk disk(emulate_disk({.unreadable_file = "damaged"}));
  EXPECT_THROW(disk.read(File::create(directory / "damaged"), 0, make_buffer(1)), CorruptionError);
  EXPECT_NO_THROW(submit_write(disk).wait());
  EXPECT_GT(disk.get_available_bytes(), 0);
}

TEST_F(DiskTest, FailedWriteMakesTheDiskReadOnly) {
  create_disk_marker(directory);
  Disk disk(emulate_disk({.fault = DiskFault::kWriteError}));
  EXPECT_THROW(submit_write(disk).wait(), IoError);
  EXPECT_NO_THROW(disk.read(file, 0, make_buffer(1)));
  EXPECT_EQ(disk.get_available_bytes(), 0);
  EXPECT_THAT(disk.get_status().write_failure(), testing::HasSubstr("Input/output error"));
}

TEST_F(DiskTest, DiskThatCannotReadItsMarkerHasFailed) {
  create_disk_marker(directory);
  Disk disk(emulate_disk({.fault = DiskFault::kIoError}));
  EXPECT_THROW(disk.read(file, 0, make_buffer(1)), DiskFailedError);
  EXPECT_FALSE(disk.is_usable());
}

TEST_F(DiskTest, HungRequestOnAnotherFileSystemFailsOnlyThatFileSystemUntilItReturns) {
  const auto disk = make_blocking_disk();
  const auto external_file = File::open_for_reading("/proc/self/comm");
  const auto submit_external_read = [&] { return disk->submit(make_request(IoDirection::kRead, external_file, 0)); };
  const DiskFuture hung = submit_external_read();
  gate->started.acquire();
  for (int index = 0; index <= kChecksPerIoTimeout; ++index) disk->enforce_deadline();
  EXPECT_THAT([&] { hung.wait(); }, testing::ThrowsMessage<IoError>(testing::HasSubstr("io_timeout")));
  EXPECT_THROW(submit_external_read().wait(), IoError);

  const DiskFuture write = submit_write(*disk);
  ASSERT_TRUE(disk->is_usable());
  gate->started.acquire();
  release_hung_requests(external_file);
  EXPECT_NO_THROW(write.wait());
  EXPECT_NO_THROW(submit_external_read().wait());
}

TEST_F(DiskTest, EmulatedDiskIsNeverFasterThanItsSettings) {
  Disk disk(emulate_disk({.bytes_per_second = 500 * kIoAlignment, .seek_seconds = 0.004}));
  const Stopwatch stopwatch;
  std::vector<DiskFuture> futures;
  for (std::uint64_t index = 0; index < 20; ++index) futures.push_back(submit_write(disk, 2 * index * kIoAlignment));
  for (const DiskFuture& future : futures) future.wait();
  EXPECT_GE(stopwatch.get_seconds(), 20 * 0.006);
  EXPECT_EQ(disk.get_usage().seek_count(), 20);
}

}  // namespace
}  // namespace pipesort::io
