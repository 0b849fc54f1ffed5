#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <future>
#include <map>
#include <set>
#include <vector>

#include "net/security/client_identity.h"
#include "proto/access.pb.h"
#include "proto/storage.pb.h"

namespace pipesort::worker {

// The newest leader that this worker has obeyed. Each disk keeps it in DISK/leader.json, so that a restarted worker
// still rejects a deposed leader, and reveals an outdated catalog. Not thread-safe.
class LeaderStore {
 public:
  using DirectoryLister = std::function<std::vector<std::filesystem::path>()>;

  // `list_directories` returns the directories of the disks that are usable at that time. Ignores unreadable files.
  // Also ignores the revocations that were stored under another `cluster_token`.
  explicit LeaderStore(DirectoryLister list_directories, std::string_view cluster_token = "");

  // By catalog ID.
  const std::map<std::uint64_t, pb::StoredLeader>& get_leaders() const { return leaders_; }

  // Returns false for a deposed leader. Waits up to a second until the disks have stored a new one. A higher
  // `catalog_version` is stored in the background; a disk that is still busy with the previous one gets it in a later
  // call.
  bool accept_leader(std::uint64_t catalog_id, std::int64_t leader_revision, std::uint64_t catalog_version = 0);

  // Call it before accept_leader() for a restored catalog. The first call sets the successor_prefix of all other
  // catalogs that were not restored after `restored_unix_ms`, which reveals a copy of etcd from before the restore.
  void record_restore(std::uint64_t catalog_id, const std::string& catalog_prefix, std::int64_t restored_unix_ms);

  const pb::WorkerNames& get_worker_names() const { return worker_names_; }
  // The next calls of accept_leader() store them in the background.
  void set_worker_names(pb::WorkerNames names);

  const net::RevocationTimes& get_revocations() const { return revocations_; }
  // Adds those of single names, which hold in every catalog. The next calls of accept_leader() store them in the
  // background.
  void add_revocations(const pb::Revocations& revocations);

 private:
  // Returns whether it is later than the known one.
  bool merge_revocation(const std::string& name, std::int64_t revoked_unix_ms);
  void mark_directories_outdated();
  void merge_leader(std::uint64_t catalog_id, std::int64_t leader_revision, std::uint64_t catalog_version);
  void merge_stored_leader(const pb::StoredLeader& stored);
  void start_write(const std::filesystem::path& directory, std::uint64_t catalog_id);

  const DirectoryLister list_directories_;
  const std::uint64_t credentials_id_;
  std::map<std::uint64_t, pb::StoredLeader> leaders_;
  net::RevocationTimes revocations_;
  pb::WorkerNames worker_names_;
  // No write of the current state has started there.
  std::set<std::filesystem::path> outdated_directories_;
  // The latest write to each directory. One disk that hangs does not delay the others.
  std::map<std::filesystem::path, std::future<void>> writes_;
};

}  // namespace pipesort::worker
