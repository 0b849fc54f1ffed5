#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/core/repair_job_context.h"
#include "coordinator/jobs/rebuild_check.h"
#include "coordinator/jobs/record_scrub.h"
#include "coordinator/protection/parity_encoding.h"
#include "storage/parity/index.h"

namespace pipesort::coordinator {

// Restores the replicas or the parity of one dataset, and moves its files off draining workers. A replica leaves the
// manifest only when its file has enough others, so that a worker that returns can still contribute its copy.
//
// The leader corrects the manifest while tasks run, so the result of each step is applied to the manifest that is
// current when the step ends. Destruction releases the tasks.
class DatasetRepair {
 public:
  DatasetRepair(RepairJobContext& context, ManifestPointer manifest, bool should_scrub);

  // Returns false if the repair has ended already. Otherwise it calls `on_done`, which may destroy the object.
  bool start(std::function<void()> on_done);

  // Of the current step.
  double get_progress() const;
  // After the end: what could not be checked or restored, or an empty string.
  const std::string& get_problem() const { return problem_; }
  // After the end: whether each requested check has covered all replicas that can be reached.
  bool is_checked() const { return check_failure_.empty(); }

 private:
  // Worker and file ID.
  using ReplicaId = std::pair<std::string, std::uint64_t>;

  // Starts the first step that has work to do. Each of the following returns whether it has started.
  void start_next_step();
  bool start_confirmation();
  bool start_scrub();
  bool start_shared_readers();
  bool start_rebuild_check();
  bool start_copies();
  bool start_encoding();
  bool start_parity_scrub();
  bool start_record_scrub(bool includes_unmarked);
  bool start_key_indexes();

  // Runs `specs`, and continues with finish_step().
  void run_step(const std::string& phase, TaskSpecs specs, std::uint64_t byte_count,
                TaskGroup::Callback apply_outcomes);
  // Lets the tasks of a scrub skip what they have checked before a failover or a preemption.
  void set_scrub_id(TaskSpecs& specs) const;
  // Reloads the manifest, calls `apply_result` unless the dataset has been removed, and starts the next step.
  void finish_step(const std::function<void()>& apply_result);
  void commit_manifest(pb::Manifest manifest, const std::vector<ReplicaId>& intact_replicas = {});
  void finish();

  void apply_scrub(const TaskOutcomes& outcomes);
  void raise_replica_count();
  void encode_during_copies(const SpaceRequirement& copy_space);
  void finish_copies();
  void apply_parity_scrub(const TaskOutcomes& outcomes);
  // Removes the unusable, draining and redundant replicas of the files that have enough others, and returns their
  // number. With `keeps_originals`, those on draining workers and on workers or disks that may return stay.
  std::size_t remove_superseded_replicas(pb::Manifest& manifest, bool keeps_originals = false) const;
  // Returns whether the parity is weaker without the superseded replicas than the workers allow.
  bool lacks_parity() const;
  void remove_draining_key_indexes();
  std::string describe_remaining_damage() const;
  bool has_parity() const { return manifest_->header().parity_count() > 0; }

  RepairJobContext& context_;
  ManifestPointer manifest_;
  const bool should_scrub_;
  TaskGroup tasks_;
  ParityEncoding encoding_;
  RebuildCheck rebuild_check_;
  RecordScrub record_scrub_;
  std::function<void()> on_done_;
  bool is_finished_ = false;

  bool is_confirmation_due_ = true;
  bool is_encoding_due_ = true;
  bool is_parity_scrub_due_;
  // Each step is limited to kMaxAttemptCount attempts. Confirmations count only while they fail.
  int confirmation_count_ = 0;
  int scrub_count_ = 0;
  int shared_reader_count_ = 0;
  int copy_count_ = 0;
  int encoding_count_ = 0;
  int parity_scrub_count_ = 0;
  int record_scrub_count_ = 0;
  int key_index_count_ = 0;
  // The replicas that this repair has read or written.
  std::set<ReplicaId> scrubbed_replicas_;
  std::set<std::string> avoided_workers_;
  DiskIdSet avoided_disks_;
  // The reason to report if protection remains missing.
  std::string failure_ = "too few failure domains accept data";
  // Why some check has failed at its last attempt.
  std::string check_failure_;
  std::string problem_;
  std::uint64_t step_byte_count_ = 0;

  // The copies and the encoding beside them are committed together, once both have ended.
  std::optional<TaskOutcomes> copy_outcomes_;
  bool is_encoding_ = false;
  std::vector<pb::ParityGroup> new_groups_;
};

}  // namespace pipesort::coordinator
