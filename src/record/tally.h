#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "proto/dataset.pb.h"
#include "util/buffer.h"
#include "util/numeric.h"

namespace pipesort::record {

// Order-independent summary of a multiset of records. Tallies of disjoint parts add up to the tally of the whole.
struct Tally {
  std::uint64_t record_count = 0;
  // Sum of the CRC-32 of each record, as valsort computes it.
  Uint128 checksum = 0;
  // Sum of a hash of each record's ordinal and CRC-32. It binds ordinals to contents, which proves stability.
  std::uint64_t ordinal_hash = 0;

  // Adds raw records whose ordinals are first_ordinal, first_ordinal + 1, and so on.
  void add_consecutive(Bytes records, std::size_t record_size, std::uint64_t first_ordinal);

  // Adds raw records, of which record i has ordinals[i].
  void add_with_ordinals(Bytes records, std::size_t record_size, std::span<const std::uint64_t> ordinals);

  // Adds raw records to the count and the checksum only.
  void add_without_ordinals(Bytes records, std::size_t record_size);

  Tally& operator+=(const Tally& other);
  Tally& operator-=(const Tally& other) { return *this += {-other.record_count, -other.checksum, -other.ordinal_hash}; }
  bool operator==(const Tally&) const = default;

  // Returns the checksum as valsort prints it.
  std::string format_checksum() const;

  pb::Tally to_message() const;
  static Tally from_message(const pb::Tally& message);
};

// Returns a hash of the ordinals [first_ordinal, first_ordinal + record_count). The values of ranges that tile a larger
// range add up, modulo 2^64, to its value; a gap or an overlap changes the sum.
constexpr std::uint64_t get_ordinal_coverage(std::uint64_t first_ordinal, std::uint64_t record_count) {
  return mix_bits(first_ordinal + record_count) - mix_bits(first_ordinal);
}

}  // namespace pipesort::record
