#include "storage/files/managed_directory.h"

#include <algorithm>
#include <optional>

#include "io/paths.h"
#include "io/small_file.h"
#include "io/temporary_link.h"
#include "storage/files/manifest_layout.h"
#include "util/hex.h"
#include "util/logging.h"
#include "util/random_id.h"
#include "util/utf8.h"

namespace pipesort::storage {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPublishedMarker = "published";

// The inverse of format_id().
std::optional<std::uint64_t> parse_id(const std::string& name) {
  const std::optional<std::uint64_t> id = parse_hex_number(name);
  return id && format_id(*id) == name ? id : std::nullopt;
}

// Visits the entries of `directory`, if it exists. A list of paths would take about 1 KiB for each data file.
void visit_entries(const fs::path& directory, const std::function<void(const fs::path&)>& visit) {
  const auto visit_name = [&](const std::string& name) { visit(directory / name); };
  if (io::get_file_system().scandir(directory, visit_name) != 0 && errno != ENOENT) io::throw_errno("list", directory);
}

// The name of write_file_atomically()'s temporary file starts with a dot.
bool is_temporary_file(const fs::path& path) {
  const std::string stem = path.stem();
  return path.extension() == ".tmp" && parse_id(stem.substr(stem.starts_with('.') ? 1 : 0));
}

bool is_service_file(const fs::path& path) {
  const fs::path extension = path.extension();
  return is_temporary_file(path) ||
         (parse_id(path.stem()) && (extension == ".dat" || extension == ".crc" || extension == ".bad"));
}

pb::DamagedFile make_whole_file_damage(std::uint64_t dataset_id, std::uint64_t file_id) {
  pb::DamagedFile file;
  file.set_dataset_id(dataset_id);
  file.set_file_id(file_id);
  file.add_ranges()->set_end(UINT64_MAX);
  return file;
}

// An unreadable or malformed damage file marks all bytes as damaged.
pb::DamagedFile read_damage_file(const fs::path& path, std::uint64_t dataset_id, std::uint64_t file_id) {
  pb::DamagedFile file;
  if (!file.ParseFromString(io::try_read_small_file(path)) || file.file_id() != file_id || file.ranges().empty()) {
    return make_whole_file_damage(dataset_id, file_id);
  }
  file.set_dataset_id(dataset_id);
  return file;
}

fs::path make_temporary_path(const fs::path& directory) {
  return directory / (format_id(generate_random_id()) + ".tmp");
}

// A device error of the open itself, as opposed to the timeout or earlier failure of its disk.
class OpenDeviceError : public io::DiskFailedError {
 public:
  using DiskFailedError::DiskFailedError;
};

std::shared_ptr<io::File> open_listed_file(const fs::path& path, std::atomic<bool>& has_resource_failure) {
  try {
    return io::File::open_for_reading(path);
  } catch (const io::ResourceLimitError&) {
    has_resource_failure = true;
    throw;
  } catch (const io::DiskFailedError& error) {
    throw OpenDeviceError("{}", error.what());
  } catch (const IoError& error) {
    throw CorruptionError("{}", error.what());
  }
}

// A device error that has left the disk usable belongs to the file.
io::DiskResult classify_open_result(const io::Disk& disk, const io::DiskResult& result) {
  try {
    if (result.error) std::rethrow_exception(result.error);
  } catch (const std::exception& error) {
    if (dynamic_cast<const OpenDeviceError*>(&error) != nullptr && disk.is_usable()) {
      return {.error = std::make_exception_ptr(CorruptionError("{}", error.what()))};
    }
  }
  return result;
}

// The temporary names of a file and its checksums.
struct CommitLinks {
  CommitLinks(io::File& data_file, io::File& checksum_file, const fs::path& directory)
      : data(data_file, make_temporary_path(directory)), checksums(checksum_file, make_temporary_path(directory)) {}

