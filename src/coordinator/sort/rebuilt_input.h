#pragma once

#include <vector>

#include "coordinator/sort/sort_admission.h"

// Input files without a usable replica are divided into shares, which different members rebuild from parity.
namespace pipesort::coordinator {

// Sets rebuilder_indexes for each file of `plan` that has no holder.
void assign_rebuilders(const SortParameters& parameters, pb::RoundPlan& plan);

struct RebuiltShare {
  // In the plan's files.
  int file_index = 0;
  // In the file's rebuilder_indexes.
  int share_index = 0;
};

// Returns the shares of each member.
std::vector<std::vector<RebuiltShare>> list_rebuilt_shares(const pb::RoundPlan& plan);

// Appends the shares of spec.member_index to its input files, and sets the sources for rebuilding them.
void add_rebuilt_shares(const SortParameters& parameters, const pb::RoundPlan& plan, const WorkerMap& workers,
                        std::span<const RebuiltShare> shares, pb::RoundSpec& spec);

}  // namespace pipesort::coordinator
