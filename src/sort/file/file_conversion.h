#pragma once

#include "record/formats/file_sink.h"
#include "record/formats/record_source.h"

namespace pipesort::sort {

// How the sort of files decodes its inputs and encodes its output.
struct FileConversion {
  record::DecodeOptions decoding;
  // Empty if the output is plain records.
  record::SinkFactory create_sink;
  // What both take of the sort's memory.
  std::size_t memory_bytes = 0;
};

}  // namespace pipesort::sort