  const io::TemporaryLink data;
  const io::TemporaryLink checksums;
};

// Returns the directory that has to be synced, or nothing if `directory` is missing.
std::optional<fs::path> remove_dataset_directory(const fs::path& directory) {
  visit_entries(directory, [](const fs::path& path) {
    if (is_service_file(path)) io::remove_file(path);
  });
  io::remove_file(directory / kPublishedMarker);
  if (io::get_file_system().rmdir(directory) == 0) return directory.parent_path();
  if (errno == ENOENT) return std::nullopt;
  // Files that somebody else has put there keep the directory.
  if (errno != ENOTEMPTY) io::throw_errno("delete", directory);
  return directory;
}

fs::path get_damage_path(const fs::path& disk_directory, std::uint64_t dataset_id, std::uint64_t file_id) {
  return get_managed_path(disk_directory, dataset_id, file_id).replace_extension(".bad");
}

}  // namespace

ManagedDirectory::ManagedDirectory(io::Disk& disk) : disk_(disk) {
  try {
    if (disk_.is_usable()) scan();
  } catch (const IoError& error) {
    disk_.mark_failed(error.what());
  }
}

void ManagedDirectory::scan() {
  const MutexLock directory_lock(directory_mutex_);
  auto [datasets, damaged_files, failures] = disk_.run_setup_call(std::bind_front(scan_disk, disk_.get_directory()));
  const MutexLock lock(mutex_);
  failures_ = std::move(failures);
  report_failure();
  datasets_ = std::move(datasets);
  damage_log_.replace_files(std::move(damaged_files));
}

void ManagedDirectory::record_failure(std::uint64_t dataset_id, const Error& error) {
  const MutexLock lock(mutex_);
  failures_[dataset_id] = replace_invalid_utf8(error.what());
  report_failure();
}

bool ManagedDirectory::has_failure() const {
  const MutexLock lock(mutex_);
  return !failures_.empty();
}

void ManagedDirectory::recheck_failures() {
  MutexLock lock(mutex_);
  for (const auto& entry : std::map(failures_)) {
    const fs::path directory = get_directory(entry.first);
    const bool is_missing = run_unlocked(lock, [&] {
      struct stat status {};
      return io::get_file_system().stat(directory, status) != 0 && errno == ENOENT;
    });
    if (is_missing) failures_.erase(entry.first);
  }
  report_failure();
}

void ManagedDirectory::report_failure() { disk_.set_scan_failure(failures_.empty() ? "" : failures_.begin()->second); }

ManagedDirectory::ScanResult ManagedDirectory::scan_disk(const fs::path& disk_directory) {
  const fs::path root = get_dataset_directory(disk_directory, 0).parent_path();
  io::make_directory(root, S_IRWXU);
  ScanResult result;
  visit_entries(root, [&](const fs::path& path) {
    const std::optional<std::uint64_t> dataset_id = parse_id(path.filename());
    if (!dataset_id) return;
    try {
      result.datasets[*dataset_id] = scan_dataset(disk_directory, *dataset_id, result.damaged_files);
    } catch (const IoError& error) {
      result.failures[*dataset_id] = replace_invalid_utf8(error.what());
      spdlog::error("dataset_directory_unreadable error={}", quote_log_value(error.what()));
    }
  });
  // The previous process may have ended before it synced these entries.
  io::sync_directory(root);
  io::sync_directory(disk_directory);
  return result;
}

