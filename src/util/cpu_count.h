#pragma once

#include <sched.h>

#include <algorithm>
#include <cstddef>

namespace pipesort {

// Returns the number of CPUs that this process may run on, at least 1. Thread-safe.
inline std::size_t get_cpu_count() {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  ::sched_getaffinity(0, sizeof cpus, &cpus);
  return std::max(CPU_COUNT(&cpus), 1);
}

}  // namespace pipesort
