#pragma once

#include "plan/sort_shape.h"
#include "proto/common.pb.h"

namespace pipesort::plan {

// A running round in which one member's link or processor is slow.
struct SlowMemberRound {
  pb::Slowness slowness;
  double member_count = 0;
  // The time model's passes for the whole input with healthy members, and the part of the first that is done.
  double scan_seconds = 0;
  double merge_seconds = 0;
  double scanned_fraction = 0;
  // The parts of the member's range that are left, relative to its share of the whole input.
  double unreceived_fraction = 1;
  double unmerged_fraction = 1;
  // The member would have to send its input in the next round too.
  bool has_irreplaceable_input = false;
  // Of its merge group, or zero in a direct round.
  double group_size = 0;
};

// Returns whether the job ends sooner if the round ends now, and the next one gives the member no range.
bool is_removal_faster(const SortShape& shape, const SlowMemberRound& round);

}  // namespace pipesort::plan
