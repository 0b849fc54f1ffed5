#include "record/frames/page_compression.h"

#include <algorithm>
#include <cstring>

#include "util/error.h"

namespace pipesort::record {
namespace {

// A compressed page is the frame, at most one byte of padding, the trailer, and this.
struct PageFooter {
  std::uint32_t record_count = 0;
  std::uint32_t frame_size = 0;
};

// A network counts as the limit from this part of its rate on. A full uplink reaches 83 to 90%.
constexpr double kBusyNetworkFraction = 0.7;
constexpr double kBusyBacklogSeconds = 0.02;
constexpr double kMaxBacklogSeconds = 0.5;
// Senders thus keep waiting for a little of their time, so the network stays full even if the CPU is short.
constexpr double kCreditPerWaitSecond = 16;
constexpr double kMaxCreditSeconds = 1;
// The ordinals and the shared key prefixes of random records compress a little, which is not worth the time.
constexpr double kMinPageRatio = 1.15;

bool is_plain_page_size(const PageFormat& format, std::size_t size) {
  return size >= format.trailer_size && (size - format.trailer_size) % format.record_size == 0;
}

Bytes get_page_records(const PageFormat& format, const Buffer& page) {
  return page.get_bytes().first(page.size() - format.trailer_size);
}

}  // namespace

void compress_page(const PageFormat& format, FrameEncoding encoding, Buffer& page) {
  const Bytes records = get_page_records(format, page);
  const Bytes frame = FrameCodec::get_thread_instance().encode_frame(records, format.record_size, encoding);
  std::size_t size = frame.size() + format.trailer_size + sizeof(PageFooter);
  if (is_plain_page_size(format, size)) ++size;
  if (size >= page.size()) return;
  const PageFooter footer{static_cast<std::uint32_t>(records.size() / format.record_size),
                          static_cast<std::uint32_t>(frame.size())};
  std::byte* const footer_address = page.data() + size - sizeof footer;
  std::memmove(footer_address - format.trailer_size, records.data() + records.size(), format.trailer_size);
  std::memcpy(footer_address, &footer, sizeof footer);
  std::ranges::copy(frame, page.data());
  page.resize(size);
}

void decompress_page(const PageFormat& format, Buffer& page) {
  if (is_plain_page_size(format, page.size())) return;
  const std::size_t suffix_size = format.trailer_size + sizeof(PageFooter);
  if (page.size() <= suffix_size) throw CorruptionError("a compressed page has only size={}", page.size());
  PageFooter footer;
  std::memcpy(&footer, page.data() + page.size() - sizeof footer, sizeof footer);
  const std::size_t records_size = footer.record_count * format.record_size;
  if (footer.frame_size > page.size() - suffix_size || footer.frame_size >= records_size ||
      records_size + format.trailer_size > page.capacity()) {
    throw CorruptionError("a page of size={} and capacity={} cannot have frame_size={} and record_count={}",
                          page.size(), page.capacity(), footer.frame_size, footer.record_count);
  }
  const Bytes records = FrameCodec::get_thread_instance().decode_frame(page.get_bytes().first(footer.frame_size),
                                                                       format.record_size, footer.record_count);
  std::memmove(page.data() + records_size, page.data() + page.size() - suffix_size, format.trailer_size);
  std::ranges::copy(records, page.data());
  page.resize(records_size + format.trailer_size);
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

  const bool is_candidate = backlog_seconds_ > kBusyBacklogSeconds && credit_seconds_ > 0;
  // The last page for a member may be too small to judge the records by.
  const bool is_probe =
      is_candidate && 2 * page.size() > page.capacity() && candidate_count_++ % kFramesPerEncodingChoice == 0;
  if (is_probe || (is_candidate && encoding_)) {
    const std::optional<FrameEncoding> known_encoding = is_probe ? std::nullopt : encoding_;
    lock.unlock();
    // Wall time, so that competition for the CPU counts against compression.
    const Stopwatch stopwatch;
    const auto plain_size = static_cast<double>(page.size());
    const FrameEncoding encoding = known_encoding ? *known_encoding
                                                  : FrameCodec::get_thread_instance().choose_encoding(
                                                        get_page_records(format_, page), format_.record_size);
    compress_page(format_, encoding, page);
    lock.lock();
    credit_seconds_ -= std::min(stopwatch.get_seconds(), kMaxCreditSeconds);
    if (is_probe)
      encoding_ =
          plain_size >= kMinPageRatio * static_cast<double>(page.size()) ? std::optional(encoding) : std::nullopt;
  }
  const double page_seconds = static_cast<double>(page.size()) / (kBusyNetworkFraction * network_bytes_per_second_);
  backlog_seconds_ = std::min(backlog_seconds_ + page_seconds, std::max(kMaxBacklogSeconds, 8 * page_seconds));
}

}  // namespace pipesort::record
