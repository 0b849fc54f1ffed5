#pragma once

#include <list>

#include "net/transport/byte_stream.h"
#include "net/transport/frame.h"

namespace pipesort::net {

inline PayloadCheck get_payload_check(const ByteStream& stream) {
  return stream.is_encrypted() ? PayloadCheck::kTls : PayloadCheck::kChecksum;
}

// The frames that wait to be written to one stream. Not thread-safe, except that write() may run beside add(),
// add_urgent() and has_payload().
class FrameWriter {
 public:
  void add(OutgoingFrame frame) { queued_frames_.push_back(std::move(frame)); }

  // Inserts `frame` ahead of all frames with a payload that have not started.
  void add_urgent(OutgoingFrame frame);

  // Starts the frames that the next `max_size` bytes belong to. Returns how many of those bytes exist.
  std::size_t start_write(std::size_t max_size);

  // Writes up to the `size` bytes that start_write() returned. Requires a flushed stream. Throws UnavailableError.
  TransferResult write(ByteStream& stream, std::size_t size);

  // Releases the frames that are completely written. Their buffers' owners thus never run within write().
  void finish_write();

  bool is_empty() const { return started_frames_.empty() && queued_frames_.empty(); }
  bool has_payload() const;
  // Returns the size of the next frame if it has no payload and no byte of it is written, and otherwise zero.
  std::size_t get_control_frame_size() const;
  bool is_frame_started() const { return offset_ != 0; }
  // These two are about the first frame that is not completely written, which must exist.
  bool is_payload_next() const { return get_next_frame().has_payload(); }
  std::size_t get_remaining_frame_size() const { return get_next_frame().get_size() - offset_; }

 private:
  const OutgoingFrame& get_next_frame() const {
    return started_frames_.empty() ? queued_frames_.front() : started_frames_.front();
  }
  // Lists, because an empty deque would take 0.6 KB per peer.
  std::list<OutgoingFrame> queued_frames_;
  std::list<OutgoingFrame> started_frames_;
  // Bytes of the started frames that have been written.
  std::size_t offset_ = 0;
};

}  // namespace pipesort::net
