#pragma once

#include <optional>
#include <span>

#include "worker/round/source_policy.h"

namespace pipesort::worker {

// A spilled run has one source. This finds out whether a disk that has slowed would need longer for its runs than
// another round needs to sort the rest of the member's ranges. It does no I/O. Not thread-safe.
class SlowRunDetector {
 public:
  // `input_bytes` is a member's share of the round's input, which another round would scan again. That round would
  // divide the rest among `member_count` members. If most of the member's disks are slow together, the slowdown must
  // last `common_evidence_factor` times as long.
  SlowRunDetector(std::uint64_t input_bytes, std::size_t member_count, double common_evidence_factor = 1)
      : input_bytes_(input_bytes), member_count_(member_count), common_evidence_factor_(common_evidence_factor) {}

  // Call it periodically with the time of the merge. `run_bytes` are the unread ones of each disk. Returns such a disk
  // once its slowdown has lasted.
  std::optional<std::size_t> find_slow_disk(double seconds, const SourcePolicy& policy,
                                            std::span<const std::uint64_t> run_bytes,
                                            std::uint64_t remaining_output_bytes);

 private:
  const std::uint64_t input_bytes_;
  const std::size_t member_count_;
  const double common_evidence_factor_;
  double check_seconds_ = 0;
  // The weighted time since going on was last faster.
  double evidence_seconds_ = 0;
};

}  // namespace pipesort::worker
