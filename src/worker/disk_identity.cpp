#include "worker/disk_identity.h"

#include <sys/file.h>

#include "io/disk/disk_marker.h"
#include "io/paths.h"
#include "io/small_file.h"
#include "util/concurrency/wait.h"
#include "util/logging.h"

namespace pipesort::worker {
namespace {

constexpr Seconds kMountPollInterval{0.25};

std::filesystem::path get_initialization_request_path(const std::filesystem::path& directory) {
  return directory / "initialize";
}

FileDescriptor lock_directory(const std::filesystem::path& directory) {
  FileDescriptor descriptor = io::get_file_system().open(directory, O_RDONLY | O_DIRECTORY, 0);
  if (descriptor && io::get_file_system().flock(descriptor.get(), LOCK_EX | LOCK_NB) == 0) return descriptor;
  if (errno == EWOULDBLOCK) throw RefusedError("disk directory {} is in use by another worker", directory.string());
  io::throw_io_error(errno, "cannot lock " + directory.string());
}

std::uint64_t initialize_disk(const std::filesystem::path& directory, bool is_new_disk) {
  const std::filesystem::path request_path = get_initialization_request_path(directory);
  if (!is_new_disk && !io::is_accessible(request_path)) {
    throw IoError("{} has no disk marker, so it may not be mounted; for a new disk, create {}", directory.string(),
                  request_path.string());
  }
  return io::create_disk_marker(directory);
}

bool is_disk_hung(const io::Disk& disk) { return !disk.is_usable() && disk.has_running_call(); }

}  // namespace

DiskIdentities::DiskIdentities(io::DiskSet& disks, const std::stop_token& stop)
    : disks_(disks), attachments_(disks.get_disk_count()) {
  for (std::size_t index = 0; index < disks_.get_disk_count(); ++index) new_disk_indexes_.insert(index);
  if (try_attach_all_disks()) return;
  spdlog::error("waiting_for_disks disk_count={}", attachments_.size());
  do {
    sleep_for(kMountPollInterval, stop);
  } while (!try_attach_all_disks());
}

bool DiskIdentities::try_detect_markers() {
  bool has_hung_disk = false;
  for (std::size_t index = 0; index < disks_.get_disk_count(); ++index) {
    io::Disk& disk = disks_.get_disk(index);
    const auto has_marker = [path = io::get_disk_marker_path(disk.get_directory())] { return io::is_accessible(path); };
    try {
      const bool is_hung = is_disk_hung(disk);
      has_hung_disk |= is_hung;
      if (!is_hung && disk.run_setup_call(has_marker)) clear_new_disks();
    } catch (const IoError&) {
      has_hung_disk = true;
    }
  }
  const MutexLock lock(mutex_);
  return !has_hung_disk || new_disk_indexes_.empty();
}

bool DiskIdentities::try_attach_all_disks() {
  if (!try_detect_markers()) return false;
  request_initialization();
  bool has_usable_disk = false;
  for (std::size_t index = 0; index < disks_.get_disk_count(); ++index) {
    if (is_disk_hung(disks_.get_disk(index))) continue;
    try {
      attach_disk(index);
      has_usable_disk |= disks_.get_disk(index).try_recover();
    } catch (const IoError& error) {
      detach_disk(index, error.what());
    } catch (const CorruptionError& error) {
      detach_disk(index, error.what());
    }
  }
  return has_usable_disk;
}

DiskIdentities::Attachment DiskIdentities::open_attachment(const std::filesystem::path& directory, bool is_new_disk) {
  io::File::require_anonymous_files(directory);
  Attachment attachment{.lock = lock_directory(directory)};
  const std::optional<std::uint64_t> stored_id = io::read_disk_marker(directory);
  attachment.has_new_marker = !stored_id;
  attachment.disk_id = stored_id ? *stored_id : initialize_disk(directory, is_new_disk);
  io::get_file_system().unlink(get_initialization_request_path(directory));
  const std::filesystem::path marker_path = io::get_disk_marker_path(directory);
  attachment.marker = io::get_file_system().open(marker_path, O_PATH, 0);
  if (!attachment.marker) io::throw_io_error(errno, "cannot open " + marker_path.string());
  attachment.marker_status = io::read_status(attachment.marker, marker_path);
  return attachment;
}

void DiskIdentities::attach_disk(std::size_t disk_index) {
  io::Disk& disk = disks_.get_disk(disk_index);
  Attachment attachment =
      disk.run_setup_call(std::bind_front(open_attachment, disk.get_directory(), is_new_disk(disk_index)));
  if (attachment.has_new_marker) {
    spdlog::info("disk_initialized directory={}", quote_log_value(disk.get_directory().string()));
  } else if (is_new_disk(disk_index)) {
    clear_new_disks();
  }
  const MutexLock lock(mutex_);
  new_disk_indexes_.erase(disk_index);
  attachments_[disk_index] = std::move(attachment);
}

// After a crash between two markers, the worker is not new any more. The requests then cover its remaining disks.
void DiskIdentities::request_initialization() {
  for (std::size_t index = 0; index < disks_.get_disk_count(); ++index) {
    io::Disk& disk = disks_.get_disk(index);
    if (!is_new_disk(index)) continue;
    try {
      disk.run_setup_call(
          [path = get_initialization_request_path(disk.get_directory())] { io::write_file_atomically(path, ""); });
    } catch (const IoError&) {
      // attach_disk() reports the error.
    }
  }
}

bool DiskIdentities::is_new_disk(std::size_t disk_index) const {
  const MutexLock lock(mutex_);
  return new_disk_indexes_.contains(disk_index);
}

void DiskIdentities::clear_new_disks() {
  const MutexLock lock(mutex_);
  new_disk_indexes_.clear();
}

void DiskIdentities::detach_disk(std::size_t disk_index, const std::string& failure) {
  {
    const MutexLock lock(mutex_);
    attachments_[disk_index] = {.failure = failure};
  }
  disks_.get_disk(disk_index).mark_failed(failure);
}

pb::DiskStatus DiskIdentities::get_disk_status(std::size_t disk_index) const {
  pb::DiskStatus status = disks_.get_disk(disk_index).get_status();
  const MutexLock lock(mutex_);
  const Attachment& attachment = attachments_[disk_index];
  status.set_disk_id(attachment.disk_id);
  if (!attachment.failure.empty()) status.set_failure(attachment.failure);
  return status;
}

void DiskIdentities::detect_unmounted_disks() {
  for (std::size_t index = 0; index < disks_.get_disk_count(); ++index) {
    const io::Disk& disk = disks_.get_disk(index);
    if (!disk.is_usable()) continue;
    const io::FileStatus marker = disk.query_marker_status();
    MutexLock lock(mutex_);
    const io::FileStatus& expected = attachments_[index].marker_status;
    if (!disk.is_usable() || (marker.inode == expected.inode && marker.file_system_id == expected.file_system_id)) {
      continue;
    }
    lock.unlock();
    detach_disk(index,
                fmt::format("{} has lost its disk marker, so it may not be mounted", disk.get_directory().string()));
  }
}

bool DiskIdentities::may_disk_return(std::size_t disk_index) const {
  const io::Disk& disk = disks_.get_disk(disk_index);
  // An abandoned call could change the directory after it has been scanned.
  if (disk.has_running_call()) return false;
  const MutexLock lock(mutex_);
  return !attachments_[disk_index].failure.empty() || disk.has_resumed();
}

bool DiskIdentities::try_attach_disk(std::size_t disk_index, const std::function<void()>& scan_files) {
  io::Disk& disk = disks_.get_disk(disk_index);
  // A disk that has resumed after a missed deadline still holds its lock.
  detach_disk(disk_index, get_disk_status(disk_index).failure());
  try {
    attach_disk(disk_index);
    scan_files();
    if (!disk.try_recover()) throw IoError("a request to {} has not returned", disk.get_directory().string());
  } catch (const Error& error) {
    detach_disk(disk_index, error.what());
    return false;
  }
  spdlog::info("disk_attached directory={}", quote_log_value(disk.get_directory().string()));
  return true;
}

}  // namespace pipesort::worker