ManagedDirectory::Dataset ManagedDirectory::scan_dataset(const fs::path& disk_directory, std::uint64_t dataset_id,
                                                         std::map<std::uint64_t, pb::DamagedFile>& damaged_files) {
  const fs::path directory = get_dataset_directory(disk_directory, dataset_id);
  Dataset dataset;
  std::vector<std::uint64_t> checksum_file_ids;
  std::vector<std::uint64_t> damaged_file_ids;
  visit_entries(directory, [&](const fs::path& path) {
    dataset.is_published |= path.filename() == kPublishedMarker;
    // This fails on a read-only file system, whose files are of use all the same.
    if (is_temporary_file(path)) io::get_file_system().unlink(path);
    const auto file_id = parse_id(path.stem());
    if (!file_id) return;
    if (path.extension() == ".bad") damaged_file_ids.push_back(*file_id);
    if (path.extension() == ".dat") dataset.commit_times[*file_id] = Clock::now();
    if (path.extension() == ".crc") checksum_file_ids.push_back(*file_id);
  });
  for (const std::uint64_t file_id : damaged_file_ids) {
    if (!dataset.commit_times.contains(file_id)) {
      io::get_file_system().unlink(get_damage_path(disk_directory, dataset_id, file_id));
      continue;
    }
    damaged_files[file_id] =
        read_damage_file(get_damage_path(disk_directory, dataset_id, file_id), dataset_id, file_id);
  }
  // A file without checksums counts as damaged, so that the leader knows of it and orders its deletion.
  std::ranges::sort(checksum_file_ids);
  for (const auto& [file_id, commit_time] : dataset.commit_times) {
    if (!std::ranges::binary_search(checksum_file_ids, file_id))
      damaged_files[file_id] = make_whole_file_damage(dataset_id, file_id);
  }
  // The previous process may have ended before it synced the marker or the entries.
  if (dataset.is_published) io::File::open_for_reading(directory / kPublishedMarker)->sync();
  io::sync_directory(directory);
  return dataset;
}

pb::StoredDataset ManagedDirectory::describe_dataset(std::uint64_t dataset_id) const {
  const Dataset& dataset = datasets_.at(dataset_id);
  pb::StoredDataset stored;
  stored.set_dataset_id(dataset_id);
  stored.set_published(dataset.is_published);
  for (const auto& [file_id, commit_time] : dataset.commit_times) {
    if (!damage_log_.has_file(file_id)) stored.add_file_ids(file_id);
  }
  return stored;
}

std::vector<pb::StoredDataset> ManagedDirectory::list_datasets() const {
  const MutexLock lock(mutex_);
  std::vector<pb::StoredDataset> stored_datasets;
  stored_datasets.reserve(datasets_.size());
  for (const auto& entry : datasets_) stored_datasets.push_back(describe_dataset(entry.first));
  return stored_datasets;
}

std::vector<pb::StoredDataset> ManagedDirectory::take_changed_datasets() {
  const MutexLock lock(mutex_);
  std::vector<pb::StoredDataset> stored_datasets;
  for (const std::uint64_t dataset_id : std::exchange(changed_dataset_ids_, {})) {
    if (datasets_.contains(dataset_id)) stored_datasets.push_back(describe_dataset(dataset_id));
  }
  return stored_datasets;
}

bool ManagedDirectory::is_published(std::uint64_t dataset_id) const {
  const MutexLock lock(mutex_);
  return datasets_.contains(dataset_id) && datasets_.at(dataset_id).is_published;
}

bool ManagedDirectory::is_deleted(std::uint64_t dataset_id) const {
  const MutexLock lock(mutex_);
  return deleted_dataset_ids_.contains(dataset_id);
}

bool ManagedDirectory::contains_file(std::uint64_t dataset_id, std::uint64_t file_id) const {
  const MutexLock lock(mutex_);
  if (!has_file(dataset_id, file_id)) return false;
  const auto discard = discard_times_.find(file_id);
  return discard == discard_times_.end() || datasets_.at(dataset_id).commit_times.at(file_id) > discard->second;
}

std::optional<Clock::time_point> ManagedDirectory::find_commit_time(std::uint64_t dataset_id,
                                                                    std::uint64_t file_id) const {
  const MutexLock lock(mutex_);
  if (!has_file(dataset_id, file_id)) return std::nullopt;
  return datasets_.at(dataset_id).commit_times.at(file_id);
}

