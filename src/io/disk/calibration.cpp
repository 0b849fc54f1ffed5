#include "io/disk/calibration.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>

#include "util/concurrency/thread_group.h"
#include "util/logging.h"
#include "util/numeric.h"

namespace pipesort::io {
namespace {

constexpr std::size_t kMinRequestBytes = 64 * kKiB;
constexpr std::size_t kMaxRequestBytes = 2 * kMiB;
// The next request is queued while one runs, so that the disk is never idle.
constexpr std::size_t kRequestsInFlight = 2;
// The time of the first requests of a stream is not measured, because it includes a seek.
constexpr std::size_t kMinRequestsPerStream = 4;

// A sync of one block waits for at least one revolution of a hard disk, and no hard disk exceeds SATA's rate.
constexpr double kMinHardDiskSyncSeconds = 0.004;
constexpr double kMaxHardDiskBytesPerSecond = 600e6;
constexpr std::size_t kSyncCount = 3;
constexpr std::size_t kHardDiskRequestBytes = kMiB;
// Half a revolution at 7,200 rpm and a seek of medium length. A scratch file spans too few tracks to measure that.
constexpr double kHardDiskSeekSeconds = 0.008;

// Of a concurrent read and write, a duplex disk adds at most this part of the shorter one's time to the longer one's.
constexpr double kMaxDuplexSerialFraction = 0.3;

struct Effort {
  double stream_seconds;
  std::uint64_t max_file_bytes;
  std::size_t seek_count;
  // The best result counts, because one stall spoils a short stream, and a rate that is too low shrinks every range of
  // the worker.
  std::size_t attempt_count;
  // A short burst passes any rate limit. Duplex disks also shift the bottleneck to the link, which must then be known.
  bool tests_duplex;
};

constexpr Effort kQuickEffort{0.07, 16 * kMiB, 5, 2, false};
constexpr Effort kFullEffort{0.5, 256 * kMiB, 21, 1, true};

// Measures one disk with a scratch file.
class DiskProbe {
 public:
  DiskProbe(Disk& disk, MemoryArena& arena, const Effort& effort, std::stop_token stop)
      : disk_(disk),
        effort_(effort),
        stop_(std::move(stop)),
        file_(disk.create_scratch_file(stop_)),
        buffer_(std::make_shared<Buffer>(arena.allocate(kRequestsInFlight * kMaxRequestBytes, stop_))) {
    // Incompressible, because some devices and file systems compress or skip zeros.
    const std::span words(reinterpret_cast<std::uint64_t*>(buffer_->data()), buffer_->size() / sizeof(std::uint64_t));
    std::ranges::generate(words, [index = std::uint64_t{0}]() mutable { return mix_bits(++index); });
  }

  pb::DiskRates measure_rates() {
    if (const std::optional<pb::DiskRates> rates = measure_hard_disk()) return *rates;
    const std::size_t request_bytes = choose_request_bytes();
    std::size_t request_count = effort_.max_file_bytes / request_bytes;
    pb::DiskRates rates;
    rates.set_write_bytes_per_second(measure_stream(IoDirection::kWrite, request_bytes, request_count));
    const std::uint64_t file_bytes = request_count * request_bytes;
    rates.set_read_bytes_per_second(measure_stream(IoDirection::kRead, request_bytes, request_count));
    rates.set_seek_seconds(
        std::max(0.0, measure_read_latency(file_bytes) - kIoAlignment / rates.read_bytes_per_second()));
    rates.set_is_duplex(effort_.tests_duplex && test_duplex(rates, request_bytes, request_count));
    return rates;
  }

 private:
  // Reads the first half of the scratch file while the second half is overwritten.
  bool test_duplex(const pb::DiskRates& rates, std::size_t request_bytes, std::size_t request_count) {
    const std::size_t pair_count = request_count / 2;
    const Stopwatch stopwatch;
    for (std::size_t index = 0; index < pair_count; ++index) {
      const DiskFuture write = disk_.submit(
          make_request(IoDirection::kWrite, (pair_count + index) * request_bytes, request_bytes, /*slot=*/1));
      time_request(IoDirection::kRead, index * request_bytes, request_bytes);
      write.wait(stop_);
    }
    const double seconds_per_byte = stopwatch.get_seconds() / static_cast<double>(pair_count * request_bytes);
    const auto [shorter, longer] = std::minmax({1 / rates.read_bytes_per_second(), 1 / rates.write_bytes_per_second()});
    return seconds_per_byte < longer + kMaxDuplexSerialFraction * shorter;
  }

  // The drive's cache can hold the whole scratch file, so only a write and a sync take the time of the platters, whose
  // read and write rates are equal. Returns nothing for other devices.
  std::optional<pb::DiskRates> measure_hard_disk() {
    if (!disk_.is_reported_rotational()) return std::nullopt;
    double sync_seconds = HUGE_VAL;
    for (std::size_t index = 0; index < kSyncCount; ++index) {
      const Stopwatch stopwatch;
      time_request(IoDirection::kWrite, index * kIoAlignment, kIoAlignment);
      disk_.sync(file_, stop_);
      sync_seconds = std::min(sync_seconds, stopwatch.get_seconds());
      if (sync_seconds < kMinHardDiskSyncSeconds) return std::nullopt;
    }
    // The cache takes the stream at about twice the platters' rate.
    std::size_t request_count = 2 * effort_.max_file_bytes / kHardDiskRequestBytes;
    const Stopwatch stopwatch;
    measure_stream(IoDirection::kWrite, kHardDiskRequestBytes, request_count);
    disk_.sync(file_, stop_);
    const auto bytes = static_cast<double>(request_count * kHardDiskRequestBytes);
    const double seconds = stopwatch.get_seconds() - sync_seconds;
    if (bytes > kMaxHardDiskBytesPerSecond * seconds) return std::nullopt;
    pb::DiskRates rates;
    rates.set_read_bytes_per_second(bytes / seconds);
    rates.set_write_bytes_per_second(bytes / seconds);
    rates.set_seek_seconds(kHardDiskSeekSeconds);
    rates.set_is_hard_disk(true);
    return rates;
  }

