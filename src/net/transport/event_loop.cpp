#include "net/transport/event_loop.h"

#include <pthread.h>

#include <future>

namespace pipesort::net {

EventLoop::EventLoop()
    : thread_([this] {
        pthread_setname_np(pthread_self(), "network");
        context_.run();
      }) {}

void EventLoop::stop() {
  context_.stop();
  if (thread_.joinable()) thread_.join();
}

void EventLoop::run_and_wait(const std::function<void()>& function) {
  if (context_.get_executor().running_in_this_thread()) return function();
  std::packaged_task<void()> task(std::cref(function));
  std::future<void> result = task.get_future();
  post([task = std::move(task)]() mutable { task(); });
  result.get();
}

}  // namespace pipesort::net
