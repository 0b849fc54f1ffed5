#pragma once

#include <optional>
#include <span>
#include <vector>

#include "coordinator/jobs/import_sources.h"
#include "coordinator/tasks/placement.h"
#include "storage/copied_files.h"

// Plans how `import --parity` divides users' files into managed files. See journal/import-with-parity.md.
namespace pipesort::coordinator {

// Consecutive records of one of the user's files.
struct SourceRange {
  const ImportSource* source = nullptr;
  std::uint64_t first_record = 0;
  std::uint64_t record_count = 0;
  // In source->holders: the one to read, unless the target is a holder too.
  std::size_t holder_index = 0;

  // Returns the holders that `worker` should try, in order of preference.
  std::vector<const pb::Replica*> list_holders(const std::string& worker) const;
};

// A managed file to create.
struct IngestFile {
  std::vector<SourceRange> ranges;
  std::uint64_t record_count = 0;
  pb::Replica target;
  // Its position among the files of the target disk. All disks write the files of one rank at about the same time.
  std::uint32_t rank = 0;
  // Receives the file if the worker finds that the target disk is slow.
  std::optional<pb::Replica> fallback_target;
};

// Cuts the concatenation of `sources` into files of nearly equal size, and mostly of whole parity units, as many for
// each disk of `placement` as `generate` writes. `header` needs the record count and both sizes. `sources` must outlive
// the result.
std::vector<IngestFile> cut_ingest_files(const std::vector<ImportSource>& sources, const pb::DatasetHeader& header,
                                         const ReplicaPlacement& placement);

// Sets the targets and ranks, so that no disk gets more files than its share, rounded up. A file stays on the disk of
// most of its records if that has space, or else on their worker, or else in their rack. The files that leave a disk
// get evenly spaced ranks, so that it has a constant load.
void place_ingest_files(std::span<IngestFile* const> files, const ReplicaPlacement& placement,
                        const WorkerMap& workers);

// Spreads the fallback targets of each disk's files over the least loaded half of the target disks in its rack. Those
// exclude `full_disks`, slow disks and slow workers.
void assign_fallback_targets(std::span<IngestFile> files, std::size_t record_size, const WorkerMap& workers,
                             const DiskIdSet& full_disks);

// Returns the time of the busiest disk, link or uplink if it is clearly above that of the average disk, and otherwise
// 0. Slow disks do not count: pacing all others by one that may recover would only delay the job.
double estimate_bottleneck_seconds(std::span<const IngestFile> files, std::size_t record_size,
                                   const WorkerMap& workers);

storage::CopiedFileList list_copied_files(const std::vector<ImportSource>& sources);

// Returns `range` as a file with the holders that `reader` should try. Throws Error if none is up.
pb::DataFile describe_source_range(const SourceRange& range, const std::string& reader, std::size_t record_size,
                                   const WorkerMap& workers);

// Returns `placement` itself if it has no other disks.
ReplicaPlacement exclude_disks(const ReplicaPlacement& placement, const DiskIdSet& disks);

// Returns the parity bytes for each byte of data.
double estimate_ingest_parity_fraction(const WorkerMap& workers);

}  // namespace pipesort::coordinator
