#include "exchange/exchange_sender.h"

#include "util/numeric.h"

namespace pipesort::exchange {
namespace {

// A frame ends with the page that reaches this size. A control frame waits for at most one frame.
constexpr std::size_t kFrameSize = 192 * kKiB;
constexpr std::size_t kMaxFramePageCount = 48;

}  // namespace

bool ExchangeSender::add_page(Buffer page) {
  pages_.push_back(std::move(page));
  return pages_.size() == 1;
}

void ExchangeSender::add_marker(std::uint32_t marker_number) {
  marker_number_ = marker_number;
  marker_page_count_ = sent_count_ + pages_.size();
}

void ExchangeSender::apply_header(const pb::ExchangeHeader& header) {
  granted_count_ = std::max(granted_count_, header.granted_page_count());
  acknowledged_marker_number_ = std::max(acknowledged_marker_number_, header.acknowledged_marker_number());
}

void ExchangeSender::fill_header(pb::ExchangeHeader& header) const {
  header.set_announced_page_count(sent_count_ + pages_.size());
  header.set_marker_number(marker_number_);
  header.set_marker_page_count(marker_page_count_);
}

std::vector<Buffer> ExchangeSender::take_frame() {
  std::vector<Buffer> frame;
  std::size_t size = 0;
  while (sent_count_ < granted_count_ && !pages_.empty() && size < kFrameSize && frame.size() < kMaxFramePageCount) {
    size += frame.emplace_back(std::move(pages_.front())).size();
    pages_.pop_front();
    ++sent_count_;
  }
  return frame;
}

}  // namespace pipesort::exchange
