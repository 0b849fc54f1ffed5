#include "plan/slow_member_choice.h"

#include <algorithm>
#include "plan/group_model.h"

namespace pipesort::plan {
namespace {

// Of a member's processor time, the part for scanning and sending.
constexpr double kSenderCpuFraction = 0.4;
// Ending a round has costs that the estimate lacks, and the part may recover.
constexpr double kMinGainFactor = 1.25;
// Merge groups keep their work, so only what the removal adds is uncertain.
constexpr double kMaxAddedTimeFactor = 2;

}  // namespace

bool is_removal_faster(const SortShape& shape, const SlowMemberRound& round) {
  if (round.member_count < 2) return false;
  const double rate = std::max(1.0, round.slowness.bytes_per_second());
  const double share_bytes = shape.get_bytes() / round.member_count;
  const double merge_seconds = round.merge_seconds * round.unmerged_fraction;
  const double rest_seconds = round.scan_seconds * (1 - round.scanned_fraction) + merge_seconds;
  const bool has_groups = round.group_size > 0;
  // With groups, only its pieces are distributed again, and only its range is merged again.
  const double next_round_seconds =
      has_groups
          ? rest_seconds + (round.scan_seconds * round.scanned_fraction + round.merge_seconds) / round.group_size +
                predict_round_change_seconds(static_cast<std::size_t>(round.member_count)) +
                predict_round_start_seconds(static_cast<std::size_t>(round.member_count))
          : round.scan_seconds + merge_seconds;

  // What the slow part needs for the rest of this round, and as a mere sender in the next.
  double member_seconds = 0;
  double sender_seconds = 0;
  if (round.slowness.part() == pb::Slowness::link) {
    const double copy_count = shape.has_output_parity ? 1 : shape.output_replica_count - 1;
    const double distributed_fraction = has_groups ? 1 - round.scanned_fraction : 0;
    member_seconds =
        share_bytes * (distributed_fraction + round.unreceived_fraction + copy_count * round.unmerged_fraction) / rate;
    // The time that it saves in one round cannot make up for the other.
    if (has_groups) {
      const double distribution_seconds = share_bytes * distributed_fraction / rate;
      member_seconds = std::max(distribution_seconds, rest_seconds - merge_seconds) +
                       std::max(member_seconds - distribution_seconds, merge_seconds);
    }
    sender_seconds = share_bytes * (has_groups ? distributed_fraction : round.unmerged_fraction) / rate;
  } else {
    const double time_factor = round.slowness.needed_bytes_per_second() / rate;
    member_seconds = time_factor * rest_seconds;
    sender_seconds = time_factor * kSenderCpuFraction * next_round_seconds;
  }

  // The others sort its range. Each byte of its input that they rebuild reads a row, half of which they scan anyway.
  const bool rebuilds = !round.has_irreplaceable_input && shape.input_replica_count == 1;
  const double rescanned_fraction = has_groups ? 1 - round.scanned_fraction * (1 - 1 / round.group_size) : 1;
  const double added_scan_count = rescanned_fraction * (1 + (rebuilds ? shape.input_column_count / 2.0 : 0));
  const double removal_seconds =
      next_round_seconds + (added_scan_count * round.scan_seconds + round.merge_seconds) / (round.member_count - 1);
  double break_even_seconds = kMinGainFactor * removal_seconds;
  if (has_groups)
    break_even_seconds =
        std::min(break_even_seconds, rest_seconds + kMaxAddedTimeFactor * (removal_seconds - rest_seconds));
  return std::max(break_even_seconds, round.has_irreplaceable_input ? sender_seconds : 0) < member_seconds;
}

}  // namespace pipesort::plan
