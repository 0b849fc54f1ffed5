#pragma once

#include <sys/stat.h>

#include <map>
#include <optional>
#include <string>

#include "io/file.h"
#include "record/formats/record_source.h"

namespace pipesort::record {

// A user's file or stream of records.
struct InputSource {
  // The path is "-" for standard input. A stream has only path and layout, and an encoded file also its size.
  InputFile file;
  // At the time of the inspection. Absent for a stream: a pipe, a device or standard input.
  std::optional<io::FileStatus> status;
  FileEncoding encoding = {};
  std::shared_ptr<const DecodeOptions> decoding = {};

  // Error messages begin with it.
  std::string get_name() const { return file.path == "-" ? "input - (stdin)" : "input " + file.path; }
  // Otherwise its records can be read only in order, and are counted on the way.
  bool has_known_size() const { return status && encoding.is_plain(); }
  // Returns the bytes of records. Requires has_known_size().
  std::uint64_t get_size() const { return file.get_record_count() * file.layout.record_size; }
};

// `status` is that of `path`, which is not a directory. Throws InvalidInputError if the input does not fit `layout`, or
// its name has the extension of a format that cannot be read.
InputSource inspect_input_source(const std::string& path, const struct stat& status, const InputLayout& layout,
                                 const std::shared_ptr<const DecodeOptions>& decoding);

// The files and directories that the paths of one input have led to.
class VisitedPaths {
 public:
  // Throws InvalidInputError if `path` cannot be read, or an earlier path has led to the same file or directory.
  struct stat visit_path(const std::string& path);

 private:
  std::map<std::pair<dev_t, ino_t>, std::string> paths_by_inode_;
};

}  // namespace pipesort::record
