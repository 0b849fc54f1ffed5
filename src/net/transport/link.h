#pragma once

#include <atomic>
#include <deque>
#include <functional>

#include "net/transport/timer.h"

namespace pipesort::net {

// One direction of the process's network link: counts bytes, and caps their rate if the link is emulated.
//
// The emulated link transfers the charged bytes in order, and is never credited for idle time. Like a device queue, it
// accepts bytes up to kQueueTime ahead, so a late timer does not leave it idle. Connections take turns.
// Only get_byte_count() may be called outside event loop handlers.
class Link {
 public:
  static constexpr std::chrono::milliseconds kQueueTime{10};

  using SharedTime = std::atomic<Clock::time_point>;
  static_assert(SharedTime::is_always_lock_free);

  // A rate of zero disables the emulation. Links with the same `shared_busy_until`, which may belong to different
  // processes, share one rate and take turns. Each of them can be one further turn ahead.
  Link(EventLoop& loop, double bytes_per_second, SharedTime* shared_busy_until = nullptr);

  void set_rate(double bytes_per_second);

  // Returns how many bytes one transfer may move now. If it is zero, call wait_for_turn(). Only a caller with priority
  // may overtake the waiting ones.
  std::size_t get_allowance(bool has_priority) const;

  std::size_t get_turn_size() const { return turn_size_; }

  // A transfer reserves the link for its largest size before it starts, because those of other shards run beside it.
  void reserve(std::size_t size);
  // Counts the bytes of a finished transfer, and frees the rest of its reservation.
  void settle(std::size_t reserved_size, std::size_t transferred_size);

  // Runs `callback` when the link has room. It must transfer or reserve, with priority, before it returns.
  void wait_for_turn(bool has_priority, std::function<void()> callback);

  std::uint64_t get_byte_count() const { return byte_count_.load(std::memory_order_relaxed); }

 private:
  bool has_room() const { return busy_until_ <= Clock::now() + kQueueTime; }
  Clock::duration get_transfer_time(std::size_t size) const;
  void charge_shared_link(std::size_t size);
  void start_timer();

  SharedTime* const shared_busy_until_;
  // Transferred, but not added to shared_busy_until_ yet. Below turn_size_.
  std::size_t uncharged_size_ = 0;
  double bytes_per_second_ = 0;
  std::size_t turn_size_ = 0;
  std::atomic<std::uint64_t> byte_count_ = 0;
  Clock::time_point busy_until_;
  std::deque<std::function<void()>> waiters_;
  Timer timer_;
  bool is_timer_running_ = false;
};

}  // namespace pipesort::net
