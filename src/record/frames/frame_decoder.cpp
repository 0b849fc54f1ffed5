#include "record/frames/frame_decoder.h"

#include <algorithm>

#include "record/frames/frame_codec.h"

namespace pipesort::record {

Bytes FrameDecoder::decode_next(Bytes& stored) {
  const FrameSelection frame = frames_.front();
  Bytes bytes = stored.first(std::min<std::size_t>(stored.size(), frame.stored_size - partial_size_));
  stored = stored.subspan(bytes.size());
  if (bytes.size() < frame.stored_size) {
    partial_frame_.resize(std::max<std::size_t>(partial_frame_.size(), frame.stored_size));
    std::ranges::copy(bytes, partial_frame_.data() + partial_size_);
    partial_size_ += bytes.size();
    if (partial_size_ < frame.stored_size) return {};
    bytes = Bytes(partial_frame_).first(std::exchange(partial_size_, 0));
  }
  frames_.pop_front();
  return FrameCodec::get_thread_instance()
      .decode_frame(bytes, record_size_, frame.record_count)
      .subspan(frame.first_selected_record * record_size_, frame.selected_count * record_size_);
}

void decode_frames(const FrameRange& range, Bytes stored, std::size_t record_size, MutableBytes records) {
  FrameDecoder decoder(record_size);
  decoder.add_frames(range.frames);
  for (std::byte* destination = records.data(); !stored.empty();) {
    destination = std::ranges::copy(decoder.decode_next(stored), destination).out;
  }
}

}  // namespace pipesort::record
