#include "io/disk/disk_set.h"

#include "io/disk/disk_dispatcher.h"
#include "util/concurrency/wait.h"
#include "util/logging.h"
#include "util/numeric.h"
#include "util/slowness.h"

namespace pipesort::io {
namespace {

// Other writers, checksum files and metadata need space too, so a disk gives up its last bytes only if all others have.
constexpr std::uint64_t kHeadroomBytes = 4 * kMiB;
constexpr Seconds kMaxCheckInterval{0.25};
constexpr double kMinPauseSeconds = 2;
constexpr std::size_t kRootCallThreadCount = 8;

}  // namespace

DiskSet::DiskSet(const std::vector<DiskOptions>& disks, DiskPolicy policy) : policy_(policy) {
  if (disks.empty()) throw InvalidInputError("at least one disk directory is required");
  io_timeout_ = disks.front().io_timeout;
  for (const DiskOptions& options : disks) {
    if (options.io_timeout != io_timeout_ || io_timeout_ <= Seconds(0)) {
      throw InvalidInputError("disk {}: io_timeout={} s must be positive and the same for all disks",
                              options.directory.string(), options.io_timeout.count());
    }
    disks_.push_back(std::make_unique<Disk>(options));
  }
  watchdog_ = std::jthread([this](const std::stop_token& stop) { run_watchdog(stop); });
}

DiskSet::~DiskSet() {
  watchdog_ = {};
  // Their callbacks may submit requests to the disks.
  for (const auto& calls : list_root_calls()) calls->shut_down(io_timeout_);
}

std::shared_ptr<CallQueue> DiskSet::get_root_calls(const std::filesystem::path& root) {
  const MutexLock lock(mutex_);
  std::shared_ptr<CallQueue>& calls = root_calls_[root];
  if (!calls) calls = std::make_shared<CallQueue>(kRootCallThreadCount);
  return calls;
}

std::vector<std::shared_ptr<CallQueue>> DiskSet::list_root_calls() {
  const MutexLock lock(mutex_);
  std::vector<std::shared_ptr<CallQueue>> queues;
  queues.reserve(root_calls_.size());
  for (const auto& [root, calls] : root_calls_) queues.push_back(calls);
  return queues;
}

void DiskSet::run_watchdog(const std::stop_token& stop) {
  const Seconds deadline_interval = io_timeout_ / kChecksPerIoTimeout;
  const auto checks_per_deadline = static_cast<std::uint64_t>(std::ceil(deadline_interval / kMaxCheckInterval));
  std::vector<StallDetector> detectors(disks_.size());
  Stopwatch since_check;
  Stopwatch since_pause;
  for (std::uint64_t count = 1; sleep_unless_stopped(deadline_interval / checks_per_deadline, stop); ++count) {
    // Requests also age while the process is paused.
    if (since_check.restart() > kMinPauseSeconds) since_pause.restart();
    if (since_pause.get_seconds() >= kStallSeconds) detect_stalls(detectors);
    if (count % checks_per_deadline != 0) continue;
    for (const std::unique_ptr<Disk>& disk : disks_) disk->enforce_deadline();
    for (const auto& calls : list_root_calls()) {
      const std::optional<std::string> reason = calls->check_deadline(io_timeout_);
      if (!reason) continue;
      spdlog::error("file_system_hung reason={}", quote_log_value(*reason));
      calls->fail_all_calls(std::make_exception_ptr(IoError("{}", *reason)));
    }
  }
}

void DiskSet::detect_stalls(std::vector<StallDetector>& detectors) {
  for (std::size_t index = 0; index < disks_.size(); ++index) {
    Disk& disk = *disks_[index];
    if (!disk.is_usable() || (!disk.is_stalled() && Clock::now() < earliest_stall_time_.load())) continue;
    disk.set_stalled(
        detectors[index].detect_stall(disk.measure_backlog(), get_typical_rate_without(index), Clock::now()));
  }
}

bool DiskSet::is_disk_slow(std::size_t disk_index) const {
  return is_slow(get_disk(disk_index).get_bytes_per_second(), get_typical_rate_without(disk_index));
}

double DiskSet::get_typical_rate_without(std::size_t disk_index) const {
  std::vector<double> rates;
  for (std::size_t index = 0; index < disks_.size(); ++index) {
    if (index != disk_index && disks_[index]->is_usable()) rates.push_back(disks_[index]->get_bytes_per_second());
  }
  return find_typical_rate(std::move(rates));
}

Disk& DiskSet::get_disk(std::size_t disk_index) const {
  if (disk_index >= disks_.size()) {
    throw InvalidInputError("disk_index={} is out of range for disk_count={}", disk_index, disks_.size());
  }
  return *disks_[disk_index];
}

std::size_t DiskSet::choose_write_disk(std::uint64_t bytes) {
  std::vector<DiskLoad> loads;
  std::vector<DiskLoad> last_resort_loads;
  std::uint64_t declared_read_bytes = 0;
  bool has_usable_disk = false;
  const std::size_t first_index = choice_count_++;
  for (std::size_t step = 0; step < disks_.size(); ++step) {
    const std::size_t disk_index = (first_index + step) % disks_.size();
    const Disk& disk = *disks_[disk_index];
    if (!disk.is_usable()) continue;
    has_usable_disk = true;
    declared_read_bytes += disk.get_declared_read_bytes();
    const DiskLoad load{disk_index, disk.get_bytes_per_second(),
                        disk.get_declared_read_bytes() + disk.get_queued_bytes(IoDirection::kRead),
                        disk.get_queued_bytes(IoDirection::kWrite)};
    const std::uint64_t available_bytes = disk.estimate_available_bytes();
    const std::uint64_t required_bytes = load.queued_write_bytes + bytes;
    if (available_bytes < required_bytes) continue;
    (available_bytes < required_bytes + kHeadroomBytes || disk.is_stalled() ? last_resort_loads : loads)
        .push_back(load);
  }
  if (loads.empty()) loads = std::move(last_resort_loads);
  if (!has_usable_disk) {
    throw DiskFailedError("all {} disks have failed; {}: {}", disks_.size(), disks_.front()->get_directory().string(),
                          disks_.front()->get_status().failure());
  }
  if (loads.empty()) throw NoSpaceError("none of the {} disks has space for bytes={}", disks_.size(), bytes);
  const std::uint64_t declared_write_bytes = *declared_write_bytes_;
  const std::uint64_t future_write_bytes = declared_write_bytes > 0 ? declared_write_bytes : declared_read_bytes;
  return choose_write_target(std::move(loads), bytes, future_write_bytes, policy_);
}

DeclaredBytes DiskSet::declare_writes(std::uint64_t bytes) { return {declared_write_bytes_, bytes}; }

double DiskSet::get_bytes_per_second() const {
  double total_rate = 0;
  for (const std::unique_ptr<Disk>& disk : disks_) total_rate += disk->is_usable() ? disk->get_bytes_per_second() : 0;
  return total_rate;
}

}  // namespace pipesort::io
