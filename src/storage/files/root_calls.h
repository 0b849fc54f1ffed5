#pragma once

#include <filesystem>
#include <vector>

#include "io/disk/disk_set.h"

namespace pipesort::storage {

// Runs system calls below import roots or export roots, each on the queue of its root. Thread-safe.
class RootCalls {
 public:
  RootCalls(io::DiskSet& disks, std::vector<std::filesystem::path> roots);

  const std::vector<std::filesystem::path>& get_roots() const { return *roots_; }
  // For the function of a call, which must own what it uses.
  const std::shared_ptr<const std::vector<std::filesystem::path>>& share_roots() const { return roots_; }

  // Returns the index of the innermost root that `path` names or lies below, or else the number of roots. It does no
  // I/O, and so follows no symbolic links.
  std::size_t find_root_index(const std::filesystem::path& path) const;
  const std::shared_ptr<io::CallQueue>& get_queue(const std::filesystem::path& path) const {
    return queues_[find_root_index(path)];
  }

  // See io::CallQueue::run().
  template <typename Function>
  auto run(const std::filesystem::path& path, Function function) const {
    return get_queue(path)->run({.path = path}, std::move(function));
  }

 private:
  std::shared_ptr<const std::vector<std::filesystem::path>> roots_;
  // By root index. The last one is for all other paths.
  std::vector<std::shared_ptr<io::CallQueue>> queues_;
};

}  // namespace pipesort::storage
