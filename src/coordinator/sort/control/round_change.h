#pragma once

#include "proto/catalog.pb.h"

namespace pipesort::coordinator {

// Returns what it costs to end the round of `plan` and start another. A distribution round then discards its incomplete
// slices. It has scanned `scanned_fraction` of the input, all of which takes `scan_seconds`.
double estimate_round_change_seconds(const pb::RoundPlan& plan, double scanned_fraction, double scan_seconds);

}  // namespace pipesort::coordinator
