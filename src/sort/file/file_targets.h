#pragma once

#include <filesystem>
#include <vector>

#include "io/disk/disk_set.h"
#include "util/file_descriptor.h"

// Where the sort of a file writes its output and its runs.
namespace pipesort::sort {

struct FileTargets {
  // Of a regular file, with symbolic links resolved. Otherwise as given.
  std::filesystem::path output_path;
  // Open if the output is standard output, a pipe or a device.
  FileDescriptor output_stream;
  // Not empty.
  std::vector<std::filesystem::path> temp_directories;
};

// Runs lie by default beside an output file, and for a stream in $TMPDIR. Throws InvalidInputError if the output is an
// input, or a directory is missing.
FileTargets resolve_file_targets(const std::vector<std::string>& input_paths, const std::filesystem::path& output_path,
                                 std::vector<std::filesystem::path> temp_directories);

// Throws RefusedError unless `output_disk` has space for `output_bytes`, and then `run_disks` for `run_bytes`.
void validate_free_space(const io::Disk& output_disk, std::uint64_t output_bytes, const io::DiskSet& run_disks,
                         std::uint64_t run_bytes);

}  // namespace pipesort::sort
