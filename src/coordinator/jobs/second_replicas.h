#pragma once

#include <map>
#include <set>

#include "coordinator/tasks/task_group.h"

namespace pipesort::coordinator {

// The second replicas of a put with parity. They protect its files until the encoding, but are deleted if any job
// needs their space. Destruction releases its tasks.
class SecondReplicas {
 public:
  SecondReplicas(JobContext& context, bool has_reservation)
      : context_(context),
        has_reservation_(has_reservation),
        tasks_(context, TaskGroup::Release::kAtOnce, TaskGroup::PermanentFailure::kReport) {}
  ~SecondReplicas() { set_byte_count(0); }

  // This put's part of SecondReplicaUsage::byte_count.
  std::uint64_t get_byte_count() const { return byte_count_; }
  void set_byte_count(std::uint64_t byte_count);
  // Ignores a file with one replica.
  void add_file(const pb::DataFile& file);

  // If it is true, further files must have one replica.
  bool is_releasing() const { return is_releasing_; }
  // After a request for their space, deletes the second replica of each file that has two complete ones,
  // unless a check finds the first one damaged.
  void handle_tick();
  // Ends the deletions, and takes the replicas that may have been deleted out of `manifest`.
  void finish(pb::Manifest& manifest);

 private:
  // Deletes the second replicas in `specs`, and lists the complete replicas of the other files.
  void run_tasks(TaskSpecs specs);
  void handle_listings(const TaskOutcomes& outcomes);
  pb::DiscardTask& get_task(TaskSpecs& specs, const std::string& worker) const;

  JobContext& context_;
  const bool has_reservation_;
  const std::shared_ptr<SecondReplicaUsage> usage_ = context_.get_space_ledger().get_second_replica_usage();
  TaskGroup tasks_;
  // By file ID: the files that have, or may get, both replicas.
  std::map<std::uint64_t, pb::DataFile> files_;
  // The files whose first replica a task has been told to read.
  std::set<std::uint64_t> checked_file_ids_;
  // By file ID: the first replica of each file that has lost its second.
  std::map<std::uint64_t, pb::Replica> kept_replicas_;
  std::uint64_t byte_count_ = 0;
  // As of when byte_count_ was last zero.
  std::uint64_t request_count_ = 0;
  // On the job clock.
  double next_listing_seconds_ = 0;
  bool is_releasing_ = false;
  bool has_running_tasks_ = false;
  // The running tasks are the first ones, or check or delete files.
  bool is_space_expected_ = false;
  bool is_finished_ = false;
};

}  // namespace pipesort::coordinator
