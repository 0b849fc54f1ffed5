#pragma once

#include <functional>
#include <span>
#include <vector>

#include "record/tally.h"
#include "sort/partition/range_table.h"

namespace pipesort::sort {

// Tallies records, tags them with their ordinals and packs them into one open page per range. Not thread-safe.
class Partitioner {
 public:
  using AcquirePage = std::function<Buffer()>;
  using SendPage = std::function<void(std::uint32_t range_index, Buffer page)>;

  // `table` must outlive the partitioner. Pages must have room for one tagged record.
  Partitioner(const RangeTable& table, AcquirePage acquire_page, SendPage send_page);

  // Adds raw records with consecutive ordinals. Records in no range are only tallied.
  void add_records(Bytes records, std::uint64_t first_ordinal);

  // Sends the pages that are partly filled.
  void flush();

  const record::Tally& get_tally() const { return tally_; }

 private:
  struct Cursor {
    std::byte* next = nullptr;
    std::byte* end = nullptr;
  };

  template <typename Copier>
  void scatter(const std::byte* record, Copier copy_record, std::uint64_t ordinal,
               std::span<const std::uint32_t> range_indexes);
  [[gnu::noinline]] void open_page(std::uint32_t range_index);
  [[gnu::noinline]] void close_page(std::uint32_t range_index);

  const RangeTable& table_;
  AcquirePage acquire_page_;
  SendPage send_page_;
  std::size_t lookahead_bytes_;
  std::vector<Cursor> cursors_;
  std::vector<Buffer> pages_;
  record::Tally tally_;
};

}  // namespace pipesort::sort
