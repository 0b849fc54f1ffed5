#pragma once

#include <optional>
#include <string>
#include <unordered_set>
#include <vector>

#include "record/query/aggregation.h"
#include "record/query/reference_condition.h"
#include "record/tally.h"

namespace pipesort::record {

// Evaluates the filter of a sort again, for `verify`. It takes one record at a time, and shares only the parsers and
// the layout of the totals with the sort, so that a defect there cannot hide itself. Thread-safe.
class ReferenceFilter {
 public:
  // `message` must be that of a sort that has succeeded.
  explicit ReferenceFilter(const pb::SortFilter& message);

  // Returns the tally that the output must have for these input records, with their ordinals. With sums, its checksum
  // is a sum of hash(key) x value, and its ordinal_hash is that of Combiner::add_records(). Without sums, it adds
  // tally_contents() of that output to `content_tally`, unless that is null. Throws InvalidKeyError if the result
  // depends on an invalid value.
  Tally tally_input(Bytes records, std::uint64_t first_ordinal, Tally* content_tally = nullptr) const;

  // Returns that checksum for records of the output of a filter with sums. Throws InvalidKeyError likewise.
  Tally tally_totals(Bytes totals, std::uint64_t first_ordinal) const;

 private:
  bool is_omitted(const std::byte* record) const;

  const pb::Schema schema_;
  const std::vector<KeyField> key_;
  const bool has_count_;
  std::optional<ReferenceCondition> condition_;
  std::unordered_set<std::string> omitted_keys_;
  std::vector<pb::SchemaField> kept_fields_;
  std::vector<pb::SchemaField> summed_fields_;
  // These two are empty without sums.
  std::optional<Aggregation> layout_;
  std::vector<KeyField> totals_key_;
};

}  // namespace pipesort::record
