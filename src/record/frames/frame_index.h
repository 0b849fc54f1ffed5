#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "util/buffer.h"

// A compressed file is its frames, and then their index: the offset of each frame, that of the index, and a CRC-32.
namespace pipesort::record {

// What a manifest says about a compressed file.
struct FramedFileShape {
  std::size_t record_size = 0;
  std::uint64_t record_count = 0;
  std::uint32_t frame_record_count = 0;
  std::uint64_t stored_size = 0;

  // Throws CorruptionError unless a file can have this shape. The frames of one that does have at most 128 KiB, or one
  // record. The other methods require it.
  void validate() const;
  std::uint64_t count_frames() const;
  std::uint64_t get_index_size() const;
  std::uint64_t get_index_offset() const { return stored_size - get_index_size(); }
};

// Stored bytes that decode to `record_count` records, of which a read needs some.
struct FrameSelection {
  std::uint32_t stored_size = 0;
  std::uint32_t record_count = 0;
  std::uint32_t first_selected_record = 0;
  std::uint32_t selected_count = 0;
};

// Consecutive frames of a file.
struct FrameRange {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  std::vector<FrameSelection> frames;
};

// Consecutive entries of an index.
struct IndexSlice {
  std::uint64_t first_frame_index = 0;
  // In the file.
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

// Returns the entries that locate these records, of which there is at least one.
IndexSlice locate_index_slice(const FramedFileShape& shape, std::uint64_t first_record, std::uint64_t record_count);

// `offsets` has that of each frame, and then the end of the last.
std::vector<std::byte> serialize_frame_index(std::span<const std::uint64_t> offsets);

// A whole index, or a slice of one. Immutable.
class FrameIndex {
 public:
  // `bytes` are the last get_index_size() of the file. Throws CorruptionError, also if they do not match their CRC.
  static FrameIndex parse_whole(const FramedFileShape& shape, Bytes bytes);

  // `entries` are those of an IndexSlice. Throws CorruptionError unless each frame lies in the file, and is at most as
  // large as its records.
  FrameIndex(const FramedFileShape& shape, std::uint64_t first_frame_index, Bytes entries);

  // The records must lie in the frames of this object. Of a plain frame, the result has only the selected records.
  FrameRange locate_records(std::uint64_t first_record, std::uint64_t record_count) const;

 private:
  std::uint64_t count_frame_records(std::uint64_t frame_index) const;

  FramedFileShape shape_;
  std::uint64_t first_frame_index_;
  std::vector<std::uint64_t> offsets_;
};

}  // namespace pipesort::record
