#pragma once

#include <cstddef>
#include <exception>
#include <string>

namespace pipesort {

// Returns whether `error` is what std::thread and std::async throw if the system refuses another thread.
bool is_thread_limit_error(const std::exception& error);

// Returns error.what(), or for a thread limit, whose what() names no cause, a message with the settings to check.
std::string describe_exception(const std::exception& error);

// Returns whether `thread_count` further threads can run at the same time, by starting them.
bool can_start_threads(std::size_t thread_count);

}  // namespace pipesort
