#include "record/content_hash.h"

#include <array>
#include <cstring>

#include "util/numeric.h"

namespace pipesort::record {
namespace {

// Returns the sum of the hashes of kCount consecutive records. Each is a chain of dependent multiplications, so they
// advance together.
template <std::size_t kCount>
std::uint64_t hash_records(const std::byte* records, std::size_t record_size, std::uint64_t ordinal) {
  std::array<std::uint64_t, kCount> hashes;
#pragma GCC unroll 4
  for (std::size_t index = 0; index < kCount; ++index) hashes[index] = mix_bits(ordinal + index + 1);
  std::size_t offset = 0;
  for (std::uint64_t word = 0; offset + sizeof(word) <= record_size; offset += sizeof(word)) {
#pragma GCC unroll 4
    for (std::size_t index = 0; index < kCount; ++index) {
      std::memcpy(&word, records + index * record_size + offset, sizeof(word));
      hashes[index] = mix_bits(hashes[index] + word);
    }
  }
  std::uint64_t sum = 0;
#pragma GCC unroll 4
  for (std::size_t index = 0; index < kCount; ++index) {
    std::uint64_t tail = 0;
    for (const std::byte byte : Bytes(records + index * record_size + offset, record_size - offset))
      tail = tail << 8 | std::to_integer<std::uint64_t>(byte);
    sum += mix_bits(hashes[index] + tail);
  }
  return sum;
}

std::uint64_t hash_record(Bytes record, std::uint64_t ordinal) {
  return hash_records<1>(record.data(), record.size(), ordinal);
}

}  // namespace

std::uint64_t compute_content_hash(Bytes records, std::size_t record_size, std::uint64_t first_ordinal) {
  constexpr std::size_t kBatchSize = 4;
  std::uint64_t sum = 0;
  for (; records.size() >= kBatchSize * record_size; records = records.subspan(kBatchSize * record_size)) {
    sum += hash_records<kBatchSize>(records.data(), record_size, first_ordinal);
    first_ordinal += kBatchSize;
  }
  for (std::size_t index = 0; index < records.size() / record_size; ++index) {
    sum += hash_record(records.subspan(index * record_size, record_size), first_ordinal + index);
  }
  return sum;
}

Tally tally_contents(Bytes records, std::size_t record_size, std::uint64_t first_ordinal) {
  Tally tally;
  for (; records.size() >= record_size; records = records.subspan(record_size)) {
    const std::uint64_t hash = hash_record(records.first(record_size), /*ordinal=*/0);
    tally += {1, hash, mix_bits(mix_bits(first_ordinal + tally.record_count + 1) + hash)};
  }
  return tally;
}

}  // namespace pipesort::record
