#include <atomic>
#include <future>
#include <semaphore>
#include <thread>

#include "io_fixture.h"

namespace pipesort::io {
namespace {

// A real device with a given free space, whose first operation waits for the test.
class GatedDevice final : public Device {
 public:
  struct State {
    std::binary_semaphore has_started{0};
    std::promise<void> release;
    std::atomic<int> started_count = 0;
    std::uint64_t available_bytes = 64 * kGiB;
  };

  explicit GatedDevice(State& state) : state_(state) {}

  std::size_t execute(const DiskOperation& operation, const std::stop_token& stop) override {
    if (state_.started_count++ == 0) {
      state_.has_started.release();
      state_.release.get_future().wait();
    }
    return RealDevice().execute(operation, stop);
  }
  std::size_t get_queue_depth() const override { return 4; }
  std::uint64_t get_available_bytes(const std::filesystem::path& /*directory*/) override {
    return state_.available_bytes;
  }

 private:
  State& state_;
};

class HardDiskTest : public IoTest {
 protected:
  HardDiskTest() {
    pb::DiskRates rates;
    rates.set_seek_seconds(0.008);
    rates.set_is_hard_disk(true);
    disk.set_rates(rates);
  }

  // Writes one MiB, and returns the size of the file.
  std::uint64_t append_block(std::uint64_t offset, bool may_preallocate = true) {
    DiskRequest request = make_request(IoDirection::kWrite, file, offset, kMiB);
    request.may_preallocate = may_preallocate;
    disk.submit(std::move(request)).wait();
    return file->get_status().size;
  }

  GatedDevice::State state;
  Disk disk{{directory}, std::make_unique<GatedDevice>(state)};
  const std::shared_ptr<File> file = disk.create_scratch_file();
};

TEST_F(HardDiskTest, AnotherStreamWaitsForALargeRequest) {
  const DiskFuture first = disk.submit(make_request(IoDirection::kWrite, file, 0, 2 * kMiB));
  state.has_started.acquire();
  const DiskFuture second = disk.submit(make_request(IoDirection::kWrite, disk.create_scratch_file(), 0, 2 * kMiB));
  // A slow machine can only hide a violation.
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  EXPECT_EQ(state.started_count, 1);
  state.release.set_value();
  EXPECT_EQ(first.wait() + second.wait(), 4 * kMiB);
}

TEST_F(HardDiskTest, PreallocatesOnlyOnRequestAndTruncationFreesTheSpace) {
  state.release.set_value();
  EXPECT_EQ(append_block(0, /*may_preallocate=*/false), kMiB);
  EXPECT_EQ(append_block(kMiB), 10 * kMiB);
  EXPECT_EQ(append_block(2 * kMiB), 10 * kMiB);
  file->truncate(3 * kMiB);
  file->link(directory / "file");
  struct stat status {};
  ASSERT_EQ(::stat((directory / "file").c_str(), &status), 0);
  EXPECT_LT(status.st_blocks * 512, 4 * kMiB);
}

TEST_F(HardDiskTest, PreallocatesASmallPartOfTheFreeSpace) {
  state.release.set_value();
  state.available_bytes = 64 * kMiB;
  EXPECT_EQ(append_block(0), 2 * kMiB);
  state.available_bytes = 0;
  EXPECT_EQ(append_block(2 * kMiB), 3 * kMiB);
}

}  // namespace
}  // namespace pipesort::io
