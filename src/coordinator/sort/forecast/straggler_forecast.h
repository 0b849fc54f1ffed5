#pragma once

#include <span>
#include <vector>

#include "coordinator/sort/forecast/member_pace.h"
#include "coordinator/sort/forecast/remaining_work.h"
#include "coordinator/sort/round_members.h"

namespace pipesort::coordinator {

// Measures what the slowest members of a round need for the work that is theirs alone.
class StragglerForecast {
 public:
  // `workers` and `members` must outlive the object.
  StragglerForecast(const WorkerMap& workers, const RoundMembers& members, const plan::SortShape& shape)
      : workers_(workers),
        members_(members),
        input_record_size_(shape.get_input_record_size()),
        record_size_(shape.record_size) {}

  // Returns the longest time that one of `work`, the active members, needs for each pass at its own rate. That of the
  // merge includes the writes that are queued on a disk. MemberWork::output_bytes has `output_factor` bytes for each
  // merged byte, and `predicted_seconds` is for the whole round.
  PassSeconds update_estimate(std::span<const MemberWork> work, double output_factor, double predicted_seconds);

 private:
  struct MemberPaces {
    MemberPace scan;
    MemberPace merge;
  };

  const WorkerMap& workers_;
  const RoundMembers& members_;
  std::uint32_t input_record_size_;
  std::uint32_t record_size_;
  // By member index.
  std::vector<MemberPaces> paces_;
};

// Returns the time for the writes that are queued on the slowest disk of `worker`, at the disks' current rates. The
// writes of a stalled disk are given up, and do not count.
double estimate_sync_seconds(const WorkerInfo& worker);

}  // namespace pipesort::coordinator
