#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>

#include "coordinator/core/resumable_job_context.h"
#include "coordinator/protection/pre_commit.h"
#include "coordinator/sort/sort_admission.h"

namespace pipesort::coordinator {

// Proves a sort's complete output, protects it and publishes it.
class SortCommit {
 public:
  // `progress` is the one with which this leader takes up the job. If some output has to be sorted again, its ranges
  // are removed from `progress`, and `on_output_lost` is called. The references must outlive the object.
  SortCommit(ResumableJobContext& context, const SortParameters& parameters, pb::SortProgress& progress,
             std::function<void()> on_output_lost)
      : context_(context),
        parameters_(parameters),
        progress_(progress),
        on_output_lost_(std::move(on_output_lost)),
        was_resumed_(progress.round_count() > 1) {}

  // Throws ProofError.
  void start();
  bool is_running() const { return pre_commit_ != nullptr; }
  // Returns null unless it is running.
  const PreCommit* find_pre_commit() const { return pre_commit_.get(); }

 private:
  bool can_redo_scattered_partitions() const;
  void handle_pre_commit(PreCommitResult result);

  ResumableJobContext& context_;
  const SortParameters& parameters_;
  pb::SortProgress& progress_;
  const std::function<void()> on_output_lost_;
  // An earlier leader has started a recovery round.
  const bool was_resumed_;
  std::unique_ptr<PreCommit> pre_commit_;
  // Their output could not be protected, and has been sorted again once.
  std::set<std::string> isolated_workers_;
  bool has_redone_scattered_partitions_ = false;
};

}  // namespace pipesort::coordinator
