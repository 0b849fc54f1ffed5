#pragma once

#include <optional>
#include <string>
#include <vector>

#include "record/formats/input_source.h"
#include "storage/input_selection.h"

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

// Returns nothing if any input is a stream or needs decoding.
std::optional<std::uint64_t> get_total_size(const std::vector<record::InputSource>& inputs);

// `record_counts` has an element for each input. Throws unless they meet `expectation`.
void validate_counts(const UploadListing& listing, const std::vector<std::uint64_t>& record_counts,
                     const storage::InputExpectation& expectation);

}  // namespace pipesort::client
