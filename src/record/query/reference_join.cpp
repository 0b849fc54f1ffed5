#include "record/query/reference_join.h"

#include <algorithm>

#include "record/order_checker.h"
#include "record/query/reference_filter.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kReferenceStepBytes = 64 * kKiB;

// The records of one side, one at a time.
class ReferenceCursor {
 public:
  ReferenceCursor(const JoinLayout& layout, int side, RecordStream stream)
      : fields_(layout.get_key_fields(side)), size_(layout.get_record_size(side)), stream_(std::move(stream)) {
    load_record();
  }

  bool has_record() const { return !records_.empty(); }
  // These two need a record.
  Bytes get_record() const { return records_.first(size_); }
  const std::string& get_key() const { return key_; }
  std::uint64_t get_index() const { return index_; }

  void advance() {
    records_ = records_.subspan(size_);
    ++index_;
    load_record();
  }

 private:
  void load_record() {
    if (records_.empty()) records_ = stream_();
    key_.clear();
    for (const KeyField& field : fields_) key_ += records_.empty() ? "" : field.view_bytes(records_.data());
  }

  const std::vector<KeyField>& fields_;
  const std::size_t size_;
  const RecordStream stream_;
  Bytes records_;
  std::string key_;
  std::uint64_t index_ = 0;
};

class ReferenceJoin {
 public:
  ReferenceJoin(const JoinDefinition& definition, const JoinSources& sources,
                const FilteredJoin::ProgressHandler& report_progress)
      : layout_(definition.get_layout()),
        sources_(sources),
        report_progress_(report_progress),
        left_(layout_, kLeft, sources.streams[kLeft]),
        right_(layout_, kRight, sources.streams[kRight]) {
    if (definition.get_filter() != nullptr) filter_.emplace(definition.get_filter_message());
  }

  Tally compute_tally() {
    while (left_.has_record() || right_.has_record()) {
      const bool is_left_first = !right_.has_record() || (left_.has_record() && compare(left_, right_.get_key()) <= 0);
      join_key(std::string((is_left_first ? left_ : right_).get_key()));
    }
    flush_records();
    return tally_;
  }

 private:
  int compare(const ReferenceCursor& cursor, const std::string& key) const {
    return compare_concatenated_keys(layout_.get_concatenated_fields(), cursor.get_key(), key);
  }

  bool has_key(const ReferenceCursor& cursor, const std::string& key) const {
    return cursor.has_record() && compare(cursor, key) == 0;
  }

  void join_key(const std::string& key) {
    const bool has_left = has_key(left_, key);
    const std::uint64_t first_index = right_.get_index();
    group_.clear();
    for (; has_key(right_, key); right_.advance()) {
      const Bytes record = right_.get_record();
      if (!has_left && layout_.keeps_unmatched(kRight)) add_right_record(record, right_.get_key());
      if (group_.size() + record.size() <= sources_.max_group_bytes)
        group_.insert(group_.end(), record.begin(), record.end());
    }
    const std::uint64_t right_count = right_.get_index() - first_index;
    for (; has_key(left_, key); left_.advance()) {
      if (right_count == 0 && layout_.keeps_unmatched(kLeft))
        add_record(left_.get_record(), layout_.get_filler(kRight), layout_.get_unmatched_code(kLeft));
      if (right_count == 0 || !layout_.keeps_pairs()) continue;
      if (group_.size() == right_count * layout_.get_record_size(kRight)) {
        add_pairs(group_);
        continue;
      }
      const RecordStream stream = sources_.reread_right(first_index, right_count);
      for (Bytes records; !(records = stream()).empty();) add_pairs(records);
    }
  }

  void add_pairs(Bytes right_records) {
    for (const std::size_t size = layout_.get_record_size(kRight); !right_records.empty();
         right_records = right_records.subspan(size))
      add_record(left_.get_record(), right_records.first(size), layout_.get_pair_code());
  }

  void add_right_record(Bytes record, std::string_view key) {
    std::vector<std::byte> left(layout_.get_filler(kLeft).begin(), layout_.get_filler(kLeft).end());
    for (const KeyField& field : layout_.get_key_fields(kLeft)) {
      std::ranges::copy(std::as_bytes(std::span(key)).first(field.length), &left[field.offset]);
      key.remove_prefix(field.length);
    }
    add_record(left, record, layout_.get_unmatched_code(kRight));
  }

  void add_record(Bytes left, Bytes right, std::byte code) {
    joined_records_.insert(joined_records_.end(), left.begin(), left.end());
    joined_records_.insert(joined_records_.end(), right.begin(), right.end());
    joined_records_.push_back(code);
    if (joined_records_.size() >= kReferenceStepBytes) flush_records();
  }

  void flush_records() {
    if (filter_) {
      tally_ += filter_->tally_input(joined_records_, /*first_ordinal=*/0);
    } else {
      tally_.add_without_ordinals(joined_records_, layout_.get_joined_size());
    }
    report_progress_(joined_records_.size() / layout_.get_joined_size());
    joined_records_.clear();
  }

  const JoinLayout& layout_;
  const JoinSources& sources_;
  const FilteredJoin::ProgressHandler& report_progress_;
  std::optional<ReferenceFilter> filter_;
  ReferenceCursor left_;
  ReferenceCursor right_;
  // The right records of the current key, as far as they fit.
  std::vector<std::byte> group_;
  std::vector<std::byte> joined_records_;
  Tally tally_;
};

}  // namespace

Tally tally_reference_join(const JoinDefinition& definition, const JoinSources& sources,
                           const FilteredJoin::ProgressHandler& report_progress) {
  Tally tally = ReferenceJoin(definition, sources, report_progress).compute_tally();
  tally.ordinal_hash = 0;
  return tally;
}

}  // namespace pipesort::record
