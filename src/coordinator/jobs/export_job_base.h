#pragma once

#include "coordinator/core/cluster_state.h"
#include "coordinator/tasks/retry_budget.h"
#include "coordinator/tasks/task_group.h"
#include "record/tally.h"

// What the exports to directories and to object stores share.
namespace pipesort::coordinator {

// The sum of the results of the step write.
class ExportTotals {
 public:
  void add_result(const pb::DatasetTaskResult& result);
  std::uint64_t get_record_count() const { return tally_.record_count; }

  // Returns the marker of the job with `record`. Throws ProofError unless the written records are those of `header`.
  pb::ExportMarker make_marker(const pb::JobRecord& record, const pb::DatasetHeader& header,
                               std::uint64_t attempt) const;

 private:
  record::Tally tally_;
  std::uint64_t file_count_ = 0;
  std::uint64_t byte_count_ = 0;
};

class ExportJobBase : public Job {
 public:
  bool suspend() override;

 protected:
  // By worker.
  using SectionAssignment = std::map<std::string, std::vector<pb::Section>>;

  // Throws InvalidInputError unless the dataset can be written as the request asks.
  ExportJobBase(JobContext& context, ClusterState& cluster, const pb::JobRecord& record);

  // Records the failed tasks, and returns whether there are any. Throws Error once repetitions are futile.
  bool record_task_failures(const TaskOutcomes& outcomes);
  // Returns the live workers, without those that keep crashing unless all do.
  std::vector<std::string> list_stable_workers() const;
  // Returns the `workers` that are neither draining nor in `failed_workers`, or else all of them.
  std::vector<std::string> select_writers(std::vector<std::string> workers,
                                          const std::set<std::string>& failed_workers) const;

  // Divides `sections` among `writers`. An empty dataset gets an empty section if the format names its columns.
  SectionAssignment assign_writers(std::vector<pb::Section> sections, const std::vector<std::string>& writers) const;
  // Adds `sections` and their encoding to the export task of `spec`.
  void add_write_sections(const std::vector<pb::Section>& sections, pb::DatasetTaskSpec& spec) const;

  // Returns whether the intact export of an earlier attempt, with the same records, would end the job.
  bool may_keep_export() const;
  bool has_requested_encoding(const pb::ExportMarker& marker) const;
  // The job writes the records again, although an earlier attempt may have succeeded.
  void record_outdated_export();

  JobContext& context_;
  ClusterState& cluster_;
  ExportRegistry& registry_ = cluster_.exports;
  const pb::JobRecord& record_;
  const pb::ExportRequest request_ = record_.status().request().export_();
  // Null if the job only checks an earlier export.
  ManifestPointer dataset_;
  TaskGroup tasks_;
  // Of the current attempt. `task_` is what the tasks of all workers have in common.
  pb::ExportTask task_;
  pb::ExportGeneration generation_;

 private:
  RetryBudget retries_;
  std::map<std::string, int> loss_counts_;
};

// Throws the Error of a job that has only checked an earlier export, and found it outdated.
[[noreturn]] void fail_export_check(JobContext& context, const ClusterState& cluster, const pb::JobRecord& record);

}  // namespace pipesort::coordinator
