#include "record/frames/frame_codec.h"

#include <zstd.h>
#include <zstd_errors.h>

#include <algorithm>
#include <array>
#include <bit>
#include <bitset>
#include <cstring>

#include "record/frames/column_packing.h"
#include "record/frames/transpose.h"
#include "util/copy_bytes.h"
#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::record {
namespace {

// Level 3 takes twice as long, and saves 1%.
constexpr int kCompressionLevel = 1;
// A frame that would save less than this part of its size stays plain.
constexpr std::size_t kMinSavingDivisor = 16;
// An encoding with zstd has to be shorter than packed columns by this part of their size.
constexpr std::size_t kMinZstdSavingDivisor = 12;
// Columns need at least this many records, which also are the sample that classifies them.
constexpr std::size_t kColumnSampleSize = 64;

// Part of the stored format.
constexpr unsigned kClassBitCount = 2;
constexpr unsigned kClassCount = 1U << kClassBitCount;
constexpr std::size_t kClassesPerByte = 8 / kClassBitCount;

// Each class gets a Huffman table of its own. They are flags and padding, digits, text, and random bytes.
unsigned classify_column(Bytes column) {
  constexpr std::array<std::size_t, kClassCount - 1> kMaxValueCounts = {6, 16, 42};
  std::bitset<256> values;
  const std::size_t stride = column.size() / kColumnSampleSize;
  for (std::size_t index = 0; index < kColumnSampleSize; ++index)
    values[std::to_integer<std::size_t>(column[index * stride])] = true;
  return std::ranges::lower_bound(kMaxValueCounts, values.count()) - kMaxValueCounts.begin();
}

unsigned get_column_class(Bytes classes, std::size_t column_index) {
  return std::to_integer<unsigned>(classes[column_index / kClassesPerByte]) >>
             (column_index % kClassesPerByte * kClassBitCount) &
         (kClassCount - 1);
}

// Does not shrink `memory`, because growing it again would clear it.
MutableBytes reserve_bytes(std::vector<std::byte>& memory, std::size_t size) {
  memory.resize(std::max(memory.size(), size));
  return MutableBytes(memory).first(size);
}

}  // namespace

std::uint32_t choose_frame_record_count(std::size_t record_size) {
  // 64 KiB times the square root of 2.
  constexpr std::size_t kMaxBytes = 92'681;
  return std::bit_floor(std::max<std::size_t>(1, kMaxBytes / record_size));
}

FrameCodec& FrameCodec::get_thread_instance() {
  thread_local FrameCodec codec;
  return codec;
}

FrameCodec::FrameCodec()
    : compressor_(ZSTD_createCCtx(), ZSTD_freeCCtx), decompressor_(ZSTD_createDCtx(), ZSTD_freeDCtx) {
  if (!compressor_ || !decompressor_) throw std::bad_alloc();
}

Bytes FrameCodec::encode_frame(Bytes records, std::size_t record_size, FrameEncoding encoding) {
  if (records.size() < kColumnSampleSize) return records;
  if (records.size() / record_size < kColumnSampleSize) encoding = FrameEncoding::kRows;
  encoded_.resize(records.size() - records.size() / kMinSavingDivisor);
  encoded_[0] = static_cast<std::byte>(encoding);
  encoded_size_ = 1;
  const bool is_shorter = encoding == FrameEncoding::kPackedColumns ? append_packed_columns(records, record_size)
                          : encoding == FrameEncoding::kColumns     ? append_columns(records, record_size)
                                                                    : append_compressed(records);
  return is_shorter ? Bytes(encoded_).first(encoded_size_) : records;
}

FrameEncoding FrameCodec::choose_encoding(Bytes records, std::size_t record_size) {
  if (records.size() / record_size < kColumnSampleSize) return FrameEncoding::kRows;
  const std::size_t row_size = encode_frame(records, record_size, FrameEncoding::kRows).size();
  const std::size_t column_size = encode_frame(records, record_size, FrameEncoding::kColumns).size();
  const std::size_t packed_size = encode_frame(records, record_size, FrameEncoding::kPackedColumns).size();
  if (packed_size - packed_size / kMinZstdSavingDivisor <= std::min(row_size, column_size))
    return FrameEncoding::kPackedColumns;
  return column_size < row_size ? FrameEncoding::kColumns : FrameEncoding::kRows;
}

bool FrameCodec::append_packed_columns(Bytes records, std::size_t record_size) {
  const std::size_t record_count = records.size() / record_size;
  const std::size_t column_capacity = get_column_capacity(record_count);
  std::byte* const columns = reserve_bytes(columns_, record_size * column_capacity).data();
  transpose_bytes(records.data(), record_size, columns, column_capacity, record_count, record_size);
  encoded_[encoded_size_++] = static_cast<std::byte>(record_count);
  const std::size_t max_size = encoded_.size();
  reserve_bytes(encoded_, max_size + column_capacity);
  for (std::size_t index = 0; index < record_size && encoded_size_ <= max_size; ++index)
    encoded_size_ += pack_column(columns + index * column_capacity, record_count, &encoded_[encoded_size_]);
  return encoded_size_ <= max_size;
}

