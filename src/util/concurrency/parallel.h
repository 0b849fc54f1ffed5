#pragma once

#include <functional>
#include <stop_token>

namespace pipesort {

// Calls `function` for each index below `count`, in ascending order of start, on up to `thread_count` threads. The
// first exception stops the others, and is rethrown.
void run_in_parallel(std::size_t count, std::size_t thread_count,
                     const std::function<void(std::size_t index, const std::stop_token&)>& function,
                     const std::stop_token& stop = {});

}  // namespace pipesort
