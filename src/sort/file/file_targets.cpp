#include "sort/file/file_targets.h"

#include <fmt/ranges.h>

#include <cstdlib>
#include <map>

#include "io/output_path.h"
#include "io/paths.h"

namespace pipesort::sort {
namespace {

namespace fs = std::filesystem;

void validate_directory(const fs::path& directory, std::string_view role) {
  if (io::probe_file_type(directory) != S_IFDIR) {
    throw InvalidInputError("{} {} is not a directory", role, directory.string());
  }
  io::File::require_anonymous_files(directory);
  if (!io::get_file_system().open(directory, O_RDONLY | O_DIRECTORY, /*mode=*/0)) {
    throw InvalidInputError("cannot open {} {} for reading: {}", role, directory.string(), describe_errno());
  }
}

}  // namespace

FileTargets resolve_file_targets(const std::vector<std::string>& input_paths, const fs::path& output_path,
                                 std::vector<fs::path> temp_directories) {
  for (const std::string& input_path : input_paths) {
    const fs::path input = input_path == "-" ? "/proc/self/fd/0" : input_path;
    // A terminal or a socket can be both.
    if (io::probe_file_type(input) != S_IFREG && io::probe_file_type(input) != S_IFIFO) continue;
    if (output_path == "-" ? io::is_same_file(input, STDOUT_FILENO) : io::is_same_file(input, output_path)) {
      throw InvalidInputError("output {} is the input file {}", output_path.string(), input_path);
    }
  }
  io::OutputTarget output = io::resolve_output(output_path);
  FileTargets targets{std::move(output.path), std::move(output.stream), std::move(temp_directories)};
  fs::path default_temp_directory;
  if (targets.output_stream) {
    default_temp_directory = io::find_temp_directory();
  } else {
    default_temp_directory = targets.output_path.parent_path();
    validate_directory(default_temp_directory, "output directory");
  }
  if (targets.temp_directories.empty()) {
    if (default_temp_directory.empty()) throw InvalidInputError("$TMPDIR is not a directory; pass --temp-directory");
    targets.temp_directories = {default_temp_directory};
  }
  for (const fs::path& directory : targets.temp_directories) validate_directory(directory, "temp directory");
  return targets;
}

void validate_free_space(const io::Disk& output_disk, std::uint64_t output_bytes, const io::DiskSet& run_disks,
                         std::uint64_t run_bytes) {
  if (const std::uint64_t available_bytes = output_disk.get_available_bytes(); output_bytes > available_bytes) {
    throw RefusedError("output directory {}: required_bytes={} exceeds available_bytes={}",
                       output_disk.get_directory().string(), output_bytes, available_bytes);
  }
  std::map<std::uint64_t, std::uint64_t> bytes_by_file_system;
  std::vector<std::string> directories;
  for (std::size_t index = 0; index < run_disks.get_disk_count(); ++index) {
    const io::Disk& disk = run_disks.get_disk(index);
    bytes_by_file_system[disk.get_status().file_system_id()] = disk.get_available_bytes();
    directories.push_back(disk.get_directory());
  }
  std::uint64_t available_bytes = 0;
  for (const auto& [file_system_id, bytes] : bytes_by_file_system) {
    // The output is allocated in full before the first run is written.
    const bool holds_output = file_system_id == output_disk.get_status().file_system_id();
    available_bytes += bytes - (holds_output ? std::min(bytes, output_bytes) : 0);
  }
  if (run_bytes <= available_bytes) return;
  throw RefusedError(
      "temp directory {}: required_bytes={} for runs exceeds available_bytes={} beside the output; add a "
      "--temp-directory, or raise --memory",
      fmt::join(directories, ", "), run_bytes, available_bytes);
}

}  // namespace pipesort::sort
