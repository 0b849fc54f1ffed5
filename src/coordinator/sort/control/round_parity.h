#pragma once

#include <functional>

#include "coordinator/sort/round_members.h"
#include "coordinator/tasks/task_group.h"

namespace pipesort::coordinator {

// Plans the parity of the round in `progress.round`, if the sort has parity, and collects it when all merges have
// ended. Parity that is not collected is computed from the stored files before the commit.
class RoundParity {
 public:
  // `on_change` is called when the groups have been added to `progress`, and may destroy the object. The references
  // must outlive it.
  RoundParity(JobContext& context, pb::SortProgress& progress, const RoundMembers& members,
              std::function<void()> on_change);

  // Adds the plan to `spec`, unless the round has no output. The first round also chooses the size of the units.
  void plan_parity(const plan::SortShape& shape, pb::RoundSpec& spec);

  // Makes the accumulators sync their files, once every active member has reported its result.
  void collect_if_due();

  bool is_finished() const { return !progress_.round().has_open_parity(); }

 private:
  JobContext& context_;
  pb::SortProgress& progress_;
  const RoundMembers& members_;
  const std::function<void()> on_change_;
  TaskGroup tasks_;
  bool is_collecting_ = false;
};

}  // namespace pipesort::coordinator
