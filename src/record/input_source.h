#pragma once

#include <sys/stat.h>

#include <map>
#include <optional>
#include <string>

#include "io/file.h"
#include "record/input_validation.h"

namespace pipesort::record {

// A user's file or stream of records.
struct InputSource {
  // The path is "-" for standard input. A stream has only path and layout.
  InputFile file;
  // At the time of the inspection. Absent for a stream: a pipe, a device or standard input.
  std::optional<io::FileStatus> status;

  // Returns the bytes of records. Requires a status.
  std::uint64_t get_size() const { return file.get_record_count() * file.layout.record_size; }
};

// `status` is that of `path`, which is not a directory. Throws InvalidInputError if the input does not fit `layout`.
InputSource inspect_input_source(const std::string& path, const struct stat& status, const InputLayout& layout);

// The files and directories that the paths of one input have led to.
class VisitedPaths {
 public:
  // Throws InvalidInputError if `path` cannot be read, or an earlier path has led to the same file or directory.
  struct stat visit_path(const std::string& path);

 private:
  std::map<std::pair<dev_t, ino_t>, std::string> paths_by_inode_;
};

}  // namespace pipesort::record
