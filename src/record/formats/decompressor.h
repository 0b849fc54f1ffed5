#pragma once

#include <functional>
#include <memory>
#include <string>

#include "proto/file_format.pb.h"
#include "record/formats/byte_source.h"
#include "util/numeric.h"

namespace pipesort::record {

// The heap memory of a decompressor, without the window of a zstd frame.
inline constexpr std::size_t kDecompressorBytes = kMiB;

// Called before a zstd frame is decoded that needs a window of `window_bytes`, of at most 2 GiB. It may wait, and may
// throw to refuse the frame. The result is held until the decompressor is destroyed or needs a larger window.
using WindowReserver = std::function<std::shared_ptr<void>(std::size_t window_bytes, const std::stop_token& stop)>;

class Decompressor : public ByteSource {
 public:
  // Returns the compressed bytes that have been decoded.
  virtual std::uint64_t get_consumed_bytes() const = 0;
};

// Returns the window that the first zstd frame of a file needs, or zero if `head` does not begin with one.
std::size_t find_first_window_size(std::string_view head);

// Decodes all gzip members or zstd frames of `input`, which must outlive the result. Its read() throws
// InvalidRecordError, which begins with `name`, if the input is truncated, corrupt or followed by other data.
// `reserve_window` may be empty.
std::unique_ptr<Decompressor> create_decompressor(pb::Compression compression, std::string name, ByteSource& input,
                                                  WindowReserver reserve_window = {});

}  // namespace pipesort::record
