#include "record/query/record_filter.h"

#include <algorithm>
#include <array>
#include <utility>

#include "record/crc_tally.h"
#include "record/key_values.h"
#include "record/record_copy.h"
#include "record/record_crc.h"
#include "record/schema/field_values.h"
#include "record/schema/schema.h"
#include "record/sort_key.h"
#include "util/error.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kFilterBatchBytes = 32 * kKiB;
// For the hash set of omitted keys, and the lines while it is built.
constexpr std::size_t kBytesPerOmittedKey = 160;
constexpr std::size_t kOmittedKeyCopyCount = 4;

void list_ordinals(std::span<const bool> is_kept, bool expected, std::uint64_t first_ordinal,
                   std::vector<std::uint64_t>& ordinals) {
  ordinals.resize(is_kept.size());
  std::uint64_t* end = ordinals.data();
  for (std::size_t index = 0; index < is_kept.size(); ++index) {
    *end = first_ordinal + index;
    end += is_kept[index] == expected ? 1 : 0;
  }
  ordinals.resize(end - ordinals.data());
}

std::string describe_absent_key(const pb::Schema& schema, const pb::SchemaField& field) {
  const pb::SchemaField* const presence = find_byte_field(schema, field.presence().offset());
  return fmt::format(
      "has no value in the key field {0}, and would sort as 0; put --key {1} before it, or drop such records with "
      "--where \"{0} IS VALID\"",
      field.name(), presence != nullptr ? presence->name() : fmt::format("{}:1", field.presence().offset()));
}

}  // namespace

FilterTally& FilterTally::operator+=(const FilterTally& other) {
  input += other.input;
  kept += other.kept;
  dropped += other.dropped;
  projected += other.projected;
  watched_record_count += other.watched_record_count;
  return *this;
}

void FilterTally::prove_conservation() const {
  if ((Tally(kept) += dropped) == input && projected.record_count == kept.record_count) return;
  throw ProofError("the filter has kept {} records and dropped {}, which are not the {} of the input with checksum={}",
                   projected.record_count, dropped.record_count, input.record_count, input.format_checksum());
}

bool RecordFilter::is_needed(const pb::RecordFilter& message, const pb::Schema& schema, const KeyFieldMessages& key) {
  return is_needed(message) || !list_ambiguous_key_fields(schema, key).empty();
}

RecordFilter::RecordFilter(const pb::RecordFilter& message, const pb::Schema& schema, const KeyFieldMessages& key,
                           std::uint64_t max_record_count)
    : input_record_size_(schema.record_size()),
      key_(key),
      checked_key_fields_(convert_key_fields(key)),
      output_schema_(schema),
      parts_{{0, input_record_size_}} {
  for (const KeyField& field : checked_key_fields_) validate_key_field(field, input_record_size_);
  std::erase_if(checked_key_fields_, [](const KeyField& field) { return describe_valid_values(field.type).empty(); });
  for (const pb::SchemaField& field : list_ambiguous_key_fields(schema, key))
    required_key_fields_.emplace_back(field, describe_absent_key(schema, field));
  std::string_view option = "--where";
  try {
    if (message.has_condition()) condition_.emplace(schema, message.condition());
    option = "--fields";
    if (!message.fields().empty()) add_output_fields(schema, message.fields());
    option = message.sum_fields().empty() ? "--count" : "--sum";
    if (Aggregation::is_needed(message))
      output_schema_ = aggregation_.emplace(message, schema, key, max_record_count).get_output_schema();
  } catch (const InvalidInputError& error) {
    throw InvalidInputError("{}: {}", option, error.what());
  }
  if (message.has_omitted_keys()) omitted_keys_.emplace(schema, key, message.omitted_keys(), message.has_hex_keys());
  batch_record_count_ = std::clamp<std::size_t>(
      kFilterBatchBytes / std::max<std::size_t>(input_record_size_, output_schema_.record_size()), 1,
      Condition::kMaxBatchSize);
}

