#pragma once

#include "net/transport/frame.h"

namespace pipesort::net {

// Parses a byte stream into frames, without doing I/O. Payloads go directly into the caller's buffers. The only buffer
// of its own is a small lookahead, which lets one read fetch a whole control frame. Not thread-safe.
class FrameReader {
 public:
  enum class Event : std::uint8_t {
    // Read into prepare_read(), and call commit_read().
    kNeedBytes,
    // Call take_header(). If get_payload_size() is not zero, kNeedBuffers follows.
    kHeader,
    // Call set_payload_buffers().
    kNeedBuffers,
    // Call take_payload().
    kPayload,
  };

  explicit FrameReader(PayloadCheck check = PayloadCheck::kChecksum) : check_(check) { start_frame(); }
  FrameReader(const FrameReader&) = delete;
  FrameReader& operator=(const FrameReader&) = delete;

  // Throws CorruptionError if a frame exceeds `limits` or does not match its checksums.
  Event advance(const FrameLimits& limits);

  void prepare_read(IoVector& vector);
  void commit_read(std::size_t size);

  std::string take_header() { return std::exchange(header_, {}); }
  std::size_t get_payload_size() const { return prefix_.payload_size; }

  // The sizes of `buffers` must add up to the payload's. Without buffers, the payload is discarded unchecked.
  void set_payload_buffers(std::vector<Buffer> buffers);
  std::vector<Buffer> take_payload() { return std::exchange(buffers_, {}); }

  // Returns the most bytes that prepare_read() asks for.
  std::size_t get_read_size() const { return missing_size_ + lookahead_.size(); }
  // May be called while another thread is in prepare_read() or commit_read().
  bool is_between_frames() const { return stage_ == Stage::kPrefix; }

 private:
  enum class Stage : std::uint8_t { kPrefix, kHeader, kNeedBuffers, kPayload };

  void start_frame();
  void start_header(const FrameLimits& limits);
  void finish_header();
  void finish_payload();
  void start_stage(Stage stage, MutableBytes target, std::size_t size);
  MutableBytes get_target() const;
  // Accounts for up to `size` bytes of the current stage, and returns how many belonged to it.
  std::size_t consume(std::size_t size);

  const PayloadCheck check_;
  Stage stage_ = Stage::kPrefix;
  FramePrefix prefix_;
  std::string header_;
  std::vector<Buffer> buffers_;
  // Of the payload bytes so far. It is extended after each read, while they are in the cache.
  std::uint32_t payload_checksum_ = 0;
  // The stage's unfilled bytes are target_, followed by the buffers from next_buffer_index_ on.
  std::size_t missing_size_ = 0;
  MutableBytes target_;
  std::size_t next_buffer_index_ = 0;
  std::array<std::byte, 128> lookahead_{};
  Bytes unparsed_;
};

}  // namespace pipesort::net
