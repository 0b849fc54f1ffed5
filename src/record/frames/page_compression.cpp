#include "record/frames/page_compression.h"

#include <algorithm>
#include <cstring>

#include "record/packed_ordinals.h"
#include "util/copy_bytes.h"
#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::record {
namespace {

// A compressed page is frames that each have this footer, the trailer, and one or two bytes of padding whose value is
// their number. A page with packed ordinals has those records instead of the frames, and kPackedPageFlag in its
// padding.
struct FrameFooter {
  std::uint32_t record_count = 0;
  std::uint32_t frame_size = 0;
};

constexpr std::size_t kMaxPaddingSize = 2;
constexpr std::byte kPackedPageFlag{0x80};

// A network counts as the limit from this part of its rate on. A full uplink reaches 83 to 90%.
constexpr double kBusyNetworkFraction = 0.7;
constexpr double kBusyBacklogSeconds = 0.02;
constexpr double kMaxBacklogSeconds = 0.5;
// Senders thus keep waiting for a little of their time, so the network stays full even if the CPU is short.
constexpr double kCreditPerWaitSecond = 16;
constexpr double kMaxCreditSeconds = 1;
// A page of this size suffices to choose an encoding, even if the end of a step has left most of it empty.
constexpr std::size_t kMinProbeBytes = 32 * kKiB;

bool is_plain_page_size(const PageFormat& format, std::size_t size) {
  return size >= format.trailer_size && (size - format.trailer_size) % format.record_size == 0;
}

Bytes get_page_records(const PageFormat& format, const Buffer& page) {
  return page.get_bytes().first(page.size() - format.trailer_size);
}

// Returns the footer at the end of `frames`. Its frame lies in them, and is smaller than its records by the footer.
FrameFooter load_last_footer(const PageFormat& format, Bytes frames) {
  FrameFooter footer;
  if (frames.size() > sizeof footer) std::memcpy(&footer, frames.last(sizeof footer).data(), sizeof footer);
  if (footer.frame_size + sizeof footer > std::min(frames.size(), footer.record_count * format.record_size)) {
    throw CorruptionError("the frames of a page have size={}, and cannot end with frame_size={} and record_count={}",
                          frames.size(), footer.frame_size, footer.record_count);
  }
  return footer;
}

void append_trailer(const PageFormat& format, Bytes trailer, std::byte flags, Buffer& page) {
  std::byte* const trailer_end = std::ranges::copy(trailer, page.data() + page.size()).out;
  const std::size_t size = page.size() + trailer.size();
  const std::size_t padding_size = is_plain_page_size(format, size + 1) ? 2 : 1;
  std::fill_n(trailer_end, padding_size, static_cast<std::byte>(padding_size) | flags);
  page.resize(size + padding_size);
}

void pack_page(const PageFormat& format, Buffer& page) {
  const Bytes trailer = page.get_bytes().last(format.trailer_size);
  const std::optional<std::size_t> size =
      pack_ordinals(page.get_bytes().first(page.size() - trailer.size()), format.record_size, kMaxPaddingSize + 1);
  if (!size) return;
  page.resize(*size);
  append_trailer(format, trailer, kPackedPageFlag, page);
}

// Moves the trailer from `offset` to the end of `plain_size` bytes of records.
void restore_trailer(const PageFormat& format, std::size_t offset, std::size_t plain_size, Buffer& page) {
  if (plain_size + format.trailer_size > page.capacity())
    throw CorruptionError("the records of a page exceed its capacity={}", page.capacity());
  std::memmove(page.data() + plain_size, page.data() + offset, format.trailer_size);
  page.resize(plain_size + format.trailer_size);
}

}  // namespace

CompressedPageBuilder::CompressedPageBuilder(const PageFormat& format, Buffer page)
    : format_(format), page_(std::move(page)) {
  page_.resize(0);
}

bool CompressedPageBuilder::can_carry_frame(const PageFormat& format, std::size_t capacity, Bytes frame,
                                            std::size_t record_count) {
  const std::size_t records_size = record_count * format.record_size;
  return frame.size() + sizeof(FrameFooter) + kMaxPaddingSize < records_size &&
         records_size + format.trailer_size <= capacity;
}

bool CompressedPageBuilder::try_add_frame(Bytes frame, std::size_t record_count) {
  if (!can_carry_frame(format_, page_.capacity() - plain_size_, frame, record_count)) return false;
  const FrameFooter footer{static_cast<std::uint32_t>(record_count), static_cast<std::uint32_t>(frame.size())};
  std::memcpy(copy_bytes(frame, page_.data() + page_.size()), &footer, sizeof footer);
  page_.resize(page_.size() + frame.size() + sizeof footer);
  plain_size_ += record_count * format_.record_size;
  return true;
}

