#pragma once

#include <map>
#include <span>
#include <vector>

#include "coordinator/sort/round_members.h"

namespace pipesort::coordinator {

// The files that each member of a round may create for its output: its own from the start, and those on its peers'
// disks once it lags. Not thread-safe.
class RoundOutputs {
 public:
  // Has no candidates, and adds no offloads.
  RoundOutputs() = default;
  RoundOutputs(const pb::RoundPlan& plan, const WorkerMap& workers, const plan::SortShape& shape);

  std::span<const pb::OutputCandidate> get_own_candidates(std::uint32_t member_index) const {
    return own_candidates_[member_index];
  }

  // Empty until add_offloads() has returned `member_index`.
  std::span<const pb::OutputCandidate> get_offload_candidates(std::uint32_t member_index) const;

  // Chooses offload candidates for the members that lag in the merge, once for each. Returns those members.
  std::vector<std::uint32_t> add_offloads(const pb::RoundPlan& plan, const RoundMembers& members,
                                          const WorkerMap& workers);

 private:
  std::uint32_t record_size_ = 0;
  // Both by member index.
  std::vector<std::vector<pb::OutputCandidate>> own_candidates_;
  std::map<std::uint32_t, std::vector<pb::OutputCandidate>> offload_candidates_;
};

}  // namespace pipesort::coordinator
