#include "record/compressed_streams.h"

#include <zlib.h>

#include <algorithm>
#include <array>
#include <new>
#include <optional>

#include "util/numeric.h"

namespace pipesort::record {
namespace {

// A stream that does not end within the head must be valid for at least this many bytes.
constexpr std::size_t kMinValidPrefixSize = 8 * kKiB;

// Reads integers from the front of a string. Bytes beyond its end are zeros.
class ByteCursor {
 public:
  explicit ByteCursor(std::string_view bytes) : bytes_(bytes) {}

  bool is_at_end() const { return offset_ >= bytes_.size(); }
  bool has_overrun() const { return offset_ > bytes_.size(); }
  void skip_bytes(std::size_t size) { offset_ += size; }
  std::size_t read_byte() { return offset_++ < bytes_.size() ? static_cast<unsigned char>(bytes_[offset_ - 1]) : 0; }

  std::size_t read_little_endian(std::size_t size) {
    std::size_t value = 0;
    for (std::size_t index = 0; index < size; ++index) value |= read_byte() << (8 * index);
    return value;
  }

  std::size_t read_big_endian(std::size_t size) {
    std::size_t value = 0;
    for (std::size_t index = 0; index < size; ++index) value = value << 8 | read_byte();
    return value;
  }

 private:
  const std::string_view bytes_;
  std::size_t offset_ = 0;
};

struct InflateResult {
  // The stream has ended, and its checksum is correct.
  bool is_finished = false;
  std::size_t output_size = 0;
};

// Returns nothing if `head` is not the start of a gzip or zlib stream. ISA-L is faster, but accepts incomplete Huffman
// codes, with which some text is a valid stream.
std::optional<InflateResult> inflate_head(std::string_view head) {
  constexpr int kDetectWrapper = 32;
  z_stream stream{};
  if (inflateInit2(&stream, MAX_WBITS + kDetectWrapper) != Z_OK) throw std::bad_alloc();
  std::array<Bytef, 4 * kKiB> output{};
  stream.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(head.data()));
  stream.avail_in = head.size();
  int status = Z_OK;
  while (status == Z_OK) {
    stream.next_out = output.data();
    stream.avail_out = output.size();
    status = inflate(&stream, Z_NO_FLUSH);
  }
  const InflateResult result{status == Z_STREAM_END, stream.total_out};
  inflateEnd(&stream);
  // Z_BUF_ERROR means that all of `head` is consumed.
  return result.is_finished || status == Z_BUF_ERROR ? std::optional(result) : std::nullopt;
}

// Literal bytes, followed by a copy of earlier output.
struct LzSequence {
  std::size_t literal_size = 0;
  std::size_t copy_size = 0;
  std::size_t copy_distance = 0;
};

LzSequence read_snappy_sequence(ByteCursor& cursor) {
  const std::size_t tag = cursor.read_byte();
  const std::size_t type = tag & 3;
  const std::size_t value = tag >> 2;
  if (type == 1) return {.copy_size = (value & 7) + 4, .copy_distance = (tag >> 5) << 8 | cursor.read_byte()};
  if (type != 0) return {.copy_size = value + 1, .copy_distance = cursor.read_little_endian(type == 2 ? 2 : 4)};
  constexpr std::size_t kMaxInlineValue = 59;
  const std::size_t size = 1 + (value <= kMaxInlineValue ? value : cursor.read_little_endian(value - kMaxInlineValue));
  cursor.skip_bytes(size);
  return {.literal_size = size};
}

LzSequence read_lz4_sequence(ByteCursor& cursor) {
  const auto extend_size = [&](std::size_t size) {
    for (std::size_t byte = size == 15 ? 255 : 0; byte == 255; size += byte) byte = cursor.read_byte();
    return size;
  };
  const std::size_t token = cursor.read_byte();
  LzSequence sequence{.literal_size = extend_size(token >> 4)};
  cursor.skip_bytes(sequence.literal_size);
  if (cursor.is_at_end()) return sequence;
  sequence.copy_distance = cursor.read_little_endian(2);
  sequence.copy_size = extend_size(token & 15) + 4;
  return sequence;
}

struct HadoopBlock {
  std::size_t raw_size = 0;
  // The part of the compressed bytes that lies within the head.
  std::string_view bytes;
  bool is_whole = false;
};

std::optional<HadoopBlock> find_hadoop_block(std::string_view head) {
  // Hadoop's default is 256 KiB. A few small integers can be a valid block of a few bytes.
  constexpr std::size_t kMinRawSize = 32;
  constexpr std::size_t kMaxRawSize = 16 * kMiB;
  ByteCursor cursor(head);
  const std::size_t raw_size = cursor.read_big_endian(4);
  const std::size_t compressed_size = cursor.read_big_endian(4);
  const std::size_t max_compressed_size = raw_size + raw_size / 6 + 32;
  if (cursor.is_at_end() || raw_size < kMinRawSize || raw_size > kMaxRawSize || compressed_size > max_compressed_size) {
    return std::nullopt;
  }
  const std::string_view bytes = head.substr(8, compressed_size);
  if (bytes.size() < std::min(compressed_size, kMinValidPrefixSize)) return std::nullopt;
  return HadoopBlock{raw_size, bytes, bytes.size() == compressed_size};
}

// Returns whether the sequences at `cursor` copy only earlier output, and produce the raw size of `block`.
bool has_valid_sequences(const HadoopBlock& block, ByteCursor cursor, LzSequence (*read_sequence)(ByteCursor&)) {
  std::size_t output_size = 0;
  while (!cursor.is_at_end()) {
    const LzSequence sequence = read_sequence(cursor);
    output_size += sequence.literal_size;
    if (cursor.has_overrun()) break;
    if (sequence.copy_size > 0 && (sequence.copy_distance == 0 || sequence.copy_distance > output_size)) return false;
    output_size += sequence.copy_size;
  }
  return block.is_whole ? !cursor.has_overrun() && output_size == block.raw_size : output_size <= block.raw_size;
}

}  // namespace

