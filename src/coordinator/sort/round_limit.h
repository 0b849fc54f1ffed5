#pragma once

#include <cstdint>

#include "proto/catalog.pb.h"
#include "util/numeric.h"

// Only rounds without progress count toward a sort's limit of rounds.
namespace pipesort::coordinator {

// Call it before each round. `unfinished_fraction` is the part of the records that has no output, and
// `unscanned_fraction` the part of the input that has to be scanned for them. Returns whether the previous round has
// left less work than any before it.
inline bool record_remaining_work(double unfinished_fraction, double unscanned_fraction, pb::SortProgress& progress) {
  // This bounds the number of productive rounds.
  constexpr double kMinProductiveWork = 0.01;
  const double work = unfinished_fraction * (1 + unscanned_fraction);
  const bool is_productive =
      progress.has_min_remaining_work() && work <= progress.min_remaining_work() - kMinProductiveWork;
  if (is_productive) progress.set_productive_round_count(progress.productive_round_count() + 1);
  if (is_productive || !progress.has_min_remaining_work()) progress.set_min_remaining_work(work);
  return is_productive;
}

// Returns the rounds that have made no progress, without those that the sort has ended on purpose. A distribution round
// and the merge round after it count as one.
inline std::uint32_t count_stalled_rounds(const pb::SortProgress& progress) {
  return subtract_saturating(progress.round_count(), progress.suspended_round_count() + progress.slow_round_count() +
                                                         progress.balanced_round_count() +
                                                         progress.continued_round_count() +
                                                         progress.productive_round_count());
}

}  // namespace pipesort::coordinator
