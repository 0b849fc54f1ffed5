#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "proto/export.pb.h"

// The marker of an export directory. Functions throw IoError, and are thread-safe.
namespace pipesort::worker {

inline constexpr const char* kIncompleteMarkerName = "_INCOMPLETE";
inline constexpr const char* kCompleteMarkerName = "_SUCCESS";

// Returns a nonzero value that all markers of one export share, under any name of its directory.
std::uint64_t get_export_id(const pb::ExportMarker& marker);

// Returns a value that tells the directories of one export apart, or zero if `marker` lists no files.
std::uint64_t get_export_part_id(const pb::ExportMarker& marker);

// The marker that describes the files of a directory.
struct CurrentMarker {
  const char* name = nullptr;
  // That of another program has no fields. The lists of names are sorted.
  pb::ExportMarker content;

  bool is_complete() const { return std::string_view(name) == kCompleteMarkerName; }
  bool is_foreign() const { return content.format_version() == 0; }
  // Returns whether pipesort has written the file with this name.
  bool owns_file(const std::string& file_name) const;
};

// Returns _SUCCESS, or else _INCOMPLETE, or else nothing.
std::optional<CurrentMarker> find_current_marker(const std::filesystem::path& directory);

}  // namespace pipesort::worker
