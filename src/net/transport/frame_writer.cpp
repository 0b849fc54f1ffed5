#include "net/transport/frame_writer.h"

#include <algorithm>

namespace pipesort::net {

void FrameWriter::add_urgent(OutgoingFrame frame) {
  queued_frames_.insert(std::ranges::find_if(queued_frames_, &OutgoingFrame::has_payload), std::move(frame));
}

std::size_t FrameWriter::start_write(std::size_t max_size) {
  std::size_t size = 0;
  for (const OutgoingFrame& frame : started_frames_) size += frame.get_size();
  size -= offset_;
  while (size < max_size && !queued_frames_.empty()) {
    size += queued_frames_.front().get_size();
    started_frames_.splice(started_frames_.end(), queued_frames_, queued_frames_.begin());
  }
  return std::min(size, max_size);
}

TransferResult FrameWriter::write(ByteStream& stream, std::size_t size) {
  TransferResult result;
  while (result.size < size && !result.is_blocked) {
    IoVector vector(size - result.size);
    std::size_t offset = offset_;
    for (auto frame = started_frames_.begin(); frame != started_frames_.end() && !vector.is_full(); ++frame) {
      frame->compute_checksums(get_payload_check(stream));
      if (offset < frame->get_size()) frame->append_to(vector, offset);
      offset -= std::min(offset, frame->get_size());
    }
    const std::size_t accepted_size = stream.write(vector.get_pieces());
    offset_ += accepted_size;
    result.size += accepted_size;
    result.is_blocked = accepted_size == 0 || !stream.is_flushed();
  }
  return result;
}

void FrameWriter::finish_write() {
  while (!started_frames_.empty() && offset_ >= started_frames_.front().get_size()) {
    offset_ -= started_frames_.front().get_size();
    started_frames_.pop_front();
  }
}

bool FrameWriter::has_payload() const {
  return std::ranges::any_of(started_frames_, &OutgoingFrame::has_payload) ||
         std::ranges::any_of(queued_frames_, &OutgoingFrame::has_payload);
}

std::size_t FrameWriter::get_control_frame_size() const {
  if (is_empty() || offset_ != 0) return 0;
  return is_payload_next() ? 0 : get_remaining_frame_size();
}

}  // namespace pipesort::net
