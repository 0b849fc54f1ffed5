#include "exchange/exchange_receiver.h"

#include <algorithm>
#include <numeric>

#include "util/error.h"

namespace pipesort::exchange {
namespace {

// A sender gets at most this fraction of the window, so that a slow one cannot set the rate for all.
constexpr std::size_t kWindowShareCount = 4;
// This much in flight causes almost no drops at a switch port, however many senders it comes from.
constexpr std::size_t kMinInFlightBytes = 256 * kKiB;
// Behind a small switch buffer, a connection keeps a window of about 10 packets. 10 Gb/s and 1 ms then need grants for
// more than 60 senders at once.
constexpr std::size_t kCreditWindowFactor = 8;
// The full grants of 16 silent senders can expire. See journal/rack-windows.md.
constexpr std::size_t kExpiredWindowCount = 4;
// A saturated link must earn less credit than its grants use.
constexpr double kCreditLinkFraction = 0.98;

std::size_t count_window_pages(const ExchangeOptions& options, std::size_t window_bytes) {
  return std::max<std::size_t>(1, std::min(window_bytes / options.page_size, options.receive_page_count / 2));
}

GrantLimits choose_grant_limits(const ExchangeOptions& options) {
  const std::size_t window_page_count = count_window_pages(options, options.max_granted_bytes);
  const std::size_t share_count = std::clamp<std::size_t>(options.members.size() - 1, 1, kWindowShareCount);
  return {.window_page_count = window_page_count,
          .sender_page_count = divide_rounding_up(window_page_count, share_count),
          .max_grantee_count = options.max_grantee_count,
          .min_in_flight_page_count = kMinInFlightBytes / options.page_size,
          .credit_window_page_count = count_window_pages(options, kCreditWindowFactor * options.max_granted_bytes),
          .max_expired_page_count = kExpiredWindowCount * window_page_count};
}

}  // namespace

ExchangeReceiver::ExchangeReceiver(const ExchangeOptions& options, std::shared_ptr<BufferPool> pool)
    : page_size_(options.page_size),
      credit_pages_per_second_(kCreditLinkFraction * options.link_bytes_per_second / static_cast<double>(page_size_)),
      pool_(std::move(pool)),
      grants_(options.members.size(), choose_grant_limits(options)),
      senders_(options.members.size()) {}

bool ExchangeReceiver::apply_header(std::uint32_t sender_index, const pb::ExchangeHeader& header) {
  Sender& sender = senders_[sender_index];
  if (header.has_resumed_page_count() && header.resumed_page_count() != grants_.get_received_count(sender_index)) {
    mark_broken(sender_index);
  }
  if (!is_accepting(sender_index)) return false;
  if (header.marker_number() > sender.marker_number) {
    sender.marker_number = header.marker_number();
    if (sender.pending_markers.size() > kAllSteps) sender.pending_markers.pop_back();
    sender.pending_markers.push_back({header.marker_number(), header.marker_page_count()});
  }
  grants_.set_remaining_bytes(sender_index, header.remaining_bytes());
  grants_.announce(sender_index, header.announced_page_count());
  return try_acknowledge(sender_index);
}

void ExchangeReceiver::fill_header(std::uint32_t sender_index, pb::ExchangeHeader& header) const {
  header.set_granted_page_count(grants_.get_granted_count(sender_index));
  header.set_acknowledged_marker_number(senders_[sender_index].acknowledged_marker_number);
}

std::optional<std::uint32_t> ExchangeReceiver::issue_grant(double link_share) {
  grants_.add_link_credit(credit_stopwatch_.restart() * credit_pages_per_second_);
  return is_sealed() ? std::nullopt : grants_.issue_grant(pool_->get_free_count(), link_share);
}

std::vector<Buffer> ExchangeReceiver::try_start_frame(std::uint32_t sender_index,
                                                      std::span<const std::uint32_t> page_sizes) {
  for (const std::uint32_t size : page_sizes) {
    if (size == 0 || size > page_size_) throw CorruptionError("page with size={}, expected 1 to {}", size, page_size_);
  }
  std::vector<Buffer> pages;
  if (!grants_.try_start_frame(sender_index, page_sizes.size(), pool_->get_free_count())) return pages;
  pages.reserve(page_sizes.size());
  for (const std::uint32_t size : page_sizes) pages.emplace_back(pool_->try_acquire()).resize(size);
  // Their grant has used the credit for full pages, but compressed ones take less of the link.
  const double filled_page_count =
      std::accumulate(page_sizes.begin(), page_sizes.end(), 0.0) / static_cast<double>(page_size_);
  grants_.add_link_credit(static_cast<double>(page_sizes.size()) - filled_page_count);
  return pages;
}

bool ExchangeReceiver::finish_frame(std::uint32_t sender_index, std::size_t page_count) {
  grants_.finish_frame(sender_index, page_count);
  return try_acknowledge(sender_index);
}

void ExchangeReceiver::mark_broken(std::uint32_t sender_index) {
  if (!is_accepting(sender_index)) return;
  senders_[sender_index].is_broken = true;
  grants_.reset_sender(sender_index);
}

bool ExchangeReceiver::try_complete_steps() {
  if (!std::exchange(may_complete_, false) || is_sealed()) return false;
  const Marker marker =
      std::ranges::min_element(senders_, {}, &Sender::acknowledged_marker_number)->acknowledged_marker_number;
  if (marker <= completed_marker_) return false;
  completed_marker_ = marker;
  if (marker == kAllSteps) pool_.reset();
  return true;
}

bool ExchangeReceiver::is_accepting(std::uint32_t sender_index) const {
  return !is_sealed() && !senders_[sender_index].is_broken;
}

bool ExchangeReceiver::is_broken(std::uint32_t sender_index) const {
  return !is_sealed() && senders_[sender_index].is_broken;
}

bool ExchangeReceiver::has_open_grant(std::uint32_t sender_index) const {
  return is_accepting(sender_index) &&
         grants_.get_granted_count(sender_index) > grants_.get_received_count(sender_index);
}

bool ExchangeReceiver::is_sender_waiting(std::uint32_t sender_index) const {
  return grants_.get_announced_count(sender_index) > grants_.get_received_count(sender_index);
}

bool ExchangeReceiver::try_acknowledge(std::uint32_t sender_index) {
  Sender& sender = senders_[sender_index];
  const auto end = std::ranges::find_if(sender.pending_markers, [&](const PendingMarker& marker) {
    return marker.page_count > grants_.get_received_count(sender_index);
  });
  if (end == sender.pending_markers.begin()) return false;
  sender.acknowledged_marker_number = std::prev(end)->number;
  grants_.set_finished_step_count(sender_index, sender.acknowledged_marker_number);
  sender.pending_markers.erase(sender.pending_markers.begin(), end);
  may_complete_ = true;
  return true;
}

}  // namespace pipesort::exchange
