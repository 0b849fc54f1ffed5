#include "coordinator/jobs/conversion_layout.h"

#include <algorithm>

#include "coordinator/tasks/job_support.h"
#include "record/partial_record.h"

namespace pipesort::coordinator {
namespace {

// Far above the bytes in which a worker looks for the end of a row.
constexpr std::uint64_t kMinConversionPieceBytes = kMiB;

std::vector<ConversionPiece> cut_row_groups(const ImportSource& source, std::size_t index, std::uint64_t piece_count) {
  std::vector<ConversionPiece> pieces{{index}};
  std::uint64_t first_row = 0;
  std::uint64_t previous_share = 0;
  for (const std::uint64_t row_count : source.row_group_row_counts) {
    // The equal share of the rows that has the middle of the row group.
    const auto share =
        static_cast<std::uint64_t>(Uint128{first_row + row_count / 2} * piece_count / source.record_count);
    if (row_count > 0 && std::exchange(previous_share, share) != share && first_row > 0)
      pieces.push_back({index, pieces.back().end, pieces.back().end});
    ++pieces.back().end;
    pieces.back().record_count += row_count;
    first_row += row_count;
  }
  return pieces;
}

std::vector<ConversionPiece> cut_source(const ImportSource& source, std::size_t index, const pb::ImportRequest& request,
                                        std::uint64_t batch_record_count) {
  const pb::ImportedFile& file = source.holders.front().imported();
  const bool is_csv = source.encoding && source.encoding->format == pb::csv;
  const std::uint64_t skipped_bytes = request.header_bytes() + request.trailer_bytes();
  const std::uint64_t data_bytes = subtract_saturating(file.size(), skipped_bytes);
  const std::uint64_t step = is_csv ? 1 : request.record_size();
  const std::uint64_t batch_count = (source.record_count + batch_record_count / 2) / batch_record_count;
  if (batch_count > 1 && !source.row_group_row_counts.empty()) return cut_row_groups(source, index, batch_count);
  const std::uint64_t count = std::min(batch_count, data_bytes / std::max(kMinConversionPieceBytes, step));
  if (count < 2 || source.is_parquet() || (source.encoding && source.encoding->compression != pb::uncompressed) ||
      (is_csv && skipped_bytes > 0))
    return {{index, 0, file.size(), source.record_count}};
  // Otherwise only a read of the whole file would report it. The last line may lack CRLF.
  if (round_up(data_bytes, step) - data_bytes > 2)
    throw InvalidInputError("input file {}: {}", file.path(),
                            record::describe_partial_record(data_bytes, step, "", ""));
  std::vector<ConversionPiece> pieces;
  for (std::uint64_t rank = 1, offset = request.header_bytes(); rank <= count; ++rank) {
    offset += get_share(data_bytes / step, count, rank - 1) * step;
    pieces.push_back({index, pieces.empty() ? 0 : pieces.back().end, rank == count ? file.size() : offset,
                      divide_rounding_up(source.record_count, count)});
  }
  return pieces;
}

DiskId get_source_disk(const ImportSource& source) {
  return {source.holders.front().worker(), source.holders.front().disk_index()};
}

}  // namespace

std::vector<ConversionBatch> cut_conversion_batches(const std::vector<ImportSource>& sources,
                                                    const pb::ImportRequest& request,
                                                    std::uint64_t batch_record_count) {
  // Bounds the time for a batch of empty files, and the readers that it holds.
  constexpr std::size_t kMaxPieceCount = 1000;
  std::vector<ConversionBatch> batches;
  bool is_open = false;
  for (std::size_t index = 0; index < sources.size(); ++index) {
    const ImportSource& source = sources[index];
    const std::vector<ConversionPiece> pieces = cut_source(source, index, request, batch_record_count);
    if (is_open) {
      const ConversionBatch& batch = batches.back();
      const bool changes_disk = get_source_disk(source) != get_source_disk(sources[index - 1]);
      is_open = pieces.size() == 1 && batch.pieces.size() < kMaxPieceCount &&
                batch.record_count + source.record_count / 2 < batch_record_count &&
                !(changes_disk && batch.record_count > batch_record_count / 4);
    }
    for (const ConversionPiece& piece : pieces) {
      if (!is_open) {
        batches.emplace_back();
        for (const pb::Replica& holder : source.holders)
          batches.back().holders.emplace_back(holder.worker(), holder.disk_index());
      }
      batches.back().pieces.push_back(piece);
      batches.back().record_count += piece.record_count;
    }
    is_open = pieces.size() == 1;
  }
  return batches;
}

}  // namespace pipesort::coordinator
