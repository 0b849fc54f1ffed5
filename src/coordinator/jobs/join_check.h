#pragma once

#include "coordinator/jobs/join_planner.h"

namespace pipesort::coordinator {

// For `verify`: computes the tally that the output of a join must have, with record::tally_reference_join().
// Destruction releases its tasks.
class JoinCheck {
 public:
  using Callback = std::function<void(const record::Tally&)>;

  // `output` has been written by a join. Throws InvalidInputError unless there are two `inputs`, and ProofError if that
  // join cannot have read them.
  JoinCheck(JobContext& context, const pb::Manifest& output, std::span<const ManifestPointer> inputs);

  // Throws like JoinPlanner::start(), and ProofError if an input differs from its manifest.
  void start(Callback on_done);

  double get_progress() const { return coordinator::get_progress(tasks_.get_processed_bytes(), attempt_bytes_); }

 private:
  void run_pending_batches();

  JobContext& context_;
  const JoinInputs inputs_;
  JoinPlanner planner_;
  TaskGroup tasks_;
  RetryBudget retries_;
  Callback on_done_;
  std::vector<JoinBatch> batches_;
  // By batch index.
  std::map<std::uint32_t, pb::JoinSummary> summaries_;
  std::uint64_t attempt_bytes_ = 0;
};

}  // namespace pipesort::coordinator
