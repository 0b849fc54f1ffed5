#pragma once

#include <functional>
#include <span>
#include <vector>

#include "record/tally.h"
#include "sort/partition/range_table.h"

namespace pipesort::sort {

// Tags records with their ordinals and packs them into one open page per member. Not thread-safe.
class Partitioner {
 public:
  using AcquirePage = std::function<Buffer()>;
  using SendPage = std::function<void(std::uint32_t member_index, Buffer page)>;

  // Pages must have room for one tagged record.
  Partitioner(std::size_t member_count, AcquirePage acquire_page, SendPage send_page);

  // Adds the raw records that lie in a range of `table`, and returns their number. `records` have consecutive ordinals.
  // All of them are added to `tally` and checked by record::validate_keys(), unless it is null. Every call has the same
  // record size.
  std::size_t add_records(const RangeTable& table, Bytes records, std::uint64_t first_ordinal, record::Tally* tally);

  // Sends the pages that are partly filled.
  void flush();

 private:
  struct Cursor {
    std::byte* next = nullptr;
    std::byte* end = nullptr;
  };

  struct SelectedRecord {
    std::uint32_t record_index;
    std::uint32_t member_index;
  };

  template <typename Copier>
  void scatter(const std::byte* records, Copier copy_record, std::uint64_t first_ordinal,
               std::span<const SelectedRecord> selection);
  [[gnu::noinline]] void open_page(std::uint32_t member_index);
  [[gnu::noinline]] void close_page(std::uint32_t member_index);

  AcquirePage acquire_page_;
  SendPage send_page_;
  std::size_t lookahead_bytes_;
  std::size_t tagged_size_ = 0;
  std::vector<Cursor> cursors_;
  std::vector<Buffer> pages_;
};

}  // namespace pipesort::sort
