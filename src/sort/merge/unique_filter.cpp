#include "sort/merge/unique_filter.h"

#include <array>

#include "record/content_hash.h"
#include "record/order_checker.h"
#include "record/query/aggregation.h"
#include "util/error.h"

namespace pipesort::sort {
namespace {

// Dropped records are copied and tallied in groups that stay in the CPU cache.
constexpr std::size_t kDroppedGroupBytes = 32 * kKiB;
constexpr std::size_t kMaxGroupRecordCount = 256;
constexpr std::size_t kPrefetchDistance = 16;

}  // namespace

UniqueFilter::Selection UniqueFilter::select(std::span<const std::byte*> sorted_records) const {
  if (has_sums()) return add_partial_totals(sorted_records);
  const std::size_t group_size =
      std::clamp<std::size_t>(kDroppedGroupBytes / format_.get_record_size(), 1, kMaxGroupRecordCount);
  const KeyPrefetcher prefetch_key(format_);
  Selection selection{.content_tally = tally_contents_if_needed(sorted_records)};
  std::vector<const std::byte*> dropped_records;
  std::size_t kept_count = 0;
  for (std::size_t index = 0; index < sorted_records.size(); ++index) {
    prefetch_key(sorted_records[std::min(index + kPrefetchDistance, sorted_records.size() - 1)]);
    const std::byte* record = sorted_records[index];
    if (kept_count == 0 || !has_same_key(sorted_records[kept_count - 1], record)) {
      sorted_records[kept_count++] = record;
      continue;
    }
    dropped_records.push_back(options_.mode == pb::first ? record
                                                         : std::exchange(sorted_records[kept_count - 1], record));
    if (dropped_records.size() < group_size) continue;
    tally_records(dropped_records, selection.dropped_tally);
    dropped_records.clear();
  }
  tally_records(dropped_records, selection.dropped_tally);
  selection.records = sorted_records.first(kept_count);
  return selection;
}

// Returns an empty tally if the first and the last record show that the CRC-32 tells records of this input apart.
record::Tally UniqueFilter::tally_contents_if_needed(RecordPointers records) const {
  const std::size_t record_size = format_.get_record_size();
  const auto compute_crc = [&](const std::byte* record) {
    record::Tally tally;
    tally.add_without_ordinals({record, record_size}, record_size);
    return tally.checksum;
  };
  record::Tally tally;
  if (records.empty() || compute_crc(records.front()) != compute_crc(records.back())) return tally;
  for (const std::byte* record : records)
    tally += record::tally_contents({record, record_size}, record_size, get_ordinal(record));
  return tally;
}

UniqueFilter::Selection UniqueFilter::add_partial_totals(std::span<const std::byte*> sorted_records) const {
  const std::size_t tagged_size = format_.get_tagged_size();
  const KeyPrefetcher prefetch_key(format_);
  Selection selection;
  // The selected records point into it, so it must not grow beyond this.
  selection.added_totals.reserve(sorted_records.size() / 2 * tagged_size);
  std::size_t kept_count = 0;
  for (std::size_t first = 0, end = 1; first < sorted_records.size(); ++end) {
    prefetch_key(sorted_records[std::min(end + kPrefetchDistance, sorted_records.size() - 1)]);
    if (end < sorted_records.size() && has_same_key(sorted_records[end - 1], sorted_records[end])) continue;
    const std::byte* total = sorted_records[first];
    if (end - first > 1) {
      std::byte* const sum = &*selection.added_totals.insert(selection.added_totals.end(), total, total + tagged_size);
      options_.aggregation->add_totals(sorted_records.subspan(first, end - first), sum);
      total = sum;
    }
    sorted_records[kept_count++] = total;
    first = end;
  }
  selection.records = sorted_records.first(kept_count);
  selection.dropped_tally.record_count = sorted_records.size() - kept_count;
  return selection;
}

std::size_t UniqueFilter::join(Selection& selection) {
  RecordPointers& records = selection.records;
  if (records.empty()) return 0;
  content_tally_ += selection.content_tally;
  if (held_record_.empty()) {
    hold_record(records.front());
    records = records.subspan(1);
  } else if (has_same_key(held_record_.data(), records.front())) {
    const std::byte* dropped_record = options_.mode == pb::first ? records.front() : held_record_.data();
    tally_records({&dropped_record, 1}, selection.dropped_tally);
    if (options_.mode == pb::last) hold_record(records.front());
    if (has_sums()) {
      options_.aggregation->add_totals(std::array<const std::byte*, 2>{held_record_.data(), records.front()},
                                       held_record_.data());
    }
    records = records.subspan(1);
  }
  if (!records.empty()) {
    release_held_record(options_.mode == pb::first ? options_.range.lower() : std::string_view(), selection);
    hold_record(records.back());
    records = records.first(records.size() - 1);
  }
  dropped_tally_ += selection.dropped_tally;
  return records.size() + (selection.carried_record.empty() ? 0 : 1);
}

UniqueFilter::Selection UniqueFilter::finish(const MergeLimit& limit) {
  const std::string& upper_bound = limit.is_infinite() ? options_.range.upper() : limit.get_sort_key();
  Selection selection;
  if (!held_record_.empty())
    release_held_record(options_.mode == pb::first ? options_.range.lower() : upper_bound, selection);
  if (content_tally_.record_count > 0) *dropped_.mutable_content_tally() = content_tally_.to_message();
  *dropped_.mutable_tally() = (dropped_tally_ += selection.dropped_tally).to_message();
  return selection;
}

void UniqueFilter::discard_held_record() {
  if (!held_record_.empty() && content_tally_.record_count > 0)
    content_tally_ -= tally_contents_if_needed(std::array<const std::byte*, 1>{held_record_.data()});
  held_record_.clear();
}

bool UniqueFilter::has_same_key(const std::byte* earlier, const std::byte* later) const {
  if (format_.compare_keys(earlier, later) != 0) return false;
  if (record::compare_record_keys(format_.get_fields(), earlier, later) != 0 ||
      get_ordinal(earlier) >= get_ordinal(later)) {
    throw ProofError("the record with ordinal={} is no later duplicate of that with ordinal={}", get_ordinal(later),
                     get_ordinal(earlier));
  }
  return true;
}

// Drops the record if `bound` divides its key, since the range on the other side then has the record to keep.
void UniqueFilter::release_held_record(std::string_view bound, Selection& selection) {
  const std::byte* record = held_record_.data();
  const std::size_t key_size = format_.get_key_size();
  if (bound.find_first_not_of('\0', key_size) == std::string_view::npos ||
      !format_.encode(record, 0).starts_with(bound.substr(0, key_size))) {
    selection.carried_record = std::exchange(held_record_, {});
    return;
  }
  if (has_sums()) throw ProofError("proof failed: a bound of a range divides the partial totals of a key");
  dropped_.set_divided_key(record::extract_key(format_.get_fields(), record));
  dropped_.set_divided_key_ordinal(get_ordinal(record));
  tally_records({&record, 1}, selection.dropped_tally);
}

// Takes at most one group of records.
void UniqueFilter::tally_records(RecordPointers records, record::Tally& tally) const {
  const std::size_t record_size = format_.get_record_size();
  std::array<std::uint64_t, kMaxGroupRecordCount> ordinals;
  std::ranges::transform(records, ordinals.begin(), std::bind_front(&UniqueFilter::get_ordinal, this));
  if (records.size() == 1) return tally.add_with_ordinals({records.front(), record_size}, record_size, ordinals);
  std::array<std::byte, kDroppedGroupBytes> group;
  gather_records(records, record_size, group.data());
  tally.add_with_ordinals(Bytes(group).first(records.size() * record_size), record_size, ordinals);
}

}  // namespace pipesort::sort
