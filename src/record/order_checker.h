#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "record/sort_key.h"

namespace pipesort::record {

enum class EqualKeys : std::uint8_t { kAllowed, kForbidden };

// Checks that a stream of raw records is sorted. It compares the values in the raw bytes, and shares no code with
// SortKeyFormat's encoding, so that a defect there cannot hide itself. Use only one of the two check methods on an
// object. Not thread-safe.
class OrderChecker {
 public:
  // `fields` must lie inside `record_size`. The checker gets the part of the stream that starts at `first_index`.
  OrderChecker(std::size_t record_size, std::vector<KeyField> fields, std::uint64_t first_index = 0,
               EqualKeys equal_keys = EqualKeys::kAllowed);

  // Throws ProofError, naming the record's index in the stream, if a key is less than the previous one, or equal
  // where that is forbidden.
  void check_without_ordinals(Bytes records);

  // Record i has ordinals[i]. Throws ProofError unless (key, ordinal) ascends strictly.
  void check_with_ordinals(Bytes records, std::span<const std::uint64_t> ordinals);

  // Continues with the records that `next` has checked. Throws ProofError unless they start at the index where this
  // checker's records end, and follow them in order.
  void append(const OrderChecker& next);

  std::uint64_t get_record_count() const { return record_count_; }

  // The key fields of the first and last record, concatenated, as in pb::Partition. Empty if there are no records.
  const std::string& get_first_key() const { return first_.key; }
  const std::string& get_last_key() const { return last_.key; }

  // Their ordinals, or zero.
  std::uint64_t get_first_ordinal() const { return first_.ordinal; }
  std::uint64_t get_last_ordinal() const { return last_.ordinal; }

 private:
  struct Boundary {
    std::string key;
    std::uint64_t ordinal = 0;
  };

  void check(Bytes records, std::span<const std::uint64_t> ordinals);
  void check_pair(std::uint64_t record_index, int key_order, bool has_ascending_ordinals) const;
  void extend(Boundary first, Boundary last, std::uint64_t record_count);

  std::size_t record_size_;
  std::vector<KeyField> fields_;
  std::uint64_t first_index_;
  EqualKeys equal_keys_;
  bool has_ordinals_ = false;
  std::uint64_t record_count_ = 0;
  Boundary first_;
  Boundary last_;
};

// Compares the keys of two raw records, like memcmp, and honours descending fields.
int compare_record_keys(std::span<const KeyField> fields, const std::byte* left, const std::byte* right);

// Compares two keys in the form of OrderChecker::get_first_key(), like memcmp, and honours descending fields.
// Throws CorruptionError if the size of a key is not the sum of the field lengths.
int compare_concatenated_keys(std::span<const KeyField> fields, std::string_view left, std::string_view right);

}  // namespace pipesort::record
