#pragma once

#include <optional>
#include <vector>

#include "proto/api.pb.h"
#include "proto/record_filter.pb.h"
#include "record/query/aggregation.h"
#include "record/query/condition.h"
#include "record/query/kept_tally.h"
#include "record/query/omitted_keys.h"
#include "record/tally.h"

namespace pipesort::record {

// What a filter has kept of one batch. Each thread reuses one, so that the buffers stay allocated and in its cache.
struct FilteredBatch {
  // Of the output's size, or with sums of the input's. They may lie in the input's batch.
  Bytes records;
  // For each of them: its ordinal in the input. Ascending.
  std::vector<std::uint64_t> ordinals;
  // For the filter's own use.
  std::vector<std::byte> copied_records;
  std::vector<std::uint64_t> dropped_ordinals;
};

// The evidence that a filter has lost and invented no record. What is passed on is tallied from its own
// bytes, and the rest by its ordinals.
struct FilterTally {
  // These three are of whole input records.
  Tally input;
  Tally kept;
  Tally dropped;
  // These two are as in KeptTally.
  Tally projected;
  std::uint64_t watched_record_count = 0;

  FilterTally& operator+=(const FilterTally& other);
  // Throws ProofError unless input = kept + dropped, and each kept record has been projected.
  void prove_conservation() const;
};

// Applies --where, --omit-keys-from and --fields to batches of records, and describes --sum and --count, for which
// FilterStage has the state. All refer to the input's fields. Thread-safe.
class RecordFilter {
 public:
  // `schema` needs only a record size. `key` is that of the sort or the dataset, and has resolved names. Throws
  // InvalidInputError, whose message has no literal and no key.
  RecordFilter(const pb::RecordFilter& message, const pb::Schema& schema, const KeyFieldMessages& key,
               std::uint64_t max_record_count = kMaxRecordCount);
  explicit RecordFilter(const pb::SortFilter& message)
      : RecordFilter(message.options(), message.schema(), message.key(),
                     message.has_input_record_count() ? message.input_record_count() : kMaxRecordCount) {}

  // Returns whether `message` can change any input.
  static bool is_needed(const pb::RecordFilter& message) {
    return may_drop(message) || !message.fields().empty() || Aggregation::is_needed(message);
  }
  // The same for a sort, whose keys it may have to check for absent values.
  static bool is_needed(const pb::RecordFilter& message, const pb::Schema& schema, const KeyFieldMessages& key);
  static bool may_drop(const pb::RecordFilter& message) {
    return message.has_condition() || message.has_omitted_keys();
  }

  std::size_t get_input_record_size() const { return input_record_size_; }
  const pb::Schema& get_output_schema() const { return output_schema_; }
  // These two are null without their options.
  const Aggregation* get_aggregation() const { return aggregation_ ? &*aggregation_ : nullptr; }
  const OmittedKeys* get_omitted_keys() const { return omitted_keys_ ? &*omitted_keys_ : nullptr; }
  // Returns the key fields at their offsets in the output. Throws InvalidInputError if one is not kept.
  KeyFieldMessages project_key() const;

  // Removes the next batch from the front of the input `records`, and returns it. It fits in the CPU's cache.
  Bytes take_batch(Bytes& records) const;

  // For a sample, whose reads are not verified: sets is_kept[i] for each record of a batch, without noting matches of
  // omitted keys. If the condition depends on an invalid value, it keeps them all.
  void preview_records(Bytes records, std::span<bool> is_kept) const;

  // Filters a batch whose records have consecutive ordinals, and adds it to `tally` unless that is null. Throws
  // InvalidKeyError if the condition depends on an invalid value. With sums, tally->projected gets only the count.
  void filter_batch(Bytes records, std::uint64_t first_ordinal, FilteredBatch& output, FilterTally* tally) const;

  // For a sort: throws InvalidKeyError for the first kept record of that batch with an invalid or absent key.
  void validate_kept_keys(Bytes records, std::uint64_t first_ordinal, const FilteredBatch& batch) const;

  // Call it after the last batch, and before the output is committed. Throws as OmittedKeys::check_matches() does.
  UnmatchedKeys check_omitted_keys() const { return omitted_keys_ ? omitted_keys_->check_matches() : UnmatchedKeys(); }

  // Of the filter, and of a FilteredBatch for each thread.
  std::size_t get_memory_bytes(std::size_t thread_count) const;

 private:
  // Consecutive bytes of the input that the output has. The output consists of these parts, in order.
  struct Part {
    std::size_t offset = 0;
    std::size_t length = 0;
  };

  void add_output_fields(const pb::Schema& schema, const google::protobuf::RepeatedPtrField<std::string>& names);
  // Throws InvalidKeyError if `record` has no value in one of required_key_fields_.
  void require_present_key(const std::byte* record, std::uint64_t ordinal) const;
  // Returns where the output has these bytes of the input, if it has them in one piece.
  std::optional<std::size_t> find_output_offset(Part bytes) const;
  void copy_parts(Bytes records, std::uint64_t first_ordinal, std::span<const std::uint64_t> ordinals,
                  std::vector<std::byte>& output) const;

  const std::size_t input_record_size_;
  const KeyFieldMessages key_;
  // Those that can have invalid values.
  std::vector<KeyField> checked_key_fields_;
  // The key fields whose absent values would equal zero, each with the end of its error message.
  std::vector<std::pair<pb::SchemaField, std::string>> required_key_fields_;
  pb::Schema output_schema_;
  std::optional<Condition> condition_;
  std::optional<OmittedKeys> omitted_keys_;
  std::optional<Aggregation> aggregation_;
  std::vector<Part> parts_;
  std::size_t batch_record_count_ = 0;
};

// The omitted keys of a job travel to every worker.
inline constexpr std::size_t kMaxJobOmittedKeysBytes = 4 * kMiB;

// Returns the most heap that a set of the omitted keys takes, without parsing them.
std::size_t estimate_omitted_key_bytes(const pb::SortFilter& filter);

// These two throw InvalidInputError.
void validate_job_filter(const pb::RecordFilter& message);
void validate_unique_mode(const pb::RecordFilter& message, pb::UniqueMode unique);

// Empties the condition and the omitted keys, which may have card numbers.
void remove_literals(pb::RecordFilter& message);
void remove_literals(pb::JobRequest& request);

}  // namespace pipesort::record
