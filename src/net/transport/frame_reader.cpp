#include "net/transport/frame_reader.h"

#include <algorithm>
#include <cstring>

#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::net {

FrameReader::Event FrameReader::advance(const FrameLimits& limits) {
  while (stage_ != Stage::kNeedBuffers) {
    while (missing_size_ != 0 && !unparsed_.empty()) {
      const MutableBytes target = get_target();
      const std::size_t size = std::min(target.size(), unparsed_.size());
      std::memcpy(target.data(), unparsed_.data(), size);
      unparsed_ = unparsed_.subspan(consume(size));
    }
    if (missing_size_ != 0) return Event::kNeedBytes;
    if (stage_ == Stage::kHeader) {
      finish_header();
      return Event::kHeader;
    }
    if (stage_ == Stage::kPayload) {
      finish_payload();
      return Event::kPayload;
    }
    start_header(limits);
  }
  return Event::kNeedBuffers;
}

void FrameReader::prepare_read(IoVector& vector) {
  vector.append(get_target());
  for (std::size_t index = next_buffer_index_; index < buffers_.size(); ++index) {
    vector.append(buffers_[index].get_bytes());
  }
  if (vector.get_size() == missing_size_) vector.append(lookahead_);
}

void FrameReader::commit_read(std::size_t size) { unparsed_ = Bytes(lookahead_).first(size - consume(size)); }

void FrameReader::set_payload_buffers(std::vector<Buffer> buffers) {
  buffers_ = std::move(buffers);
  start_stage(Stage::kPayload, {}, prefix_.payload_size);
  payload_checksum_ = kInitialChecksum;
  consume(0);
}

void FrameReader::start_frame() {
  start_stage(Stage::kPrefix, std::as_writable_bytes(std::span(&prefix_, 1)), sizeof(prefix_));
}

void FrameReader::start_header(const FrameLimits& limits) {
  if (prefix_.header_size > limits.max_header_size || prefix_.payload_size > limits.max_payload_size) {
    throw CorruptionError("frame with header_size={} payload_size={} exceeds max_header_size={} max_payload_size={}",
                          prefix_.header_size, prefix_.payload_size, limits.max_header_size, limits.max_payload_size);
  }
  if (prefix_.inverted_header_size != ~prefix_.header_size) {
    throw CorruptionError("frame with header_size={} does not match the checksum of that size", prefix_.header_size);
  }
  header_.resize(prefix_.header_size);
  start_stage(Stage::kHeader, std::as_writable_bytes(std::span(header_)), header_.size());
}

void FrameReader::finish_header() {
  if (compute_header_checksum(prefix_, header_) != prefix_.header_checksum) {
    throw CorruptionError("frame header does not match its checksum: header_size={}", prefix_.header_size);
  }
  if (prefix_.payload_size == 0) {
    start_frame();
  } else {
    stage_ = Stage::kNeedBuffers;
  }
}

void FrameReader::finish_payload() {
  if (check_ == PayloadCheck::kChecksum && !buffers_.empty() && payload_checksum_ != prefix_.payload_checksum) {
    throw CorruptionError("frame payload does not match its checksum: payload_size={}", prefix_.payload_size);
  }
  start_frame();
}

void FrameReader::start_stage(Stage stage, MutableBytes target, std::size_t size) {
  stage_ = stage;
  target_ = target;
  missing_size_ = size;
  next_buffer_index_ = 0;
}

MutableBytes FrameReader::get_target() const {
  if (!target_.empty()) return target_;
  thread_local std::vector<std::byte> discarded_bytes(64 * kKiB);
  return MutableBytes(discarded_bytes).first(std::min(missing_size_, discarded_bytes.size()));
}

std::size_t FrameReader::consume(std::size_t size) {
  const std::size_t consumed_size = std::min(size, missing_size_);
  missing_size_ -= consumed_size;
  size = consumed_size;
  while (true) {
    const Bytes filled = target_.first(std::min(size, target_.size()));
    if (stage_ == Stage::kPayload && check_ == PayloadCheck::kChecksum) {
      payload_checksum_ = extend_checksum(payload_checksum_, filled);
    }
    size -= filled.size();
    target_ = target_.subspan(filled.size());
    if (!target_.empty() || next_buffer_index_ == buffers_.size()) break;
    target_ = buffers_[next_buffer_index_++].get_bytes();
  }
  return consumed_size;
}

}  // namespace pipesort::net
