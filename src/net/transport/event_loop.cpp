#include "net/transport/event_loop.h"

#include <pthread.h>

#include <future>

#include "util/clock.h"

namespace pipesort::net {

EventLoop::EventLoop(std::size_t shard_count) : shards_(shard_count) {
  try {
    for (Shard& shard : shards_) {
      shard.thread = std::thread([&shard] {
        pthread_setname_np(pthread_self(), "network");
        shard.context.run();
      });
      pthread_getcpuclockid(shard.thread.native_handle(), &shard.cpu_clock);
    }
  } catch (...) {
    stop();
    throw;
  }
}

// Shard 0 is destroyed last, because the queued handlers of the others may own its timers and sockets.
EventLoop::~EventLoop() {
  stop();
  while (!shards_.empty()) shards_.pop_back();
}

void EventLoop::stop() {
  for (Shard& shard : shards_) shard.context.stop();
  for (Shard& shard : shards_) {
    if (shard.thread.joinable()) shard.thread.join();
  }
  is_stopped_ = true;
}

// The clock of a thread that stop() has ended reads as zero.
double EventLoop::get_cpu_seconds(std::size_t shard_index) const {
  timespec time{};
  clock_gettime(shards_[shard_index].cpu_clock, &time);
  return Seconds(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec)).count();
}

void EventLoop::run_and_wait(const std::function<void()>& function) {
  if (is_stopped_) return function();
  for (std::size_t shard_index = 0; shard_index < shards_.size(); ++shard_index) {
    if (is_current_shard(shard_index)) return function();
  }
  std::packaged_task<void()> task(std::cref(function));
  std::future<void> result = task.get_future();
  post([task = std::move(task)]() mutable { task(); });
  result.get();
}

}  // namespace pipesort::net
