#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "io/file_system.h"

// Whole-file access to configuration, markers and other metadata. All functions throw IoError, and are thread-safe.
namespace pipesort::io {

// Also reads pipes and files below /proc, whose size is unknown.
std::string read_small_file(const std::filesystem::path& path);

// Reads from the current offset, and fails beyond `max_size` bytes. `path` appears in error messages.
std::string read_until_end(const FileDescriptor& file, const std::filesystem::path& path,
                           std::size_t max_size = SIZE_MAX);

// Returns nothing if the file is missing at the time of the open. Another process may be creating or removing it.
std::optional<std::string> read_small_file_if_present(const std::filesystem::path& path);

// Returns an empty string if the file cannot be read.
std::string try_read_small_file(const std::filesystem::path& path);

// Returns `size` bytes at `offset`, or fewer at the end of the file.
std::string read_file_range(const std::filesystem::path& path, std::uint64_t offset, std::size_t size);

// Writes all of `contents`. `path` appears in error messages.
void write_fully(const FileDescriptor& file, const std::filesystem::path& path, std::string_view contents);

// Writes and syncs a temporary file, renames it to `path`, and syncs the directory. After a crash, `path` has either
// its old or its new contents. `prepare` receives the temporary file while it is empty.
void write_file_atomically(const std::filesystem::path& path, std::string_view contents, mode_t mode = kPublicFileMode,
                           const std::function<void(const FileDescriptor&)>& prepare = nullptr);

}  // namespace pipesort::io
