#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "proto/dataset.pb.h"
#include "record/query/key_value_parser.h"
#include "util/numeric.h"

namespace pipesort::client {

// Consecutive records of one partition.
struct RecordRange {
  int partition_index = 0;
  std::uint64_t first_record = 0;
  std::uint64_t record_count = 0;

  bool operator==(const RecordRange&) const = default;
};

// Selects records of a sorted dataset; see docs/keys.md. Each list has values for consecutive key fields: text for a
// text field, and a number for any other.
struct KeyQuery {
  // For the leading fields. The members below apply to the fields that follow.
  std::vector<std::string> equal_values;
  std::optional<std::string> prefix;
  // Inclusive and exclusive, in the dataset's order. The last value of each may be a prefix of a text field.
  std::vector<std::string> from_values;
  std::vector<std::string> to_values;
  // The values above are the hex digits of raw fields instead.
  bool is_hex = false;
  // Instead of all other members: raw key fields, concatenated, or a prefix of them.
  std::string from_key;
  std::string to_key;

  bool operator==(const KeyQuery&) const = default;
};

// A query, resolved against the key of one dataset. Immutable.
class KeyRange {
 public:
  // Throws InvalidInputError if the query is not empty and the dataset is not sorted, if a value does not suit its
  // field, or if the end precedes the start. The message has no values.
  KeyRange(const pb::DatasetHeader& header, const KeyQuery& query);

  // `key` is concatenated. The range holds the keys that precede its end, but not its start.
  bool precedes_start(std::string_view key) const { return compare_key(key, start_) < 0; }
  bool precedes_end(std::string_view key) const { return compare_key(key, end_) < (includes_end_ ? 1 : 0); }

  // Returns false if the partition is empty, or its first and last key show that it has no record of the range.
  bool overlaps(const pb::Partition& partition) const;

  // Text in `equal_values` that is shorter than its field matches any padding of blanks and zero bytes. While some of
  // that padding is open, the range reaches from its lowest to its highest form, and may hold other keys too.
  bool has_open_padding() const { return !open_paddings_.empty(); }
  // For a range with open padding, whose records have keys from `first_key` to `last_key`. Returns up to two disjoint
  // ranges with less open padding, in order, which hold all of its matching records.
  std::vector<KeyRange> narrow_padding(std::string_view first_key, std::string_view last_key) const;

 private:
  // Values for the leading key fields.
  using Bound = std::vector<record::KeyValue>;

  // The bytes of a field's value from `offset` on.
  struct OpenPadding {
    std::size_t field_index = 0;
    std::size_t offset = 0;
  };

  void add_open_paddings(const std::vector<std::string>& equal_values);
  // Returns this range with `bytes` at the start of its first open padding.
  KeyRange extend_padding(std::string_view bytes) const;
  // In the encoding of that text field.
  char get_blank(std::size_t field_index) const;
  // Returns the padding byte that comes first in the order of the field, and the other one.
  std::array<char, 2> list_padding_bytes(std::size_t field_index) const;
  void append_values(const std::vector<std::string>& texts, bool is_hex, bool may_end_with_prefix, Bound& bound) const;
  Bound split_key(std::string_view key) const;
  const std::vector<record::KeyField>& get_fields() const { return parser_.get_fields(); }
  // Throws if the key has no field after those of `bound`.
  std::size_t get_next_index(const Bound& bound) const;
  void validate_order(std::string_view description) const;
  int compare_key(std::string_view key, const Bound& bound) const;

  const std::string dataset_name_;
  const record::KeyValueParser parser_;
  // Keys that start with a bound compare equal to it.
  Bound start_;
  Bound end_;
  bool includes_end_ = true;
  // In the order of the fields.
  std::vector<OpenPadding> open_paddings_;
};

}  // namespace pipesort::client
