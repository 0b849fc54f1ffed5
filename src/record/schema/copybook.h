#pragma once

#include <string>
#include <string_view>

#include "proto/schema.pb.h"
#include "record/schema/text_encoding.h"

namespace pipesort::record {

// Lays out the record of a COBOL copybook, as docs/schemas.md describes. `encoding` is that of the records. Throws
// InvalidInputError with `path` and the line.
pb::Schema parse_copybook(const std::string& path, std::string_view text, const TextEncoding& encoding);

}  // namespace pipesort::record
