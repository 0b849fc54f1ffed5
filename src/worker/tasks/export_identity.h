#pragma once

#include <filesystem>
#include <optional>

#include "proto/dataset_tasks.pb.h"

// Distinguishes the directory that an export has written from a user's copy, which has the same _SUCCESS. `marker` is
// that of `directory`. Functions throw IoError, and are thread-safe.
namespace pipesort::worker {

pb::ExportMarker::Identity read_export_identity(const std::filesystem::path& directory, const pb::ExportMarker& marker);

// Returns the fingerprint of `directory` if it, or one of its files, is not the one in `marker.identity`. A marker
// without an identity counts as an original.
std::optional<std::uint64_t> find_copy_id(const std::filesystem::path& directory, const pb::ExportMarker& marker);

// Unlike find_copy_id(), it does not rely on inode numbers, which a network file system may show differently.
bool is_proven_copy(const std::filesystem::path& directory, const pb::ExportMarker& marker);

}  // namespace pipesort::worker
