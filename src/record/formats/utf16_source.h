#pragma once

#include <memory>
#include <string>

#include "record/formats/byte_source.h"

namespace pipesort::record {

// Converts `input`, which is UTF-16 with a byte order mark and must outlive the result, to UTF-8 without one. Its
// read() throws InvalidRecordError, which begins with `name`.
std::unique_ptr<ByteSource> create_utf16_source(std::string name, ByteSource& input);

}  // namespace pipesort::record
