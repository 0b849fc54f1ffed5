#pragma once

#include <optional>
#include <string>
#include <vector>

#include "io/file.h"
#include "record/input_validation.h"

namespace pipesort::client {

// One file or stream to upload.
struct UploadInput {
  // The path is "-" for standard input. A stream has only path and layout.
  record::InputFile file;
  // At the time of the listing. Absent for a stream: a pipe, a device or standard input.
  std::optional<io::FileStatus> status;

  // Returns the bytes of records. Requires a status.
  std::uint64_t get_size() const { return file.get_record_count() * file.layout.record_size; }
};

struct UploadListing {
  std::vector<UploadInput> inputs;
  pb::SkippedPaths skipped;
};

// Expands directories, recursively and in natural order, skipping names that begin with '_' or '.'. Throws
// InvalidInputError for an unreadable path, a directory without files, unfinished input, a file that is reached twice,
// and a file that does not fit `layout`.
UploadListing list_upload_inputs(const std::vector<std::string>& paths, const record::InputLayout& layout);

}  // namespace pipesort::client