  DiskRequest make_request(IoDirection direction, std::uint64_t offset, std::size_t size, std::size_t slot = 0) const {
    const MutableBytes span = buffer_->get_bytes().subspan(slot * kMaxRequestBytes, size);
    return {direction, file_, offset, {span}, buffer_, /*is_urgent=*/false, stop_};
  }

  double time_request(IoDirection direction, std::uint64_t offset, std::size_t size) {
    const Stopwatch stopwatch;
    disk_.submit(make_request(direction, offset, size)).wait(stop_);
    return stopwatch.get_seconds();
  }

  std::size_t choose_request_bytes() {
    time_request(IoDirection::kWrite, 0, kMinRequestBytes);
    const double seconds = time_request(IoDirection::kWrite, kMinRequestBytes, kMinRequestBytes);
    const double bytes = kMinRequestBytes / seconds * effort_.stream_seconds / (2 * kMinRequestsPerStream);
    return round_down(static_cast<std::size_t>(std::clamp<double>(bytes, kMinRequestBytes, kMaxRequestBytes)),
                      kIoAlignment);
  }

  // Returns bytes per second. Lowers `request_count` to the number of requests that fitted in the time.
  double measure_stream(IoDirection direction, std::size_t request_bytes, std::size_t& request_count) {
    std::array<DiskFuture, kRequestsInFlight> futures;
    const auto submit = [&](std::size_t index) {
      const std::size_t slot = index % kRequestsInFlight;
      futures.at(slot) = disk_.submit(make_request(direction, index * request_bytes, request_bytes, slot));
    };
    for (std::size_t index = 0; index < kRequestsInFlight; ++index) submit(index);
    Stopwatch stopwatch;
    for (std::size_t index = 0; index < request_count; ++index) {
      futures.at(index % kRequestsInFlight).wait(stop_);
      if (index + 1 == kRequestsInFlight) stopwatch.restart();
      const std::size_t next_index = index + kRequestsInFlight;
      if (next_index >= kMinRequestsPerStream && stopwatch.get_seconds() > effort_.stream_seconds) {
        request_count = std::min(request_count, next_index);
      }
      if (next_index < request_count) submit(next_index);
    }
    return static_cast<double>((request_count - kRequestsInFlight) * request_bytes) / stopwatch.get_seconds();
  }

  // Returns the median time of small reads. They descend, so that none continues another or profits from read-ahead.
  double measure_read_latency(std::uint64_t file_bytes) {
    std::vector<double> latencies;
    for (std::size_t index = effort_.seek_count; index-- > 0;) {
      const std::uint64_t offset = round_down(file_bytes * index / effort_.seek_count, kIoAlignment);
      latencies.push_back(time_request(IoDirection::kRead, offset, kIoAlignment));
    }
    std::ranges::sort(latencies);
    return latencies[latencies.size() / 2];
  }

  Disk& disk_;
  const Effort effort_;
  const std::stop_token stop_;
  const std::shared_ptr<File> file_;
  const std::shared_ptr<Buffer> buffer_;
};

}  // namespace

pb::DiskRates measure_disk(Disk& disk, MemoryArena& arena, CalibrationMode mode, const std::stop_token& stop) {
  const Effort& effort = mode == CalibrationMode::kQuick ? kQuickEffort : kFullEffort;
  try {
    pb::DiskRates best = DiskProbe(disk, arena, effort, stop).measure_rates();
    for (std::size_t count = 1; count < effort.attempt_count; ++count) {
      const pb::DiskRates rates = DiskProbe(disk, arena, effort, stop).measure_rates();
      best.set_read_bytes_per_second(std::max(best.read_bytes_per_second(), rates.read_bytes_per_second()));
      best.set_write_bytes_per_second(std::max(best.write_bytes_per_second(), rates.write_bytes_per_second()));
      best.set_seek_seconds(std::min(best.seek_seconds(), rates.seek_seconds()));
      best.set_is_hard_disk(best.is_hard_disk() && rates.is_hard_disk());
    }
    return best;
  } catch (const IoError& error) {
    spdlog::warn("disk_calibration_failed error={}", quote_log_value(error.what()));
    return {};
  }
}

DiskCalibration calibrate_disks(DiskSet& disks, MemoryArena& arena, CalibrationMode mode, const std::stop_token& stop) {
  DiskCalibration calibration{.together = std::vector<pb::DiskRates>(disks.get_disk_count())};
  if (mode == CalibrationMode::kFull) {
    for (std::size_t index = 0; index < disks.get_disk_count(); ++index) {
      calibration.alone.push_back(measure_disk(disks.get_disk(index), arena, mode, stop));
    }
  }
  ThreadGroup threads(stop);
  for (std::size_t index = 0; index < disks.get_disk_count(); ++index) {
    threads.spawn("calibrate", [&, index](const std::stop_token& thread_stop) {
      calibration.together[index] = measure_disk(disks.get_disk(index), arena, mode, thread_stop);
      disks.get_disk(index).set_rates(calibration.together[index]);
    });
  }
  threads.join();
  return calibration;
}

}  // namespace pipesort::io
