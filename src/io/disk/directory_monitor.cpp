#include "io/disk/directory_monitor.h"

#include "io/disk/disk_marker.h"
#include "util/numeric.h"

namespace pipesort::io {
namespace {

// Local file systems answer from memory.
constexpr Seconds kMaxQueryTime{1};
// A query costs two thread wake-ups. Writes of 20 GB/s cannot fill kAmpleBytes within kMaxEstimateAge.
constexpr Seconds kMaxEstimateAge{0.1};
constexpr std::uint64_t kAmpleBytes = 2 * kGiB;

}  // namespace

DirectoryState DirectoryMonitor::query_state() const {
  const Seconds timeout = kMaxQueryTime - Seconds(calls_->get_running_seconds());
  if (timeout > Seconds(0)) {
    const DiskFuture future;
    calls_->submit({.path = directory_}, make_query(), future.make_callback());
    future.wait_for(timeout, /*stop=*/{});
  }
  const MutexLock lock(result_->mutex);
  return result_->state;
}

std::uint64_t DirectoryMonitor::estimate_available_bytes() const {
  {
    const MutexLock lock(result_->mutex);
    const std::uint64_t bytes = result_->state.space.available;
    if (bytes >= kAmpleBytes && Clock::now() - result_->query_time < kMaxEstimateAge) return bytes;
  }
  return query_state().space.available;
}

void DirectoryMonitor::refresh_state() const { make_query()(); }

std::function<void()> DirectoryMonitor::make_query() const {
  return [directory = directory_, device = device_, result = result_] {
    DirectoryState state{.space = {get_space_bytes(directory).total, device->get_available_bytes(directory)}};
    struct stat status {};
    if (get_file_system().stat(get_disk_marker_path(directory), status) == 0) state.marker = convert_status(status);
    const MutexLock lock(result->mutex);
    result->state = state;
    result->query_time = Clock::now();
  };
}

}  // namespace pipesort::io
