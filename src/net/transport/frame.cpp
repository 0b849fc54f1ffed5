#include "net/transport/frame.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <bit>
#include <utility>

namespace pipesort::net {

static_assert(std::endian::native == std::endian::little, "wire structures are copied without conversion");

std::uint32_t extend_checksum(std::uint32_t checksum, Bytes bytes) {
  auto* const data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return crc32_iscsi(data, static_cast<int>(bytes.size()), checksum);
}

std::uint32_t compute_header_checksum(const FramePrefix& prefix, const std::string& header) {
  const Bytes covered_fields = std::as_bytes(std::span(&prefix, 1)).first(offsetof(FramePrefix, header_checksum));
  return extend_checksum(extend_checksum(kInitialChecksum, covered_fields), std::as_bytes(std::span(header)));
}

void IoVector::append(Bytes bytes) {
  if (bytes.empty() || is_full()) return;
  const std::size_t size = std::min(bytes.size(), remaining_size_);
  pieces_[piece_count_++] = {.iov_base = const_cast<std::byte*>(bytes.data()), .iov_len = size};
  size_ += size;
  remaining_size_ -= size;
}

OutgoingFrame::OutgoingFrame(std::shared_ptr<const std::string> header, Payload payload)
    : header_(std::move(header)), payload_(std::move(payload)) {
  prefix_.header_size = header_->size();
  prefix_.inverted_header_size = ~prefix_.header_size;
  for (const std::shared_ptr<const Buffer>& buffer : payload_) prefix_.payload_size += buffer->size();
}

void OutgoingFrame::compute_checksums(PayloadCheck check) {
  if (std::exchange(has_checksums_, true)) return;
  if (check == PayloadCheck::kChecksum) {
    prefix_.payload_checksum = kInitialChecksum;
    for (const std::shared_ptr<const Buffer>& buffer : payload_) {
      prefix_.payload_checksum = extend_checksum(prefix_.payload_checksum, buffer->get_bytes());
    }
  }
  prefix_.header_checksum = compute_header_checksum(prefix_, *header_);
}

void OutgoingFrame::append_to(IoVector& vector, std::size_t offset) const {
  const auto append = [&](Bytes bytes) {
    const std::size_t skipped_size = std::min(offset, bytes.size());
    offset -= skipped_size;
    vector.append(bytes.subspan(skipped_size));
  };
  append(std::as_bytes(std::span(&prefix_, 1)));
  append(std::as_bytes(std::span(*header_)));
  for (const std::shared_ptr<const Buffer>& buffer : payload_) append(buffer->get_bytes());
}

}  // namespace pipesort::net
