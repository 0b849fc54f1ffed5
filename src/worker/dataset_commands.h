#pragma once

#include <deque>
#include <set>

#include "storage/peer_service.h"
#include "util/concurrency/thread_pool.h"

namespace pipesort::worker {

// Applies the coordinator's commands for datasets. Each disk applies them in order on a thread of its own, so that one
// that hangs does not keep the others from freeing space. Thread-safe.
class DatasetCommands {
 public:
  // `on_settled` gets the dataset ID of each command that all usable disks have applied, in the order of the commands.
  // That includes one that has failed, whose files the next registration lists again.
  // `on_inventory_outdated` is called when the catalog changes while commands are pending, and when a disk has applied
  // the last of them, unless the latest registration already shows its effect.
  DatasetCommands(storage::FileStore& store, storage::PeerService& peer_service,
                  std::function<void(std::uint64_t dataset_id)> on_settled,
                  std::function<void()> on_inventory_outdated);

  // Does not block.
  void submit_command(const pb::DatasetCommand& command);
  // A catalog with a new ID may have been restored with datasets that the previous one has deleted, so the disks accept
  // writes to them again once the earlier commands are done.
  void set_catalog_id(std::uint64_t catalog_id);
  // Takes the files out of `inventory` that a command of a previous catalog has yet to delete.
  void omit_pending_deletions(pb::Registration& inventory);
  // Must precede the listing of the files for a registration.
  void begin_registration();

  // Runs `function` between two commands of the disk.
  void post_to_disk(std::size_t disk_index, ThreadPool::Function function) {
    disk_threads_[disk_index].post(std::move(function));
  }

 private:
  struct PendingCommand {
    const pb::DatasetCommand message;
    const Clock::time_point arrival_time;
    const std::uint64_t catalog_id;
    // Guarded by mutex_.
    std::size_t awaited_count = 0;
    bool has_failed = false;
  };

  bool has_pending_publication(std::uint64_t dataset_id) const REQUIRES(mutex_);
  // Returns false after an error.
  bool apply_to_disk(const PendingCommand& command, std::uint32_t disk_index, const std::stop_token& stop);
  void mark_disk_changed(std::uint32_t disk_index);
  void finish_previous_catalog(std::uint32_t disk_index);
  void finish_part(PendingCommand& command, bool has_succeeded);

  storage::FileStore& store_;
  storage::PeerService& peer_service_;
  const std::function<void(std::uint64_t)> on_settled_;
  const std::function<void()> on_inventory_outdated_;
  Mutex mutex_;
  std::deque<std::shared_ptr<PendingCommand>> pending_commands_ GUARDED_BY(mutex_);
  std::uint64_t catalog_id_ GUARDED_BY(mutex_) = 0;
  // The disks that have applied a command since begin_registration().
  std::set<std::uint32_t> changed_disk_indexes_ GUARDED_BY(mutex_);
  std::deque<ThreadPool> disk_threads_;
};

}  // namespace pipesort::worker
