#include "worker/disk_identity.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>

#include "io/disk_marker.h"
#include "util/logging.h"

namespace pipesort::worker {
namespace {

FileDescriptor lock_directory(const std::filesystem::path& directory) {
  FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (descriptor.get() >= 0 && flock(descriptor.get(), LOCK_EX | LOCK_NB) == 0) return descriptor;
  if (errno == EWOULDBLOCK) throw RefusedError("disk directory {} is in use by another worker", directory.string());
  io::throw_io_error(errno, "cannot lock " + directory.string());
}

// Calls `function` with the index and directory of each usable disk. An error of the disk marks it failed.
void visit_usable_disks(io::DiskSet& disks,
                        const std::function<void(std::size_t, const std::filesystem::path&)>& function) {
  for (std::size_t index = 0; index < disks.get_disk_count(); ++index) {
    io::Disk& disk = disks.get_disk(index);
    try {
      if (disk.is_usable()) function(index, disk.get_directory());
    } catch (const IoError& error) {
      disk.mark_failed(error.what());
    } catch (const CorruptionError& error) {
      disk.mark_failed(error.what());
    }
  }
}

void require_usable_disk(const io::DiskSet& disks) {
  std::vector<std::string> failures;
  for (std::size_t index = 0; index < disks.get_disk_count(); ++index) {
    if (disks.get_disk(index).is_usable()) return;
    failures.push_back(disks.get_disk(index).get_status().failure());
  }
  throw InvalidInputError("no disk is usable: {}", fmt::join(failures, "; "));
}

}  // namespace

DiskIdentities::DiskIdentities(io::DiskSet& disks) : disk_ids_(disks.get_disk_count()) {
  visit_usable_disks(disks, [&](std::size_t index, const std::filesystem::path& directory) {
    io::File::require_anonymous_files(directory);
    locks_.push_back(lock_directory(directory));
    disk_ids_[index] = io::read_disk_marker(directory).value_or(0);
  });
  const bool is_new_worker = std::ranges::all_of(disk_ids_, [](std::uint64_t id) { return id == 0; });
  visit_usable_disks(disks, [&](std::size_t index, const std::filesystem::path& directory) {
    if (disk_ids_[index] != 0) return;
    const std::filesystem::path request_path = directory / "initialize";
    const bool is_requested = unlink(request_path.c_str()) == 0;
    if (!is_new_worker && !is_requested) {
      throw IoError("{} has no disk marker, so it may not be mounted; for a new disk, create {} and restart the worker",
                    directory.string(), request_path.string());
    }
    disk_ids_[index] = io::create_disk_marker(directory);
    spdlog::info("disk_initialized directory={}", quote_log_value(directory.string()));
  });
  require_usable_disk(disks);
}

}  // namespace pipesort::worker
