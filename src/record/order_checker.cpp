#include "record/order_checker.h"

#include <endian.h>

#include <cstring>

#include "record/key_values.h"
#include "util/error.h"

namespace pipesort::record {
namespace {

int compare_field(const KeyField& field, const void* left, const void* right) {
  if (field.type != pb::KeyField::bytes) {
    return compare_in_field_order(field, {static_cast<const char*>(left), field.length},
                                  {static_cast<const char*>(right), field.length});
  }
  if (field.descending) std::swap(left, right);
  return std::memcmp(left, right, field.length);
}

// The first words decide for most adjacent records, at a fraction of the cost of a call to memcmp. Those of digits
// often tie in the first.
bool has_smaller_prefix(const KeyField& field, const std::byte* left, const std::byte* right) {
  constexpr std::size_t kWordSize = sizeof(std::uint64_t);
  if (field.type != pb::KeyField::bytes || field.length < kWordSize) return false;
  const auto load_words = [&](const std::byte* record) {
    std::uint64_t first_word = 0;
    std::uint64_t second_word = 0;
    std::memcpy(&first_word, record + field.offset, kWordSize);
    // It may overlap the first.
    std::memcpy(&second_word, record + field.offset + std::min(field.length - kWordSize, kWordSize), kWordSize);
    return Uint128{be64toh(first_word)} << 64 | be64toh(second_word);
  };
  return field.descending ? load_words(right) < load_words(left) : load_words(left) < load_words(right);
}

}  // namespace

int compare_record_keys(std::span<const KeyField> fields, const std::byte* left, const std::byte* right) {
  for (const KeyField& field : fields) {
    if (const int order = compare_field(field, left + field.offset, right + field.offset)) return order;
  }
  return 0;
}

int compare_concatenated_keys(std::span<const KeyField> fields, std::string_view left, std::string_view right) {
  std::size_t key_size = 0;
  for (const KeyField& field : fields) key_size += field.length;
  if (left.size() != key_size || right.size() != key_size) {
    throw CorruptionError("keys of {} and {} bytes do not match key_size={}", left.size(), right.size(), key_size);
  }
  std::size_t offset = 0;
  for (const KeyField& field : fields) {
    if (const int order = compare_field(field, left.data() + offset, right.data() + offset)) return order;
    offset += field.length;
  }
  return 0;
}

OrderChecker::OrderChecker(std::size_t record_size, std::vector<KeyField> fields, std::uint64_t first_index,
                           EqualKeys equal_keys)
    : record_size_(record_size), fields_(std::move(fields)), first_index_(first_index), equal_keys_(equal_keys) {}

void OrderChecker::check_without_ordinals(Bytes records) { check(records, {}); }

void OrderChecker::check_with_ordinals(Bytes records, std::span<const std::uint64_t> ordinals) {
  if (ordinals.size() * record_size_ < records.size()) {
    throw ProofError("ordinal_count={} is too small for {} bytes of records with record_size={}", ordinals.size(),
                     records.size(), record_size_);
  }
  has_ordinals_ = true;
  check(records, ordinals);
}

void OrderChecker::append(const OrderChecker& next) {
  if (next.first_index_ != first_index_ + record_count_) {
    throw ProofError("records continue at record_index={}, expected {}", next.first_index_,
                     first_index_ + record_count_);
  }
  has_ordinals_ |= next.has_ordinals_;
  if (next.record_count_ > 0) extend(next.first_, next.last_, next.record_count_);
}

// `key_order` compares the previous key with that of the record.
inline void OrderChecker::check_pair(std::uint64_t record_index, int key_order, bool has_ascending_ordinals) const {
  const bool must_differ = equal_keys_ == EqualKeys::kForbidden;
  if (key_order < 0 || (key_order == 0 && has_ascending_ordinals && !must_differ)) return;
  const char* const equality = must_differ ? "its key equals the previous key, but keys must be unique"
                                           : "its key equals the previous key, and its ordinal is not greater";
  throw ProofError("record_index={} is out of order: {}", record_index,
                   key_order > 0 ? "its key sorts before the previous key" : equality);
}

void OrderChecker::check(Bytes records, std::span<const std::uint64_t> ordinals) {
  if (records.size() % record_size_ != 0) {
    throw ProofError("size={} is not a multiple of record_size={}", records.size(), record_size_);
  }
  const std::size_t count = records.size() / record_size_;
  if (count == 0) return;
  // A local copy, which stays in registers.
  const KeyField first_field = fields_.front();
  const std::byte* previous = records.data();
  for (std::size_t index = 1; index < count; ++index, previous += record_size_) {
    if (has_smaller_prefix(first_field, previous, previous + record_size_)) continue;
    const int order = compare_record_keys(fields_, previous, previous + record_size_);
    check_pair(first_index_ + record_count_ + index, order, ordinals.empty() || ordinals[index - 1] < ordinals[index]);
  }
  extend({extract_key(fields_, records.data()), ordinals.empty() ? 0 : ordinals.front()},
         {extract_key(fields_, previous), ordinals.empty() ? 0 : ordinals[count - 1]}, count);
}

void OrderChecker::extend(Boundary first, Boundary last, std::uint64_t record_count) {
  if (record_count_ == 0) {
    first_ = std::move(first);
  } else {
    const int order = compare_concatenated_keys(fields_, last_.key, first.key);
    check_pair(first_index_ + record_count_, order, !has_ordinals_ || last_.ordinal < first.ordinal);
  }
  last_ = std::move(last);
  record_count_ += record_count;
}

}  // namespace pipesort::record
