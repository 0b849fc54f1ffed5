#pragma once

#include <string>

#include "coordinator/core/job.h"

namespace pipesort::coordinator {

// A job gives up after this many attempts at a step that failed for transient causes.
inline constexpr int kMaxAttemptCount = 8;

// Counts failed attempts.
class RetryBudget {
 public:
  explicit RetryBudget(JobContext& context) : context_(context) {}

  // Records the event task_retried. Throws Error with `reason` at the last of kMaxAttemptCount failures.
  void record_failure(const std::string& reason);

 private:
  JobContext& context_;
  int failure_count_ = 0;
};

}  // namespace pipesort::coordinator