bool is_gzip_stream(std::string_view head) {
  if (!head.starts_with("\x1F\x8B\x08")) return false;
  constexpr std::size_t kMinOutputSize = 256;
  const std::optional<InflateResult> result = inflate_head(head);
  return result && (result->is_finished || result->output_size >= kMinOutputSize);
}

bool is_zlib_stream(std::string_view head) {
  ByteCursor cursor(head);
  const std::size_t header = cursor.read_big_endian(2);
  // Deflate, a window of at most 32 KiB and no preset dictionary. With the check value, that fixes only 11 bits.
  if ((header & 0x8F20) != 0x0800 || header % 31 != 0) return false;
  const std::optional<InflateResult> result = inflate_head(head);
  if (!result) return false;
  if (result->is_finished) return true;
  // Much text is a valid block with the fixed Huffman code, such as "HK2" and digits. Compressors use that code only
  // for short blocks. They pad the header of a stored block with zeros.
  const std::size_t block_header = cursor.read_byte() >> 1;
  const bool is_stored = block_header == 0;
  const bool has_dynamic_code = (block_header & 3) == 2;
  return (is_stored || has_dynamic_code) && head.size() >= kMinValidPrefixSize &&
         result->output_size >= kMinValidPrefixSize / 2;
}

bool is_lzw_stream(std::string_view head) {
  // The first codes have 9 bits, and each names a byte or an entry that an earlier code has added.
  constexpr std::size_t kCodeCount = 32;
  constexpr std::size_t kHeaderSize = 3;
  if (!head.starts_with("\x1F\x9D") || head.size() < kHeaderSize + kCodeCount * 9 / 8) return false;
  const auto flags = static_cast<unsigned char>(head[2]);
  if (flags < 0x89 || flags > 0x90) return false;
  for (std::size_t index = 0; index < kCodeCount; ++index) {
    const std::size_t word = ByteCursor(head.substr(kHeaderSize + index * 9 / 8)).read_little_endian(2);
    if ((word >> (index % 8) & 0x1FF) > 256 + index) return false;
  }
  return true;
}

bool is_hadoop_snappy_stream(std::string_view head) {
  const std::optional<HadoopBlock> block = find_hadoop_block(head);
  if (!block) return false;
  ByteCursor cursor(block->bytes);
  // Snappy repeats the raw size as a varint.
  for (std::size_t rest = block->raw_size; rest > 0; rest >>= 7) {
    if (cursor.read_byte() != ((rest & 0x7F) | (rest > 0x7F ? 0x80 : 0))) return false;
  }
  return has_valid_sequences(*block, cursor, read_snappy_sequence);
}

bool is_hadoop_lz4_stream(std::string_view head) {
  const std::optional<HadoopBlock> block = find_hadoop_block(head);
  return block && has_valid_sequences(*block, ByteCursor(block->bytes), read_lz4_sequence);
}

}  // namespace pipesort::record
