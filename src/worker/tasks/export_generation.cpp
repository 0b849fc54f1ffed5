#include "worker/tasks/export_generation.h"

#include "io/output_path.h"
#include "io/paths.h"
#include "io/small_file.h"
#include "storage/files/export_generation_path.h"
#include "util/concurrency/wait.h"
#include "util/json.h"
#include "util/logging.h"
#include "util/random_id.h"
#include "worker/tasks/export_directory.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;

// Leaves space for the suffix .kept-ID within NAME_MAX.
constexpr std::size_t kMaxKeptNameSize = 200;

fs::path make_control_path(const fs::path& container_path, std::string_view name) {
  return container_path / fmt::format("{}{}", storage::kContainerPrefix, name);
}

// Consumers may read an export, whatever mode the umask or a default ACL has left.
void add_permissions(const fs::path& path, mode_t permissions) {
  struct stat status {};
  if (io::get_file_system().stat(path, status) != 0 ||
      ((status.st_mode & permissions) != permissions &&
       io::get_file_system().chmod(path, (status.st_mode & ALLPERMS) | permissions) != 0)) {
    io::throw_errno("set the mode of", path);
  }
}

// The mode of an existing directory is its owner's choice.
void make_export_directories(const fs::path& directory) {
  std::vector<fs::path> missing_paths;
  for (fs::path path = directory; !io::is_present(path); path = path.parent_path()) missing_paths.push_back(path);
  io::make_directories_durably(directory);
  for (const fs::path& path : missing_paths) add_permissions(path, S_IRGRP | S_IXGRP);
}

// Follows a failed call at `path`, which needs `feature`.
[[noreturn]] void throw_feature_error(std::string_view feature, const fs::path& path) {
  if (errno != EINVAL && errno != ENOSYS && errno != EOPNOTSUPP && errno != EPERM && errno != ESPIPE) {
    io::throw_errno("write", path);
  }
  const std::string cause = describe_errno();
  throw RefusedError(
      "the file system of {} cannot take an export, because it does not support {}: {}; for an object store, export to "
      "s3://BUCKET/PATH",
      path.parent_path().parent_path().string(), feature, cause);
}

// A worker that shares the root may have created it.
void create_link(const fs::path& target, const fs::path& path) {
  if (io::get_file_system().symlink(target, path) != 0 && errno != EEXIST) throw_feature_error("symbolic links", path);
}

}  // namespace

fs::path read_generation_link(const fs::path& link_path) {
  const std::optional<fs::path> target = io::get_file_system().readlink(link_path);
  if (!target && errno != EINVAL && errno != ENOENT && errno != ENOTDIR) io::throw_errno("read the link", link_path);
  const bool is_generation = target && storage::parse_container_name(target->parent_path().native()) &&
                             target->has_filename() && target->filename() != "." && target->filename() != "..";
  return is_generation ? link_path.parent_path() / *target : fs::path();
}

GenerationDirectory::GenerationDirectory(fs::path path)
    : path_(std::move(path)),
      container_path_(path_.parent_path()),
      link_path_(container_path_.parent_path() / path_.filename()),
      staged_link_path_(make_control_path(container_path_, "link")),
      previous_path_(make_control_path(container_path_, "previous")) {}

void GenerationDirectory::create(const std::stop_token& stop) const {
  make_export_directories(link_path_.parent_path());
  io::make_directory(container_path_);
  if (stop.stop_requested()) {
    // The cleanup starts after the cancellation, and may have looked for the container before it existed.
    io::get_file_system().rmdir(container_path_);
    throw_if_cancelled(stop);
  }
  require_random_writes();
  create_link(path_.lexically_relative(link_path_.parent_path()), staged_link_path_);
  const fs::path previous_generation = read_generation_link(link_path_);
  if (!previous_generation.empty()) {
    create_link(previous_generation.lexically_relative(link_path_.parent_path()), previous_path_);
  }
  // This also makes the container and the links durable.
  make_export_directories(path_);
  // The directory inside restricts the access. It comes first, because a chmod can clear the inherited S_ISGID.
  add_permissions(container_path_, S_IRGRP | S_IXGRP | S_IXOTH);
  const FileDescriptor directory = io::get_file_system().open(path_, O_RDONLY | O_DIRECTORY, 0);
  if (!directory) io::throw_errno("open", path_);
  io::inherit_permissions(directory.get(), link_path_);
}

// The disk's queue may reorder the writes of a file, which the mount of an object store refuses.
void GenerationDirectory::require_random_writes() const {
  const fs::path path = make_control_path(container_path_, "probe-" + format_id(generate_random_id()));
  {
    const FileDescriptor file = io::get_file_system().open(path, O_WRONLY | O_CREAT | O_EXCL, io::kPrivateFileMode);
    if (!file) io::throw_errno("create", path);
    char byte = 0;
    const iovec vector{&byte, 1};
    for (const off_t offset : {1, 0}) {
      if (io::get_file_system().pwritev(file.get(), {&vector, 1}, offset) < 0)
        throw_feature_error("out-of-order writes", path);
    }
  }
  io::remove_file(path);
}

void GenerationDirectory::seal(const std::vector<std::string>& file_names) const {
  for (const std::string& name : file_names) io::rename_path(path_ / make_staged_name(name), path_ / name);
  io::sync_directory(path_);
}

