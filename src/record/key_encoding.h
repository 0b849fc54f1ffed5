#pragma once

#include <bit>

#include "record/key_field.h"
#include "util/buffer.h"
#include "util/numeric.h"

// The sorter's encoding of key fields, which compares as unsigned bytes and is the same for equal values. The proof
// does not use it; see key_values.h. See journal/typed-keys.md.
namespace pipesort::record {

inline Uint128 load_big_endian(const std::byte* source) {
  std::uint64_t words[2];
  std::memcpy(words, source, sizeof words);
  return Uint128{__builtin_bswap64(words[0])} << 64 | __builtin_bswap64(words[1]);
}

inline Uint128 reverse_bytes(Uint128 value) {
  return Uint128{__builtin_bswap64(static_cast<std::uint64_t>(value))} << 64 |
         __builtin_bswap64(static_cast<std::uint64_t>(value >> 64));
}

inline int count_leading_zeros(Uint128 value) {
  const auto high = static_cast<std::uint64_t>(value >> 64);
  return high != 0 ? std::countl_zero(high) : 64 + std::countl_zero(static_cast<std::uint64_t>(value));
}

// Returns the 16 bytes at `offset` as a big-endian integer. Bytes past the end of the record are zero.
inline Uint128 load_left_aligned(Bytes record, std::size_t offset) {
  if (record.size() >= sizeof(Uint128)) {
    const std::size_t load_offset = std::min(offset, record.size() - sizeof(Uint128));
    return load_big_endian(record.data() + load_offset) << (8 * (offset - load_offset));
  }
  Uint128 value = 0;
  for (const std::byte byte : record.subspan(offset)) value = value << 8 | std::to_integer<int>(byte);
  return value << (8 * (sizeof(Uint128) - (record.size() - offset)));
}

// Like encode_field_window(), but ascending, for a field that is not plain, and with any bytes past the field's end.
Uint128 encode_typed_window(const KeyField& field, Bytes record, std::size_t start);

// Returns bytes [start, start + 16) of the field's part of the sort key, as a big-endian integer. Bytes past its end
// are zero. `start` must be below field.get_encoded_length(). An invalid value has some arbitrary encoding.
inline Uint128 encode_field_window(const KeyField& field, Bytes record, std::size_t start) {
  Uint128 window =
      field.is_plain() ? load_left_aligned(record, field.offset + start) : encode_typed_window(field, record, start);
  if (field.descending) window = ~window;
  const std::size_t length = field.get_encoded_length() - start;
  return length < sizeof(Uint128) ? window & ~(~Uint128{0} >> (8 * length)) : window;
}

}  // namespace pipesort::record
