#include "record/gensort.h"

#include <algorithm>
#include <array>
#include <bit>

#include "record/record_random.h"

namespace pipesort::record {
namespace {

constexpr Uint128 make_uint128(std::uint64_t high, std::uint64_t low) { return Uint128{high} << 64 | low; }

constexpr Uint128 kMultiplier = make_uint128(0x2360ed051fc65da4, 0x4385df649fccf645);
constexpr Uint128 kIncrement = make_uint128(0x4a696d4772617952, 0x4950202020202001);

constexpr std::size_t kFieldSize = 10;
// XOR masks of the ten fields of a binary record, in the most significant 80 bits.
constexpr std::array<Uint128, 10> kFieldMasks = {
    0,
    make_uint128(0xF0E8E4E2E1D8D4D2, 0xD1CCULL << 48),
    make_uint128(0xCAC9C6C5C3B8B4B2, 0xB1ACULL << 48),
    make_uint128(0xAAA9A6A5A39C9A99, 0x9695ULL << 48),
    make_uint128(0x938E8D8B87787472, 0x716CULL << 48),
    make_uint128(0x6A696665635C5A59, 0x5655ULL << 48),
    make_uint128(0x534E4D4B473C3A39, 0x3635ULL << 48),
    make_uint128(0x332E2D2B271E1D1B, 0x170FULL << 48),
    make_uint128(0xC8C4C2C198949291, 0x8CE0ULL << 48),
    make_uint128(0x170F332E2D2B271E, 0x1D1BULL << 48),
};

constexpr Uint128 advance_state(Uint128 state) { return state * kMultiplier + kIncrement; }

// Returns the generator's state for record `number`, which is number + 1 steps from zero, by repeated squaring.
constexpr Uint128 compute_record_state(Uint128 number) {
  Uint128 state = 0;
  Uint128 multiplier = kMultiplier;
  Uint128 increment = kIncrement;
  for (Uint128 step_count = number + 1; step_count > 0; step_count >>= 1) {
    if ((step_count & 1) != 0) state = state * multiplier + increment;
    increment *= multiplier + 1;
    multiplier *= multiplier;
  }
  return state;
}

// Calls write_record(record, number, state) for each record of `output`.
template <typename WriteRecord>
void for_each_record(Uint128 number, MutableBytes output, WriteRecord write_record) {
  Uint128 state = compute_record_state(number);
  for (std::size_t offset = 0; offset < output.size(); offset += kGensortRecordSize) {
    write_record(output.subspan(offset, kGensortRecordSize), number++, state);
    state = advance_state(state);
  }
}

void write_binary_record(MutableBytes record, Uint128 /*number*/, Uint128 state) {
  for (std::size_t index = 0; index < kFieldMasks.size(); ++index, state = advance_state(state)) {
    store_leading_bytes(record.subspan(index * kFieldSize, kFieldSize), state ^ kFieldMasks[index]);
  }
}

// Replaces a random number of leading key bits with those of a key that depends on the record number's magnitude.
void write_skewed_record(MutableBytes record, Uint128 number, Uint128 state) {
  static constexpr auto kPrefixes = [] {
    std::array<Uint128, 65> prefixes{};
    for (std::size_t index = 0; index < prefixes.size(); ++index) prefixes[index] = compute_record_state(index);
    return prefixes;
  }();
  write_binary_record(record, number, state);
  const auto bit_count = static_cast<unsigned>(state >> 32) & 63;
  if (bit_count > 48) return;
  const Uint128 prefix = kPrefixes[std::bit_width(static_cast<std::uint64_t>(number))];
  const Uint128 kept_bits = ~Uint128{0} >> bit_count;
  store_leading_bytes(record.first(kFieldSize), (prefix & ~kept_bits) | (state & kept_bits));
}

char* write_base_95(char* output, std::uint64_t value, int digit_count) {
  for (int index = 0; index < digit_count; ++index, value /= 95) *output++ = static_cast<char>(' ' + value % 95);
  return output;
}

// Writes the `digit_count` lowest hex digits of `value`, each `repeat_count` times.
char* write_hex(char* output, std::uint64_t value, int digit_count, int repeat_count) {
  for (int index = digit_count; index-- > 0;) {
    output = std::fill_n(output, repeat_count, "0123456789ABCDEF"[value >> 4 * index & 15]);
  }
  return output;
}

void write_ascii_record(MutableBytes record, Uint128 number, Uint128 state) {
  char* output = reinterpret_cast<char*>(record.data());
  output = write_base_95(output, static_cast<std::uint64_t>(state >> 64), 8);
  output = write_base_95(output, static_cast<std::uint64_t>(state), 2);
  output = std::fill_n(output, 2, ' ');
  output = write_hex(output, static_cast<std::uint64_t>(number >> 64), 16, 1);
  output = write_hex(output, static_cast<std::uint64_t>(number), 16, 1);
  output = std::fill_n(output, 2, ' ');
  output = write_hex(output, static_cast<std::uint64_t>(state), 13, 4);
  std::copy_n("\r\n", 2, output);
}

}  // namespace

void generate_gensort_binary(Uint128 first_number, MutableBytes output) {
  for_each_record(first_number, output, write_binary_record);
}

void generate_gensort_ascii(Uint128 first_number, MutableBytes output) {
  for_each_record(first_number, output, write_ascii_record);
}

void generate_gensort_skewed(Uint128 first_number, MutableBytes output) {
  for_each_record(first_number, output, write_skewed_record);
}

}  // namespace pipesort::record
