#pragma once

#include <optional>
#include <span>
#include <vector>

#include "coordinator/health/cluster_view.h"
#include "coordinator/tasks/placement.h"

// Plans where output goes whose record count is only an estimate. See journal/converted-imports.md.
namespace pipesort::coordinator {

// The files of a segment that is spread over the disks of several workers. One stream keeps about so many busy.
inline constexpr std::size_t kSpreadFileCount = 16;

// Consecutive records of a batch, which become one partition.
struct OutputSegment {
  std::uint64_t max_record_count = 0;
  // Of the segment's records in the estimate. It is zero for a spare segment.
  std::uint64_t expected_record_count = 0;
  // Its files have space for so many more, so that a busy disk can leave its share to the others.
  std::uint64_t slack_record_count = 0;
  // Where the next attempt writes it.
  std::vector<pb::DataFile> files = {};
  // Present while its files are assumed to be on their disks.
  std::optional<pb::Partition> written = {};

  std::uint64_t get_max_stripe_record_count() const;
  // A file may get one stripe more.
  std::uint64_t get_max_file_record_count() const;
};

// Consecutive records of the output, which one thread produces in order.
struct OutputBatch {
  // An estimate, unless `is_counted`.
  std::uint64_t record_count = 0;
  // It has been read to its end.
  bool is_counted = false;
  // Where most of its input is, in order of preference. It may be empty.
  std::vector<DiskId> holders = {};
  // Its reader has at least as much work as for this many records of output.
  std::uint64_t min_load = 0;
  std::vector<OutputSegment> segments = {};
  std::string reader = {};

  bool is_complete() const;
};

// Keeps the segments up to the last one that is written, and adds others of about `segment_record_count`. Together they
// have space for the batch's records, or unless those are counted, for `margin` times as many.
void cut_output_segments(OutputBatch& batch, std::uint64_t segment_record_count, double margin);

// Chooses the reader of each batch, and the disks of its unwritten segments, so that all disks get about as much. A
// batch stays with a holder as far as that has space. Otherwise another worker reads it, so that only its input crosses
// the network, and a batch that is too large for any worker is written to the disks of several. Returns the fraction of
// the records that are so written, and leaves `batches` in the order in which to read them.
double place_output_batches(std::span<OutputBatch*> batches, const ReplicaPlacement& placement,
                            std::uint32_t replica_count = 1);

}  // namespace pipesort::coordinator
