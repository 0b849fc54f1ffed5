#include "io/disk/calibration.h"

#include <atomic>

#include "io_fixture.h"
#include "util/concurrency/wait.h"

namespace pipesort::io {
namespace {

// Slow, so that scheduling delays on a loaded machine are small beside a sync.
constexpr double kPlatterBytesPerSecond = 40e6;

// A hard disk whose cache answers every transfer at once.
class CachingDevice final : public Device {
 public:
  std::size_t execute(const DiskOperation& operation, const std::stop_token& stop) override {
    if (operation.is_sync) {
      sleep_for(Seconds(0.02 + static_cast<double>(dirty_bytes_.exchange(0)) / kPlatterBytesPerSecond), stop);
    } else if (operation.request.direction == IoDirection::kWrite) {
      dirty_bytes_ += operation.size;
    }
    return operation.size;
  }
  std::size_t get_queue_depth() const override { return 4; }
  bool is_reported_rotational(std::uint64_t /*file_system_id*/) const override { return true; }
  std::uint64_t get_available_bytes(const std::filesystem::path& /*directory*/) override { return kGiB; }

 private:
  std::atomic<std::uint64_t> dirty_bytes_ = 0;
};

// Writes that follow the first read overlap with reads perfectly, or else need a long seek. So a stall can hardly
// change the result of a calibration.
class MixedLoadDevice final : public Device {
 public:
  explicit MixedLoadDevice(bool is_duplex) : is_duplex_(is_duplex) {}

  std::size_t execute(const DiskOperation& operation, const std::stop_token& stop) override {
    const bool is_read = operation.request.direction == IoDirection::kRead;
    if (is_read) has_read_ = true;
    if (!is_read && has_read_) is_mixed_ = true;
    const double time_factor = !is_mixed_ ? 1 : is_duplex_ ? 0 : 3;
    sleep_for(Seconds(time_factor * static_cast<double>(operation.size) / kPlatterBytesPerSecond), stop);
    return operation.size;
  }
  std::size_t get_queue_depth() const override { return is_duplex_ ? 2 : 1; }
  std::uint64_t get_available_bytes(const std::filesystem::path& /*directory*/) override { return kGiB; }

 private:
  const bool is_duplex_;
  std::atomic<bool> has_read_ = false;
  std::atomic<bool> is_mixed_ = false;
};

using CalibrationTest = IoTest;

TEST_F(CalibrationTest, MeasuresThePlattersBehindADriveCache) {
  Disk disk({directory}, std::make_unique<CachingDevice>());
  const pb::DiskRates rates = measure_disk(disk, *arena, CalibrationMode::kQuick);
  for (const double rate : {rates.read_bytes_per_second(), rates.write_bytes_per_second()}) {
    EXPECT_GT(rate, kPlatterBytesPerSecond / 4);
    EXPECT_LT(rate, 2 * kPlatterBytesPerSecond);
  }
  EXPECT_GE(rates.seek_seconds(), 0.004);
  EXPECT_TRUE(rates.is_hard_disk());
}

TEST_F(CalibrationTest, RecognizesADuplexDisk) {
  // A stall during the concurrent transfers hides their overlap.
  bool is_duplex = false;
  for (int attempt = 0; attempt < 5 && !is_duplex; ++attempt) {
    Disk disk({directory}, std::make_unique<MixedLoadDevice>(/*is_duplex=*/true));
    is_duplex = measure_disk(disk, *arena, CalibrationMode::kFull).is_duplex();
  }
  EXPECT_TRUE(is_duplex);
}

TEST_F(CalibrationTest, DiskWithOneHeadIsNotDuplex) {
  Disk disk({directory}, std::make_unique<MixedLoadDevice>(/*is_duplex=*/false));
  EXPECT_FALSE(measure_disk(disk, *arena, CalibrationMode::kFull).is_duplex());
}

}  // namespace
}  // namespace pipesort::io
