#pragma once

#include <string>

#include "record/formats/byte_source.h"
#include "record/formats/compressor.h"

namespace pipesort::record {

inline std::string read_all(ByteSource& source, std::size_t read_size = 70'001) {
  std::string bytes;
  std::string block(read_size, '\0');
  while (const std::size_t size = source.read(std::as_writable_bytes(std::span(block)), {}))
    bytes.append(block, 0, size);
  return bytes;
}

inline std::string compress_text(pb::Compression compression, std::string_view text, std::size_t thread_count = 1) {
  std::string bytes;
  const auto sink = create_compressor(compression, thread_count, [&](Bytes part) {
    bytes.append(reinterpret_cast<const char*>(part.data()), part.size());
  });
  sink->write(std::as_bytes(std::span(text)));
  sink->finish();
  return bytes;
}

}  // namespace pipesort::record
