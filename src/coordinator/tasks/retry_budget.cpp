#include "coordinator/tasks/retry_budget.h"

namespace pipesort::coordinator {

void RetryBudget::record_failure(const std::string& reason) {
  if (++failure_count_ >= kMaxAttemptCount) {
    throw Error(ErrorCode::kFailed, "failed after attempt_count={}: {}", failure_count_, reason);
  }
  context_.add_event("task_retried", reason);
}

}  // namespace pipesort::coordinator
