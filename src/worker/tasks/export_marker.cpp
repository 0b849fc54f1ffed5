#include "worker/tasks/export_marker.h"

#include <algorithm>

#include "io/paths.h"
#include "io/small_file.h"
#include "storage/files/export_file_name.h"
#include "util/fingerprint.h"
#include "util/json.h"

namespace pipesort::worker {
namespace {

std::optional<pb::ExportMarker> read_export_marker(const std::filesystem::path& path) {
  if (const mode_t type = io::get_entry_type(path); type != 0 && type != S_IFREG) return pb::ExportMarker();
  try {
    const std::optional<std::string> text = io::read_small_file_if_present(path);
    if (!text) return std::nullopt;
    auto marker = parse_json<pb::ExportMarker>(*text, UnknownFields::kIgnore);
    if (marker.format_version() == 0) return pb::ExportMarker();
    for (auto* names : {marker.mutable_file_names(), marker.mutable_foreign_files()->mutable_names()}) {
      std::sort(names->begin(), names->end());
    }
    return marker;
  } catch (const InvalidInputError&) {
    return pb::ExportMarker();
  } catch (const IoError&) {
    // On NFS, the read of a file that another worker has removed fails with ESTALE.
    if (io::is_present(path)) throw;
    return std::nullopt;
  }
}

}  // namespace

// The markers of release 0.2.0 have no attempt.
std::uint64_t get_export_id(const pb::ExportMarker& marker) {
  return marker.attempt() > 0 ? marker.attempt() : compute_fingerprint(marker.job_id() + marker.checksum()) | 1;
}

std::uint64_t get_export_part_id(const pb::ExportMarker& marker) {
  return marker.file_names().empty() ? 0 : compute_fingerprint(marker.file_names(0), get_export_id(marker));
}

bool CurrentMarker::owns_file(const std::string& file_name) const {
  if (is_foreign() || !storage::is_export_file_name(file_name)) return false;
  if (is_complete() || !content.file_names().empty()) {
    return std::ranges::binary_search(content.file_names(), file_name);
  }
  // The releases that have written such a marker had only plain records.
  return (file_name.ends_with(".dat") || content.has_encoding()) &&
         !std::ranges::binary_search(content.foreign_files().names(), file_name);
}

std::optional<CurrentMarker> find_current_marker(const std::filesystem::path& directory) {
  // A worker that shares the directory may be renaming the first to the second.
  for (const char* name : {kCompleteMarkerName, kIncompleteMarkerName}) {
    if (std::optional<pb::ExportMarker> marker = read_export_marker(directory / name)) {
      return CurrentMarker{name, *std::move(marker)};
    }
  }
  return std::nullopt;
}

}  // namespace pipesort::worker
