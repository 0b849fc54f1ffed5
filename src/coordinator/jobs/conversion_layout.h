#pragma once

#include <vector>

#include "coordinator/jobs/batch_layout.h"
#include "coordinator/jobs/import_sources.h"

// Plans how `import --parity` divides files whose record counts are only estimates. See journal/converted-imports.md.
namespace pipesort::coordinator {

// A user's file, or a part of it.
struct ConversionPiece {
  std::size_t source_index = 0;
  // As in pb::ConvertTask::Piece. The whole file ends at its size, also for Parquet.
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
  // An estimate.
  std::uint64_t record_count = 0;
};

// Consecutive pieces, which one thread reads in order.
struct ConversionBatch : OutputBatch {
  std::vector<ConversionPiece> pieces = {};
  std::vector<std::uint64_t> piece_record_counts = {};
};

// Returns the batches of `sources`, in input order, with about `batch_record_count` records each by the sources'
// counts. A batch has small files of mostly one disk, or one large file, a part of one that is not compressed, or some
// row groups.
std::vector<ConversionBatch> cut_conversion_batches(const std::vector<ImportSource>& sources,
                                                    const pb::ImportRequest& request, std::uint64_t batch_record_count);

}  // namespace pipesort::coordinator
