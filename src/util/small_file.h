#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "util/file_descriptor.h"

// Whole-file access to configuration, markers and other metadata. All functions throw IoError, and are thread-safe.
namespace pipesort {

inline constexpr mode_t kPrivateFileMode = 0600;
inline constexpr mode_t kPublicFileMode = 0644;

// Also reads pipes and files below /proc, whose size is unknown.
std::string read_small_file(const std::filesystem::path& path);

// Returns `size` bytes at `offset`, or fewer at the end of the file.
std::string read_file_range(const std::filesystem::path& path, std::uint64_t offset, std::size_t size);

// Writes all of `contents`. `path` appears in error messages.
void write_fully(const FileDescriptor& file, const std::filesystem::path& path, std::string_view contents);

// Writes and syncs a temporary file, renames it to `path`, and syncs the directory. After a crash, `path` has either
// its old or its new contents.
void write_file_atomically(const std::filesystem::path& path, std::string_view contents, mode_t mode = kPublicFileMode);

// Makes the entries of `directory` durable. An empty path means the working directory.
void sync_directory(const std::filesystem::path& directory);

}  // namespace pipesort
