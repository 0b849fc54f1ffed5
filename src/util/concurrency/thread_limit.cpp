#include "util/concurrency/thread_limit.h"

#include <system_error>

#include "util/concurrency/thread_group.h"
#include "util/concurrency/wait.h"

namespace pipesort {

bool is_thread_limit_error(const std::exception& error) {
  const auto* const system_error = dynamic_cast<const std::system_error*>(&error);
  return system_error != nullptr && system_error->code() == std::errc::resource_unavailable_try_again;
}

std::string describe_exception(const std::exception& error) {
  if (!is_thread_limit_error(error)) return error.what();
  return "cannot start a thread: check kernel.pid_max, kernel.threads-max, the service's TasksMax and ulimit -u";
}

bool can_start_threads(std::size_t thread_count) {
  ThreadGroup threads;
  try {
    for (std::size_t index = 0; index < thread_count; ++index) {
      threads.spawn("thread-probe", [](const std::stop_token& stop) { sleep_for(std::chrono::hours(1), stop); });
    }
  } catch (const std::system_error&) {
    return false;
  }
  return true;
}

}  // namespace pipesort