bool FrameCodec::append_columns(Bytes records, std::size_t record_size) {
  const std::size_t record_count = records.size() / record_size;
  const MutableBytes columns = reserve_bytes(columns_, records.size());
  transpose_bytes(records.data(), record_size, columns.data(), record_count, record_count, record_size);

  const MutableBytes classes =
      MutableBytes(encoded_).subspan(encoded_size_, divide_rounding_up(record_size, kClassesPerByte));
  encoded_size_ += classes.size();
  std::ranges::fill(classes, std::byte{0});
  for (std::size_t index = 0; index < record_size; ++index) {
    const unsigned column_class = classify_column(columns.subspan(index * record_count, record_count));
    classes[index / kClassesPerByte] |=
        static_cast<std::byte>(column_class << (index % kClassesPerByte * kClassBitCount));
  }

  const MutableBytes group = reserve_bytes(grouped_columns_, records.size());
  for (unsigned column_class = 0; column_class < kClassCount; ++column_class) {
    std::size_t size = 0;
    for (std::size_t index = 0; index < record_size; ++index) {
      if (get_column_class(classes, index) != column_class) continue;
      std::memcpy(&group[size], &columns[index * record_count], record_count);
      size += record_count;
    }
    if (size > 0 && !append_compressed(group.first(size))) return false;
  }
  return true;
}

bool FrameCodec::append_compressed(Bytes bytes) {
  const std::size_t result =
      ZSTD_compressCCtx(compressor_.get(), encoded_.data() + encoded_size_, encoded_.size() - encoded_size_,
                        bytes.data(), bytes.size(), kCompressionLevel);
  if (ZSTD_getErrorCode(result) == ZSTD_error_dstSize_tooSmall) return false;
  if (ZSTD_isError(result) != 0)
    throw Error(ErrorCode::kFailed, "cannot compress size={} bytes: {}", bytes.size(), ZSTD_getErrorName(result));
  encoded_size_ += result;
  return true;
}

Bytes FrameCodec::decode_frame(Bytes stored, std::size_t record_size, std::size_t record_count) {
  const std::size_t size = record_count * record_size;
  if (stored.size() == size) return stored;
  const MutableBytes records = reserve_bytes(decoded_, size);
  decode_into(stored, record_size, records);
  return records;
}

void FrameCodec::decode_into(Bytes stored, std::size_t record_size, MutableBytes records) {
  const std::size_t size = records.size();
  const std::size_t record_count = size / record_size;
  if (stored.size() == size) {
    copy_bytes(stored, records.data());
    return;
  }
  const std::size_t class_size = divide_rounding_up(record_size, kClassesPerByte);
  const auto encoding = static_cast<FrameEncoding>(stored.empty() ? std::byte{0} : stored[0]);
  if (encoding == FrameEncoding::kRows) return decompress(stored.subspan(1), records);
  if (encoding == FrameEncoding::kPackedColumns) return decode_packed_columns(stored.subspan(1), record_size, records);
  if (encoding != FrameEncoding::kColumns || stored.size() <= class_size) {
    throw CorruptionError("a frame of stored_size={} has encoding={}", stored.size(), static_cast<int>(encoding));
  }

  const Bytes classes = stored.subspan(1, class_size);
  const MutableBytes grouped_columns = reserve_bytes(grouped_columns_, size);
  decompress(stored.subspan(1 + class_size), grouped_columns);
  const MutableBytes columns = reserve_bytes(columns_, size);
  const std::byte* column = grouped_columns.data();
  for (unsigned column_class = 0; column_class < kClassCount; ++column_class) {
    for (std::size_t index = 0; index < record_size; ++index) {
      if (get_column_class(classes, index) != column_class) continue;
      std::memcpy(&columns[index * record_count], column, record_count);
      column += record_count;
    }
  }
  transpose_bytes(columns.data(), record_count, records.data(), record_size, record_size, record_count);
}

void FrameCodec::decode_packed_columns(Bytes packed, std::size_t record_size, MutableBytes records) {
  const std::size_t record_count = records.size() / record_size;
  // The padding of shorter columns would take a multiple of the frame's memory.
  if (record_count < kColumnSampleSize || packed.empty() || packed[0] != static_cast<std::byte>(record_count))
    throw CorruptionError("a frame of packed columns does not have record_count={}", record_count);
  packed = packed.subspan(1);
  const std::size_t column_capacity = get_column_capacity(record_count);
  std::byte* const columns = reserve_bytes(columns_, record_size * column_capacity).data();
  for (std::size_t index = 0; index < record_size; ++index)
    unpack_column(packed, record_count, columns + index * column_capacity);
  if (!packed.empty()) throw CorruptionError("a frame has size={} bytes after its packed columns", packed.size());
  transpose_bytes(columns, column_capacity, records.data(), record_size, record_size, record_count);
}

// This function of zstd decodes concatenated frames, and allocates no window, whatever their headers say.
void FrameCodec::decompress(Bytes compressed, MutableBytes output) {
  const std::size_t result =
      ZSTD_decompressDCtx(decompressor_.get(), output.data(), output.size(), compressed.data(), compressed.size());
  if (ZSTD_isError(result) != 0)
    throw CorruptionError("a frame of compressed_size={} is malformed: {}", compressed.size(),
                          ZSTD_getErrorName(result));
  if (result != output.size())
    throw CorruptionError("a frame decompresses to size={}, expected {}", result, output.size());
}

}  // namespace pipesort::record
