#include "sort/partition/partitioner.h"

#include <algorithm>
#include <array>

#include "record/key_values.h"
#include "record/record_copy.h"

namespace pipesort::sort {
namespace {

// Records are tallied, classified and copied in groups that stay in the L1 or L2 cache.
constexpr std::size_t kGroupBytes = 32 * kKiB;
// A page was last read by another core, and a store that misses the cache blocks the stores behind it. This many bytes
// of all open pages together are prefetched, which covers the latency.
constexpr std::size_t kTotalLookaheadBytes = 32 * kKiB;
constexpr std::size_t kMinLookaheadBytes = 256;
constexpr std::size_t kMaxLookaheadBytes = 4 * kKiB;

}  // namespace

Partitioner::Partitioner(std::size_t member_count, AcquirePage acquire_page, SendPage send_page)
    : acquire_page_(std::move(acquire_page)),
      send_page_(std::move(send_page)),
      lookahead_bytes_(std::clamp(kTotalLookaheadBytes / std::max<std::size_t>(member_count, 1), kMinLookaheadBytes,
                                  kMaxLookaheadBytes)),
      cursors_(member_count),
      pages_(member_count) {}

std::size_t Partitioner::add_records(const RangeTable& table, Bytes records, std::uint64_t first_ordinal,
                                     record::Tally* tally) {
  const std::size_t record_size = table.get_format().get_record_size();
  const auto find_members = [&](Bytes group, std::size_t first_index, std::span<std::uint32_t> member_indexes) {
    if (tally != nullptr) {
      tally->add_consecutive(group, record_size, first_ordinal + first_index);
      record::validate_keys(table.get_format().get_fields(), group, record_size, first_ordinal + first_index);
    }
    table.find_members(group.data(), first_ordinal + first_index, member_indexes);
  };
  return add_groups(table.get_format(), records, record_size, find_members,
                    [=](const std::byte* /*record*/, std::size_t index) { return first_ordinal + index; });
}

std::size_t Partitioner::add_tagged_records(const RangeTable& table, Bytes tagged_records,
                                            const SliceSet* dropped_slices) {
  const std::size_t stride = table.get_format().get_tagged_size();
  const auto get_ordinal = [stride](const std::byte* record, std::size_t /*index*/) {
    return record::load_ordinal(record + stride - record::kOrdinalSize);
  };
  const auto find_members = [&](Bytes group, std::size_t /*first_index*/, std::span<std::uint32_t> member_indexes) {
    table.find_tagged_members(group.data(), member_indexes);
    for (std::size_t index = 0; dropped_slices != nullptr && index < member_indexes.size(); ++index) {
      if (dropped_slices->contains_ordinal(get_ordinal(&group[index * stride], index)))
        member_indexes[index] = RangeTable::kNoMember;
    }
  };
  return add_groups(table.get_format(), tagged_records, stride, find_members, get_ordinal);
}

template <typename FindMembers, typename GetOrdinal>
std::size_t Partitioner::add_groups(const record::SortKeyFormat& format, Bytes records, std::size_t stride,
                                    FindMembers find_members, GetOrdinal get_ordinal) {
  tagged_size_ = format.get_tagged_size();
  std::size_t added_count = 0;
  const std::size_t group_bytes =
      std::clamp<std::size_t>(kGroupBytes / stride, 1, RangeTable::kMaxGroupRecordCount) * stride;
  std::array<std::uint32_t, RangeTable::kMaxGroupRecordCount> storage;
  std::array<SelectedRecord, RangeTable::kMaxGroupRecordCount> selection;
  for (std::size_t first_index = 0; !records.empty();) {
    const Bytes group = records.first(std::min(group_bytes, records.size()));
    const std::span member_indexes = std::span(storage).first(group.size() / stride);
    find_members(group, first_index, member_indexes);
    // A branch per record would be mispredicted often when a part of each range is withheld.
    std::size_t selected_count = 0;
    for (std::uint32_t index = 0; index < member_indexes.size(); ++index) {
      selection[selected_count] = {.record_index = index, .member_index = member_indexes[index]};
      selected_count += static_cast<std::size_t>(member_indexes[index] != RangeTable::kNoMember);
    }
    record::run_with_record_copier(format.get_record_size(), [&](auto copy_record) {
      scatter(group.data(), stride, copy_record, get_ordinal, first_index, std::span(selection).first(selected_count));
    });
    added_count += selected_count;
    first_index += member_indexes.size();
    records = records.subspan(group.size());
  }
  return added_count;
}

void Partitioner::flush() {
  for (std::uint32_t index = 0; index < pages_.size(); ++index) {
    if (pages_[index]) close_page(index);
  }
}

template <typename Copier, typename GetOrdinal>
void Partitioner::scatter(const std::byte* records, std::size_t stride, Copier copy_record, GetOrdinal get_ordinal,
                          std::size_t first_index, std::span<const SelectedRecord> selection) {
  // Local copies, which the stores cannot alias.
  const std::span cursors = cursors_;
  const std::size_t lookahead_bytes = lookahead_bytes_;
  for (const auto [record_index, member_index] : selection) {
    Cursor& cursor = cursors[member_index];
    if (cursor.next == nullptr) [[unlikely]]
      open_page(member_index);
    std::byte* const destination = cursor.next;
    std::byte* const next = cursor.next = destination + copy_record.size + record::kOrdinalSize;
    const bool is_full = next == cursor.end;
    record::prefetch_lines<Copier::kLineCount, /*kIsForWriting=*/true>(destination + lookahead_bytes);
    const std::byte* const source = records + record_index * stride;
    copy_record(destination, source);
    record::store_ordinal(destination + copy_record.size, get_ordinal(source, first_index + record_index));
    if (is_full) [[unlikely]]
      close_page(member_index);
  }
}

void Partitioner::open_page(std::uint32_t member_index) {
  const Buffer& page = pages_[member_index] = acquire_page_();
  cursors_[member_index] = {page.data(), page.data() + round_down(page.size(), tagged_size_)};
}

void Partitioner::close_page(std::uint32_t member_index) {
  Buffer page = std::move(pages_[member_index]);
  page.resize(std::exchange(cursors_[member_index], {}).next - page.data());
  send_page_(member_index, std::move(page));
}

}  // namespace pipesort::sort
