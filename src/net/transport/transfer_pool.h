#pragma once

#include <asio/thread_pool.hpp>
#include <atomic>
#include <functional>
#include <future>
#include <optional>

#include "net/transport/byte_stream.h"
#include "net/transport/event_loop.h"
#include "util/clock.h"

namespace pipesort::net {

// Threads that run the large socket transfers, with their encryption and checksums, of an event loop that cannot keep
// up. They start when they are first needed. For the event loop thread only.
class TransferPool {
 public:
  // Uses half of `cpu_count`, and at most 3 threads; none with fewer than 4 CPUs. `activation_load` is a fraction of
  // one CPU.
  TransferPool(EventLoop& loop, std::size_t cpu_count, double activation_load);

  // Returns whether `connection` should submit its transfer of `size` bytes, instead of running it. A hand-over costs
  // two wake-ups, so that is only while the loop and the pool together use at least `activation_load`.
  bool should_submit(const void* connection, std::size_t size);

  // Runs `transfer` on another thread, where it must not wait for the loop, and then posts `on_finished` to the loop.
  std::future<TransferResult> submit(std::function<TransferResult()> transfer, std::function<void()> on_finished);

 private:
  double measure_load();

  EventLoop& loop_;
  const std::size_t thread_count_;
  const double activation_load_;
  const void* previous_connection_ = nullptr;
  std::size_t running_count_ = 0;
  double load_ = 0;
  Clock::time_point sample_time_ = Clock::now();
  double sample_cpu_seconds_ = 0;
  std::atomic<double> transfer_cpu_seconds_ = 0;
  std::optional<asio::thread_pool> threads_;
};

}  // namespace pipesort::net
