#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "proto/catalog.pb.h"
#include "record/query/kept_tally.h"

namespace pipesort::coordinator {

// The pieces that the holders of a sort have, and so those that are missing. Not thread-safe.
class PieceTable {
 public:
  // No piece is held. `buckets` must have its slices and groups.
  explicit PieceTable(const pb::BucketPlan& buckets);

  // Throws ProofError if the group has one of the pieces already, and CorruptionError if there is no such slice.
  void add_pieces(std::uint32_t group_index, const pb::HeldPieces& pieces);
  // The group has no unfinished keys, so none of its pieces is missing.
  void skip_group(std::uint32_t group_index) { groups_[group_index].is_skipped = true; }

  std::uint32_t get_slice_count() const { return slice_count_; }
  bool is_skipped(std::uint32_t group_index) const { return groups_[group_index].is_skipped; }
  bool is_missing(std::uint32_t group_index, std::uint32_t slice_index) const {
    return !is_skipped(group_index) && !groups_[group_index].held_slices[slice_index];
  }
  double get_missing_fraction(std::uint32_t group_index) const;
  // Returns the part of the slices that have a missing piece.
  double get_scanned_fraction() const;
  // Of the held pieces. The result is zero for an index beyond the group's buckets.
  std::uint64_t get_bucket_record_count(std::uint32_t group_index, std::size_t bucket_index) const;
  // Returns the tallies and the coverage of the slices whose pieces the group holds, as if one member had scanned them.
  pb::RoundResult get_scan(std::uint32_t group_index) const;

 private:
  struct Group {
    bool is_skipped = false;
    std::vector<bool> held_slices;
    std::uint32_t held_count = 0;
    std::vector<std::uint64_t> bucket_record_counts;
    std::map<std::uint32_t, record::Tally> input_tallies;
    record::KeptTally kept_tally;
    std::uint64_t coverage = 0;
  };

  std::uint32_t slice_count_;
  std::vector<Group> groups_;
};

}  // namespace pipesort::coordinator
