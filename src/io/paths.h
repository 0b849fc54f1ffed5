#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "io/file_system.h"
#include "io/io_error.h"

// Operations on the names of files. Unless stated otherwise they follow symbolic links, throw as throw_io_error() does,
// and sync nothing. Thread-safe.
namespace pipesort::io {

// Returns the S_IFMT bits of the file's mode, or 0 if there is no such file.
mode_t get_file_type(const std::filesystem::path& path);
// Does not follow a link in the last component.
mode_t get_entry_type(const std::filesystem::path& path);
inline bool is_present(const std::filesystem::path& path) { return get_file_type(path) != 0; }

// These do not throw: a file that cannot be accessed counts as missing.
mode_t probe_file_type(const std::filesystem::path& path);
inline bool is_accessible(const std::filesystem::path& path) { return probe_file_type(path) != 0; }
bool is_same_file(const std::filesystem::path& path, const std::filesystem::path& other_path);
bool is_same_file(const std::filesystem::path& path, int descriptor);

struct SpaceBytes {
  std::uint64_t total = 0;
  std::uint64_t available = 0;
};

// Returns the size of the file system that holds `path`, or zeros if it cannot be accessed.
SpaceBytes get_space_bytes(const std::filesystem::path& path);

// Returns the absolute path of an existing file, without links.
std::filesystem::path resolve_path(const std::filesystem::path& path);
// Also accepts a path whose last components do not exist.
std::filesystem::path resolve_existing_prefix(const std::filesystem::path& path);
// Also follows a link whose target is missing, such as one into a disk that is not mounted.
std::filesystem::path resolve_dangling_links(const std::filesystem::path& path);

// Returns $TMPDIR or /tmp, or an empty path if that is not a directory.
std::filesystem::path find_temp_directory();

// Returns the names in any order. A missing directory has none.
std::vector<std::string> list_names(const std::filesystem::path& directory);

// Accepts an existing directory.
void make_directory(const std::filesystem::path& directory, mode_t mode = ACCESSPERMS);
// Also creates missing parents, and syncs the entry of each directory that it, or an interrupted call, has created.
void make_directories_durably(const std::filesystem::path& directory);

void rename_path(const std::filesystem::path& old_path, const std::filesystem::path& new_path);
// These accept a missing path, and remove a link instead of its target.
void remove_file(const std::filesystem::path& path);
void remove_tree(const std::filesystem::path& path);

// Makes the entries of `directory` durable. An empty path means the working directory.
void sync_directory(const std::filesystem::path& directory, SyncSite site = SyncSite::get_caller());

}  // namespace pipesort::io
