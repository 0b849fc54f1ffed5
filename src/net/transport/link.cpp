#include "net/transport/link.h"

#include <algorithm>

#include "util/numeric.h"

namespace pipesort::net {
namespace {

constexpr double kTurnSeconds = 0.002;
constexpr std::size_t kMinTurnSize = 1 * kKiB;
// Also bounds the time for which one system call occupies the event loop.
constexpr std::size_t kMaxTurnSize = 1 * kMiB;

std::size_t choose_turn_size(double bytes_per_second) {
  if (bytes_per_second == 0) return kMaxTurnSize;
  return std::clamp(static_cast<std::size_t>(bytes_per_second * kTurnSeconds), kMinTurnSize, kMaxTurnSize);
}

}  // namespace

Link::Link(EventLoop& loop, double bytes_per_second)
    : bytes_per_second_(bytes_per_second), turn_size_(choose_turn_size(bytes_per_second)), timer_(loop) {}

void Link::set_rate(double bytes_per_second) {
  bytes_per_second_ = bytes_per_second;
  turn_size_ = choose_turn_size(bytes_per_second);
  busy_until_ = std::min(busy_until_, Clock::now() + kQueueTime);
  if (is_timer_running_) start_timer();
}

std::size_t Link::get_allowance(bool has_priority) const {
  if (bytes_per_second_ == 0) return turn_size_;
  return (has_priority || waiters_.empty()) && has_room() ? turn_size_ : 0;
}

void Link::reserve(std::size_t size) {
  if (bytes_per_second_ != 0) busy_until_ = std::max(busy_until_, Clock::now()) + get_transfer_time(size);
}

void Link::settle(std::size_t reserved_size, std::size_t transferred_size) {
  byte_count_.fetch_add(transferred_size, std::memory_order_relaxed);
  if (bytes_per_second_ != 0) busy_until_ -= get_transfer_time(reserved_size) - get_transfer_time(transferred_size);
}

Clock::duration Link::get_transfer_time(std::size_t size) const {
  return std::chrono::ceil<Clock::duration>(Seconds(size / bytes_per_second_));
}

void Link::wait_for_turn(bool has_priority, std::function<void()> callback) {
  waiters_.insert(has_priority ? waiters_.begin() : waiters_.end(), std::move(callback));
  if (!is_timer_running_) start_timer();
}

void Link::start_timer() {
  is_timer_running_ = true;
  timer_.start(busy_until_ - kQueueTime * 3 / 4, [this] {
    // Callbacks that wait again run after the event loop has served its other handlers.
    for (std::size_t turn_count = waiters_.size(); turn_count != 0 && has_room(); --turn_count) {
      const std::function<void()> callback = std::move(waiters_.front());
      waiters_.pop_front();
      callback();
    }
    is_timer_running_ = false;
    if (!waiters_.empty()) start_timer();
  });
}

}  // namespace pipesort::net
