#pragma once

#include <optional>

#include "coordinator/core/resumable_job_context.h"
#include "coordinator/sort/round_members.h"
#include "coordinator/sort/sort_admission.h"

namespace pipesort::coordinator {

// The remaining time of a sort during a distribution round or a merge round: the predicted time of the work that is
// left, at the pace that the round has had so far.
class GroupForecast {
 public:
  // The arguments must outlive the object.
  GroupForecast(ResumableJobContext& context, const SortParameters& parameters, const pb::RoundPlan& plan,
                const RoundMembers& members)
      : context_(context), parameters_(parameters), plan_(plan), members_(members) {}

  // Also advances the job's progress.
  void update_estimate();
  void fill_status(pb::JobStatus& status) const;

 private:
  // Returns the part of the round's work that is done.
  double get_done_fraction() const;

  ResumableJobContext& context_;
  const SortParameters& parameters_;
  const pb::RoundPlan& plan_;
  const RoundMembers& members_;
  // The time and get_done_fraction() of the first estimate with ranges.
  std::optional<std::pair<double, double>> start_;
  double update_seconds_ = context_.get_seconds();
  double remaining_seconds_ = 0;
};

}  // namespace pipesort::coordinator