Buffer CompressedPageBuilder::finish(Bytes trailer) {
  append_trailer(format_, trailer, /*flags=*/{}, page_);
  return std::move(page_);
}

void compress_page(const PageFormat& format, FrameEncoding encoding, Buffer& page) {
  const Bytes records = get_page_records(format, page);
  const Bytes trailer = page.get_bytes().last(format.trailer_size);
  const Bytes frame = FrameCodec::get_thread_instance().encode_frame(records, format.record_size, encoding);
  const std::size_t record_count = records.size() / format.record_size;
  if (!CompressedPageBuilder::can_carry_frame(format, page.capacity(), frame, record_count)) return;
  CompressedPageBuilder builder(format, std::move(page));
  builder.try_add_frame(frame, record_count);
  page = builder.finish(trailer);
}

// The last frame is decoded first, so that no records overwrite a frame that is still needed.
void decompress_page(const PageFormat& format, Buffer& page) {
  if (is_plain_page_size(format, page.size())) return;
  const std::byte padding = page.size() == 0 ? std::byte{0} : page.get_bytes().back();
  const auto padding_size = std::to_integer<std::size_t>(padding & ~kPackedPageFlag);
  if (padding_size == 0 || padding_size > kMaxPaddingSize || page.size() <= format.trailer_size + padding_size)
    throw CorruptionError("a compressed page of size={} has padding_size={}", page.size(), padding_size);
  const Bytes frames = page.get_bytes().first(page.size() - format.trailer_size - padding_size);
  if ((padding & kPackedPageFlag) == kPackedPageFlag) {
    const std::size_t unpacked_size = get_unpacked_size(frames, format.record_size);
    restore_trailer(format, frames.size(), unpacked_size, page);
    return unpack_ordinals(page.get_bytes().first(unpacked_size), frames.size(), format.record_size);
  }
  std::size_t plain_size = 0;
  for (Bytes rest = frames; !rest.empty();) {
    const FrameFooter footer = load_last_footer(format, rest);
    rest = rest.first(rest.size() - footer.frame_size - sizeof footer);
    plain_size += footer.record_count * format.record_size;
  }
  restore_trailer(format, frames.size(), plain_size, page);
  for (Bytes rest = frames; !rest.empty();) {
    const FrameFooter footer = load_last_footer(format, rest);
    const Bytes frame = rest.last(footer.frame_size + sizeof footer).first(footer.frame_size);
    rest = rest.first(rest.size() - footer.frame_size - sizeof footer);
    const Bytes records =
        FrameCodec::get_thread_instance().decode_frame(frame, format.record_size, footer.record_count);
    plain_size -= records.size();
    copy_bytes(records, page.data() + plain_size);
  }
}

void PageCompressor::record_wait(double seconds) {
  const MutexLock lock(mutex_);
  credit_seconds_ = std::min(kMaxCreditSeconds, credit_seconds_ + kCreditPerWaitSecond * seconds);
}

void PageCompressor::prepare_page(Buffer& page, Clock::time_point now) {
  if (network_bytes_per_second_ <= 0) return;
  MutexLock lock(mutex_);
  now = std::max(now, update_time_);
  backlog_seconds_ = std::max(0.0, backlog_seconds_ - Seconds(now - std::exchange(update_time_, now)).count());

  const bool is_candidate =
      backlog_seconds_ > kBusyBacklogSeconds && credit_seconds_ > 0 && is_plain_page_size(format_, page.size());
  // The last page for a member may be too small to estimate the compression ratio.
  const bool is_representative = 2 * page.size() > page.capacity() || page.size() >= kMinProbeBytes;
  const bool is_probe = is_candidate && is_representative && candidate_count_++ % kFramesPerEncodingChoice == 0;
  if (is_candidate) {
    const std::optional<FrameEncoding> known_encoding = is_probe ? std::nullopt : encoding_;
    lock.unlock();
    // Wall time, so that competition for the CPU counts against compression.
    const Stopwatch stopwatch;
    const auto plain_size = static_cast<double>(page.size());
    const std::optional<FrameEncoding> encoding = is_probe ? FrameCodec::get_thread_instance().choose_encoding(
                                                                 get_page_records(format_, page), format_.record_size)
                                                           : known_encoding;
    encoding ? compress_page(format_, *encoding, page) : pack_page(format_, page);
    lock.lock();
    credit_seconds_ -= std::min(stopwatch.get_seconds(), kMaxCreditSeconds);
    if (is_probe) encoding_ = plain_size >= kMinPageRatio * static_cast<double>(page.size()) ? encoding : std::nullopt;
  }
  const double page_seconds = static_cast<double>(page.size()) / (kBusyNetworkFraction * network_bytes_per_second_);
  backlog_seconds_ = std::min(backlog_seconds_ + page_seconds, std::max(kMaxBacklogSeconds, 8 * page_seconds));
}

}  // namespace pipesort::record
