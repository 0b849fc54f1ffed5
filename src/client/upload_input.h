#pragma once

#include <string>
#include <vector>

#include "record/formats/input_source.h"

namespace pipesort::client {

struct UploadListing {
  std::vector<record::InputSource> inputs;
  pb::SkippedPaths skipped;
};

// Expands directories, recursively and in natural order, skipping names that begin with '_' or '.'. Throws
// InvalidInputError for an unreadable path, a directory without files, unfinished input, a file that is reached twice,
// and a file that does not fit `layout`.
UploadListing list_upload_inputs(const std::vector<std::string>& paths, const record::InputLayout& layout,
                                 const record::DecodeOptions& decoding = {});

}  // namespace pipesort::client
