#pragma once

#include <cstdint>
#include <filesystem>

namespace pipesort::io {

// Returns the memory that this process may use: the smallest of physical memory and the limits of its cgroup (v1 or v2)
// and that cgroup's ancestors. `root` is the directory that holds proc/ and sys/.
std::uint64_t get_usable_memory_bytes(const std::filesystem::path& root = "/");

}  // namespace pipesort::io
