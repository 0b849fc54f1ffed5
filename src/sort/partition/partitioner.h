#pragma once

#include <functional>
#include <span>
#include <vector>

#include "record/tally.h"
#include "sort/partition/range_table.h"
#include "sort/partition/slice_map.h"

namespace pipesort::sort {

// Tags records with their ordinals and packs them into one open page per member. Not thread-safe.
class Partitioner {
 public:
  using AcquirePage = std::function<Buffer()>;
  using SendPage = std::function<void(std::uint32_t member_index, Buffer page)>;

  // Pages must have space for one tagged record.
  Partitioner(std::size_t member_count, AcquirePage acquire_page, SendPage send_page);

  // Adds the raw records that lie in a range of `table`, and returns their number. `records` have consecutive ordinals.
  // All of them are added to `tally` and checked by record::validate_keys(), unless it is null. Every call has the same
  // record size.
  std::size_t add_records(const RangeTable& table, Bytes records, std::uint64_t first_ordinal, record::Tally* tally);

  // Like add_records(), for tagged records. It leaves out those of `dropped_slices`, unless that is null.
  std::size_t add_tagged_records(const RangeTable& table, Bytes tagged_records,
                                 const SliceSet* dropped_slices = nullptr);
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

  // Adds records that are `stride` bytes apart, a group at a time. `find_members` gets the group, the index of its
  // first
  // record and the storage for its member indexes. `get_ordinal` gets a record and its index.
  template <typename FindMembers, typename GetOrdinal>
  std::size_t add_groups(const record::SortKeyFormat& format, Bytes records, std::size_t stride,
                         FindMembers find_members, GetOrdinal get_ordinal);
  template <typename Copier, typename GetOrdinal>
  void scatter(const std::byte* records, std::size_t stride, Copier copy_record, GetOrdinal get_ordinal,
               std::size_t first_index, std::span<const SelectedRecord> selection);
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
