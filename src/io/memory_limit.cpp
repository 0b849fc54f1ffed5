#include "io/memory_limit.h"

#include <unistd.h>

#include <algorithm>
#include <limits>
#include <sstream>
#include <string>

#include "io/small_file.h"

namespace pipesort::io {
namespace {

constexpr std::uint64_t kUnlimited = std::numeric_limits<std::uint64_t>::max();

// A missing file, or one that holds "max", sets no limit.
std::uint64_t read_limit(const std::filesystem::path& path) {
  std::uint64_t limit = 0;
  return std::istringstream(try_read_small_file(path)) >> limit ? limit : kUnlimited;
}

// A container mounts only its own cgroup, so the directories of `cgroup` may be missing below `directory`.
std::uint64_t read_hierarchy_limit(std::filesystem::path directory, const std::filesystem::path& cgroup,
                                   std::string_view file_name) {
  std::uint64_t limit = read_limit(directory / file_name);
  for (const std::filesystem::path& component : cgroup.relative_path()) {
    directory /= component;
    limit = std::min(limit, read_limit(directory / file_name));
  }
  return limit;
}

}  // namespace

std::uint64_t get_usable_memory_bytes(const std::filesystem::path& root) {
  auto limit = static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  const std::filesystem::path mount_point = root / "sys/fs/cgroup";
  std::istringstream memberships(try_read_small_file(root / "proc/self/cgroup"));
  std::string hierarchy_id;
  std::string controllers;
  std::string cgroup;
  while (std::getline(memberships, hierarchy_id, ':') && std::getline(memberships, controllers, ':') &&
         std::getline(memberships, cgroup)) {
    if (controllers.empty()) {
      limit = std::min({limit, read_hierarchy_limit(mount_point, cgroup, "memory.max"),
                        read_hierarchy_limit(mount_point, cgroup, "memory.high")});
    } else if (controllers.find("memory") != std::string::npos) {
      limit = std::min(limit, read_hierarchy_limit(mount_point / "memory", cgroup, "memory.limit_in_bytes"));
    }
  }
  return limit;
}

}  // namespace pipesort::io
