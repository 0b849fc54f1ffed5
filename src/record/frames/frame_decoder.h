#pragma once

#include <deque>
#include <span>
#include <vector>

#include "record/frames/frame_index.h"

namespace pipesort::record {

// A frame whose stored bytes are contiguous, and the memory for its selected records.
struct WholeFrame {
  FrameSelection selection;
  Bytes stored;
  MutableBytes output;

  // Fills `output`, on any thread. Throws CorruptionError.
  void decode(std::size_t record_size) const;
};

// Turns the stored bytes of frames, in pieces of any size, into their selected records. Not thread-safe.
class FrameDecoder {
 public:
  explicit FrameDecoder(std::size_t record_size) : record_size_(record_size) {}

  void add_frames(std::span<const FrameSelection> frames) {
    frames_.insert(frames_.end(), frames.begin(), frames.end());
  }

  // Returns the size of the next frame's selected records, or 0 if no frame is left.
  std::size_t get_next_size() const { return frames_.empty() ? 0 : frames_.front().selected_count * record_size_; }

  // Removes the bytes of the next frame from the start of `stored`. Returns its selected records, or nothing if it
  // needs more bytes. They are valid until `stored` changes or this thread decodes another frame. Throws
  // CorruptionError.
  Bytes decode_next(Bytes& stored);

  // Instead of decode_next(): removes as many whole frames from the start of `stored` as `output` has space for, and
  // assigns consecutive parts of it to them. It returns none while a frame spans pieces.
  std::vector<WholeFrame> take_whole_frames(Bytes& stored, MutableBytes output);

 private:
  const std::size_t record_size_;
  std::deque<FrameSelection> frames_;
  // The start of the next frame, if it spans pieces.
  std::vector<std::byte> partial_frame_;
  std::size_t partial_size_ = 0;
};

// Fills `records` from all bytes of `range`, which they must not overlap. Throws CorruptionError.
void decode_frames(const FrameRange& range, Bytes stored, std::size_t record_size, MutableBytes records);

}  // namespace pipesort::record
