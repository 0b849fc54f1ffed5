#pragma once

#include <asio/steady_timer.hpp>
#include <atomic>
#include <deque>
#include <functional>

#include "util/clock.h"

namespace pipesort::net {

// One direction of the process's network link: counts bytes, and caps their rate if the link is emulated.
//
// The emulated link transfers the charged bytes in order, and is never credited for idle time. Like a device queue, it
// accepts bytes up to kQueueTime ahead, so a late timer does not leave it idle. Connections take turns.
// Only get_byte_count() may be called outside the event loop thread.
class Link {
 public:
  static constexpr std::chrono::milliseconds kQueueTime{10};

  // A rate of zero disables the emulation.
  Link(asio::io_context& context, double bytes_per_second);

  // Returns how many bytes one transfer may move now. If it is zero, call wait_for_turn(). Only a caller with priority
  // may overtake the waiting ones.
  std::size_t get_allowance(bool has_priority) const;

  void charge(std::size_t size);

  // Runs `callback` when the link has room. It may then ask for one allowance with priority.
  void wait_for_turn(bool has_priority, std::function<void()> callback);

  std::uint64_t get_byte_count() const { return byte_count_.load(std::memory_order_relaxed); }

 private:
  bool has_room() const { return busy_until_ <= Clock::now() + kQueueTime; }
  void start_timer();

  const double bytes_per_second_;
  const std::size_t turn_size_;
  std::atomic<std::uint64_t> byte_count_ = 0;
  Clock::time_point busy_until_;
  std::deque<std::function<void()>> waiters_;
  asio::steady_timer timer_;
  bool is_timer_running_ = false;
};

}  // namespace pipesort::net
