#include "io/calibration.h"

#include <atomic>

#include "io_fixture.h"
#include "util/wait.h"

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

}  // namespace
}  // namespace pipesort::io
