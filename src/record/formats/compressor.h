#pragma once

#include <memory>

#include "proto/file_format.pb.h"
#include "record/schema/record_sink.h"

namespace pipesort::record {

// Returns a sink that takes any bytes, and writes them as one gzip member or one zstd frame with a checksum. ISA-L may
// give other bytes for the same input.
std::unique_ptr<RecordSink> create_compressor(pb::Compression compression, std::size_t thread_count,
                                              ByteSink write_bytes);

}  // namespace pipesort::record
