#pragma once

#include <sys/types.h>

#include <map>
#include <memory>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "client/mount/stream_pool.h"
#include "storage/peer_client.h"

namespace pipesort::client {

using Inode = std::uint64_t;
inline constexpr Inode kRootInode = 1;

struct TreeEntry {
  std::string name;
  Inode inode = 0;
  bool is_directory = true;
  std::uint64_t size = 0;
  std::int64_t modified_unix_ms = 0;
  // The name will stand for this inode as long as its directory exists.
  bool is_permanent = false;
};

struct OpenedEntry {
  std::uint64_t handle = 0;
  // Another user has opened the file last. Reads from the pages that the kernel has cached would not be audited.
  bool has_other_user = false;
};

// The directories and files of a mount:
//
//   NAME/part-PPPPPPP.dat           each partition of each dataset
//   .local/NAME/part-PPPPPPP.dat    those whose owner is local
//   [.local/]NAME/.manifest.json    the generation's ID and all of its partitions; not listed
//
// An inode belongs to one generation of a dataset, so no directory or file ever mixes two. Methods throw NotFoundError
// for a name that does not exist, StaleDatasetError, and like ApiClient. Thread-safe.
class DatasetTree {
 public:
  // If `local_workers` is empty, the workers of this host are local. A stop request cancels all methods.
  DatasetTree(ApiClient& api, net::Transport& transport, std::set<std::string> local_workers, std::stop_token stop);

  // A thread that is in the middle of a listing gets the inodes of that listing, without a request to the leader.
  // A partition stays in a directory while an open handle lists it.
  TreeEntry look_up(Inode directory, const std::string& name, pid_t thread_id);
  // The result has no name.
  TreeEntry describe(Inode inode);

  // Returns a handle that keeps the generation readable until close_handle().
  OpenedEntry open_handle(Inode inode, const std::string& local_user);
  void close_handle(std::uint64_t handle);
  // Returns whether a listing from the start needs refresh_entries() first. That of one generation never does.
  bool has_outdated_entries(std::uint64_t handle);
  void refresh_entries(std::uint64_t handle);
  // Returns what the directory held when it was opened or refreshed. The thread has consumed `entry_index` entries.
  std::shared_ptr<const std::vector<TreeEntry>> list_entries(std::uint64_t handle, std::size_t entry_index,
                                                             pid_t thread_id);
  // Does not block.
  StreamPool::PendingRead start_read(std::uint64_t handle, std::uint64_t offset, std::size_t size);

  // Renews the leases in use, and releases the others. Call it about once per second.
  void handle_tick();

 private:
  struct Generation {
    explicit Generation(pb::DatasetStatus dataset) : status(std::move(dataset)) {}

    const pb::DatasetStatus status;
    // Held while a lease is acquired.
    Mutex pin_mutex;
    // The mutex of the tree guards the rest. The files are known from the first lease on.
    std::vector<std::uint64_t> file_sizes;
    std::string manifest_json;
    std::map<Inode, std::string> last_users;
    std::shared_ptr<PinnedDataset> pin;
    Stopwatch idle_time;
  };

  struct Handle {
    Inode inode = 0;
    std::string local_user;
    std::shared_ptr<PinnedDataset> pin;
    std::shared_ptr<const std::vector<TreeEntry>> entries;
    bool has_been_listed = false;
    // The thread that has begun to read the entries, and has not seen their end. Otherwise zero.
    pid_t listing_thread_id = 0;
    // It tells that thread from a later one with the same ID. Empty if /proc hides the thread.
    std::string listing_thread_start_ticks;
    // Of `entries`.
    Stopwatch age;
  };

  // Returns the result of `request`, which calls the leader, or repeats the error of one that has just timed out.
  template <typename Request>
  auto call_leader(const Request& request);
  std::optional<TreeEntry> find_in_listings(Inode directory, const std::string& name, pid_t thread_id);
  std::vector<TreeEntry> list_directory(Inode directory);
  std::vector<TreeEntry> list_datasets(std::uint32_t slot);
  std::vector<TreeEntry> list_partitions(Inode directory);
  std::set<std::string> find_local_workers(const pb::NodeList& nodes) const;
  std::shared_ptr<Generation> find_generation(Inode inode) REQUIRES(mutex_);
  TreeEntry make_entry(Inode inode) REQUIRES(mutex_);
  std::shared_ptr<PinnedDataset> pin_generation(Inode inode);
  Handle get_handle(std::uint64_t handle);

  ApiClient& api_;
  const std::set<std::string> local_workers_;
  const std::stop_token stop_;
  storage::PeerClient peers_;
  const storage::StorageContext context_;
  StreamPool streams_;
  Mutex mutex_;
  // By the upper half of their inodes.
  std::map<std::uint32_t, std::shared_ptr<Generation>> generations_ GUARDED_BY(mutex_);
  std::uint32_t last_generation_index_ GUARDED_BY(mutex_) = 0;
  std::map<std::uint64_t, Handle> handles_ GUARDED_BY(mutex_);
  std::uint64_t last_handle_ GUARDED_BY(mutex_) = 0;
  // Of the latest request that no leader has answered within retry_timeout.
  std::string timeout_message_ GUARDED_BY(mutex_);
  Stopwatch since_timeout_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::client
