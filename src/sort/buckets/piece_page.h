#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "record/query/kept_tally.h"
#include "sort/partition/holder_table.h"
#include "sort/partition/partitioner.h"
#include "sort/partition/slice_map.h"

namespace pipesort::sort {

// Follows the tagged records in each page of a distribution round. They come from one chunk, which lies in one slice.
struct PieceTrailer {
  std::uint64_t first_ordinal = 0;
  // In pb::RoundSpec::inputs.
  std::uint32_t input_index = 0;
  // The rest is zero except in the chunk's last page for a holder: the records in all its pages for that holder, and
  // the tally of the whole chunk.
  std::uint64_t sent_record_count = 0;
  record::Tally tally;
  record::KeptTally kept_tally;
};

inline constexpr std::size_t kPieceTrailerSize = 92;

struct PiecePage {
  Bytes tagged_records;
  PieceTrailer trailer;
};

// Throws CorruptionError unless `page` is whole tagged records and a trailer.
PiecePage parse_piece_page(Bytes page, std::size_t tagged_size);

// Stands between a Partitioner whose members are the merge groups and the exchange. It adds the trailers, and sends
// each page to the holder of its piece. Not thread-safe.
class PieceFramer {
 public:
  // Pages must have space for one tagged record and the trailer.
  PieceFramer(std::size_t tagged_size, Partitioner::AcquirePage acquire_page, Partitioner::SendPage send_page)
      : tagged_size_(tagged_size), acquire_page_(std::move(acquire_page)), send_page_(std::move(send_page)) {}

  // The callbacks for the partitioner.
  Buffer acquire_page() const;
  void send_page(std::uint32_t group_index, Buffer page);

  // `holders` is the result of HolderTable::find_holders().
  void start_chunk(std::uint64_t first_ordinal, std::uint32_t input_index,
                   std::vector<std::optional<std::uint32_t>> holders);
  // Flushes `partitioner`, and sends every holder its last page. `tally` covers the records from first_ordinal on that
  // the partitioner has got.
  void finish_chunk(Partitioner& partitioner, const record::Tally& tally, const record::KeptTally& kept_tally = {});

 private:
  const std::size_t tagged_size_;
  const Partitioner::AcquirePage acquire_page_;
  const Partitioner::SendPage send_page_;
  PieceTrailer trailer_;
  bool is_finishing_ = false;
  // By group index. A holder is reset once it has got its last page.
  std::vector<std::optional<std::uint32_t>> holders_;
  std::vector<std::uint64_t> sent_record_counts_;
};

}  // namespace pipesort::sort
