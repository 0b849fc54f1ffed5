#include "coordinator/sort/groups/piece_table.h"

#include <algorithm>

#include "sort/partition/slice_map.h"
#include "util/error.h"

namespace pipesort::coordinator {

PieceTable::PieceTable(const pb::BucketPlan& buckets)
    : slice_count_(sort::SliceMap(buckets.slices()).get_slice_count()),
      groups_(buckets.group_sizes_size(), {.held_slices = std::vector<bool>(slice_count_)}) {}

void PieceTable::add_pieces(std::uint32_t group_index, const pb::HeldPieces& pieces) {
  Group& group = groups_.at(group_index);
  for (const std::uint32_t index : pieces.slice_indexes()) {
    if (index >= slice_count_)
      throw CorruptionError("a holder has slice_index={}, but slice_count={}", index, slice_count_);
    if (group.held_slices[index])
      throw ProofError("proof failed: group {} holds slice_index={} twice", group_index, index);
    group.held_slices[index] = true;
  }
  group.held_count += pieces.slice_indexes_size();
  std::vector<std::uint64_t>& counts = group.bucket_record_counts;
  counts.resize(std::max<std::size_t>(counts.size(), pieces.bucket_record_counts_size()));
  std::ranges::transform(pieces.bucket_record_counts(), counts, counts.begin(), std::plus());
  for (const auto& [input_index, tally] : pieces.input_scan_tallies())
    group.input_tallies[input_index] += record::Tally::from_message(tally);
  group.kept_tally += record::KeptTally::from_message(pieces.kept_tally());
  group.coverage += pieces.scan_coverage();
}

double PieceTable::get_missing_fraction(std::uint32_t group_index) const {
  return is_skipped(group_index) ? 0 : 1 - static_cast<double>(groups_[group_index].held_count) / slice_count_;
}

double PieceTable::get_scanned_fraction() const {
  std::uint32_t scanned_count = 0;
  for (std::uint32_t slice_index = 0; slice_index < slice_count_; ++slice_index) {
    const auto lacks_piece = [&](const Group& group) { return !group.is_skipped && !group.held_slices[slice_index]; };
    scanned_count += std::ranges::any_of(groups_, lacks_piece) ? 1 : 0;
  }
  return static_cast<double>(scanned_count) / slice_count_;
}

std::uint64_t PieceTable::get_bucket_record_count(std::uint32_t group_index, std::size_t bucket_index) const {
  const std::vector<std::uint64_t>& counts = groups_[group_index].bucket_record_counts;
  return bucket_index < counts.size() ? counts[bucket_index] : 0;
}

pb::RoundResult PieceTable::get_scan(std::uint32_t group_index) const {
  pb::RoundResult scan;
  record::Tally sum;
  for (const auto& [input_index, tally] : groups_[group_index].input_tallies) {
    (*scan.mutable_input_scan_tallies())[input_index] = tally.to_message();
    sum += tally;
  }
  *scan.mutable_scan_tally() = sum.to_message();
  *scan.mutable_kept_tally() = groups_[group_index].kept_tally.to_message();
  scan.set_scan_coverage(groups_[group_index].coverage);
  return scan;
}

}  // namespace pipesort::coordinator
