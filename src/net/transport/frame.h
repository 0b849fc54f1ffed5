#pragma once

#include <sys/uio.h>

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "util/buffer.h"

namespace pipesort::net {

// Starts each frame, and is followed by the header and the payload. Little-endian; the checksums are CRC-32C.
struct FramePrefix {
  std::uint32_t header_size = 0;
  std::uint32_t payload_size = 0;
  std::uint32_t payload_checksum = 0;
  // Covers the three fields above and the header.
  std::uint32_t header_checksum = 0;
  // ~header_size. After a corrupted size, the receiver would wait for a header whose checksum it could then check.
  std::uint32_t inverted_header_size = 0;
};

// What detects a changed payload. With kTls, payload_checksum is zero.
enum class PayloadCheck : std::uint8_t { kChecksum, kTls };

struct FrameLimits {
  std::size_t max_header_size = 0;
  std::size_t max_payload_size = 0;
};

inline constexpr std::uint32_t kInitialChecksum = 0xffffffff;

std::uint32_t extend_checksum(std::uint32_t checksum, Bytes bytes);
std::uint32_t compute_header_checksum(const FramePrefix& prefix, const std::string& header);

// The pieces of one vectored read or write, up to a limit on their total size.
class IoVector {
 public:
  explicit IoVector(std::size_t max_size) : remaining_size_(max_size) {}

  // Appends as much of `bytes` as fits.
  void append(Bytes bytes);
  bool is_full() const { return remaining_size_ == 0 || piece_count_ == pieces_.size(); }
  std::size_t get_size() const { return size_; }
  std::span<iovec> get_pieces() { return {pieces_.data(), piece_count_}; }

 private:
  std::array<iovec, 64> pieces_;
  std::size_t piece_count_ = 0;
  std::size_t size_ = 0;
  std::size_t remaining_size_;
};

// A frame and the references that keep its bytes alive until they are written.
class OutgoingFrame {
 public:
  using Payload = std::vector<std::shared_ptr<const Buffer>>;

  // The payload is the concatenation of the buffers.
  explicit OutgoingFrame(std::shared_ptr<const std::string> header, Payload payload = {});
  explicit OutgoingFrame(std::string header, Payload payload = {})
      : OutgoingFrame(std::make_shared<const std::string>(std::move(header)), std::move(payload)) {}

  std::size_t get_size() const { return sizeof(prefix_) + prefix_.header_size + prefix_.payload_size; }
  bool has_payload() const { return prefix_.payload_size != 0; }

  // Does nothing the second time.
  void compute_checksums(PayloadCheck check);

  // Appends the frame's bytes from `offset` on. Requires compute_checksums().
  void append_to(IoVector& vector, std::size_t offset) const;

 private:
  FramePrefix prefix_;
  std::shared_ptr<const std::string> header_;
  Payload payload_;
  bool has_checksums_ = false;
};

}  // namespace pipesort::net
