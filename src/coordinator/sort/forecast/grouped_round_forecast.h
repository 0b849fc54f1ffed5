#pragma once

#include <optional>

#include "coordinator/sort/forecast/straggler_forecast.h"
#include "coordinator/sort/sort_admission.h"

namespace pipesort::coordinator {

// Follows a distribution round or a merge round. Its estimate is the predicted time of the work that is left, at the
// pace that the round has had so far, or the time of its stragglers.
class GroupedRoundForecast {
 public:
  // The references must outlive the object. `encoding_seconds` is for finished output that the round encodes again.
  GroupedRoundForecast(const JobContext& context, const SortParameters& parameters, const pb::RoundPlan& plan,
                       const RoundMembers& members, double encoding_seconds)
      : context_(context),
        parameters_(parameters),
        plan_(plan),
        members_(members),
        encoding_seconds_(encoding_seconds),
        stragglers_(context.get_workers(), members, parameters.shape) {}

  // Returns the seconds until the output is complete, so they include the rounds that have to follow.
  double update_estimate();

 private:
  // Returns the part of the round's work that is done.
  double get_done_fraction() const;
  std::vector<MemberWork> describe_members() const;

  const JobContext& context_;
  const SortParameters& parameters_;
  const pb::RoundPlan& plan_;
  const RoundMembers& members_;
  const double encoding_seconds_;
  StragglerForecast stragglers_;
  // The time and get_done_fraction() of the first estimate with ranges.
  std::optional<std::pair<double, double>> start_;
  double time_factor_ = 1;
};

}  // namespace pipesort::coordinator
