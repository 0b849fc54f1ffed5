#include "io/disk/device.h"

#include <sys/sysmacros.h>

#include "io/paths.h"
#include "io/small_file.h"

namespace pipesort::io {

std::size_t RealDevice::execute(const DiskOperation& operation, const std::stop_token& /*stop*/) {
  const DiskRequest& request = operation.request;
  if (!operation.is_sync) return request.file->transfer(request.direction, request.offset, request.spans);
  request.file->sync(operation.sync_site);
  return 0;
}

// The kernel splits each large request into many commands, so a few requests saturate an NVMe device.
std::size_t RealDevice::get_queue_depth() const { return 4; }

bool RealDevice::is_reported_rotational(std::uint64_t file_system_id) const {
  std::filesystem::path device = fmt::format("/sys/dev/block/{}:{}", major(file_system_id), minor(file_system_id));
  if (is_accessible(device / "partition")) device /= "..";
  return try_read_small_file(device / "queue/rotational") == "1\n";
}

std::uint64_t RealDevice::get_available_bytes(const std::filesystem::path& directory) {
  return get_space_bytes(directory).available;
}

}  // namespace pipesort::io
