#pragma once

#include <filesystem>
#include <optional>

#include "proto/dataset_tasks.pb.h"

// Distinguishes the directory that an export has written from a user's copy, which has the same _SUCCESS. `marker` is
// that of `directory`. Functions throw IoError, and are thread-safe.
namespace pipesort::worker {

pb::ExportMarker::Identity read_export_identity(const std::filesystem::path& directory, const pb::ExportMarker& marker);

// Returns the fingerprint of `directory` if it, or one of its files, is not in `marker.identity`. So an export of
// release 0.4.1 or an earlier one, which has no identity, counts as a copy.
std::optional<std::uint64_t> find_copy_id(const std::filesystem::path& directory, const pb::ExportMarker& marker);

// Accepts mtimes that were truncated to seconds, and a marker without an identity.
bool has_original_mtimes(const std::filesystem::path& directory, const pb::ExportMarker& marker);

// Returns nothing if _SUCCESS cannot be accessed. Does not throw.
std::optional<std::int64_t> find_marker_ctime_ms(const std::filesystem::path& directory);

// Returns whether _SUCCESS may have been overwritten in place after `unix_ms`. That preserves the identity.
bool may_be_restored_since(const std::filesystem::path& directory, std::int64_t unix_ms);

// Unlike find_copy_id(), it does not rely on inode numbers, which a network file system may show differently.
bool is_proven_copy(const std::filesystem::path& directory, const pb::ExportMarker& marker);

}  // namespace pipesort::worker
