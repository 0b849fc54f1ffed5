#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/core/dataset.h"
#include "coordinator/core/task_dispatcher.h"

namespace pipesort::coordinator {

// Adds one replica of `file` to the task of its holder.
void add_confirmed_replica(pb::ConfirmTask& task, const pb::DataFile& file, const pb::Replica& replica);

// Asks the holders whether they have the usable replicas of some files now, on disks that answer, and marks the others
// as bad. Destruction releases its tasks.
class ReplicaConfirmation {
 public:
  // `dataset` must outlive the object, and have all of `file_ids`.
  ReplicaConfirmation(TermState& term, Membership& membership, TaskDispatcher& tasks, const Dataset& dataset,
                      const std::set<std::uint64_t>& file_ids);
  ReplicaConfirmation(const ReplicaConfirmation&) = delete;
  ReplicaConfirmation& operator=(const ReplicaConfirmation&) = delete;
  ~ReplicaConfirmation();

  // All replicas are confirmed, and neither the manifest nor the membership has changed since the start.
  bool has_succeeded() const { return task_ids_.empty() && !has_failed(); }
  // It can no longer succeed.
  bool has_failed() const;
  bool is_running() const { return !task_ids_.empty() && !has_failed(); }

 private:
  void start_next_task(const std::string& worker);
  void handle_report(const std::string& worker, const pb::TaskReport& report);

  TermState& term_;
  Membership& membership_;
  TaskDispatcher& tasks_;
  const Dataset& dataset_;
  const ManifestPointer manifest_;
  const std::uint64_t membership_version_;
  // Both by worker. The replicas point into `manifest_`.
  std::map<std::string, std::vector<std::pair<const pb::DataFile*, const pb::Replica*>>> unsent_replicas_;
  std::map<std::string, TaskId> task_ids_;
  bool has_failed_task_ = false;
};

}  // namespace pipesort::coordinator
