#include "io/disk/emulated_device.h"

#include "io/small_file.h"
#include "util/concurrency/wait.h"
#include "util/logging.h"

namespace pipesort::io {
namespace {

constexpr std::chrono::milliseconds kHangPollInterval{50};
constexpr std::chrono::milliseconds kRatePollInterval{500};

bool is_throttled(const DiskEmulation& emulation) {
  return emulation.bytes_per_second > 0 || emulation.seek_seconds > 0;
}

}  // namespace

Clock::time_point TimeSource::get_time() { return Clock::now(); }

void TimeSource::sleep_until(Clock::time_point time, const std::stop_token& stop) {
  sleep_for(time - Clock::now(), stop);
}

EmulatedDevice::EmulatedDevice(std::filesystem::path emulation_file, std::shared_ptr<TimeSource> time_source)
    : emulation_file_(std::move(emulation_file)), time_source_(std::move(time_source)) {
  reload_emulation();
}

std::size_t EmulatedDevice::execute(const DiskOperation& operation, const std::stop_token& stop) {
  const DiskEmulation emulation = apply_fault(operation, stop);
  if (!is_throttled(emulation)) return real_device_.execute(operation, stop);
  const Clock::time_point due_time = reserve_head(operation, emulation);
  const std::size_t transferred_bytes = real_device_.execute(operation, stop);
  wait_until_due(due_time, emulation.bytes_per_second, stop);
  return transferred_bytes;
}

void EmulatedDevice::wait_until_due(Clock::time_point due_time, double bytes_per_second, const std::stop_token& stop) {
  while (bytes_per_second > 0 && due_time - time_source_->get_time() > 2 * kRatePollInterval) {
    time_source_->sleep_until(time_source_->get_time() + kRatePollInterval, stop);
    const double new_rate = reload_emulation().bytes_per_second;
    if (new_rate == bytes_per_second) continue;
    const Clock::time_point now = time_source_->get_time();
    const double time_factor = new_rate > 0 ? bytes_per_second / new_rate : 0;
    due_time = now + std::chrono::ceil<Clock::duration>((due_time - now) * time_factor);
    bytes_per_second = new_rate;
    const MutexLock lock(mutex_);
    head_free_time_ = due_time;
  }
  time_source_->sleep_until(due_time, stop);
}

std::size_t EmulatedDevice::get_queue_depth() const { return is_throttled_ ? 1 : real_device_.get_queue_depth(); }

std::uint64_t EmulatedDevice::get_available_bytes(const std::filesystem::path& directory) {
  return reload_emulation().fault == DiskFault::kNoSpace ? 0 : real_device_.get_available_bytes(directory);
}

// Compares contents, because two rewrites can leave the same size, inode and timestamp.
DiskEmulation EmulatedDevice::reload_emulation(Clock::duration max_age) {
  const MutexLock lock(mutex_);
  const Clock::time_point now = time_source_->get_time();
  if (now - reload_time_ < max_age) return emulation_;
  reload_time_ = now;
  try {
    std::string text = read_small_file(emulation_file_);
    if (text != emulation_text_) {
      emulation_ = parse_disk_emulation(text, emulation_file_);
      emulation_text_ = std::move(text);
      is_throttled_ = is_throttled(emulation_);
    }
  } catch (const Error& error) {
    if (std::exchange(reload_error_, error.what()) != error.what()) {
      spdlog::warn("disk_emulation_invalid error={}", quote_log_value(reload_error_));
    }
  }
  return emulation_;
}

DiskEmulation EmulatedDevice::apply_fault(const DiskOperation& operation, const std::stop_token& stop) {
  // Reading the file for each piece would take 2% of the CPU time of a throttled sort.
  DiskEmulation emulation = operation.has_previous_piece ? reload_emulation(kRatePollInterval) : reload_emulation();
  while (emulation.fault == DiskFault::kHang) {
    time_source_->sleep_until(time_source_->get_time() + kHangPollInterval, stop);
    emulation = reload_emulation();
    // The memory of an abandoned write has been reused, and sanitizers do not know that reading it is harmless.
    if (emulation.fault != DiskFault::kHang) throw_if_cancelled(operation.request.stop);
  }
  const bool is_write = !operation.is_sync && operation.request.direction == IoDirection::kWrite;
  const bool is_read = !operation.is_sync && !is_write;
  const bool has_io_error = emulation.fault == DiskFault::kIoError ||
                            (emulation.fault == DiskFault::kWriteError && is_write) ||
                            (is_read && !emulation.unreadable_file.empty() &&
                             operation.request.file->get_path().filename() == emulation.unreadable_file &&
                             emulation.unreadable_offset.value_or(operation.request.offset) - operation.request.offset <
                                 operation.request.get_size());
  if (has_io_error || (emulation.fault == DiskFault::kNoSpace && is_write)) {
    throw_io_error(has_io_error ? EIO : ENOSPC,
                   fmt::format("emulated fault on {} at offset={}", operation.request.file->get_path().string(),
                               operation.request.offset));
  }
  return emulation;
}

Clock::time_point EmulatedDevice::reserve_head(const DiskOperation& operation, const DiskEmulation& emulation) {
  const MutexLock lock(mutex_);
  Seconds cost(operation.continues(head_position_) ? 0 : emulation.seek_seconds);
  if (emulation.bytes_per_second > 0) cost += Seconds(static_cast<double>(operation.size) / emulation.bytes_per_second);
  const Clock::time_point start_time =
      std::max({head_free_time_, operation.submit_time, time_source_->get_time() - kMaxCatchUp});
  head_free_time_ = start_time + std::chrono::ceil<Clock::duration>(cost);
  head_position_ = operation.get_end();
  return head_free_time_;
}

}  // namespace pipesort::io
