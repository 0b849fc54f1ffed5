#include "net/transport/event_loop.h"

#include <pthread.h>

#include <future>

namespace pipesort::net {

EventLoop::EventLoop(std::size_t shard_count) : shards_(shard_count) {
  try {
    for (Shard& shard : shards_) {
      shard.thread = std::thread([&shard] {
        pthread_setname_np(pthread_self(), "network");
        shard.context.run();
      });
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
}

void EventLoop::run_and_wait(const std::function<void()>& function) {
  for (std::size_t shard_index = 0; shard_index < shards_.size(); ++shard_index) {
    if (is_current_shard(shard_index)) return function();
  }
  std::packaged_task<void()> task(std::cref(function));
  std::future<void> result = task.get_future();
  post([task = std::move(task)]() mutable { task(); });
  result.get();
}

}  // namespace pipesort::net
