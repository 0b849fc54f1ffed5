#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <future>
#include <map>
#include <set>
#include <vector>

#include "proto/storage.pb.h"

namespace pipesort::worker {

// The catalog that this worker obeys, and its newest leader and version. Each disk keeps them in DISK/leader.json, so
// that a restarted worker still rejects a deposed leader, and is refused by another or an outdated catalog. Not
// thread-safe.
class LeaderStore {
 public:
  using DirectoryLister = std::function<std::vector<std::filesystem::path>()>;

  // `list_directories` returns the directories of the disks that are usable at that time. Ignores unreadable files.
  explicit LeaderStore(DirectoryLister list_directories);

  // By catalog ID. There are several only if the disks stem from several clusters, until a leader is accepted.
  const std::map<std::uint64_t, pb::StoredLeader>& get_leaders() const { return leaders_; }

  // Call it for each message of a leader that has admitted the worker. Returns false for a deposed leader. Waits up to
  // a second until the disks have stored a new one. A higher `catalog_version` is stored in the background; a disk that
  // is still busy with the previous one gets it in a later call.
  bool accept_leader(std::uint64_t catalog_id, std::int64_t leader_revision, std::uint64_t catalog_version = 0);

 private:
  void merge_leader(std::uint64_t catalog_id, std::int64_t leader_revision, std::uint64_t catalog_version);
  void start_write(const std::filesystem::path& directory, std::uint64_t catalog_id);

  const DirectoryLister list_directories_;
  std::map<std::uint64_t, pb::StoredLeader> leaders_;
  // The catalogs that the worker has left. A disk that was away or read-only at that time still names one of them.
  std::set<std::uint64_t> former_catalog_ids_;
  // No write of the current state has started there.
  std::set<std::filesystem::path> outdated_directories_;
  // The latest write to each directory. One disk that hangs does not delay the others.
  std::map<std::filesystem::path, std::future<void>> writes_;
};

}  // namespace pipesort::worker
