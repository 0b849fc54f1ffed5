#pragma once

#include "record/query/merge_join.h"
#include "record/query/record_filter.h"

namespace pipesort::record {

// A join with its --where and --fields, which refer to the joined records. Immutable.
class JoinDefinition {
 public:
  // Throws InvalidInputError, whose message has no literal.
  JoinDefinition(const pb::DatasetHeader& left, const pb::DatasetHeader& right, const pb::JoinOptions& options,
                 const pb::RecordFilter& filter);

  const JoinLayout& get_layout() const { return layout_; }
  // These two are null and empty without these options.
  const RecordFilter* get_filter() const { return filter_ ? &*filter_ : nullptr; }
  const pb::SortFilter& get_filter_message() const { return filter_message_; }

  // These two are of the output.
  const pb::Schema& get_schema() const { return filter_ ? filter_->get_output_schema() : layout_.get_schema(); }
  const KeyFieldMessages& get_key() const { return key_; }

 private:
  const JoinLayout layout_;
  pb::SortFilter filter_message_;
  std::optional<RecordFilter> filter_;
  KeyFieldMessages key_;
};

// Checks what needs no input. Throws InvalidInputError.
void validate_join_filter(const pb::RecordFilter& filter);

// Produces the output of a join, and checks the joined records with code that MergeJoin does not use. Not thread-safe.
class FilteredJoin {
 public:
  // Gets the number of further joined records. It is also called while the filter drops all, and may throw.
  using ProgressHandler = std::function<void(std::uint64_t joined_count)>;

  // `definition` must outlive the object.
  FilteredJoin(const JoinDefinition& definition, JoinSources sources, ProgressHandler report_progress);

  // Fills `destination`, which has space for whole output records, unless those end. Returns their size. Throws
  // ProofError, and InvalidKeyError if the condition depends on an invalid value.
  std::size_t read(MutableBytes destination);

  // For a join without a condition. Returns the number of further output records, in a time that depends only on the
  // inputs. Unless that is zero, prove_conservation() then fails.
  std::uint64_t count_rest();

  const MergeJoin& get_join() const { return join_; }
  std::uint64_t get_dropped_count() const { return tally_.dropped.record_count; }
  // Call it after the end. Throws ProofError unless the joined records agree with the counts of the inputs, and the
  // filter has lost none.
  void prove_conservation() const;

  static std::size_t get_memory_bytes(const JoinDefinition& definition);

 private:
  // Returns the start of `buffer` that it has filled.
  Bytes read_joined(MutableBytes buffer);
  void check_joined(Bytes records);

  const JoinLayout& layout_;
  const RecordFilter* const filter_;
  const ProgressHandler report_progress_;
  MergeJoin join_;
  // Few enough to stay in the CPU's cache.
  const std::size_t step_bytes_;
  std::vector<std::byte> joined_records_;
  FilteredBatch batch_;
  // Joined records that the filter has yet to see, and kept ones that read() has yet to return.
  Bytes unfiltered_records_;
  Bytes kept_records_;
  FilterTally tally_;
  // By the value of `matched`.
  std::array<std::uint64_t, 256> joined_counts_{};
  std::vector<std::byte> last_joined_record_;
};

}  // namespace pipesort::record