void RecordFilter::add_output_fields(const pb::Schema& schema,
                                     const google::protobuf::RepeatedPtrField<std::string>& names) {
  if (names.size() > kMaxSchemaFieldCount)
    throw InvalidInputError("field_count={} exceeds the limit of {}", names.size(), kMaxSchemaFieldCount);
  output_schema_.clear_fields();
  parts_.clear();
  std::uint64_t size = 0;
  for (const pb::SchemaField& kept_field : resolve_kept_fields(schema, names)) {
    pb::SchemaField& field = *output_schema_.add_fields() = kept_field;
    if (parts_.empty() || parts_.back().offset + parts_.back().length != field.offset())
      parts_.push_back({field.offset()});
    parts_.back().length += field.length();
    field.set_offset(size);
    size += field.length();
    validate_record_size(size);
  }
  for (pb::SchemaField& field : *output_schema_.mutable_fields()) {
    if (!field.has_presence()) continue;
    const std::optional<std::size_t> offset = find_output_offset({field.presence().offset(), 1});
    offset ? field.mutable_presence()->set_offset(*offset) : field.clear_presence();
  }
  output_schema_.set_record_size(size);
  validate_schema(output_schema_);
}

std::optional<std::size_t> RecordFilter::find_output_offset(Part bytes) const {
  std::size_t output_offset = 0;
  for (const Part& part : parts_) {
    if (part.offset <= bytes.offset && bytes.offset + bytes.length <= part.offset + part.length)
      return output_offset + bytes.offset - part.offset;
    output_offset += part.length;
  }
  return std::nullopt;
}

KeyFieldMessages RecordFilter::project_key() const {
  if (aggregation_) return aggregation_->get_output_key();
  KeyFieldMessages key = key_;
  for (pb::KeyField& field : key) {
    const std::optional<std::size_t> offset = find_output_offset({field.offset(), field.length()});
    if (!offset) {
      throw InvalidInputError("--fields lacks the key {}, by which the output is sorted; add it",
                              field.has_name() ? field.name() : format_key_field(convert_key_field(field)));
    }
    field.set_offset(*offset);
  }
  return key;
}

Bytes RecordFilter::take_batch(Bytes& records) const {
  const std::size_t size = std::min(records.size(), batch_record_count_ * input_record_size_);
  return std::exchange(records, records.subspan(size)).first(size);
}

void RecordFilter::preview_records(Bytes records, std::span<bool> is_kept) const try {
  std::ranges::fill(is_kept, true);
  if (condition_) condition_->evaluate(records, /*first_ordinal=*/0, is_kept);
  if (omitted_keys_) omitted_keys_->drop_records(records.data(), is_kept, /*notes_matches=*/false);
} catch (const InvalidKeyError&) {
  std::ranges::fill(is_kept, true);
}

void RecordFilter::filter_batch(Bytes records, std::uint64_t first_ordinal, FilteredBatch& output,
                                FilterTally* tally) const {
  const std::size_t record_count = records.size() / input_record_size_;
  // This pass reads the records in order, and leaves them in the cache for the others.
  std::array<std::uint32_t, Condition::kMaxBatchSize> crc_storage;
  const std::span<std::uint32_t> crcs = std::span(crc_storage).first(record_count);
  if (tally != nullptr) compute_record_crcs(records, input_record_size_, crcs);
  std::array<bool, Condition::kMaxBatchSize> flags;
  const std::span<bool> is_kept = std::span(flags).first(record_count);
  std::ranges::fill(is_kept, true);
  if (condition_) condition_->evaluate(records, first_ordinal, is_kept);
  // The omitted key 0 would also drop the absent values.
  for (std::size_t index = 0; omitted_keys_ && !required_key_fields_.empty() && index < record_count; ++index) {
    if (is_kept[index]) require_present_key(&records[index * input_record_size_], first_ordinal + index);
  }
  const std::size_t watched_count = omitted_keys_ ? omitted_keys_->drop_records(records.data(), is_kept) : 0;
  list_ordinals(is_kept, /*expected=*/true, first_ordinal, output.ordinals);
  const bool keeps_all_fields = parts_.size() == 1 && parts_.front().length == input_record_size_;
  const bool keeps_all_bytes = keeps_all_fields && output.ordinals.size() == record_count;
  if (!keeps_all_bytes) copy_parts(records, first_ordinal, output.ordinals, output.copied_records);
  output.records = keeps_all_bytes ? records : Bytes(output.copied_records);
  if (tally == nullptr) return;

  const Tally input = tally_crcs(crcs, first_ordinal);
  FilterTally batch{.input = input, .kept = input, .projected = input, .watched_record_count = watched_count};
  if (!keeps_all_bytes) {
    batch.projected = {};
    batch.projected.add_with_ordinals(
        output.records, keeps_all_fields ? input_record_size_ : output_schema_.record_size(), output.ordinals);
    batch.kept = keeps_all_fields ? batch.projected : tally_selected_crcs(crcs, first_ordinal, output.ordinals);
    list_ordinals(is_kept, /*expected=*/false, first_ordinal, output.dropped_ordinals);
    batch.dropped = tally_selected_crcs(crcs, first_ordinal, output.dropped_ordinals);
  }
  if (aggregation_) batch.projected = {.record_count = batch.projected.record_count};
  *tally += batch;
}

