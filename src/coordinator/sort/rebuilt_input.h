#pragma once

#include <span>
#include <vector>

#include "coordinator/sort/sort_admission.h"
#include "storage/parity/sources.h"

// Input files that no member can scan are divided into shares, which all members rebuild from parity.
namespace pipesort::coordinator {

// Returns all records of a file, without a member.
pb::RebuiltShare make_whole_share(const SortParameters& parameters, std::size_t file_index);

// Divides the records of `shares` evenly among the disks of the members, and appends the parts to
// plan.rebuilt_shares.
void assign_rebuilders(const SortParameters& parameters, const WorkerMap& workers,
                       std::span<const pb::RebuiltShare> shares, pb::RoundPlan& plan);

// Returns the shares of one member, in the plan's order.
std::vector<pb::RebuiltShare> list_member_shares(const pb::RoundPlan& plan, std::uint32_t member_index);

pb::InputFile make_share_file(const SortParameters& parameters, const pb::RebuiltShare& share);

struct ShareReads {
  storage::SkippedColumns skipped_columns;
  // The plain input files that are read.
  std::set<std::uint64_t> source_file_ids;
};

// Balances the reads for all shares of `plan`.
ShareReads plan_share_reads(const SortParameters& parameters, const pb::RoundPlan& plan, const WorkerMap& workers);

// Returns the parity groups with rows of `shares`, and the addresses of their live holders.
pb::RebuildSources make_rebuild_sources(const SortParameters& parameters, const WorkerMap& workers,
                                        std::span<const pb::RebuiltShare> shares,
                                        const storage::SkippedColumns& skipped_columns);

}  // namespace pipesort::coordinator