void ManagedDirectory::record_damage(std::uint64_t dataset_id, std::uint64_t file_id, std::uint64_t start,
                                     std::uint64_t end) {
  {
    const MutexLock lock(mutex_);
    // A read may have overlapped the deletion of the file.
    if (!has_file(dataset_id, file_id) || !damage_log_.add_range(dataset_id, file_id, start, end)) return;
  }
  start_storing_damage(dataset_id, file_id);
}

void ManagedDirectory::clear_damage(std::uint64_t dataset_id, std::uint64_t file_id) {
  if (!damage_log_.has_file(file_id)) return;
  damage_log_.remove_file(file_id);
  start_storing_damage(dataset_id, file_id);
}

void ManagedDirectory::start_storing_damage(std::uint64_t dataset_id, std::uint64_t file_id) {
  const MutexLock post_lock(mutex_);
  if (unstored_damage_file_ids_.contains(file_id)) return;
  commit_threads_.post([this, dataset_id, file_id](const std::stop_token&) {
    const MutexLock directory_lock(directory_mutex_);
    {
      const MutexLock lock(mutex_);
      unstored_damage_file_ids_.erase(file_id);
    }
    store_damage(dataset_id, file_id);
  });
  // Only now, because post() may throw.
  unstored_damage_file_ids_.insert(file_id);
}

void ManagedDirectory::store_damage(std::uint64_t dataset_id, std::uint64_t file_id) {
  if (!has_file(dataset_id, file_id) || !disk_.is_usable()) return;
  const fs::path path = get_damage_path(disk_.get_directory(), dataset_id, file_id);
  try {
    disk_.run_call({.path = path}, [path, damage = damage_log_.find_file(file_id)] {
      damage ? io::write_file_atomically(path, damage->SerializeAsString(), io::kPrivateFileMode)
             : io::remove_file(path);
    });
  } catch (const IoError& error) {
    damage_log_.mark_unstored(file_id);
    spdlog::error("damage_not_stored error={}", quote_log_value(error.what()));
  }
}

void ManagedDirectory::start_opening(std::uint64_t dataset_id, std::uint64_t file_id, std::uint64_t expected_size,
                                     bool needs_checksums, std::shared_ptr<OpenReplica> result,
                                     io::DiskCallback callback) const {
  const fs::path path = get_data_path(dataset_id, file_id);
  if (!contains_file(dataset_id, file_id)) {
    return callback({.error = std::make_exception_ptr(IoError("{} is missing or incomplete", path.string()))});
  }
  auto open_files = [calls = disk_.get_call_queue(), path, checksum_path = get_checksum_path(dataset_id, file_id),
                     expected_size, needs_checksums, result = std::move(result),
                     has_resource_failure = has_resource_failure_] {
    result->data = calls->adopt_file(open_listed_file(path, *has_resource_failure));
    if (const std::uint64_t size = result->data->get_status().size; size != expected_size) {
      throw CorruptionError("{} has size={}, expected {}", path.string(), size, expected_size);
    }
    if (!needs_checksums) return;
    result->checksums = calls->adopt_file(open_listed_file(checksum_path, *has_resource_failure));
    result->checksum_file_size = result->checksums->get_status().size;
  };
  disk_.submit_call({.path = path, .direction = io::IoDirection::kRead}, std::move(open_files),
                    [&disk = disk_, callback = std::move(callback)](const io::DiskResult& opening) {
                      callback(classify_open_result(disk, opening));
                    });
}

