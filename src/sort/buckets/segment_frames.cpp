#include "sort/buckets/segment_frames.h"

#include <algorithm>
#include <cstring>

#include "util/clock.h"
#include "util/numeric.h"

namespace pipesort::sort {
namespace {

// After this many bytes a frame is aligned, so that a read can start where the previous one has ended, without a seek.
constexpr std::size_t kAlignedFrameInterval = 192 * kKiB;

// `bytes` may lie in the pages, at or after `offset`.
void move_to_pages(Bytes bytes, std::span<const Buffer> pages, std::size_t page_bytes, std::size_t offset) {
  while (!bytes.empty()) {
    const std::size_t size = std::min(bytes.size(), page_bytes - offset % page_bytes);
    std::memmove(pages[offset / page_bytes].data() + offset % page_bytes, bytes.data(), size);
    bytes = bytes.subspan(size);
    offset += size;
  }
}

}  // namespace

Bytes gather_frame(std::span<const Buffer> pages, std::size_t page_bytes, const SegmentFrame& frame,
                   std::vector<std::byte>& scratch) {
  const std::size_t page_index = frame.offset / page_bytes;
  const std::size_t page_offset = frame.offset % page_bytes;
  const Bytes first_part(pages[page_index].data() + page_offset,
                         std::min<std::size_t>(frame.size, page_bytes - page_offset));
  if (first_part.size() == frame.size) return first_part;
  // No frame is larger than a page.
  scratch.assign(first_part.begin(), first_part.end());
  const std::byte* const rest = pages[page_index + 1].data();
  scratch.insert(scratch.end(), rest, rest + (frame.size - first_part.size()));
  return scratch;
}

std::vector<SegmentFrame> SegmentPacker::pack_pages(std::vector<Buffer>& pages, double disk_bytes_per_second) {
  const std::size_t max_record_count = std::max<std::size_t>(1, kMaxSegmentFrameBytes / tagged_size_);
  std::vector<SegmentFrame> frames;
  frames.reserve(pages.size() * divide_rounding_up(pages.front().size() / tagged_size_, max_record_count));
  // Until a frame has shrunk, no byte has to move.
  bool is_in_place = true;
  std::size_t end_offset = 0;
  std::size_t aligned_offset = 0;
  std::size_t end_record = 0;
  for (std::size_t page_index = 0; page_index < pages.size(); ++page_index) {
    const Bytes page = pages[page_index].get_bytes();
    const std::size_t record_count = page.size() / tagged_size_;
    const std::size_t frame_bytes =
        divide_rounding_up(record_count, divide_rounding_up(record_count, max_record_count)) * tagged_size_;
    for (std::size_t page_offset = 0; page_offset < page.size(); page_offset += frame_bytes) {
      const Bytes records = page.subspan(page_offset, std::min(frame_bytes, page.size() - page_offset));
      const Bytes stored = encode_frame(records, disk_bytes_per_second);
      const std::size_t source_offset = page_index * page_bytes_ + page_offset;
      std::size_t offset = is_in_place ? source_offset : end_offset;
      if (offset >= aligned_offset + kAlignedFrameInterval && round_up(offset, kIoAlignment) <= source_offset)
        aligned_offset = offset = round_up(offset, kIoAlignment);
      is_in_place &= stored.size() == records.size();
      if (!is_in_place) move_to_pages(stored, pages, page_bytes_, offset);
      end_offset = offset + stored.size();
      end_record += records.size() / tagged_size_;
      frames.push_back({static_cast<std::uint32_t>(offset), static_cast<std::uint32_t>(stored.size()),
                        static_cast<std::uint32_t>(end_record)});
    }
  }
  pages.resize(divide_rounding_up(end_offset, page_bytes_));
  return frames;
}

Bytes SegmentPacker::encode_frame(Bytes records, double disk_bytes_per_second) {
  // The last frame of a segment may be too small to judge the records by.
  const bool is_representative = 4 * records.size() >= std::min(page_bytes_, kMaxSegmentFrameBytes);
  if (is_representative ? !policy_.should_compress_block() : policy_.get_expected_ratio() == 1) return records;
  record::FrameCodec& codec = record::FrameCodec::get_thread_instance();
  if (!is_representative) return codec.encode_frame(records, tagged_size_, encoding_);
  const Stopwatch stopwatch;
  if (encoded_count_++ % record::kFramesPerEncodingChoice == 0 || policy_.get_expected_ratio() == 1)
    encoding_ = codec.choose_encoding(records, tagged_size_);
  const Bytes stored = codec.encode_frame(records, tagged_size_, encoding_);
  policy_.record_block(records.size(), stored.size(), stopwatch.get_seconds(), disk_bytes_per_second);
  // A probe that has saved little would make all later frames move.
  return policy_.get_expected_ratio() > 1 ? stored : records;
}

}  // namespace pipesort::sort
