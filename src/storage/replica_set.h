#pragma once

#include <condition_variable>
#include <memory>
#include <vector>

#include "storage/replica_writer.h"
#include "util/concurrency/mutex.h"

namespace pipesort::storage {

// Sends the same writes to all replicas of one file, and drops those that fail. Thread-safe.
class ReplicaSet final : public std::enable_shared_from_this<ReplicaSet> {
 public:
  // Use std::make_shared. Throws UnavailableError if `targets` is empty.
  ReplicaSet(const StorageContext& context, const DataFileInfo& file, const std::vector<ReplicaTarget>& targets,
             Redundancy redundancy, const pb::FilePart& part);

  // Like ReplicaWriter::write(). Throws IoError if all replicas have failed.
  void write(std::uint64_t offset, const std::shared_ptr<const Buffer>& bytes);

  // Finishes each replica as soon as its writes have succeeded.
  void start_finish(std::shared_ptr<const Buffer> checksums);

  // Waits until each replica is synced or has failed, and returns the synced ones. Throws IoError if there is none.
  std::vector<pb::Replica> wait_until_finished(const std::stop_token& stop);

  void drop_worker(const std::string& worker);
  void cancel();
  bool has_failed_replica() const;
  // Throws IoError if all replicas have failed. Under Redundancy::kParity no other method does that.
  void check_replicas() const;
  double estimate_write_seconds(std::size_t size) const;

 private:
  enum class State : std::uint8_t { kWriting, kSyncing, kSynced, kFailed };

  struct Member {
    ReplicaTarget target;
    std::shared_ptr<ReplicaWriter> writer;
    State state = State::kWriting;
    std::size_t pending_write_count = 0;
    std::string failure;
  };

  void finish_if_ready(Member& member);
  // Returns false if the replica was already synced or failed.
  bool mark_failed(Member& member, const std::string& reason);
  void drop_replica(Member& member, const std::exception_ptr& error);
  void throw_if_all_failed() const REQUIRES(mutex_);

  const std::uint64_t file_id_;
  const Redundancy redundancy_;
  mutable Mutex mutex_;
  std::condition_variable_any state_changed_;
  // Only state, pending_write_count and failure change after construction, under mutex_.
  std::vector<Member> members_;
  std::shared_ptr<const Buffer> checksums_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::storage
