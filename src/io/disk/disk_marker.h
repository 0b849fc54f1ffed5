#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace pipesort::io {

// A disk directory holds the file `pipesort-disk` with a format version and a random ID. A mount point whose disk is
// not mounted has no marker, and so differs from a disk that has lost its files.

std::filesystem::path get_disk_marker_path(const std::filesystem::path& directory);

// Returns the ID, or nothing if `directory` has no marker. Throws CorruptionError for a malformed one, and IoError.
std::optional<std::uint64_t> read_disk_marker(const std::filesystem::path& directory);

// Durably writes a marker with a new ID into the existing `directory`, and returns the ID. Throws IoError.
std::uint64_t create_disk_marker(const std::filesystem::path& directory);

}  // namespace pipesort::io
