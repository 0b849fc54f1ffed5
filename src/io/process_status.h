#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

namespace pipesort::io {

// Field numbers of /proc/PID/stat, as in proc(5).
inline constexpr std::size_t kStateField = 3;
inline constexpr std::size_t kStartTicksField = 22;

// Returns the fields by number, or none if there is no such process or thread. Thread-safe.
std::vector<std::string> read_stat_fields(pid_t pid);

}  // namespace pipesort::io
