#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "util/buffer.h"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

// A frame is consecutive records that are compressed together. docs/storage-format.md describes its stored form, and
// journal/compressed-datasets.md has the measurements.
namespace pipesort::record {

// Returns the power of two of records that is nearest to 64 KiB.
std::uint32_t choose_frame_record_count(std::size_t record_size);

// The first byte of a compressed frame.
enum class FrameEncoding : std::uint8_t {
  // The records as they are. It finds values that repeat, at any offset.
  kRows = 1,
  // The records transposed, with columns of similar alphabets together. It suits numbers and codes at fixed offsets.
  kColumns = 2,
  // The records transposed, and each column packed without zstd. It is several times as fast as the others.
  kPackedColumns = 3,
};

// FrameCodec::choose_encoding() tries all encodings, so its result serves for this many frames.
inline constexpr std::size_t kFramesPerEncodingChoice = 64;

// Encodes and decodes frames, in memory that is proportional to their records. Not thread-safe.
class FrameCodec {
 public:
  static FrameCodec& get_thread_instance();

  FrameCodec();

  // Returns the stored form, which is shorter than `records` and valid until the next encoding, or else is `records`
  // itself. It depends only on the arguments and the version of zstd.
  Bytes encode_frame(Bytes records, std::size_t record_size, FrameEncoding encoding);

  // Returns the encoding that gives the shortest form, or kPackedColumns if its form is nearly as short.
  FrameEncoding choose_encoding(Bytes records, std::size_t record_size);

  // Returns the `record_count` records of a frame, which are valid until the next decoding, and as long as `stored`.
  // Throws CorruptionError.
  Bytes decode_frame(Bytes stored, std::size_t record_size, std::size_t record_count);
  // The same into `records`, which must not overlap `stored`.
  void decode_into(Bytes stored, std::size_t record_size, MutableBytes records);

 private:
  // These append to encoded_, and return false if it has no space.
  bool append_packed_columns(Bytes records, std::size_t record_size);
  bool append_columns(Bytes records, std::size_t record_size);
  bool append_compressed(Bytes bytes);
  void decode_packed_columns(Bytes packed, std::size_t record_size, MutableBytes records);
  void decompress(Bytes compressed, MutableBytes output);

  const std::shared_ptr<ZSTD_CCtx_s> compressor_;
  const std::shared_ptr<ZSTD_DCtx_s> decompressor_;
  std::vector<std::byte> encoded_;
  std::size_t encoded_size_ = 0;
  std::vector<std::byte> decoded_;
  // The transposed records in the order of their columns, and by class.
  std::vector<std::byte> columns_;
  std::vector<std::byte> grouped_columns_;
};

}  // namespace pipesort::record
