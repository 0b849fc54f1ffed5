#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "proto/merge_groups.pb.h"
#include "record/tally.h"
#include "sort/buckets/piece_page.h"
#include "sort/partition/slice_map.h"

namespace pipesort::sort {

// Finds out which pieces a holder has received completely in one round. A slice may have any number of senders, and its
// pages may come in any order. It does no I/O. Not thread-safe.
class PieceLedger {
 public:
  explicit PieceLedger(const SliceMap& slices) : slices_(slices) {}

  // Counts a page whose `record_count` records have been stored. Throws ProofError if a part of a slice arrives twice.
  void add_page(const PieceTrailer& trailer, std::uint64_t record_count);

  // Ascending. The stored records of these slices do not count.
  std::vector<std::uint32_t> list_incomplete_slices() const;
  // Sets the slices, tallies and coverage of the complete pieces.
  void fill_pieces(pb::HeldPieces& pieces) const;

 private:
  // Of one piece, or the sum of the complete ones.
  struct Counts {
    std::uint64_t scanned_count = 0;
    std::uint64_t sent_count = 0;
    std::uint64_t received_count = 0;
    std::uint64_t coverage = 0;
    // By input index.
    std::map<std::uint32_t, record::Tally> tallies;
    record::KeptTally kept_tally;
  };

  const SliceMap slices_;
  // By slice index.
  std::map<std::uint32_t, Counts> open_pieces_;
  std::vector<bool> is_complete_ = std::vector<bool>(slices_.get_slice_count());
  Counts complete_counts_;
};

}  // namespace pipesort::sort
