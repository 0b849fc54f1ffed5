#include "coordinator/jobs/store_failures.h"

namespace pipesort::coordinator {

bool StoreFailures::record_outcomes(const TaskOutcomes& outcomes) {
  // A few workers may be cut off from the store, and each step may reveal another.
  constexpr int kMaxFailureCount = 4;
  std::string failure;
  std::size_t failed_count = 0;
  for (const auto& [worker, outcome] : outcomes) {
    if (!outcome.report.dataset_result().is_store_unavailable()) continue;
    failure = attribute_error(worker, outcome.report.failure().error().message());
    workers_.insert(worker);
    ++failed_count;
  }
  if (failed_count == 0) return false;
  if (++failure_count_ == kMaxFailureCount || (failed_count == outcomes.size() && failed_count > 1))
    throw Error(ErrorCode::kFailed, "{}", failure);
  return true;
}

}  // namespace pipesort::coordinator
