#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "coordinator/jobs/sections.h"
#include "coordinator/tasks/retry_budget.h"
#include "record/sort_key.h"
#include "record/tally.h"

namespace pipesort::coordinator {

// What a scan found in consecutive records.
struct ScanSummary {
  record::Tally tally;
  // As in pb::Partition. Empty without a key.
  std::string first_key;
  std::string last_key;
  // As in pb::SectionResult.
  record::Tally content_tally;
  record::Tally reference_tally;
};

// Reads a whole dataset on its holders, and checks its order. Sections of a lost worker or a bad replica are read again
// from other replicas. Destruction releases its tasks.
class DatasetScan {
 public:
  // Receives one summary per partition.
  using Callback = std::function<void(const std::vector<ScanSummary>&)>;

  // If `key` is empty, the order is not checked. If it is that of a dataset with unique keys, they must differ.
  DatasetScan(JobContext& context, ManifestPointer manifest, record::KeyFieldMessages key);

  // Throws, from here or from a task callback, ProofError if records are out of order, and Error if a file is
  // unreadable. With `first_ordinal`, which is that of the dataset's first record, the tallies have an ordinal_hash.
  void start(Callback on_done, std::optional<std::uint64_t> first_ordinal = std::nullopt);

  // These must precede start(). The filters are as in pb::ScanTask.
  void enable_content_tally() { task_.set_tallies_contents(true); }
  void set_applied_filter(const pb::SortFilter& filter) { *task_.mutable_applied_filter() = filter; }
  void set_producing_filter(const pb::SortFilter& filter) { *task_.mutable_producing_filter() = filter; }

  double get_progress() const;

 private:
  void scan_pending_sections();
  void handle_outcomes(const TaskOutcomes& outcomes);
  std::vector<ScanSummary> combine_results() const;

  JobContext& context_;
  const ManifestPointer manifest_;
  const record::KeyFieldMessages key_;
  const bool requires_distinct_keys_;
  // The options that all tasks have.
  pb::ScanTask task_;
  TaskGroup tasks_;
  RetryBudget retries_;
  Callback on_done_;
  std::vector<pb::Section> sections_;
  std::map<std::uint32_t, pb::SectionResult> results_;
  // Of the attempts before the current one.
  std::uint64_t scanned_bytes_ = 0;
};

}  // namespace pipesort::coordinator