void ManagedDirectory::commit_file(std::uint64_t dataset_id, std::uint64_t file_id,
                                   const std::shared_ptr<io::File>& data, const std::shared_ptr<io::File>& checksums,
                                   const std::stop_token& stop, io::StallPolicy stall_policy) {
  const fs::path directory = get_directory(dataset_id);
  MutexLock directory_lock(directory_mutex_);
  refuse_deleted_dataset(dataset_id);
  const auto links = disk_.run_call({.path = directory}, [calls = disk_.get_call_queue(), directory, data, checksums] {
    io::make_directory(directory, S_IRWXU);
    return calls->adopt_object(std::make_shared<CommitLinks>(*data, *checksums, directory), directory);
  });
  const bool is_new_directory = !datasets_.contains(dataset_id);
  directory_lock.unlock();

  const auto open_directory = [&](const fs::path& path) {
    return disk_.open_file({.path = path, .stop = stop, .stall_policy = stall_policy}, io::File::open_directory);
  };
  std::vector<io::DiskFuture> syncs;
  syncs.push_back(disk_.submit_sync(data, stall_policy));
  syncs.push_back(disk_.submit_sync(checksums, stall_policy));
  if (is_new_directory) syncs.push_back(disk_.submit_sync(open_directory(directory.parent_path()), stall_policy));
  for (const io::DiskFuture& sync : syncs) sync.wait(stop);

  directory_lock.lock();
  refuse_deleted_dataset(dataset_id);
  disk_.run_call({.path = directory}, [links, data_path = get_data_path(dataset_id, file_id),
                                       checksum_path = get_checksum_path(dataset_id, file_id)] {
    links->data.rename_to(data_path);
    links->checksums.rename_to(checksum_path);
  });
  if (has_file(dataset_id, file_id)) {
    // A decision about the replaced copy must not delete this one while the directory is synced.
    const MutexLock lock(mutex_);
    datasets_.at(dataset_id).commit_times[file_id] = Clock::now();
  }
  const auto syncing_entry = syncing_file_ids_.insert(file_id);
  directory_lock.unlock();
  std::exception_ptr sync_error;
  try {
    disk_.submit_sync(open_directory(directory), stall_policy).wait(stop);
  } catch (const Error&) {
    sync_error = std::current_exception();
  }

  directory_lock.lock();
  syncing_file_ids_.erase(syncing_entry);
  if (sync_error) {
    // No inventory lists the file, so no command would delete it. Another commit of it has the same names.
    if (!has_file(dataset_id, file_id) && !syncing_file_ids_.contains(file_id)) remove_entries(dataset_id, file_id);
    std::rethrow_exception(sync_error);
  }
  refuse_deleted_dataset(dataset_id);
  if (damage_log_.has_file(file_id)) {
    damage_log_.remove_file(file_id);
    store_damage(dataset_id, file_id);
  }
  const MutexLock lock(mutex_);
  datasets_[dataset_id].commit_times[file_id] = Clock::now();
  changed_dataset_ids_.insert(dataset_id);
}

void ManagedDirectory::publish_dataset(std::uint64_t dataset_id, const std::set<std::uint64_t>& file_ids,
                                       Clock::time_point decision_time, const std::stop_token& stop) {
  MutexLock directory_lock(directory_mutex_);
  if (!datasets_.contains(dataset_id) || datasets_.at(dataset_id).is_published) return;
  delete_files(dataset_id, decision_time, [&](std::uint64_t file_id) { return !file_ids.contains(file_id); });
  const std::shared_ptr<io::File> marker =
      disk_.open_file({.path = get_directory(dataset_id) / kPublishedMarker}, io::File::create);
  const std::shared_ptr<io::File> directory_file =
      disk_.open_file({.path = get_directory(dataset_id)}, io::File::open_directory);
  {
    const MutexLock lock(mutex_);
    datasets_.at(dataset_id).is_published = true;
    changed_dataset_ids_.insert(dataset_id);
  }
  directory_lock.unlock();
  disk_.sync(marker, stop);
  disk_.sync(directory_file, stop);
}

void ManagedDirectory::add_pending_discard(const pb::DatasetCommand& command, Clock::time_point decision_time) {
  const MutexLock lock(mutex_);
  for (const std::uint64_t file_id : command.file_ids()) discard_times_[file_id] = decision_time;
}

