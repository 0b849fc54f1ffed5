#include "record/query/filtered_join.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "record/key_values.h"
#include "record/order_checker.h"
#include "record/schema/schema.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kJoinStepBytes = 64 * kKiB;

std::size_t choose_step_bytes(const JoinLayout& layout) {
  return std::max(layout.get_joined_size(), round_down(kJoinStepBytes, layout.get_joined_size()));
}

bool has_equal_side_keys(const JoinLayout& layout, const std::byte* record) {
  const std::vector<KeyField>& left_fields = layout.get_key_fields(kLeft);
  for (std::size_t index = 0; index < left_fields.size(); ++index) {
    const std::string_view left = left_fields[index].view_bytes(record);
    const std::string_view right =
        layout.get_key_fields(kRight)[index].view_bytes(record + layout.get_record_size(kLeft));
    if (left != right && compare_in_field_order(left_fields[index], left, right) != 0) return false;
  }
  return true;
}

}  // namespace

JoinDefinition::JoinDefinition(const pb::DatasetHeader& left, const pb::DatasetHeader& right,
                               const pb::JoinOptions& options, const pb::RecordFilter& filter)
    : layout_(left, right, options), key_(layout_.get_key()) {
  validate_join_filter(filter);
  if (!RecordFilter::is_needed(filter)) return;
  *filter_message_.mutable_options() = filter;
  *filter_message_.mutable_schema() = layout_.get_schema();
  *filter_message_.mutable_key() = key_;
  key_ = filter_.emplace(filter_message_).project_key();
  for (pb::KeyField& field : key_) {
    if (find_named_field(get_schema(), field) == nullptr) field.clear_name();
  }
}

void validate_join_filter(const pb::RecordFilter& filter) {
  if (filter.has_omitted_keys() || Aggregation::is_needed(filter))
    throw InvalidInputError("the filter of a join can have only a condition and fields");
  if (filter.has_condition()) parse_condition(filter.condition());
}

FilteredJoin::FilteredJoin(const JoinDefinition& definition, JoinSources sources, ProgressHandler report_progress)
    : layout_(definition.get_layout()),
      filter_(definition.get_filter()),
      report_progress_(std::move(report_progress)),
      join_(layout_, std::move(sources)),
      step_bytes_(choose_step_bytes(layout_)),
      joined_records_(filter_ != nullptr ? step_bytes_ : 0) {}

std::size_t FilteredJoin::read(MutableBytes destination) {
  std::size_t size = 0;
  while (size < destination.size()) {
    const MutableBytes rest = destination.subspan(size);
    if (filter_ == nullptr) {
      const Bytes records = read_joined(rest.first(std::min(rest.size(), step_bytes_)));
      if (records.empty()) break;
      size += records.size();
    } else if (!kept_records_.empty()) {
      const std::size_t copied_size = std::min(rest.size(), kept_records_.size());
      std::memcpy(rest.data(), kept_records_.data(), copied_size);
      kept_records_ = kept_records_.subspan(copied_size);
      size += copied_size;
    } else {
      if (unfiltered_records_.empty() && (unfiltered_records_ = read_joined(joined_records_)).empty()) break;
      filter_->filter_batch(filter_->take_batch(unfiltered_records_), tally_.input.record_count, batch_, &tally_);
      kept_records_ = batch_.records;
    }
  }
  return size;
}

std::uint64_t FilteredJoin::count_rest() {
  std::uint64_t count = std::exchange(unfiltered_records_, {}).size() / layout_.get_joined_size();
  if (filter_ != nullptr) count += std::exchange(kept_records_, {}).size() / filter_->get_output_schema().record_size();
  return count + join_.count_rest();
}

Bytes FilteredJoin::read_joined(MutableBytes buffer) {
  const Bytes records = buffer.first(join_.read(buffer));
  check_joined(records);
  report_progress_(records.size() / layout_.get_joined_size());
  return records;
}

// All records of one key have the same value of `matched`.
void FilteredJoin::check_joined(Bytes records) {
  const std::size_t size = layout_.get_joined_size();
  const std::byte* previous = last_joined_record_.empty() ? nullptr : last_joined_record_.data();
  for (std::size_t offset = 0; offset < records.size(); offset += size) {
    const std::byte* const record = &records[offset];
    const std::byte code = record[size - 1];
    ++joined_counts_[static_cast<std::size_t>(code)];
    if (code == layout_.get_pair_code() && !has_equal_side_keys(layout_, record))
      throw ProofError("the join has paired two records whose keys differ");
    if (previous != nullptr && previous[size - 1] != code &&
        compare_record_keys(layout_.get_key_fields(kLeft), previous, record) >= 0) {
      throw ProofError("the join has left a record unmatched although the other side has its key");
    }
    previous = record;
  }
  if (!records.empty()) last_joined_record_.assign(previous, previous + size);
}

void FilteredJoin::prove_conservation() const {
  const std::uint64_t pair_count = joined_counts_[static_cast<std::size_t>(layout_.get_pair_code())];
  std::uint64_t joined_count = pair_count;
  for (const int side : kJoinSides) {
    const std::uint64_t unmatched_count = join_.get_unmatched_count(side);
    const std::uint64_t matched_count = join_.get_consumed_count(side) - unmatched_count;
    const std::uint64_t kept_count = joined_counts_[static_cast<std::size_t>(layout_.get_unmatched_code(side))];
    joined_count += kept_count;
    if (kept_count == (layout_.keeps_unmatched(side) ? unmatched_count : 0) &&
        (layout_.keeps_pairs() ? pair_count >= matched_count : pair_count == 0)) {
      continue;
    }
    throw ProofError(
        "the join has pair_count={} and {} unmatched records of a side with matched_count={} and "
        "unmatched_count={}",
        pair_count, kept_count, matched_count, unmatched_count);
  }
  if (filter_ == nullptr) return;
  tally_.prove_conservation();
  if (tally_.input.record_count != joined_count)
    throw ProofError("the filter has seen {} of {} joined records", tally_.input.record_count, joined_count);
}

std::size_t FilteredJoin::get_memory_bytes(const JoinDefinition& definition) {
  const RecordFilter* const filter = definition.get_filter();
  return 2 * choose_step_bytes(definition.get_layout()) + (filter != nullptr ? filter->get_memory_bytes(1) : 0);
}

}  // namespace pipesort::record
