#include "sort/buckets/segment_frames.h"

#include <algorithm>
#include <cstring>

#include "util/clock.h"
#include "util/numeric.h"

namespace pipesort::sort {
namespace {

// After this many bytes a frame is aligned, so that a read can start where the previous one has ended, without a seek.
constexpr std::size_t kAlignedFrameInterval = 192 * kKiB;

// Places frames one after the other in the pages that their records come from.
class FramePlacer {
 public:
  FramePlacer(std::span<const Buffer> pages, std::size_t page_bytes, std::size_t tagged_size)
      : pages_(pages), page_bytes_(page_bytes), tagged_size_(tagged_size) {}

  // `stored` stands for the `plain_size` bytes of records from `source_offset` on, and may be those themselves.
  void add_frame(Bytes stored, std::size_t source_offset, std::size_t plain_size) {
    std::size_t offset = is_in_place_ ? source_offset : end_offset_;
    if (offset >= aligned_offset_ + kAlignedFrameInterval && round_up(offset, kIoAlignment) <= source_offset)
      aligned_offset_ = offset = round_up(offset, kIoAlignment);
    end_offset_ = offset + stored.size();
    end_record_ += plain_size / tagged_size_;
    frames_.push_back({static_cast<std::uint32_t>(offset), static_cast<std::uint32_t>(stored.size()),
                       static_cast<std::uint32_t>(end_record_)});
    is_in_place_ &= stored.data() == pages_[source_offset / page_bytes_].data() + source_offset % page_bytes_;
    while (!is_in_place_ && !stored.empty()) {
      const std::size_t size = std::min(stored.size(), page_bytes_ - offset % page_bytes_);
      std::memmove(pages_[offset / page_bytes_].data() + offset % page_bytes_, stored.data(), size);
      stored = stored.subspan(size);
      offset += size;
    }
  }

  std::size_t get_end_offset() const { return end_offset_; }
  // The copy has no spare capacity.
  std::vector<SegmentFrame> get_frames() const { return frames_; }

 private:
  const std::span<const Buffer> pages_;
  const std::size_t page_bytes_;
  const std::size_t tagged_size_;
  std::vector<SegmentFrame> frames_;
  // Until a frame differs from its records in their page, no byte has to move.
  bool is_in_place_ = true;
  std::size_t end_offset_ = 0;
  std::size_t aligned_offset_ = 0;
  std::size_t end_record_ = 0;
};

}  // namespace

Bytes gather_frame(std::span<const Buffer> pages, std::size_t page_bytes, const SegmentFrame& frame,
                   std::vector<std::byte>& scratch) {
  scratch.clear();
  while (scratch.size() < frame.size) {
    const std::size_t offset = frame.offset + scratch.size();
    const Bytes part(pages[offset / page_bytes].data() + offset % page_bytes,
                     std::min(frame.size - scratch.size(), page_bytes - offset % page_bytes));
    if (part.size() == frame.size) return part;
    scratch.insert(scratch.end(), part.begin(), part.end());
  }
  return scratch;
}

std::vector<SegmentFrame> SegmentPacker::pack_pages(std::vector<Buffer>& pages, double disk_bytes_per_second) {
  const std::size_t max_record_count = std::max<std::size_t>(1, kMaxSegmentFrameBytes / tagged_size_);
  const std::size_t max_joined_count = std::max<std::size_t>(1, kMaxSegmentFrameBytes / page_bytes_);
  FramePlacer placer(pages, page_bytes_, tagged_size_);
  for (std::size_t page_index = 0; page_index < pages.size();) {
    // Small pages compress better together.
    const std::size_t joined_count = std::min(max_joined_count, pages.size() - page_index);
    if (joined_count > 1 && policy_.get_expected_ratio() > 1) {
      joined_records_.clear();
      for (const Buffer& page : std::span(pages).subspan(page_index, joined_count))
        joined_records_.insert(joined_records_.end(), page.data(), page.data() + page.size());
      const Bytes stored = encode_frame(joined_records_, disk_bytes_per_second);
      placer.add_frame(stored, page_index * page_bytes_, joined_records_.size());
      page_index += joined_count;
      continue;
    }
    const Bytes page = pages[page_index].get_bytes();
    const std::size_t record_count = page.size() / tagged_size_;
    const std::size_t frame_bytes =
        divide_rounding_up(record_count, divide_rounding_up(record_count, max_record_count)) * tagged_size_;
    for (std::size_t page_offset = 0; page_offset < page.size(); page_offset += frame_bytes) {
      const Bytes records = page.subspan(page_offset, std::min(frame_bytes, page.size() - page_offset));
      placer.add_frame(encode_frame(records, disk_bytes_per_second), page_index * page_bytes_ + page_offset,
                       records.size());
    }
    ++page_index;
  }
  pages.resize(divide_rounding_up(placer.get_end_offset(), page_bytes_));
  return placer.get_frames();
}

Bytes SegmentPacker::encode_frame(Bytes records, double disk_bytes_per_second) {
  // The last frame of a segment may be too small to judge the records by.
  const bool is_representative = 4 * records.size() >= std::min(page_bytes_, kMaxSegmentFrameBytes);
  if (is_representative ? !policy_.should_compress_block() : policy_.get_expected_ratio() == 1) return records;
  record::FrameCodec& codec = record::FrameCodec::get_thread_instance();
  if (!is_representative) return codec.encode_frame(records, tagged_size_, encoding_);
  if (encoded_count_++ % record::kFramesPerEncodingChoice == 0 || policy_.get_expected_ratio() == 1)
    encoding_ = codec.choose_encoding(records, tagged_size_);
  // Without the choice, which would make each probe seem many times as costly as the frames that it stands for.
  const Stopwatch stopwatch;
  const Bytes stored = codec.encode_frame(records, tagged_size_, encoding_);
  policy_.record_block(records.size(), stored.size(), stopwatch.get_seconds(), disk_bytes_per_second);
  // A probe that has saved little would make all later frames move.
  return policy_.get_expected_ratio() > 1 ? stored : records;
}

}  // namespace pipesort::sort