void ManagedDirectory::remove_pending_discard(const pb::DatasetCommand& command, Clock::time_point decision_time) {
  const MutexLock lock(mutex_);
  for (const std::uint64_t file_id : command.file_ids()) {
    const auto discard = discard_times_.find(file_id);
    if (discard != discard_times_.end() && discard->second == decision_time) discard_times_.erase(discard);
  }
}

void ManagedDirectory::discard_files(std::uint64_t dataset_id, const std::set<std::uint64_t>& file_ids,
                                     Clock::time_point decision_time) {
  const MutexLock directory_lock(directory_mutex_);
  if (!datasets_.contains(dataset_id)) return;
  // No sync is needed: a file that a power loss brings back is in the next inventory, and is discarded again.
  delete_files(dataset_id, decision_time, [&](std::uint64_t file_id) { return file_ids.contains(file_id); });
}

void ManagedDirectory::delete_files(std::uint64_t dataset_id, Clock::time_point decision_time,
                                    const std::function<bool(std::uint64_t)>& is_selected) {
  Dataset& dataset = datasets_.at(dataset_id);
  for (const auto& [file_id, commit_time] : std::map(dataset.commit_times)) {
    if (!is_selected(file_id) || commit_time > decision_time) continue;
    {
      const MutexLock lock(mutex_);
      dataset.commit_times.erase(file_id);
    }
    remove_entries(dataset_id, file_id);
  }
}

bool ManagedDirectory::has_file(std::uint64_t dataset_id, std::uint64_t file_id) const {
  return datasets_.contains(dataset_id) && datasets_.at(dataset_id).commit_times.contains(file_id);
}

void ManagedDirectory::remove_entries(std::uint64_t dataset_id, std::uint64_t file_id) {
  const bool is_damaged = damage_log_.has_file(file_id);
  damage_log_.remove_file(file_id);
  std::vector<fs::path> paths{get_checksum_path(dataset_id, file_id), get_data_path(dataset_id, file_id)};
  if (is_damaged) paths.push_back(get_damage_path(disk_.get_directory(), dataset_id, file_id));
  disk_.run_call({.path = get_directory(dataset_id), .frees_blocks = true},
                 [paths] { std::ranges::for_each(paths, io::remove_file); });
}

void ManagedDirectory::delete_dataset(std::uint64_t dataset_id, const std::stop_token& stop) {
  const fs::path directory = get_directory(dataset_id);
  MutexLock directory_lock(directory_mutex_);
  {
    const MutexLock lock(mutex_);
    deleted_dataset_ids_.insert(dataset_id);
    datasets_.erase(dataset_id);
    damage_log_.remove_dataset(dataset_id);
  }
  if (!disk_.is_usable()) return;
  const std::optional<fs::path> changed_directory = disk_.run_call(
      {.path = directory, .frees_blocks = true}, [directory] { return remove_dataset_directory(directory); });
  directory_lock.unlock();
  if (changed_directory)
    disk_.sync(disk_.open_file({.path = *changed_directory, .stop = stop}, io::File::open_directory), stop);
}

void ManagedDirectory::forget_deletions() {
  const MutexLock lock(mutex_);
  deleted_dataset_ids_.clear();
}

void ManagedDirectory::refuse_deleted_dataset(std::uint64_t dataset_id) const {
  if (is_deleted(dataset_id)) throw RefusedError("dataset_id={} has been deleted", format_id(dataset_id));
}

fs::path ManagedDirectory::get_directory(std::uint64_t dataset_id) const {
  return get_dataset_directory(disk_.get_directory(), dataset_id);
}

fs::path ManagedDirectory::get_data_path(std::uint64_t dataset_id, std::uint64_t file_id) const {
  return get_managed_path(disk_.get_directory(), dataset_id, file_id);
}

fs::path ManagedDirectory::get_checksum_path(std::uint64_t dataset_id, std::uint64_t file_id) const {
  return get_data_path(dataset_id, file_id).replace_extension(".crc");
}

}  // namespace pipesort::storage
