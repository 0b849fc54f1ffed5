#include "record/frames/frame_index.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "record/sort_key.h"
#include "util/crc32.h"
#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::record {
namespace {

static_assert(std::endian::native == std::endian::little, "an index stores its numbers in little-endian order");
constexpr std::size_t kIndexEntrySize = sizeof(std::uint64_t);
constexpr std::size_t kIndexCrcSize = sizeof(std::uint32_t);
constexpr std::size_t kMaxFrameSize = 128 * kKiB;

}  // namespace

void FramedFileShape::validate() const {
  const bool has_valid_frames = record_size > 0 && record_size <= kMaxRecordSize && record_count <= kMaxRecordCount &&
                                frame_record_count > 0 &&
                                frame_record_count * record_size <= std::max(record_size, kMaxFrameSize);
  if (has_valid_frames && stored_size >= get_index_size() + count_frames() &&
      get_index_offset() <= Uint128{record_count} * record_size)
    return;
  throw CorruptionError(
      "a compressed file cannot have record_size={} record_count={} frame_record_count={} stored_size={}", record_size,
      record_count, frame_record_count, stored_size);
}

std::uint64_t FramedFileShape::count_frames() const { return divide_rounding_up(record_count, frame_record_count); }

std::uint64_t FramedFileShape::get_index_size() const { return (count_frames() + 1) * kIndexEntrySize + kIndexCrcSize; }

IndexSlice locate_index_slice(const FramedFileShape& shape, std::uint64_t first_record, std::uint64_t record_count) {
  const std::uint64_t first_index = first_record / shape.frame_record_count;
  const std::uint64_t end_index = divide_rounding_up(first_record + record_count, shape.frame_record_count);
  return {first_index, shape.get_index_offset() + first_index * kIndexEntrySize,
          (end_index - first_index + 1) * kIndexEntrySize};
}

std::vector<std::byte> serialize_frame_index(std::span<const std::uint64_t> offsets) {
  const Bytes entries = std::as_bytes(offsets);
  const std::uint32_t crc = compute_crc32(entries);
  std::vector<std::byte> bytes(entries.size() + kIndexCrcSize);
  std::ranges::copy(entries, bytes.begin());
  std::memcpy(&bytes[entries.size()], &crc, kIndexCrcSize);
  return bytes;
}

FrameIndex FrameIndex::parse_whole(const FramedFileShape& shape, Bytes bytes) {
  const Bytes entries = bytes.first(bytes.size() - kIndexCrcSize);
  const std::uint32_t crc = compute_crc32(entries);
  if (std::memcmp(&bytes[entries.size()], &crc, kIndexCrcSize) != 0) {
    throw CorruptionError("checksum mismatch in the frame index at offset={}", shape.get_index_offset());
  }
  return {shape, /*first_frame_index=*/0, entries};
}

FrameIndex::FrameIndex(const FramedFileShape& shape, std::uint64_t first_frame_index, Bytes entries)
    : shape_(shape), first_frame_index_(first_frame_index), offsets_(entries.size() / kIndexEntrySize) {
  std::ranges::copy(entries, std::as_writable_bytes(std::span(offsets_)).begin());
  for (std::size_t rank = 0; rank + 1 < offsets_.size(); ++rank) {
    const std::uint64_t start = offsets_[rank];
    const std::uint64_t end = offsets_[rank + 1];
    const std::uint64_t max_size = count_frame_records(first_frame_index + rank) * shape.record_size;
    if (start < end && end - start <= max_size && end <= shape.get_index_offset()) continue;
    throw CorruptionError("frame_index={} has start={} and end={}, with max_size={} and index_offset={}",
                          first_frame_index + rank, start, end, max_size, shape.get_index_offset());
  }
}

std::uint64_t FrameIndex::count_frame_records(std::uint64_t frame_index) const {
  return std::min<std::uint64_t>(shape_.frame_record_count,
                                 shape_.record_count - frame_index * shape_.frame_record_count);
}

FrameRange FrameIndex::locate_records(std::uint64_t first_record, std::uint64_t record_count) const {
  FrameRange range;
  for (const std::uint64_t end_record = first_record + record_count; first_record < end_record;) {
    const std::uint64_t frame_index = first_record / shape_.frame_record_count;
    std::uint64_t offset = offsets_.at(frame_index - first_frame_index_);
    FrameSelection frame;
    frame.stored_size = offsets_.at(frame_index - first_frame_index_ + 1) - offset;
    frame.record_count = count_frame_records(frame_index);
    frame.first_selected_record = first_record % shape_.frame_record_count;
    frame.selected_count =
        std::min<std::uint64_t>(frame.record_count - frame.first_selected_record, end_record - first_record);
    if (frame.stored_size == frame.record_count * shape_.record_size) {
      offset += std::exchange(frame.first_selected_record, 0) * shape_.record_size;
      frame.record_count = frame.selected_count;
      frame.stored_size = frame.selected_count * shape_.record_size;
    }
    if (range.frames.empty()) range.offset = offset;
    range.size += frame.stored_size;
    range.frames.push_back(frame);
    first_record += frame.selected_count;
  }
  return range;
}

}  // namespace pipesort::record
