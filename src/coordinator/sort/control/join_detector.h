#pragma once

#include <map>
#include <string>

#include "coordinator/core/resumable_job_context.h"
#include "coordinator/sort/round_members.h"

namespace pipesort::coordinator {

// Notices workers that join or return during a round, and decides whether the job ends sooner if the next round starts
// at once with them.
class JoinDetector {
 public:
  // The arguments must outlive the object.
  JoinDetector(ResumableJobContext& context, const SortParameters& parameters, const pb::SortProgress& progress,
               const RoundMembers& members);

  // Call it on each tick of a round that has its ranges. Returns the number of members that the next round would add
  // if this one should end, and otherwise zero.
  std::size_t count_useful_workers();

 private:
  // Incarnations by name.
  using Incarnations = std::map<std::string, std::uint64_t>;

  // Returns the connected workers that accept data and are no members.
  Incarnations list_idle_workers() const;
  // Predicts the time that `receivers` need for the rest of the round, or for all of its work that is not finished.
  double predict_seconds(WorkerList receivers, bool is_new_round) const;

  ResumableJobContext& context_;
  const SortParameters& parameters_;
  const pb::SortProgress& progress_;
  const RoundMembers& members_;
  Incarnations idle_workers_ = list_idle_workers();
  double check_seconds_ = context_.get_seconds();
  bool has_new_worker_ = false;
};

}  // namespace pipesort::coordinator
