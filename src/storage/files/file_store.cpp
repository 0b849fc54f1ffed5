#include "storage/files/file_store.h"

#include <algorithm>

#include "io/paths.h"
#include "util/numeric.h"
#include "util/utf8.h"

namespace pipesort::storage {

namespace fs = std::filesystem;

namespace {

void require_import_root(const fs::path& path, const fs::path& resolved_path, const std::vector<fs::path>& roots) {
  const auto contains_path = [&](const fs::path& root) { return is_within_directory(resolved_path, root); };
  if (std::ranges::none_of(roots, contains_path)) {
    throw InvalidInputError("{} resolves to {}, which is not below an import root", path.string(),
                            resolved_path.string());
  }
}

fs::path resolve_import_path(const fs::path& path, const std::vector<fs::path>& roots) {
  fs::path resolved_path = io::resolve_path(path);
  require_import_root(path, resolved_path, roots);
  return resolved_path;
}

// This differs from the path that was opened if a symbolic link had replaced a part of that.
fs::path read_descriptor_path(const io::File& file) {
  std::optional<fs::path> path = io::get_file_system().readlink(fmt::format("/proc/self/fd/{}", file.get_descriptor()));
  if (!path) io::throw_errno("resolve", file.get_path());
  return std::move(*path);
}

}  // namespace

void verify_identity(const io::File& file, const pb::ImportedFile& imported) {
  const io::FileStatus status = file.get_status();
  const std::int64_t ctime_ns = imported.has_ctime_ns() ? imported.ctime_ns() : status.ctime_ns;
  if (status.size == imported.size() && status.mtime_ns == imported.mtime_ns() && status.ctime_ns == ctime_ns &&
      status.inode == imported.inode()) {
    return;
  }
  throw ChangedFileError(
      "imported file {} has changed: size={} mtime_ns={} ctime_ns={} inode={}, but at the import size={} mtime_ns={} "
      "ctime_ns={} inode={}",
      imported.path(), status.size, status.mtime_ns, status.ctime_ns, status.inode, imported.size(),
      imported.mtime_ns(), ctime_ns, imported.inode());
}

std::shared_ptr<io::File> open_imported_file(const pb::ImportedFile& imported, const std::vector<fs::path>& roots) {
  std::shared_ptr<io::File> file = io::File::open_for_reading(resolve_import_path(imported.path(), roots));
  verify_identity(*file, imported);
  return file;
}

bool is_within_directory(const fs::path& path, const fs::path& directory) {
  return (path / "").native().starts_with((directory / "").native());
}

FileStore::FileStore(std::string worker_name, io::DiskSet& disks, const std::vector<fs::path>& import_roots)
    : worker_name_(std::move(worker_name)), disks_(disks), import_calls_(disks, import_roots) {
  for (std::size_t index = 0; index < disks_.get_disk_count(); ++index) {
    directories_.push_back(std::make_unique<ManagedDirectory>(disks_.get_disk(index)));
  }
}

std::vector<pb::StoredDataset> FileStore::list_datasets() const {
  return collect_entries<pb::StoredDataset>(&ManagedDirectory::list_datasets);
}

std::vector<pb::StoredDataset> FileStore::take_changed_datasets() {
  return collect_entries<pb::StoredDataset>(&ManagedDirectory::take_changed_datasets);
}

std::vector<pb::DamagedFile> FileStore::list_damaged_files() const {
  return collect_entries<pb::DamagedFile>([](ManagedDirectory& disk) { return disk.get_damage_log().list_files(); });
}

std::vector<pb::DamagedFile> FileStore::take_newly_damaged_files() {
  return collect_entries<pb::DamagedFile>(
      [](ManagedDirectory& disk) { return disk.get_damage_log().take_changed_files(); });
}

template <typename Entry>
std::vector<Entry> FileStore::collect_entries(const std::function<std::vector<Entry>(ManagedDirectory&)>& list) const {
  std::vector<Entry> entries;
  for (std::uint32_t index = 0; index < directories_.size(); ++index) {
    if (!disks_.get_disk(index).is_usable()) continue;
    for (Entry& entry : list(*directories_[index])) entries.emplace_back(std::move(entry)).set_disk_index(index);
  }
  return entries;
}

bool FileStore::is_published(std::uint64_t dataset_id) const {
  return std::ranges::any_of(directories_, [&](const auto& directory) { return directory->is_published(dataset_id); });
}

void FileStore::confirm_replica(const DataFileInfo& file, const pb::Replica& replica, const std::stop_token& stop) {
  try {
    ManagedDirectory& directory = get_directory(replica.disk_index());
    if (!directory.get_disk().is_usable() && !replica.imported().is_external()) {
      throw io::DiskFailedError("the disk has failed: {}", directory.get_disk().get_status().failure());
    }
    if (directory.get_damage_log().has_file(file.file_id))
      throw CorruptionError("an earlier read met a bad sector or checksum");
    const auto opened = std::make_shared<OpenReplica>();
    const io::DiskFuture opening;
    start_opening(file, replica, /*needs_checksums=*/true, opened, opening.make_callback());
    try {
      opening.wait();
    } catch (const CorruptionError&) {
      directory.record_damage(file.dataset_id, file.file_id);
      throw;
    }
    directory.get_disk().check_readable(*opened->data);
    if (replica.imported().has_content_fingerprint()) tmpfs_checksums_.confirm_content(replica.imported(), stop);
  } catch (const Error&) {
    rethrow_as_replica_error(file, replica);
  }
}

std::uint32_t FileStore::locate_replica(const DataFileInfo& file, const pb::Replica& replica) const {
  if (replica.has_imported()) return replica.disk_index();
  for (std::size_t step = 0; step < directories_.size(); ++step) {
    const std::size_t index = (replica.disk_index() + step) % directories_.size();
    if (directories_[index]->contains_file(file.dataset_id, file.file_id)) return index;
  }
  return replica.disk_index();
}

pb::Replica FileStore::describe_imported_file(const fs::path& path, std::uint64_t offset) const {
  fs::path resolved_path;
  io::FileStatus status;
  try {
    std::tie(resolved_path, status) = import_calls_.run(path, [path, roots = import_calls_.share_roots()] {
      const std::shared_ptr<io::File> file = io::File::open_for_reading(resolve_import_path(path, *roots));
      const fs::path resolved = read_descriptor_path(*file);
      require_import_root(path, resolved, *roots);
      return std::pair(resolved, file->get_status());
    });
  } catch (const IoError& error) {
    throw InvalidInputError("{}", error.what());
  }
  if (replace_invalid_utf8(resolved_path.native()) != resolved_path.native()) {
    throw InvalidInputError("input file {}: the path is not valid UTF-8; rename the file", resolved_path.string());
  }
  pb::Replica replica;
  replica.set_worker(worker_name_);
  replica.set_disk_index(find_disk_index(resolved_path, status));
  pb::ImportedFile& imported = *replica.mutable_imported();
  imported.set_path(resolved_path);
  imported.set_offset(offset);
  imported.set_size(status.size);
  imported.set_mtime_ns(status.mtime_ns);
  imported.set_ctime_ns(status.ctime_ns);
  imported.set_inode(status.inode);
  imported.set_is_external(status.file_system_id != disks_.get_disk(replica.disk_index()).get_file_system_id());
  return replica;
}

void FileStore::apply_command(const pb::DatasetCommand& command, Clock::time_point arrival_time,
                              const std::stop_token& stop, std::optional<std::uint32_t> disk_index) {
  const std::uint64_t dataset_id = command.dataset_id();
  const bool deletes = command.action() == pb::DatasetCommand::remove ||
                       (command.action() == pb::DatasetCommand::abandon && !is_published(dataset_id));
  const std::set<std::uint64_t> file_ids(command.file_ids().begin(), command.file_ids().end());
  std::exception_ptr first_error;
  for (const auto& directory : directories_) {
    if (disk_index && directory.get() != &get_directory(*disk_index)) continue;
    try {
      if (deletes) directory->delete_dataset(dataset_id, stop);
      if (!directory->get_disk().is_usable()) continue;
      if (command.action() == pb::DatasetCommand::publish) {
        directory->publish_dataset(dataset_id, file_ids,
                                   command.keeps_files() ? Clock::time_point::min() : arrival_time, stop);
      }
      if (command.action() == pb::DatasetCommand::discard && directory.get() == &get_directory(command.disk_index())) {
        directory->discard_files(dataset_id, file_ids, arrival_time);
      }
    } catch (const io::DiskFailedError&) {
      // The disk has failed or become read-only, which its status reports.
    } catch (const IoError& error) {
      if (deletes || command.action() == pb::DatasetCommand::discard) directory->record_failure(dataset_id, error);
      if (!first_error) first_error = std::current_exception();
    }
  }
  if (first_error) std::rethrow_exception(first_error);
}

void FileStore::start_opening(const DataFileInfo& file, const pb::Replica& replica, bool needs_checksums,
                              std::shared_ptr<OpenReplica> result, io::DiskCallback callback) const {
  if (!replica.has_imported()) {
    return get_directory(replica.disk_index())
        .start_opening(file.dataset_id, file.file_id, file.get_stored_size(), needs_checksums, std::move(result),
                       std::move(callback));
  }
  const fs::path path = replica.imported().path();
  const std::shared_ptr<io::CallQueue>& calls = import_calls_.get_queue(path);
  auto open_file = [calls, roots = import_calls_.share_roots(), imported = replica.imported(),
                    result = std::move(result)] {
    result->data = calls->adopt_file(open_imported_file(imported, *roots));
  };
  calls->submit({.path = path}, std::move(open_file), std::move(callback));
}

ManagedDirectory& FileStore::get_directory(std::uint32_t disk_index) const {
  if (disk_index >= directories_.size()) {
    throw InvalidInputError("disk_index={} is not below disk_count={}", disk_index, directories_.size());
  }
  return *directories_[disk_index];
}

std::uint32_t FileStore::find_disk_index(const fs::path& path, const io::FileStatus& status) const {
  std::vector<std::uint32_t> usable_indexes;
  std::vector<std::uint32_t> same_file_system_indexes;
  for (std::uint32_t index = 0; index < directories_.size(); ++index) {
    const io::Disk& disk = disks_.get_disk(index);
    if (!disk.is_usable()) continue;
    if (is_within_directory(path, disk.get_directory())) return index;
    usable_indexes.push_back(index);
    if (disk.get_file_system_id() == status.file_system_id) same_file_system_indexes.push_back(index);
  }
  const auto& indexes = same_file_system_indexes.empty() ? usable_indexes : same_file_system_indexes;
  if (indexes.empty()) throw io::DiskFailedError("cannot access {}: no disk is usable", path.string());
  return indexes[mix_bits(status.inode) % indexes.size()];
}

}  // namespace pipesort::storage
