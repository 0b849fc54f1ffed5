#include "sort/file/file_targets.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <cstdlib>
#include <map>

namespace pipesort::sort {
namespace {

namespace fs = std::filesystem;

bool is_open_as(const fs::path& path, int descriptor) {
  struct stat path_status {};
  struct stat descriptor_status {};
  return ::stat(path.c_str(), &path_status) == 0 && ::fstat(descriptor, &descriptor_status) == 0 &&
         path_status.st_dev == descriptor_status.st_dev && path_status.st_ino == descriptor_status.st_ino;
}

// Unlike canonical(), this also follows a link whose target does not exist yet.
fs::path follow_links(const fs::path& link) {
  constexpr int kMaxLinkCount = 40;
  fs::path path = fs::absolute(link);
  std::error_code error;
  for (int count = 0; fs::is_symlink(path, error); ++count) {
    if (count == kMaxLinkCount) throw InvalidInputError("output {} is a cycle of symbolic links", link.string());
    path = path.parent_path() / fs::read_symlink(path);
  }
  return path;
}

void validate_directory(const fs::path& directory, std::string_view role) {
  std::error_code error;
  if (!fs::is_directory(directory, error)) {
    throw InvalidInputError("{} {} is not a directory", role, directory.string());
  }
  io::File::require_anonymous_files(directory);
}

}  // namespace

bool is_standard_output(const fs::path& path) { return path == "-" || is_open_as(path, STDOUT_FILENO); }

FileTargets resolve_file_targets(const fs::path& input_path, const fs::path& output_path,
                                 std::vector<fs::path> temp_directories) {
  std::error_code error;
  if (output_path == "-" ? is_open_as(input_path, STDOUT_FILENO) : fs::equivalent(input_path, output_path, error)) {
    throw InvalidInputError("output {} is the input file", output_path.string());
  }
  FileTargets targets{.output_path = output_path, .temp_directories = std::move(temp_directories)};
  fs::path default_temp_directory;
  if (is_standard_output(output_path) || fs::is_other(output_path, error)) {
    targets.output_stream = FileDescriptor(
        is_standard_output(output_path) ? ::dup(STDOUT_FILENO) : ::open(output_path.c_str(), O_WRONLY | O_CLOEXEC));
    if (!targets.output_stream) {
      throw InvalidInputError("cannot write output {}: {}", output_path.string(), describe_errno());
    }
    default_temp_directory = fs::temp_directory_path(error);
  } else {
    targets.output_path = follow_links(output_path);
    if (!targets.output_path.has_filename() || fs::is_directory(targets.output_path, error)) {
      throw InvalidInputError("output {} is a directory", output_path.string());
    }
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
