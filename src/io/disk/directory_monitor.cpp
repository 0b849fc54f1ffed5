#include "io/disk/directory_monitor.h"

#include "io/disk/disk_marker.h"

namespace pipesort::io {
namespace {

// Local file systems answer from memory.
constexpr Seconds kMaxQueryTime{1};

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

void DirectoryMonitor::refresh_state() const { make_query()(); }

std::function<void()> DirectoryMonitor::make_query() const {
  return [directory = directory_, device = device_, result = result_] {
    DirectoryState state{.space = {get_space_bytes(directory).total, device->get_available_bytes(directory)}};
    struct stat status {};
    if (get_file_system().stat(get_disk_marker_path(directory), status) == 0) state.marker = convert_status(status);
    const MutexLock lock(result->mutex);
    result->state = state;
  };
}

}  // namespace pipesort::io
