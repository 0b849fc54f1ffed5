#include "util/concurrency/parallel.h"

#include <algorithm>
#include <atomic>

#include "util/concurrency/thread_group.h"

namespace pipesort {

void run_in_parallel(std::size_t count, std::size_t thread_count,
                     const std::function<void(std::size_t index, const std::stop_token&)>& function,
                     const std::stop_token& stop) {
  std::atomic<std::size_t> next_index = 0;
  ThreadGroup threads(stop);
  for (std::size_t thread_index = 0; thread_index < std::min(count, thread_count); ++thread_index) {
    threads.spawn("stream", [&](const std::stop_token& group_stop) {
      for (std::size_t index = next_index++; index < count; index = next_index++) function(index, group_stop);
    });
  }
  threads.join();
}

}  // namespace pipesort
