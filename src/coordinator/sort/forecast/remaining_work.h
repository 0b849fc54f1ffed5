#pragma once

#include <cmath>
#include <cstdint>
#include <vector>

#include "proto/time_model.pb.h"

// Applies the time model to what remains of a round: the bytes that each disk has still to transfer.
namespace pipesort::coordinator {

struct PassSeconds {
  double scan = 0;
  double merge = 0;
};

struct DiskWork {
  double first_read_bytes = 0;
  double second_read_bytes = 0;
  // Of the runs on the disk, what the merge has not read.
  double run_bytes = 0;
};

struct MemberWork {
  std::uint32_t member_index = 0;
  std::vector<DiskWork> disks;
  // Lost input that it has still to rebuild from parity.
  double rebuild_bytes = 0;
  // The second reads that the remaining first reads will add. A disk that falls behind the member's others gets none.
  double withheld_bytes = 0;
  // Runs that are not written yet, and those that are.
  double spill_bytes = 0;
  double spilled_bytes = 0;
  // With replicas and parity.
  double output_bytes = 0;
  // The part of `output_bytes` that follows the last second read.
  double final_output_bytes = 0;
  // The records that the member has still to receive, as a part of a mean range.
  double unreceived_fraction = 0;
  // What its link needs for the rest of each pass, if it is slow.
  PassSeconds link_seconds;
};

struct RemainingWork {
  // The active members.
  std::vector<MemberWork> members;
  // See plan::predict_read_seconds().
  double reads_per_moved_byte = HUGE_VAL;
  pb::RoundCosts costs;
  // What a mean member reads once, and writes as output, in the whole round.
  double input_bytes = 1;
  double output_bytes = 1;
  // What all members rebuild in the whole round.
  double rebuild_bytes = 0;
  // The part of its records that a first read before the merge sends.
  double early_fraction = 1;
};

// Returns the model's time for the work of a mean member, on disks that take `disk_time_factor` times as long as at
// their calibrated rates.
PassSeconds predict_mean_seconds(const RemainingWork& work, double disk_time_factor = 1);

// In bytes per second. Both are positive, or zero for a disk that is not usable.
struct DiskRate {
  double calibrated = 0;
  double current = 0;
};

// By member index and disk index.
using RoundRates = std::vector<std::vector<DiskRate>>;

struct WorkSeconds {
  // The remaining share of the model's time.
  PassSeconds model;
  // The same at the disks' current rates, if they limit the pass.
  PassSeconds mean;
  // What the slowest disk or member needs for the work that no other can take over.
  PassSeconds slowest;
  // From StragglerForecast. estimate_work_seconds() leaves it zero.
  PassSeconds measured;
  // The part of each merge time that follows the last second read.
  double final_seconds = 0;

  // The work of each pass has gone this many times slower than the model says. Low current rates show the same delay,
  // so the larger of the two counts.
  double get_total(double scan_factor, double merge_factor) const;
  // Returns whether the current pass waits for one disk or member, so that its pace says nothing about the others.
  bool has_tail_worker(double time_factor) const;
};

// Returns `start` with the spills that `end`, a later state of the same members, proves it to have had ahead. The
// difference of the two is then work that was done, without the corrections of the expected spills.
RemainingWork correct_spills(RemainingWork start, const RemainingWork& end);

// `rates` has an element for each disk in `work`.
WorkSeconds estimate_work_seconds(const RemainingWork& work, const RoundRates& rates);

}  // namespace pipesort::coordinator
