#include "sort/buckets/piece_ledger.h"

#include "util/error.h"

namespace pipesort::sort {

void PieceLedger::add_page(const PieceTrailer& trailer, std::uint64_t record_count) {
  const std::uint32_t slice_index = slices_.find_slice(trailer.first_ordinal);
  if (slice_index >= is_complete_.size())
    throw CorruptionError("a page has first_ordinal={}, which is in no slice", trailer.first_ordinal);
  Counts& piece = open_pieces_[slice_index];
  piece.received_count += record_count;
  piece.sent_count += trailer.sent_record_count;
  piece.scanned_count += trailer.tally.record_count;
  piece.coverage += record::get_ordinal_coverage(trailer.first_ordinal, trailer.tally.record_count);
  piece.tallies[trailer.input_index] += trailer.tally;
  piece.kept_tally += trailer.kept_tally;
  const std::uint64_t slice_record_count = slices_.count_records(slice_index);
  if (is_complete_[slice_index] || piece.scanned_count > slice_record_count) {
    throw ProofError("slice_index={} with record_count={} has arrived more than once", slice_index, slice_record_count);
  }
  if (piece.scanned_count < slice_record_count || piece.received_count != piece.sent_count) return;
  is_complete_[slice_index] = true;
  complete_counts_.coverage += piece.coverage;
  complete_counts_.kept_tally += piece.kept_tally;
  for (const auto& [input_index, tally] : piece.tallies) complete_counts_.tallies[input_index] += tally;
  open_pieces_.erase(slice_index);
}

std::vector<std::uint32_t> PieceLedger::list_incomplete_slices() const {
  std::vector<std::uint32_t> slice_indexes;
  slice_indexes.reserve(open_pieces_.size());
  for (const auto& [slice_index, piece] : open_pieces_) slice_indexes.push_back(slice_index);
  return slice_indexes;
}

void PieceLedger::fill_pieces(pb::HeldPieces& pieces) const {
  for (std::uint32_t index = 0; index < is_complete_.size(); ++index) {
    if (is_complete_[index]) pieces.add_slice_indexes(index);
  }
  for (const auto& [input_index, tally] : complete_counts_.tallies)
    (*pieces.mutable_input_scan_tallies())[input_index] = tally.to_message();
  *pieces.mutable_kept_tally() = complete_counts_.kept_tally.to_message();
  pieces.set_scan_coverage(complete_counts_.coverage);
}

}  // namespace pipesort::sort
