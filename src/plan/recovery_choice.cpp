#include "plan/recovery_choice.h"

#include "plan/cost_model.h"

namespace pipesort::plan {
namespace {

// A smaller gain is within the error of the model's fixed costs, and no reason to discard work.
constexpr double kMinRestartGainSeconds = 1;

}  // namespace

bool RecoveryPrediction::should_restart() const { return restart_seconds + kMinRestartGainSeconds < continue_seconds; }

RecoveryPrediction predict_recovery(const RoundLoss& loss,
                                    const std::function<pb::Prediction(double sorted_fraction)>& predict_round) {
  const pb::Prediction recovery = predict_round(loss.lost_fraction);
  // All members wait for the busiest adopter. Adopted files withhold nothing, so about half of their records are
  // spilled and read back.
  const double adoption_seconds = get_scan_seconds(recovery) * (loss.adopter_load + loss.adopted_fraction);
  // A lost range joins the rest of its predecessor, and the two members that share those are the busiest.
  const double restart_fraction = loss.sorted_fraction * (1 - loss.kept_fraction / 2);
  return {.continue_seconds = loss.remaining_seconds + adoption_seconds + recovery.seconds(),
          .restart_seconds = predict_round(restart_fraction).seconds()};
}

}  // namespace pipesort::plan
