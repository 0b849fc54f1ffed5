#include "worker/tasks/export_directory.h"

#include <fcntl.h>
#include <fnmatch.h>

#include <algorithm>

#include "util/error.h"
#include "util/file_descriptor.h"
#include "util/json.h"
#include "util/random_id.h"
#include "util/small_file.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;

constexpr const char* kIncompleteMarkerName = "_INCOMPLETE";
constexpr const char* kCompleteMarkerName = "_SUCCESS";
constexpr const char* kFilePattern = "part-[0-9]*-[0-9]*.dat";
constexpr const char* kTemporaryFilePattern = ".part-*.tmp";

bool has_pattern(const std::string& name, const char* pattern) { return ::fnmatch(pattern, name.c_str(), 0) == 0; }

std::vector<std::string> list_names(const fs::path& directory) {
  std::vector<std::string> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) names.push_back(entry.path().filename());
  std::ranges::sort(names);
  return names;
}

void create_directories_durably(const fs::path& directory) {
  PathList missing;
  for (fs::path path = directory; !fs::exists(path); path = path.parent_path()) missing.push_back(path);
  fs::create_directories(directory);
  for (const fs::path& path : missing) sync_directory(path.parent_path());
}

bool is_marker_of_job(const fs::path& path, const std::string& job_id) {
  const Json marker = Json::parse(read_small_file(path), nullptr, /*allow_exceptions=*/false);
  return marker.is_object() && marker.value("job_id", Json()) == job_id;
}

}  // namespace

PathList resolve_export_directories(const fs::path& directory, const PathList& roots) {
  PathList directories;
  for (const fs::path& root : roots) {
    // An absolute `directory` replaces the root.
    const fs::path path = fs::weakly_canonical(root / directory);
    if (!is_below_roots(path, roots)) {
      throw InvalidInputError("directory={} is not below an export root of the worker, such as {}", directory.string(),
                              root.string());
    }
    if (std::ranges::find(directories, path) == directories.end()) directories.push_back(path);
  }
  return directories;
}

std::string make_export_file_name(std::uint32_t partition_index, std::uint64_t first_record) {
  return fmt::format("part-{:07}-{:015}.dat", partition_index, first_record);
}

std::string make_temporary_file_name(const std::string& file_name) {
  return fmt::format(".{}.{}.tmp", file_name, format_id(generate_random_id()));
}

void prepare_export_directory(const fs::path& directory, const std::string& job_id) {
  if (fs::exists(directory) && !fs::is_directory(directory)) {
    throw RefusedError("export directory {} exists, and is not a directory", directory.string());
  }
  create_directories_durably(directory);
  const std::vector<std::string> names = list_names(directory);
  const bool is_complete = fs::exists(directory / kCompleteMarkerName);
  if (is_complete && !is_marker_of_job(directory / kCompleteMarkerName, job_id)) {
    throw RefusedError("export directory {} already holds a completed export", directory.string());
  }
  const bool is_export = is_complete || fs::exists(directory / kIncompleteMarkerName);
  for (const std::string& name : names) {
    if (name.starts_with('_') || name.starts_with('.') || (is_export && has_pattern(name, kFilePattern))) continue;
    throw RefusedError("export directory {} is not empty: it holds {:?}", directory.string(), name);
  }

  const fs::path marker_path = directory / kIncompleteMarkerName;
  if (!FileDescriptor(::open(marker_path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, kPublicFileMode))) {
    throw IoError("cannot create {}: {}", marker_path.string(), describe_errno());
  }
  fs::remove(directory / kCompleteMarkerName);
  sync_directory(directory);
  for (const std::string& name : names) {
    if (has_pattern(name, kFilePattern) || has_pattern(name, kTemporaryFilePattern)) fs::remove(directory / name);
  }
}

void complete_export_directories(const PathList& directories, const pb::ExportMarker& marker,
                                 std::size_t min_file_count) {
  std::vector<pb::ExportMarker> markers(directories.size(), marker);
  std::size_t file_count = 0;
  for (std::size_t index = 0; index < directories.size(); ++index) {
    for (const std::string& name : list_names(directories[index])) {
      if (has_pattern(name, kFilePattern)) markers[index].add_file_names(name);
    }
    file_count += markers[index].file_names_size();
  }
  if (file_count < min_file_count) {
    throw IoError("only file_count={} of written_file_count={} exported files remain", file_count, min_file_count);
  }
  for (std::size_t index = 0; index < directories.size(); ++index) {
    write_file_atomically(directories[index] / kCompleteMarkerName, format_json(markers[index]) + "\n");
    fs::remove(directories[index] / kIncompleteMarkerName);
    sync_directory(directories[index]);
  }
}

}  // namespace pipesort::worker
