#pragma once

#include <functional>

#include "proto/api.pb.h"

namespace pipesort::plan {

// A round at the moment when it learns that members have left.
struct RoundLoss {
  // What the rest of the round would have taken without the loss.
  double remaining_seconds = 0;
  // The parts of all records that lie in the ranges of the round, and in those of its lost members.
  double sorted_fraction = 1;
  double lost_fraction = 0;
  // The part of the input that other members have to scan or rebuild if the round goes on, and what the busiest disk
  // reads for it, as a multiple of a disk's share of the whole input.
  double adopted_fraction = 0;
  double adopter_load = 0;
  // The part of each remaining member's range that stays finished if the round ends now.
  double kept_fraction = 0;
};

// The seconds until all ranges of the round are finished.
struct RecoveryPrediction {
  // The round goes on, and a recovery round sorts the lost ranges.
  double continue_seconds = 0;
  // The round ends now, and the next one sorts all of its ranges but for the kept parts.
  double restart_seconds = 0;

  bool should_restart() const;
};

// `predict_round` returns the prediction for a round of the remaining nodes that sorts the given part of all records.
RecoveryPrediction predict_recovery(const RoundLoss& loss,
                                    const std::function<pb::Prediction(double sorted_fraction)>& predict_round);

}  // namespace pipesort::plan
