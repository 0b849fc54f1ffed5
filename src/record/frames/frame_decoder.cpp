#include "record/frames/frame_decoder.h"

#include <algorithm>

#include "record/frames/frame_codec.h"
#include "util/copy_bytes.h"

namespace pipesort::record {

Bytes FrameDecoder::decode_next(Bytes& stored) {
  const FrameSelection frame = frames_.front();
  Bytes bytes = stored.first(std::min<std::size_t>(stored.size(), frame.stored_size - partial_size_));
  stored = stored.subspan(bytes.size());
  if (bytes.size() < frame.stored_size) {
    partial_frame_.resize(std::max<std::size_t>(partial_frame_.size(), frame.stored_size));
    copy_bytes(bytes, partial_frame_.data() + partial_size_);
    partial_size_ += bytes.size();
    if (partial_size_ < frame.stored_size) return {};
    bytes = Bytes(partial_frame_).first(std::exchange(partial_size_, 0));
  }
  frames_.pop_front();
  return FrameCodec::get_thread_instance()
      .decode_frame(bytes, record_size_, frame.record_count)
      .subspan(frame.first_selected_record * record_size_, frame.selected_count * record_size_);
}

std::vector<WholeFrame> FrameDecoder::take_whole_frames(Bytes& stored, MutableBytes output) {
  std::vector<WholeFrame> frames;
  while (partial_size_ == 0 && !frames_.empty() && frames_.front().stored_size <= stored.size() &&
         get_next_size() <= output.size()) {
    frames.push_back({frames_.front(), stored.first(frames_.front().stored_size), output.first(get_next_size())});
    stored = stored.subspan(frames.back().stored.size());
    output = output.subspan(frames.back().output.size());
    frames_.pop_front();
  }
  return frames;
}

void WholeFrame::decode(std::size_t record_size) const {
  FrameCodec& codec = FrameCodec::get_thread_instance();
  if (selection.selected_count == selection.record_count) return codec.decode_into(stored, record_size, output);
  const Bytes records = codec.decode_frame(stored, record_size, selection.record_count);
  copy_bytes(records.subspan(selection.first_selected_record * record_size, output.size()), output.data());
}

void decode_frames(const FrameRange& range, Bytes stored, std::size_t record_size, MutableBytes records) {
  FrameDecoder decoder(record_size);
  decoder.add_frames(range.frames);
  for (const WholeFrame& frame : decoder.take_whole_frames(stored, records)) frame.decode(record_size);
}

}  // namespace pipesort::record
