#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "coordinator/simulation/model_holder.h"
#include "coordinator/simulation/model_load.h"
#include "coordinator/simulation/model_parity.h"
#include "coordinator/simulation/model_round.h"
#include "proto/control.pb.h"

namespace pipesort::coordinator::simulation {

struct ModelDisk {
  struct Directory {
    std::set<std::uint64_t> file_ids;
    bool is_published = false;
  };

  std::map<std::uint64_t, Directory> datasets;
  // They have gained a file or the published marker since the last heartbeat.
  std::set<std::uint64_t> changed_dataset_ids;
  std::set<std::uint64_t> corrupt_file_ids;
  bool has_failed = false;
  std::uint64_t available_bytes = std::uint64_t{1} << 40;
};

// A worker that follows the control protocol, and keeps file IDs in place of files.
class ModelWorker {
 public:
  ModelWorker(World& world, std::size_t worker_index, std::size_t disk_count);

  // Starts a new incarnation, which has only the disks of the previous one.
  void start_process();
  void stop_process();
  bool is_executing() const { return incarnation != 0 && !is_paused; }

  pb::WorkerMessage make_registration();
  // Returns nothing if no heartbeat is due, unless `is_forced`.
  std::optional<pb::WorkerMessage> make_heartbeat(bool is_forced = false);
  void handle_message(const pb::CoordinatorMessage& message);
  // Does the work of one substep.
  void run_rounds();
  void run_dataset_tasks();
  // Fails a task that has not failed yet, if there is any. A dataset task fails only while it runs.
  void fail_task(pb::TaskFailure::Cause cause);

  bool has_file(std::uint32_t disk_index, std::uint64_t dataset_id, std::uint64_t file_id) const;
  bool can_read(std::uint32_t disk_index, std::uint64_t dataset_id, std::uint64_t file_id) const;
  // Returns false if the disk has failed, or the dataset has been deleted.
  bool write_file(std::uint32_t disk_index, std::uint64_t dataset_id, std::uint64_t file_id);
  std::size_t count_files() const;
  std::size_t count_tasks() const { return tasks_.size(); }
  // Returns null unless the round's task exists and has not failed.
  ModelMember* find_member(std::uint64_t round_id) const;
  // Returns null for a `store_id` of zero. Throws pb::TaskFailure if the task does not exist.
  std::shared_ptr<ModelHolder> find_holder(std::uint64_t store_id) const;
  // Returns null unless the task that has the accumulator exists and has not failed.
  ModelAccumulator* find_accumulator(std::uint64_t encoding_id) const;
  // Returns the latest phase of a round, or nothing without a round.
  std::optional<pb::RoundProgress::Phase> get_round_phase() const;
  // Returns that of any round, or an empty message.
  pb::RoundProgress get_round_progress() const;

  const std::size_t index;
  const std::string name;
  std::string failure_domain = name;
  std::string rack;
  // Those that its registrations name. Without any, it joins every catalog.
  std::vector<pb::StoredLeader> known_leaders;
  std::vector<ModelDisk> disks;
  // Zero while no process runs.
  std::uint64_t incarnation = 0;
  std::uint64_t memory_bytes = 256 * kMiB;
  bool is_paused = false;
  // What its heartbeats report as their delay.
  double delay_seconds = 0;
  // Heartbeats continue, but tasks do not advance.
  bool is_hung = false;
  // Each dataset task fails, as at a thread limit.
  bool are_dataset_tasks_failing = false;
  bool is_merge_slow = false;
  bool is_merge_paused = false;
  // It sends no input of its own, and no load counter shows why.
  bool is_scan_paused = false;
  ModelLoad load;
  // Sets the state and the result of the report. Without it, the worker has no export root.
  std::function<void(const pb::ExportTask&, pb::TaskReport&)> run_export_task;
  // Writes fail, although no disk reports a failure.
  bool are_writes_failing = false;
  // The next merge loses one record without noticing.
  bool drops_record = false;
  // The next merge reports that it has dropped a divided key, which no other range has.
  bool loses_divided_key = false;

 private:
  struct Task {
    pb::TaskSpec spec;
    pb::TaskReport report;
    std::unique_ptr<ModelRound> round;
    std::unique_ptr<ModelAccumulator> accumulator;
    std::shared_ptr<ModelHolder> holder;
    bool has_changed = true;
  };

  void start_task(const pb::TaskSpec& spec);
  void fill_report(Task& task, bool is_first_report, pb::TaskReport& report);
  void fill_disks(google::protobuf::RepeatedPtrField<pb::DiskStatus>& statuses) const;
  void apply_command(const pb::DatasetCommand& command);
  void discard_files(const pb::DatasetCommand& command);
  void check_deletion(std::uint32_t disk_index, std::uint64_t dataset_id, std::uint64_t file_id) const;
  void run_dataset_task(const pb::DatasetTaskSpec& spec, pb::DatasetTaskResult& result);
  void run_parity_task(Task& task);
  bool can_reach_source(std::uint64_t dataset_id, const pb::DataFile& file) const;

  World& world_;
  std::map<std::uint64_t, Task> tasks_;
  std::set<std::uint64_t> deleted_dataset_ids_;
  std::vector<std::uint64_t> settled_dataset_ids_;
  std::int64_t leader_revision_ = 0;
  double heartbeat_seconds_ = 0;
  double disk_busy_seconds_ = 0;
};

}  // namespace pipesort::coordinator::simulation
