#pragma once

#include <optional>

#include "coordinator/health/cluster_view.h"
#include "coordinator/sort/finished_output.h"
#include "coordinator/sort/forecast/member_pace.h"
#include "plan/sort_shape.h"

namespace pipesort::coordinator {

// The two stages that restore the protection of a sort's output before its commit.
struct RestorationSeconds {
  // Copying replicas, or rebuilding files from parity.
  double copy = 0;
  double encoding = 0;
};

// What the faults of a sort have left to restore.
struct RestorationDemand {
  // Of finished files: the missing replicas, or with parity the files that have none.
  double missing_bytes = 0;
  // The finished output whose parity rows may lack a unit.
  double exposed_bytes = 0;
  // The workers that have taken a data unit or a parity unit from each of their rows, and those that have taken only
  // parity units, because their data is finished and can be rebuilt.
  std::size_t abandoning_worker_count = 0;
  std::size_t finished_worker_count = 0;
};

// Returns the part of RestorationDemand::missing_bytes that is due to `file`.
double count_missing_bytes(const pb::DataFile& file, const plan::SortShape& shape, const WorkerMap& workers);

// Assumes that all workers which accept data share the work.
RestorationSeconds predict_restoration(const RestorationDemand& demand, const plan::SortShape& shape,
                                       const WorkerMap& workers);

// Corrects a prediction by the progress of the stages. Not thread-safe.
class RestorationForecast {
 public:
  // Returns the remaining seconds. `progress` is the finished fraction of the copies if `is_copying`, and otherwise
  // that of the encoding. `now_seconds` is on any clock.
  double estimate_seconds(const RestorationSeconds& predicted, bool is_copying, double progress, double now_seconds);

 private:
  // Of the current stage, or of its latest attempt.
  std::optional<MemberPace> pace_;
  double start_seconds_ = 0;
  bool is_copying_ = false;
  double progress_ = 0;
};

}  // namespace pipesort::coordinator
