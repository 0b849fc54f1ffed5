#include "io/paths.h"

#include <cstdlib>

namespace pipesort::io {
namespace {

namespace fs = std::filesystem;

mode_t convert_to_type(int result, const struct stat& status, const fs::path& path) {
  if (result == 0) return status.st_mode & S_IFMT;
  if (errno != ENOENT && errno != ENOTDIR) throw_errno("access", path);
  return 0;
}

bool has_identity(const fs::path& path, const struct stat& expected) {
  struct stat status {};
  return get_file_system().stat(path, status) == 0 && status.st_dev == expected.st_dev &&
         status.st_ino == expected.st_ino;
}

}  // namespace

mode_t get_file_type(const fs::path& path) {
  struct stat status {};
  return convert_to_type(get_file_system().stat(path, status), status, path);
}

mode_t get_entry_type(const fs::path& path) {
  struct stat status {};
  return convert_to_type(get_file_system().lstat(path, status), status, path);
}

mode_t probe_file_type(const fs::path& path) {
  struct stat status {};
  return get_file_system().stat(path, status) == 0 ? status.st_mode & S_IFMT : 0;
}

bool is_same_file(const fs::path& path, const fs::path& other_path) {
  struct stat status {};
  return get_file_system().stat(other_path, status) == 0 && has_identity(path, status);
}

bool is_same_file(const fs::path& path, int descriptor) {
  struct stat status {};
  return get_file_system().fstat(descriptor, status) == 0 && has_identity(path, status);
}

SpaceBytes get_space_bytes(const fs::path& path) {
  struct statvfs status {};
  if (get_file_system().statvfs(path, status) != 0) return {};
  return {.total = status.f_blocks * status.f_frsize, .available = status.f_bavail * status.f_frsize};
}

fs::path resolve_path(const fs::path& path) {
  std::optional<fs::path> resolved = get_file_system().realpath(path);
  if (!resolved) throw_errno("open", path);
  return *std::move(resolved);
}

fs::path resolve_existing_prefix(const fs::path& path) {
  std::optional<fs::path> resolved = get_file_system().weakly_canonical(path);
  if (!resolved) throw_errno("resolve", path);
  return *std::move(resolved);
}

fs::path resolve_dangling_links(const fs::path& path) {
  fs::path resolved;
  for (const fs::path& component : path) {
    // This throws for a cycle of links.
    resolved = resolve_existing_prefix(resolved / component);
    if (const std::optional<fs::path> target = get_file_system().readlink(resolved)) {
      resolved = resolve_existing_prefix(resolved.parent_path() / *target);
    }
  }
  return resolved;
}

fs::path find_temp_directory() {
  const char* const value = std::getenv("TMPDIR");
  const fs::path directory = value != nullptr ? value : "/tmp";
  return probe_file_type(directory) == S_IFDIR ? directory : fs::path();
}

std::vector<std::string> list_names(const fs::path& directory) {
  std::vector<std::string> names;
  const auto add_name = [&](std::string name) { names.push_back(std::move(name)); };
  if (get_file_system().scandir(directory, add_name) != 0 && errno != ENOENT) throw_errno("list", directory);
  return names;
}

void make_directory(const fs::path& directory, mode_t mode) {
  if (get_file_system().mkdir(directory, mode) == 0) return;
  const int error_number = errno;
  if (error_number == EEXIST && probe_file_type(directory) == S_IFDIR) return;
  throw_io_error(error_number, "cannot create directory " + directory.string());
}

void make_directories_durably(const fs::path& directory) {
  std::vector<fs::path> paths{fs::absolute(directory)};
  while (probe_file_type(paths.back()) != S_IFDIR && paths.back().has_relative_path()) {
    paths.push_back(paths.back().parent_path());
  }
  // The last path exists, but an earlier call may have been interrupted before it synced that entry.
  for (; !paths.empty(); paths.pop_back()) {
    make_directory(paths.back());
    const fs::path parent = paths.back() / "..";
    if (get_file_system().access(parent, R_OK | W_OK) == 0) sync_directory(parent);
  }
}

void rename_path(const fs::path& old_path, const fs::path& new_path) {
  if (get_file_system().rename(old_path, new_path) != 0) throw_errno("rename a file to", new_path);
}

void remove_file(const fs::path& path) {
  if (get_file_system().unlink(path) != 0 && errno != ENOENT) throw_errno("delete", path);
}

// NOLINTNEXTLINE(misc-no-recursion): the depth is bounded by PATH_MAX.
void remove_tree(const fs::path& path) {
  const mode_t type = get_entry_type(path);
  if (type == 0) return;
  if (type != S_IFDIR) return remove_file(path);
  for (const std::string& name : list_names(path)) remove_tree(path / name);
  if (get_file_system().rmdir(path) != 0 && errno != ENOENT) throw_errno("delete", path);
}

void sync_directory(const fs::path& directory, SyncSite site) {
  const FileDescriptor file = get_file_system().open(directory.empty() ? "." : directory, O_RDONLY | O_DIRECTORY, 0);
  if (!file || get_file_system().fsync(file.get(), site) != 0) throw_errno("sync directory", directory);
}

}  // namespace pipesort::io
