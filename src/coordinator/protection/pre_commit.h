#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/protection/parity_encoding.h"
#include "coordinator/tasks/job_support.h"
#include "coordinator/tasks/retry_budget.h"
#include "coordinator/tasks/task_group.h"

namespace pipesort::coordinator {

struct PreCommitResult {
  // Lists only confirmed replicas on live workers, unless files are lost.
  pb::Manifest manifest;
  // Data files that have no replica left and cannot be rebuilt. If there are none, publish `manifest` from inside the
  // callback.
  std::vector<std::uint64_t> lost_file_ids;
  // Names the first lost file, its holders and the cause.
  std::string loss_description;
  // The lost files are on these live workers, which could not confirm them or send them to others.
  std::set<std::string> isolated_workers;
};

// The step before every commit. It copies the files that have too few usable replicas. With parity it rebuilds the data
// files that have none, and encodes the units that have less protection against lost domains and racks than the live
// workers allow. Then all holders confirm their files, which is the only round trip if nothing is missing. It starts
// over if a holder is lost or restarts, and replaces the replicas of a holder whose confirmations keep failing.
//
// With too few live failure domains, or workers that cannot reach each other or have no space for parity, it accepts
// less protection, and records an event. Output that replaces a dataset never has less than that dataset, unless the
// request asks for less. Destruction releases its tasks.
class PreCommit {
 public:
  using Callback = std::function<void(PreCommitResult)>;

  explicit PreCommit(JobContext& context) : context_(context), tasks_(context), encoding_(context), retries_(context) {}

  // For a job that can write lost files again on other workers. Files then also count as lost if their holder cannot
  // get them protected, unless it is among the `isolated_workers` of an earlier commit. The `evicted_workers` get no
  // parity if others can take it.
  void enable_eviction(const std::set<std::string>& evicted_workers, std::set<std::string> isolated_workers);

  // For output whose partitions need not lie on one worker each. A worker then gets back only as many of the files of
  // its failed disk as it writes in a few seconds.
  void allow_scattered_partitions() { may_scatter_partitions_ = true; }

  // For a job whose source remains, so that it can be repeated: it fails if the disks have no space for all parity.
  void require_space_for_parity() { requires_space_for_parity_ = true; }

  // `manifest` is the job's output, with record_size and replica_count set. `on_done` may destroy this object or call
  // start() again, and is called from inside start() if no task is needed. Repeated failures are thrown as an Error.
  void start(pb::Manifest manifest, Callback on_done);

  // Returns the finished fraction of the current copies or encoding, or 0 if there have been none.
  double get_progress() const;
  bool is_copying() const { return is_copying_; }
  // As ParityEncoding::get_progress(), also after copies.
  double get_encoding_progress() const { return encoding_.get_progress(); }

 private:
  void start_attempt();
  void rebuild_files();
  void encode_parity();
  void run_copies(CopyPlan plan, const std::string& phase);
  void handle_copies(const TaskOutcomes& outcomes);
  void confirm_replicas();
  void handle_confirmations(const TaskOutcomes& outcomes);
  // Returns whether any replica was removed.
  bool remove_unusable_replicas();
  void remove_replica(pb::DataFile& file, const std::string& worker, const std::string& reason);
  void remove_unresponsive_replicas();
  // Starts the next attempt, without the replicas of holders whose confirmations keep failing if no file is lost by
  // that. Otherwise, after enable_eviction(), it ends with these holders as the isolated workers.
  void retry_without_failing_holders(const TaskOutcomes& outcomes);
  // Sets the lost files of the result, and returns whether there are any.
  bool find_lost_files();
  // Ends with all data files that have no replica as lost.
  void give_up_rebuilding(const std::string& reason);
  // Sets the isolated workers and the lost files of the result, and returns whether there are any.
  bool find_isolated_workers();
  // Returns why the manifest may not be published yet, or an empty string.
  std::string check_protection();
  bool can_improve_parity() const;
  bool has_parity() const { return result_.manifest.header().parity_count() > 0; }
  void finish();

  JobContext& context_;
  TaskGroup tasks_;
  ParityEncoding encoding_;
  RetryBudget retries_;
  PreCommitResult result_;
  Callback on_done_;
  std::set<std::string> avoided_workers_;
  DiskIdSet avoided_disks_;
  // Present after enable_eviction().
  std::optional<std::set<std::string>> earlier_isolated_workers_;
  // Of the holders, when the current confirmation started.
  std::map<std::string, std::uint64_t> incarnations_;
  // By holder, without the tasks that were lost. Failed copies to a holder that has been replaced count too.
  std::map<std::string, int> failed_confirmation_counts_;
  // By target: the copy tasks that failed as a whole, without those that were lost.
  std::map<std::string, int> failed_copy_task_counts_;
  // Why the latest copies are incomplete, or empty.
  std::string copy_failure_;
  // Why some unit has less parity than was asked for, or empty.
  std::string encoding_failure_;
  bool is_encoding_out_of_space_ = false;
  // By file ID: why its last replica was removed.
  std::map<std::uint64_t, std::string> loss_descriptions_;
  // As of the latest check_protection().
  int tolerance_ = 0;
  bool lacks_rack_protection_ = false;
  bool has_repeated_encoding_ = false;
  bool requires_space_for_parity_ = false;
  int failed_rebuild_count_ = 0;
  // Consecutive attempts whose copies failed only because of unavailable sources or lost targets.
  int partitioned_attempt_count_ = 0;
  std::uint64_t copy_byte_count_ = 0;
  bool is_copying_ = false;
  bool may_scatter_partitions_ = false;
};

// Publishes the manifest. Throws Error if files are lost.
void publish_or_fail(JobContext& context, PreCommitResult result);

}  // namespace pipesort::coordinator
