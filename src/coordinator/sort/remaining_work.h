#pragma once

#include <cstdint>
#include <vector>

// The time for what remains of a round, from the bytes that each disk has still to transfer.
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
  // The second reads that the remaining first reads will add. A disk that falls behind the member's others gets none.
  double withheld_bytes = 0;
  // Runs that are not written yet, and those that are.
  double spill_bytes = 0;
  double spilled_bytes = 0;
  // With replicas and parity.
  double output_bytes = 0;
  // The part of `output_bytes` that follows the last second read.
  double final_output_bytes = 0;
};

// From the cost model.
struct PassCost {
  // The time of the pass, divided by the bytes that the disks of a mean member transfer in it.
  double seconds_per_byte = 0;
  bool is_disk_bound = true;

  bool operator==(const PassCost&) const = default;
};

struct RoundWork {
  // The active members.
  std::vector<MemberWork> members;
  // Other members can take over reads of the input.
  bool can_steal = false;
  PassCost scan_cost;
  PassCost merge_cost;
};

// Returns the first reads and spills of a mean member.
double get_mean_scan_bytes(const RoundWork& work);

// Returns the model's time for the work of a mean member, at the calibrated rates.
PassSeconds predict_mean_seconds(const RoundWork& work);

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

  // The work of each pass has gone this many times slower than the model says. Low current rates show the same delay,
  // so the larger of the two counts.
  double get_total(double scan_factor, double merge_factor) const;
  // Returns whether the current pass waits for one disk or member, so that its pace says nothing about the others.
  bool has_laggard(double time_factor) const;
};

// Returns `start` with the spills that `end`, a later state of the same members, proves it to have had ahead. The
// difference of the two is then work that was done, without the corrections of the expected spills.
RoundWork correct_spills(RoundWork start, const RoundWork& end);

// `rates` has an element for each disk in `work`.
WorkSeconds estimate_work_seconds(const RoundWork& work, const RoundRates& rates);

}  // namespace pipesort::coordinator
