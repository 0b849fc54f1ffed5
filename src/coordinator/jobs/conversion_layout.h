#pragma once

#include <optional>
#include <span>
#include <vector>

#include "coordinator/jobs/import_sources.h"
#include "coordinator/tasks/placement.h"

// Plans how `import --parity` divides files whose record counts are only estimates. See journal/converted-imports.md.
namespace pipesort::coordinator {

// The files of a segment that is spread over the disks of several workers. One stream keeps about so many busy.
inline constexpr std::size_t kSpreadFileCount = 16;

// A user's file, or a part of it.
struct ConversionPiece {
  std::size_t source_index = 0;
  // Offsets in the file.
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

// Consecutive records of a batch, which become one partition.
struct ConversionSegment {
  std::uint64_t max_record_count = 0;
  // Of the segment's records in the estimate. It is zero for a spare segment.
  std::uint64_t expected_record_count = 0;
  // Where the next attempt writes it. The files take the stripes in turn.
  std::vector<pb::DataFile> files = {};
  // Present while its files are believed to be on their disks.
  std::optional<pb::Partition> written = {};

  std::uint64_t get_max_stripe_record_count() const;
};

// Consecutive pieces, which one thread reads in order.
struct ConversionBatch {
  std::vector<ConversionPiece> pieces;
  // An estimate, unless `is_counted`.
  std::uint64_t record_count = 0;
  // It has been read to its end.
  bool is_counted = false;
  std::vector<std::uint64_t> piece_record_counts = {};
  std::vector<ConversionSegment> segments = {};
  std::string reader = {};

  bool is_complete() const;
};

// Returns the batches of `sources`, in input order, with about `batch_record_count` records each by the sources'
// counts. A batch has small files of mostly one disk, or one large file, or a part of one that is not compressed.
std::vector<ConversionBatch> cut_conversion_batches(const std::vector<ImportSource>& sources,
                                                    const pb::ImportRequest& request, std::uint64_t batch_record_count);

// Keeps the segments up to the last one that is written, and adds others of about `segment_record_count`. Together they
// have room for the batch's records, or unless those are counted, for `margin` times as many.
void cut_conversion_segments(ConversionBatch& batch, std::uint64_t segment_record_count, double margin);

// Chooses the reader of each batch, and the disks of its unwritten segments, so that all disks get about as much. A
// batch stays with a holder as far as that has room. Otherwise another worker reads it, so that only its undecoded
// bytes cross the network, and a batch that is too large for any worker is written to the disks of several. Returns the
// fraction of the records that are so written, and leaves `batches` in the order in which to read them.
double place_conversion_batches(std::span<ConversionBatch*> batches, const std::vector<ImportSource>& sources,
                                const ReplicaPlacement& placement);

}  // namespace pipesort::coordinator
