#pragma once

#include <cstdint>
#include <vector>

// The time for what remains of a round, from the bytes that each disk has still to transfer.
namespace pipesort::coordinator {

struct DiskWork {
  double first_read_bytes = 0;
  // Including those that the first reads will add.
  double second_read_bytes = 0;
  // Of the runs on the disk, what the merge has not read.
  double run_bytes = 0;
};

struct MemberWork {
  std::uint32_t member_index = 0;
  std::vector<DiskWork> disks;
  // Runs that are not written yet.
  double spill_bytes = 0;
  // With replicas.
  double output_bytes = 0;
  // The part of `output_bytes` that follows the last second read.
  double final_output_bytes = 0;
};

struct RoundWork {
  // The active members.
  std::vector<MemberWork> members;
  // Other members can take over reads of the input.
  bool can_steal = false;
  // From the cost model: the time of each pass, divided by the bytes that the disks of a mean member transfer in it.
  double scan_seconds_per_byte = 0;
  double merge_seconds_per_byte = 0;
};

// In bytes per second. Both are positive, or zero for a disk that is not usable.
struct DiskRate {
  double calibrated = 0;
  double current = 0;
};

// By member index and disk index.
using RoundRates = std::vector<std::vector<DiskRate>>;

// Each pass takes its share of the model's time, unless a disk or a member needs longer for the work that no other can
// take over. `rates` has an element for each disk in `work`.
double estimate_work_seconds(const RoundWork& work, const RoundRates& rates);

}  // namespace pipesort::coordinator
