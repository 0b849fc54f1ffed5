#pragma once

#include <algorithm>
#include <stop_token>

#include "util/buffer.h"

namespace pipesort::record {

// Bytes that are read once and in order: a file, a stream, a range of an object, or the output of a decoder. One call
// runs at a time, and none follows an exception.
class ByteSource {
 public:
  virtual ~ByteSource() = default;

  // Fills `destination` and returns its size. The result is smaller only at the end, and zero from then on. A decoder
  // reports the end only if its input was complete and valid. Throws CancelledError, InvalidRecordError for invalid
  // content, and any other Error if the bytes cannot be read.
  virtual std::size_t read(MutableBytes destination, const std::stop_token& stop) = 0;
};

// Reads from memory, which must outlive the source.
class MemorySource final : public ByteSource {
 public:
  explicit MemorySource(Bytes bytes) : bytes_(bytes) {}

  std::size_t read(MutableBytes destination, const std::stop_token& /*stop*/) override {
    const std::size_t size = std::min(destination.size(), bytes_.size());
    std::copy_n(bytes_.begin(), size, destination.begin());
    bytes_ = bytes_.subspan(size);
    return size;
  }

 private:
  Bytes bytes_;
};

}  // namespace pipesort::record
