#include "net/transport/link.h"

#include <algorithm>
#include <utility>

#include "util/numeric.h"

namespace pipesort::net {
namespace {

constexpr double kTurnSeconds = 0.002;
// Each process of a rack can be a turn ahead, so that their sum acts as the buffer of a switch.
constexpr double kSharedTurnSeconds = 0.0005;
constexpr std::size_t kMinTurnSize = 1 * kKiB;
// Also bounds the time for which one system call occupies the event loop.
constexpr std::size_t kMaxTurnSize = 1 * kMiB;

std::size_t choose_turn_size(double bytes_per_second, double turn_seconds) {
  if (bytes_per_second == 0) return kMaxTurnSize;
  return std::clamp(static_cast<std::size_t>(bytes_per_second * turn_seconds), kMinTurnSize, kMaxTurnSize);
}

}  // namespace

Link::Link(EventLoop& loop, double bytes_per_second, SharedTime* shared_busy_until)
    : shared_busy_until_(shared_busy_until), timer_(loop) {
  set_rate(bytes_per_second);
}

void Link::set_rate(double bytes_per_second) {
  bytes_per_second_ = bytes_per_second;
  turn_size_ = choose_turn_size(bytes_per_second, shared_busy_until_ == nullptr ? kTurnSeconds : kSharedTurnSeconds);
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
  if (bytes_per_second_ == 0) return;
  busy_until_ -= get_transfer_time(reserved_size) - get_transfer_time(transferred_size);
  if (shared_busy_until_ != nullptr) charge_shared_link(transferred_size);
}

// Only whole turns go to the end of the shared queue, or else each small frame would wait for a turn of every process.
void Link::charge_shared_link(std::size_t size) {
  uncharged_size_ += size;
  if (uncharged_size_ < turn_size_) return;
  const Clock::duration transfer_time = get_transfer_time(std::exchange(uncharged_size_, 0));
  const Clock::time_point now = Clock::now();
  Clock::time_point queue_end = *shared_busy_until_;
  while (!shared_busy_until_->compare_exchange_weak(queue_end, std::max(queue_end, now) + transfer_time)) {
  }
  busy_until_ = std::max(busy_until_, std::max(queue_end, now) + transfer_time);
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