std::uint64_t GenerationDirectory::publish(pb::ExportMarker marker,
                                           const std::set<std::uint64_t>& plain_export_ids) const {
  for (const std::string& name : list_export_entries(path_).exported_names) marker.add_file_names(name);
  add_mtime_fingerprints(path_, marker);
  io::write_file_atomically(path_ / kCompleteMarkerName, format_json(marker) + "\n");
  add_permissions(path_ / kCompleteMarkerName, S_IRGRP);
  const mode_t type = io::get_entry_type(link_path_);
  if (type == S_IFDIR) {
    // A worker that shares the root may have moved it, and put the link in its place.
    if (io::get_file_system().rename(link_path_, previous_path_) != 0 && errno != ENOENT && errno != EISDIR) {
      io::throw_errno("move", link_path_);
    }
    refuse_foreign_entries(previous_path_, link_path_);
    const std::optional<CurrentMarker> replaced = find_current_marker(previous_path_);
    if (replaced && !plain_export_ids.contains(get_export_id(replaced->content))) {
      throw RefusedError("export directory {} has received another export during the job", link_path_.string());
    }
  } else if (type != 0 && read_generation_link(link_path_).empty()) {
    throw RefusedError("export directory {} has been replaced by a file during the job", link_path_.string());
  }
  if (!rename_if_present(staged_link_path_, link_path_) && read_generation_link(link_path_) != path_) {
    throw IoError("export directory {} has been removed", path_.string());
  }
  io::sync_directory(link_path_.parent_path());
  return get_export_part_id(marker);
}

void GenerationDirectory::commit() const {
  if (io::get_entry_type(previous_path_) == 0) return;
  discard_directory(previous_path_);
  io::remove_file(previous_path_);
  io::sync_directory(container_path_);
}

void GenerationDirectory::remove_generation(bool restores_previous) const {
  if (io::get_entry_type(container_path_) != S_IFDIR) return;
  // From here on, a stale task cannot publish the generation.
  io::remove_file(staged_link_path_);
  const fs::path parent_path = link_path_.parent_path();
  const fs::path removed_path = make_control_path(container_path_, "removed");
  // It is read before the links, because a worker that shares the root may be restoring it.
  const std::optional<fs::path> previous_target = io::get_file_system().readlink(previous_path_);
  const bool restores_link = restores_previous && previous_target && io::is_present(parent_path / *previous_target);
  for (const fs::path& link_path : find_links()) {
    if (!restores_link || link_path != link_path_) {
      rename_if_present(link_path, removed_path);
      continue;
    }
    // A copy leaves the original for a repetition after a power loss. A full file system has no space for it.
    const fs::path copy_path = make_control_path(container_path_, "restored-" + format_id(generate_random_id()));
    rename_if_present(io::get_file_system().symlink(*previous_target, copy_path) == 0 ? copy_path : previous_path_,
                      link_path);
  }
  // That worker may also have put a directory in the place of the link that this one has just removed.
  move_out_directory(removed_path);
  if (restores_previous) move_out_directory(previous_path_);
  io::sync_directory(parent_path);

  discard_directory(path_);
  if (!restores_previous) discard_directory(previous_path_);
  // From inside the generation, `..` is the container, so it may have a user's files too.
  bool has_foreign_entries = false;
  for (const std::string& name : io::list_names(container_path_)) {
    if (name.starts_with(storage::kContainerPrefix) || name == path_.filename()) {
      io::remove_file(container_path_ / name);
    } else {
      has_foreign_entries = true;
    }
  }
  if (has_foreign_entries) {
    spdlog::warn("export_files_kept path={}", quote_log_value(container_path_.string()));
  } else if (io::get_file_system().rmdir(container_path_) != 0 && errno != ENOENT) {
    io::throw_errno("delete", container_path_);
  }
  io::sync_directory(has_foreign_entries ? container_path_ : parent_path);
}

std::vector<fs::path> GenerationDirectory::find_links() const {
  if (read_generation_link(link_path_) == path_) return {link_path_};
  // A user may have renamed it.
  std::vector<fs::path> link_paths;
  for (const std::string& name : io::list_names(link_path_.parent_path())) {
    const fs::path link_path = link_path_.parent_path() / name;
    if (!storage::parse_container_name(name) && read_generation_link(link_path) == path_)
      link_paths.push_back(link_path);
  }
  return link_paths;
}

void GenerationDirectory::discard_directory(const fs::path& directory) const {
  if (io::get_entry_type(directory) != S_IFDIR) return;
  // The marker stays until then, because it tells a user's files from exported ones.
  if (remove_exported_files(directory)) {
    const fs::path kept_path = move_out_directory(directory);
    spdlog::warn("export_files_kept path={}", quote_log_value(kept_path.string()));
    return remove_export_marker(kept_path);
  }
  remove_export_marker(directory);
  if (io::get_file_system().rmdir(directory) != 0 && errno != ENOENT) io::throw_errno("delete", directory);
}

fs::path GenerationDirectory::move_out_directory(const fs::path& directory) const {
  if (io::get_entry_type(directory) != S_IFDIR) return directory;
  // The rename of a directory replaces at most an empty one.
  if (io::get_file_system().rename(directory, link_path_) == 0) return link_path_;
  if (errno != ENOTDIR && errno != ENOTEMPTY && errno != EEXIST && errno != ENOENT) io::throw_errno("move", directory);
  const fs::path kept_path =
      link_path_.parent_path() / fmt::format("{}.kept-{}", link_path_.filename().string().substr(0, kMaxKeptNameSize),
                                             format_id(generate_random_id()));
  return rename_if_present(directory, kept_path) ? kept_path : directory;
}

}  // namespace pipesort::worker
