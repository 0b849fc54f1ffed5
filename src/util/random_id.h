#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <random>
#include <string>

namespace pipesort {

// Returns a nonzero value from the operating system's entropy source. Needs no file descriptor. Thread-safe.
inline std::uint64_t generate_random_id() {
  std::random_device device("getentropy");
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

// Returns the 16 hex digits that name `id` in paths, logs and JSON.
inline std::string format_id(std::uint64_t id) { return fmt::format("{:016x}", id); }

}  // namespace pipesort