void RecordFilter::validate_kept_keys(Bytes records, std::uint64_t first_ordinal, const FilteredBatch& batch) const {
  if (checked_key_fields_.empty() && required_key_fields_.empty()) return;
  for (const std::uint64_t ordinal : batch.ordinals) {
    const Bytes record = records.subspan((ordinal - first_ordinal) * input_record_size_, input_record_size_);
    validate_keys(checked_key_fields_, record, input_record_size_, ordinal);
    require_present_key(record.data(), ordinal);
  }
}

void RecordFilter::require_present_key(const std::byte* record, std::uint64_t ordinal) const {
  for (const auto& [field, description] : required_key_fields_) {
    if (!is_present(field, record)) throw InvalidKeyError(ordinal, description);
  }
}

void RecordFilter::copy_parts(Bytes records, std::uint64_t first_ordinal, std::span<const std::uint64_t> ordinals,
                              std::vector<std::byte>& output) const {
  std::size_t output_size = 0;
  for (const Part& part : parts_) output_size += part.length;
  output.resize(ordinals.size() * output_size);
  if (ordinals.empty()) return;
  std::byte* destination = output.data();
  for (const Part& part : parts_) {
    const std::byte* const source = records.data() + part.offset;
    run_with_record_copier(part.length, [=, input_size = input_record_size_](auto copy_part) {
      for (std::size_t index = 0; index < ordinals.size(); ++index)
        copy_part(destination + index * output_size, source + (ordinals[index] - first_ordinal) * input_size);
    });
    destination += part.length;
  }
}

std::size_t RecordFilter::get_memory_bytes(std::size_t thread_count) const {
  const std::size_t record_bytes = 2 * (input_record_size_ + output_schema_.record_size()) + 3 * sizeof(std::uint64_t);
  return thread_count * batch_record_count_ * record_bytes + (omitted_keys_ ? omitted_keys_->get_memory_bytes() : 0);
}

std::size_t estimate_omitted_key_bytes(const pb::SortFilter& filter) {
  const std::string& file = filter.options().omitted_keys();
  std::size_t line_bytes = kBytesPerOmittedKey;
  for (const pb::KeyField& field : filter.key()) line_bytes += kOmittedKeyCopyCount * field.length();
  return kOmittedKeyCopyCount * file.size() +
         line_bytes * std::max(std::ranges::count(file, '\n'), std::ranges::count(file, '\r'));
}

void validate_job_filter(const pb::RecordFilter& message) {
  if (message.omitted_keys().size() <= kMaxJobOmittedKeysBytes) return;
  throw InvalidInputError("--omit-keys-from: size={} exceeds the limit of {} bytes for a job; divide the file",
                          message.omitted_keys().size(), kMaxJobOmittedKeysBytes);
}

void validate_unique_mode(const pb::RecordFilter& message, pb::UniqueMode unique) {
  if (unique == pb::keep_all || !Aggregation::is_needed(message)) return;
  throw InvalidInputError("--unique drops records that --sum and --count would add up; choose one of them");
}

void remove_literals(pb::RecordFilter& message) {
  if (message.has_condition()) message.set_condition("");
  // Unlike clearing, this frees the memory.
  if (message.has_omitted_keys()) message.set_allocated_omitted_keys(new std::string());
}

void remove_literals(pb::JobRequest& request) {
  if (request.sort().has_filter()) remove_literals(*request.mutable_sort()->mutable_filter());
  if (request.join().has_filter()) remove_literals(*request.mutable_join()->mutable_filter());
}

}  // namespace pipesort::record
