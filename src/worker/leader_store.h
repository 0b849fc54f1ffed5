#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <future>
#include <map>
#include <vector>

namespace pipesort::worker {

// The newest leader that this worker has obeyed. Each disk keeps it in DISK/leader.json, so that a restarted worker
// still rejects a deposed leader. Not thread-safe.
class LeaderStore {
 public:
  using DirectoryLister = std::function<std::vector<std::filesystem::path>()>;

  // `list_directories` returns the directories of the disks that are usable at that time. Ignores unreadable files.
  explicit LeaderStore(DirectoryLister list_directories);

  // By catalog ID.
  const std::map<std::uint64_t, std::int64_t>& get_revisions() const { return revisions_; }

  // Returns false for a deposed leader. Waits up to a second until the disks have stored a new one.
  bool accept_leader(std::uint64_t catalog_id, std::int64_t leader_revision);

 private:
  const DirectoryLister list_directories_;
  std::map<std::uint64_t, std::int64_t> revisions_;
  // The latest write to each directory. One disk that hangs does not delay the others.
  std::map<std::filesystem::path, std::future<void>> writes_;
};

}  // namespace pipesort::worker
