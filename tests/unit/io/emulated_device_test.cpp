#include "io/disk/emulated_device.h"

#include "io/small_file.h"
#include "io_fixture.h"

namespace pipesort::io {
namespace {

using namespace std::chrono_literals;

// Advances only in sleep_until(), which wakes `overshoot` late.
struct FakeTimeSource final : TimeSource {
  Clock::time_point get_time() override { return now; }
  void sleep_until(Clock::time_point time, const std::stop_token& /*stop*/) override {
    if (time > now) now = time + overshoot;
    if (on_sleep) on_sleep();
  }

  Clock::time_point now = Clock::time_point(1h);
  Clock::duration overshoot{0};
  std::function<void()> on_sleep;
};

// One block takes 10 ms, and a seek 8 ms.
const DiskEmulation kEmulation{.bytes_per_second = 100 * kIoAlignment, .seek_seconds = 0.008};

class EmulatedDeviceTest : public IoTest {
 protected:
  DiskOperation make_operation(IoDirection direction, std::uint64_t block_index) {
    return {.request = make_request(direction, file, block_index * kIoAlignment),
            .size = kIoAlignment,
            .submit_time = time->now};
  }

  double measure_ms(const std::vector<DiskOperation>& operations) {
    const Clock::time_point start_time = time->now;
    for (const DiskOperation& operation : operations) device.execute(operation, {});
    return std::round(Seconds(time->now - start_time).count() * 1e6) / 1e3;
  }

  double measure_write_ms(std::uint64_t block_index) {
    return measure_ms({make_operation(IoDirection::kWrite, block_index)});
  }

  // Submits `count` consecutive writes at once.
  double measure_queued_writes_ms(std::size_t count) {
    std::vector<DiskOperation> operations;
    for (std::size_t index = 0; index < count; ++index)
      operations.push_back(make_operation(IoDirection::kWrite, index));
    return measure_ms(operations);
  }

  const std::shared_ptr<FakeTimeSource> time = std::make_shared<FakeTimeSource>();
  EmulatedDevice device{emulate_disk(kEmulation).emulation_file, time};
  std::shared_ptr<File> file = File::create_anonymous(directory);
};

TEST_F(EmulatedDeviceTest, ChargesASeekUnlessTheRequestContinuesThePreviousOne) {
  EXPECT_EQ(measure_write_ms(0), 18);
  EXPECT_EQ(measure_write_ms(1), 10);
  EXPECT_EQ(measure_write_ms(1), 18);
  EXPECT_EQ(measure_write_ms(3), 18);
  file = File::create_anonymous(directory);
  EXPECT_EQ(measure_write_ms(4), 18);
  EXPECT_EQ(file->get_status().size, 5 * kIoAlignment);
}

TEST_F(EmulatedDeviceTest, ReadsWritesAndSyncsShareOneHead) {
  EXPECT_EQ(device.get_queue_depth(), 1);
  EXPECT_EQ(measure_ms({make_operation(IoDirection::kWrite, 5), make_operation(IoDirection::kRead, 0),
                        make_operation(IoDirection::kWrite, 6)}),
            3 * 18);
  EXPECT_EQ(measure_ms({{.request = {.file = file}, .is_sync = true, .submit_time = time->now}}), 8);
  EXPECT_EQ(measure_write_ms(7), 18);
}

TEST_F(EmulatedDeviceTest, IdleTimeEarnsNoCredit) {
  measure_write_ms(0);
  time->now += 5ms;
  EXPECT_EQ(measure_write_ms(1), 10);
  time->now += 1h;
  EXPECT_EQ(measure_queued_writes_ms(20), 8 + 20 * 10);
}

TEST_F(EmulatedDeviceTest, OvershootDoesNotAccumulateWhileTheQueueIsBusy) {
  time->overshoot = 3ms;
  EXPECT_EQ(measure_queued_writes_ms(100), 8 + 100 * 10 + 3);
}

TEST_F(EmulatedDeviceTest, PausedProcessCatchesUpOnlyBriefly) {
  time->overshoot = 10s;
  time->on_sleep = [&] { time->overshoot = 0s; };
  EXPECT_EQ(measure_queued_writes_ms(100), 8 + 100 * 10 + 10'000 - EmulatedDevice::kMaxCatchUp.count());
}

TEST_F(EmulatedDeviceTest, AppliesARewrittenFileAndIgnoresAnInvalidOne) {
  measure_write_ms(0);
  emulate_disk({.bytes_per_second = 25 * kIoAlignment});
  EXPECT_EQ(measure_write_ms(1), 40);
  write_file_atomically(directory / "disk.toml", "bytes_per_second = -1");
  EXPECT_EQ(measure_write_ms(2), 40);
  emulate_disk({});
  EXPECT_EQ(measure_write_ms(0), 0);
}

TEST_F(EmulatedDeviceTest, LaterPiecesOfARequestReadTheFileOnlyTwicePerSecond) {
  const auto measure_piece_ms = [&](std::uint64_t block_index) {
    DiskOperation piece = make_operation(IoDirection::kWrite, block_index);
    piece.has_previous_piece = true;
    return measure_ms({piece});
  };
  measure_write_ms(0);
  emulate_disk({.bytes_per_second = 50 * kIoAlignment});
  EXPECT_EQ(measure_piece_ms(1), 10);
  time->now += 500ms;
  EXPECT_EQ(measure_piece_ms(2), 20);
}

TEST_F(EmulatedDeviceTest, RestOfALongOperationHasTheNewRate) {
  emulate_disk({.bytes_per_second = kIoAlignment / 16.0});
  time->on_sleep = [&, change_time = time->now + 4s] {
    if (time->now >= change_time) emulate_disk({.bytes_per_second = kIoAlignment / 4.0});
  };
  EXPECT_EQ(measure_write_ms(0), 4000 + 3000);
  EXPECT_EQ(measure_write_ms(1), 4000);
}

TEST_F(EmulatedDeviceTest, FullDiskStillReads) {
  measure_write_ms(0);
  emulate_disk({.fault = DiskFault::kNoSpace});
  EXPECT_THROW(measure_write_ms(1), NoSpaceError);
  EXPECT_EQ(device.execute(make_operation(IoDirection::kRead, 0), {}), kIoAlignment);
  EXPECT_EQ(device.get_available_bytes(directory), 0);
}

TEST_F(EmulatedDeviceTest, HangEndsWhenTheFaultIsCleared) {
  emulate_disk({.fault = DiskFault::kHang});
  time->on_sleep = [&, end_time = time->now + 3s] {
    if (time->now >= end_time) emulate_disk({});
  };
  EXPECT_EQ(measure_write_ms(0), 3000);
}

TEST(DiskEmulationTest, ParsesIntegersAndRejectsBadInput) {
  EXPECT_EQ(parse_disk_emulation("bytes_per_second = 5\r\nfault = 'hang'", "f"),
            (DiskEmulation{5, 0, DiskFault::kHang}));
  for (const char* text : {"bandwidth = 1", "fault = 'slow'", "seek_seconds = '8ms'", "seek_seconds = nan", "="}) {
    EXPECT_THROW(parse_disk_emulation(text, "f"), InvalidInputError) << text;
  }
  EXPECT_THROW(read_disk_emulation(TemporaryDirectory().get_path() / "missing"), InvalidInputError);
}

}  // namespace
}  // namespace pipesort::io
