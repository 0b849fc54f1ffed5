#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "coordinator/health/cluster_view.h"
#include "proto/catalog.pb.h"

// The output that the rounds of a sort have finished, and what is left. A range that was truncated and the range with
// which the same worker has continued it form one partition.
namespace pipesort::coordinator {

// Ascending.
using FinishedRanges = google::protobuf::RepeatedPtrField<pb::FinishedRange>;

// Returns the files and the parity of the finished output. Its header has only the size of the parity units.
pb::Manifest make_partial_manifest(const pb::SortProgress& progress);

bool is_continuation(const pb::FinishedRange& previous, const pb::FinishedRange& next);

// Removes each partition for one of whose ranges `is_lost` holds. Returns the number of removed ranges.
int remove_finished_partitions(pb::SortProgress& progress,
                               const std::function<bool(const pb::FinishedRange&)>& is_lost);

// Returns whether some file of the range has no usable replica.
bool is_range_unreachable(const pb::FinishedRange& finished, const WorkerMap& workers);

// Removes the partitions that a round should sort again: those that cannot be rebuilt, and those of which most would
// have to be. Returns the number of removed ranges.
int remove_lost_partitions(const WorkerMap& workers, std::uint32_t record_size, pb::SortProgress& progress);

// Removes the partitions that end at a cut, and whose worker is not among `receivers`. Returns the number of ranges.
int remove_orphaned_prefixes(std::span<const WorkerInfo* const> receivers, pb::SortProgress& progress);

// Returns the parts of the key space that `ranges` do not cover. Throws ProofError unless they ascend without overlap.
std::vector<pb::KeyRange> find_missing_ranges(std::span<const pb::KeyRange> ranges);

struct UnfinishedRanges {
  // Ascending.
  std::vector<pb::KeyRange> ranges;
  // By index in `ranges`: the worker whose truncated range has this rest.
  std::map<std::size_t, std::string> continuing_workers;
};

UnfinishedRanges find_unfinished_ranges(const pb::SortProgress& progress);

// Includes the dropped records.
std::uint64_t count_finished_records(const pb::SortProgress& progress);

// What a round has to tell one worker about the earlier ones. The fields are those of pb::RoundSpec.
struct WorkerOutput {
  std::vector<std::uint64_t> finished_file_ids;
  std::uint64_t stripe_record_count = 0;
};

std::map<std::string, WorkerOutput> list_worker_outputs(const pb::SortProgress& progress);

}  // namespace pipesort::coordinator
