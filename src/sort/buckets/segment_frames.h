#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "record/frames/frame_codec.h"
#include "sort/runs/compression_policy.h"
#include "util/buffer.h"
#include "util/numeric.h"

// The stored form of a holder's segment: frames that follow each other through its pages, and through its file.
namespace pipesort::sort {

// The most bytes of tagged records in a frame, unless one record is larger. It fits the pages of a merge round, so that
// a frame within one bucket can be sent as it is.
inline constexpr std::size_t kMaxSegmentFrameBytes = 32 * kKiB;

struct SegmentFrame {
  // In the concatenation of the segment's pages.
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
  // The index of the record after its last.
  std::uint32_t end_record = 0;
  // Of its stored bytes. Set when the segment is spilled.
  std::uint32_t crc = 0;
};

// Returns the bytes of `frame`. If it spans pages, they are copied to `scratch`.
Bytes gather_frame(std::span<const Buffer> pages, std::size_t page_bytes, const SegmentFrame& frame,
                   std::vector<std::byte>& scratch);

// Divides segments into frames, and compresses those while that pays. Not thread-safe.
class SegmentPacker {
 public:
  SegmentPacker(std::size_t tagged_size, std::size_t page_bytes, CompressionMode mode)
      : tagged_size_(tagged_size), page_bytes_(page_bytes), policy_(mode) {}

  // Replaces the whole records in `pages` by the returned frames, and releases the pages that those do not need.
  // `disk_bytes_per_second` is the calling thread's share of the disks' rate.
  std::vector<SegmentFrame> pack_pages(std::vector<Buffer>& pages, double disk_bytes_per_second);

 private:
  // Returns the stored form of `records`, which is valid until the thread's next encoding.
  Bytes encode_frame(Bytes records, double disk_bytes_per_second);

  const std::size_t tagged_size_;
  const std::size_t page_bytes_;
  CompressionPolicy policy_;
  record::FrameEncoding encoding_ = record::FrameEncoding::kPackedColumns;
  std::size_t encoded_count_ = 0;
  std::vector<std::byte> joined_records_;
};

}  // namespace pipesort::sort
