#include "record/query/merge_join.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace pipesort::record {

inline int MergeJoin::compare_keys(const Key& left, const Key& right) {
  if (left.window != right.window) return left.window < right.window ? -1 : 1;
  for (std::size_t start = sizeof(Uint128); start < left.format->get_key_size(); start += sizeof(Uint128)) {
    const Uint128 left_window = left.format->load_window(left.record, /*ordinal=*/0, start);
    const Uint128 right_window = right.format->load_window(right.record, /*ordinal=*/0, start);
    if (left_window != right_window) return left_window < right_window ? -1 : 1;
  }
  return 0;
}

inline const MergeJoin::Key* MergeJoin::Cursor::peek() {
  if (records_.empty()) {
    if (stream_) records_ = stream_();
    if (records_.empty()) {
      stream_ = nullptr;
      return nullptr;
    }
    read_bytes_ += records_.size();
    // The new buffer may have the address of the previous one.
    key_.record = nullptr;
  }
  if (key_.record != records_.data()) key_ = load_key(records_.data());
  return &key_;
}

inline Bytes MergeJoin::Cursor::peek_run(const Key& key) {
  if (peek() == nullptr) return {};
  std::size_t size = 0;
  while (compare_keys(key, key_) == 0 && (size += format_.get_record_size()) < records_.size())
    key_ = load_key(&records_[size]);
  return records_.first(size);
}

inline void MergeJoin::Cursor::skip(std::size_t byte_count) { records_ = records_.subspan(byte_count); }

MergeJoin::MergeJoin(const JoinLayout& layout, JoinSources sources)
    : layout_(layout),
      sources_(std::move(sources)),
      record_sizes_{layout.get_record_size(kLeft), layout.get_record_size(kRight)},
      keeps_unmatched_{layout.keeps_unmatched(kLeft), layout.keeps_unmatched(kRight)},
      cursors_{Cursor({record_sizes_[kLeft], layout.get_key_fields(kLeft)}, sources_.streams[kLeft]),
               Cursor({record_sizes_[kRight], layout.get_key_fields(kRight)}, sources_.streams[kRight])} {}

std::size_t MergeJoin::read(MutableBytes destination) {
  std::byte* output = destination.data();
  for (const std::byte* const end = output + destination.size(); output != end;) {
    if (group_.is_open) {
      output = continue_group(output, end);
      continue;
    }
    const Key* const left = cursors_[kLeft].peek();
    const Key* const right = cursors_[kRight].peek();
    if (left == nullptr && right == nullptr) break;
    const int order = left == nullptr ? 1 : right == nullptr ? -1 : compare_keys(*left, *right);
    if (order == 0) {
      open_group(*left, *right);
      continue;
    }
    const int side = order < 0 ? kLeft : kRight;
    if (keeps_unmatched_[side] && rest_count_) ++*rest_count_;
    if (keeps_unmatched_[side] && !rest_count_)
      output = write_unmatched(side, (order < 0 ? left : right)->record, output);
    ++unmatched_counts_[side];
    cursors_[side].skip(record_sizes_[side]);
  }
  return output - destination.data();
}

std::uint64_t MergeJoin::count_rest() {
  rest_count_ = 0;
  std::vector<std::byte> unused_record(layout_.get_joined_size());
  read(unused_record);
  return *rest_count_;
}

std::byte* MergeJoin::write_unmatched(int side, const std::byte* record, std::byte* output) const {
  const auto [left_size, right_size] = record_sizes_;
  std::memcpy(output, side == kLeft ? record : layout_.get_filler(kLeft).data(), left_size);
  std::memcpy(output + left_size, side == kRight ? record : layout_.get_filler(kRight).data(), right_size);
  output[left_size + right_size] = layout_.get_unmatched_code(side);
  const std::vector<KeyField>& fields = layout_.get_key_fields(kRight);
  for (std::size_t index = 0; side == kRight && index < fields.size(); ++index)
    std::memcpy(output + layout_.get_key_fields(kLeft)[index].offset, record + fields[index].offset,
                fields[index].length);
  return output + left_size + right_size + 1;
}

inline void MergeJoin::open_group(const Key& left, const Key& right) {
  Cursor& cursor = cursors_[kRight];
  group_.key = right;
  Bytes run = cursor.peek_run(left);
  group_.has_overflow = false;
  if (run.size() < cursor.get_buffered_bytes()) {
    cursor.skip(run.size());
    group_.held_records = run;
  } else {
    // The group may continue in the next buffer, which replaces this one.
    const std::size_t size = record_sizes_[kRight];
    const std::size_t max_bytes =
        std::max(size, layout_.keeps_pairs() ? round_down(sources_.max_group_bytes, size) : 0);
    std::vector<std::byte>& records = group_.copied_records;
    records.clear();
    records.reserve(max_bytes);
    for (; !run.empty() && records.size() < max_bytes; run = cursor.peek_run(left)) {
      run = run.first(std::min(run.size(), max_bytes - records.size()));
      records.insert(records.end(), run.begin(), run.end());
      cursor.skip(run.size());
    }
    group_.held_records = records;
    group_.key.record = records.data();
    group_.has_overflow = !run.empty();
    group_.overflow_index = cursor.get_consumed_count();
  }
  group_.pending_records = group_.held_records;
  group_.is_open = group_.is_first_pass = true;
}

inline std::byte* MergeJoin::continue_group(std::byte* output, const std::byte* end) {
  const auto [left_size, right_size] = record_sizes_;
  const std::byte code = layout_.get_pair_code();
  const bool keeps_pairs = layout_.keeps_pairs();
  Cursor& cursor = cursors_[kLeft];
  const Key* left = cursor.peek();
  Bytes pending = group_.pending_records;
  while (output != end) {
    if (keeps_pairs && rest_count_) *rest_count_ += std::exchange(pending, {}).size() / right_size;
    for (; keeps_pairs && !pending.empty() && output != end; pending = pending.subspan(right_size)) {
      std::memcpy(output, left->record, left_size);
      std::memcpy(output + left_size, pending.data(), right_size);
      output += left_size + right_size;
      *output++ = code;
    }
    if (keeps_pairs && !pending.empty()) break;
    if (group_.has_overflow && !(pending = read_overflow()).empty()) continue;
    cursor.skip(left_size);
    left = cursor.peek();
    group_.is_first_pass = false;
    group_.is_open = left != nullptr && compare_keys(*left, group_.key) == 0;
    if (!group_.is_open) break;
    pending = group_.held_records;
  }
  group_.pending_records = pending;
  return output;
}

Bytes MergeJoin::read_overflow() {
  Cursor& cursor = cursors_[kRight];
  if (group_.is_first_pass) {
    const Bytes run = cursor.peek_run(group_.key);
    cursor.skip(run.size());
    return run;
  }
  if (!layout_.keeps_pairs()) return {};
  if (!group_.overflow_stream) {
    const std::uint64_t record_count = cursor.get_consumed_count() - group_.overflow_index;
    if (rest_count_) {
      *rest_count_ += record_count;
      return {};
    }
    group_.overflow_stream = sources_.reread_right(group_.overflow_index, record_count);
  }
  const Bytes records = group_.overflow_stream();
  if (records.empty()) group_.overflow_stream = nullptr;
  return records;
}

}  // namespace pipesort::record
