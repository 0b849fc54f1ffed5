#pragma once

#include <set>
#include <span>
#include <vector>

#include "coordinator/core/membership.h"
#include "coordinator/sort/sort_admission.h"
#include "coordinator/tasks/placement.h"

namespace pipesort::coordinator {

using WorkerFaultMap = google::protobuf::Map<std::string, pb::WorkerFaults>;

// Chooses the members of a round and the owner of each file. find_unmet_precondition() must have found nothing.
//
// A worker is left out, unless it holds the only usable replica of some file, if it is draining, has no control
// connection, is slow, was evicted earlier in the job, or keeps crashing. One whose tasks keep failing scans its files
// but gets no range. One with a slow link or processor scans as many of the files that parity would otherwise replace
// as it can send in `slow_scan_seconds`, the time that the others need for the whole input. It scans all
// of them if it has recovered, or if a large cluster blames its processor.
pb::RoundPlan plan_round(const SortParameters& parameters, const Membership& membership, const WorkerFaultMap& faults,
                         double slow_scan_seconds = 0);

// Returns whether some input file can be neither read nor rebuilt without the workers in `names`.
bool has_irreplaceable_input(const SortParameters& parameters, const WorkerMap& workers,
                             const std::set<std::string>& names);

// Keeps output off `full_disks`. A receiver that has no other disk becomes scan-only; at least one must have.
void exclude_full_disks(const DiskIdSet& full_disks, const WorkerMap& workers, pb::RoundPlan& plan);

// Returns the usable disks of `member` that have space for output.
std::vector<std::uint32_t> list_output_disks(const pb::RoundMember& member, const WorkerMap& workers);

// These return the members that may get a range and have not left, in ascending order. A new plan has at least one.
std::vector<std::uint32_t> list_receiver_indexes(const pb::RoundPlan& plan);
std::vector<const WorkerInfo*> list_receivers(const pb::RoundPlan& plan, const WorkerMap& workers);

// Returns the replica of `file` on `worker`. It is empty if a repair has moved it since an earlier leader planned the
// round.
const pb::Replica& get_replica_on(const pb::DataFile& file, const std::string& worker);

// Gives each file in `file_indexes` to one of its `candidates`, which are members and not empty, so that the disks have
// about equal numbers of bytes to read.
void assign_owners(const SortParameters& parameters, std::span<const std::size_t> file_indexes,
                   std::span<const std::vector<std::uint32_t>> candidates, pb::RoundPlan& plan);

// Returns for each receiver, by member index, one candidate per output disk, with replicas on receivers in other
// failure domains.
std::vector<std::vector<pb::OutputCandidate>> plan_output_candidates(const pb::RoundPlan& plan,
                                                                     const WorkerMap& workers,
                                                                     std::uint32_t replica_count);

}  // namespace pipesort::coordinator
