#include "worker/tasks/export_directory.h"

#include <algorithm>
#include <regex>

#include "io/file.h"
#include "io/paths.h"
#include "storage/files/export_file_name.h"
#include "storage/files/export_generation_path.h"
#include "util/fingerprint.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;

// Up to release 0.5.0, an interrupted replacement had the earlier export in such a directory.
constexpr std::string_view kPlainBackupPrefix = ".replaced-";

std::optional<io::FileStatus> find_file_status(const fs::path& path) {
  struct stat status {};
  if (io::get_file_system().stat(path, status) != 0) return std::nullopt;
  return io::convert_status(status);
}

std::uint64_t compute_mtime_fingerprint(const fs::path& directory, const pb::ExportMarker& marker,
                                        std::int64_t resolution_ns) {
  std::uint64_t fingerprint = 0;
  for (const std::string& name : marker.file_names()) {
    const std::int64_t mtime_ns = find_file_status(directory / name).value_or(io::FileStatus()).mtime_ns;
    fingerprint = compute_fingerprint(fmt::format("{} {}", name, mtime_ns - mtime_ns % resolution_ns), fingerprint);
  }
  return fingerprint;
}

bool has_original_mtimes(const fs::path& directory, const pb::ExportMarker& marker) {
  const pb::ExportMarker::Identity& original = marker.identity();
  if (original.mtime_fingerprint() == 0) return true;
  const std::uint64_t fingerprint = compute_mtime_fingerprint(directory, marker, 1);
  return fingerprint == original.mtime_fingerprint() || fingerprint == original.truncated_mtime_fingerprint();
}

}  // namespace

void add_mtime_fingerprints(const fs::path& directory, pb::ExportMarker& marker) {
  marker.mutable_identity()->set_mtime_fingerprint(compute_mtime_fingerprint(directory, marker, 1));
  marker.mutable_identity()->set_truncated_mtime_fingerprint(
      compute_mtime_fingerprint(directory, marker, 1'000'000'000));
}

bool is_temporary_export_name(const std::string& name) {
  // The staging directories and backups of plain exports, and the files of io::write_file_atomically().
  static const std::regex kPattern(R"(\.(attempt-[0-9a-f]{16}-|replaced-)[0-9a-f]{16}|\.[0-9a-f]{16}\.tmp)");
  return name.starts_with('.') && (storage::is_export_file_name(name.substr(1)) || std::regex_match(name, kPattern));
}

ExportEntries list_export_entries(const fs::path& directory) {
  // The marker is read first, because a worker that shares the directory removes it last.
  ExportEntries entries{.marker = find_current_marker(directory)};
  const std::optional<CurrentMarker>& marker = entries.marker;
  const bool is_generation = storage::parse_container_name(directory.parent_path().filename().native()) &&
                             !directory.filename().native().starts_with(storage::kContainerPrefix);
  std::vector<std::string> names = io::list_names(directory);
  std::ranges::sort(names);
  for (std::string& name : names) {
    const mode_t type = io::get_entry_type(directory / name);
    if (type == 0 || name == kCompleteMarkerName || name == kIncompleteMarkerName) continue;
    const bool is_exported =
        marker && !marker->is_foreign() ? marker->owns_file(name) : is_generation && storage::is_export_file_name(name);
    if (type == S_IFREG && is_exported) {
      entries.exported_names.push_back(std::move(name));
    } else {
      (is_temporary_export_name(name) ? entries.temporary_names : entries.foreign_names).push_back(std::move(name));
    }
  }
  return entries;
}

void refuse_foreign_entries(const fs::path& directory, const fs::path& visible_path) {
  const ExportEntries entries = list_export_entries(directory);
  if (const std::optional<CurrentMarker>& marker = entries.marker; marker && marker->is_foreign()) {
    throw RefusedError("export directory {} already holds {} export of another program: it has {}",
                       visible_path.string(), marker->is_complete() ? "a completed" : "an unfinished", marker->name);
  }
  for (const std::string& name : entries.foreign_names) {
    // The link takes the place of a plain directory, which would move the exports and imported files below it.
    if (directory == visible_path && io::get_entry_type(directory / name) == S_IFDIR)
      throw RefusedError("export directory {} is not empty: it holds the directory {:?}", visible_path.string(), name);
    // Hadoop and Spark write into _temporary.
    if (name.starts_with('.') || (name.starts_with('_') && name != "_temporary")) continue;
    throw RefusedError("export directory {} is not empty: it holds {:?}", visible_path.string(), name);
  }
}

pb::FoundExport describe_export(const fs::path& directory, bool lists_files) {
  const ExportEntries entries = list_export_entries(directory);
  const bool is_complete = entries.marker && entries.marker->is_complete();
  const std::int64_t mtime_ns = find_file_status(entries.marker ? directory / entries.marker->name : directory)
                                    .value_or(io::FileStatus())
                                    .mtime_ns;
  pb::FoundExport found;
  pb::ExportMarker& marker = *found.mutable_marker();
  if (entries.marker) marker = entries.marker->content;
  found.set_export_id(get_export_id(marker));
  marker.mutable_file_names()->Assign(entries.exported_names.begin(), entries.exported_names.end());
  found.set_part_id(get_export_part_id(marker));
  marker.clear_file_names();
  marker.clear_identity();
  // Release 0.2.0 wrote no attempts, and an unfinished generation has no marker.
  if (marker.attempt() == 0) marker.set_attempt(std::max<std::int64_t>(1, mtime_ns / 1'000'000));
  const auto is_backup = [](const std::string& name) { return name.starts_with(kPlainBackupPrefix); };
  found.set_is_published(is_complete || std::ranges::any_of(entries.temporary_names, is_backup));
  if (!lists_files) return found;
  found.set_is_unmodified(is_complete && has_original_mtimes(directory, entries.marker->content));
  for (const std::string& name : entries.exported_names) {
    const std::optional<io::FileStatus> status = find_file_status(directory / name);
    if (!status) continue;
    pb::ImportedFile& file = *found.add_files();
    file.set_path(name);
    file.set_inode(status->inode);
    file.set_size(status->size);
    file.set_mtime_ns(status->mtime_ns);
    if (status->mtime_ns > mtime_ns) found.set_is_unmodified(false);
  }
  return found;
}

bool remove_exported_files(const fs::path& directory) {
  const ExportEntries entries = list_export_entries(directory);
  rename_if_present(directory / kCompleteMarkerName, directory / kIncompleteMarkerName);
  if (entries.marker) io::sync_directory(directory);
  for (const std::string& name : entries.exported_names) io::remove_file(directory / name);
  for (const std::string& name : entries.temporary_names) io::remove_tree(directory / name);
  // Files without a marker would look like complete input.
  if (entries.marker) io::sync_directory(directory);
  return !entries.foreign_names.empty();
}

void remove_export_marker(const fs::path& directory) { io::remove_file(directory / kIncompleteMarkerName); }

bool rename_if_present(const fs::path& old_path, const fs::path& new_path) {
  if (io::get_file_system().rename(old_path, new_path) == 0) return true;
  if (errno != ENOENT) io::throw_errno("rename", old_path);
  return false;
}

}  // namespace pipesort::worker
