#include "record/content_hash.h"

#include <array>
#include <cstring>

#include "util/numeric.h"

namespace pipesort::record {
namespace {

// Returns the sum of the hashes of kCount consecutive records. Each is a chain of dependent multiplications, so they
// advance together.
template <std::size_t kCount>
std::uint64_t hash_records(const std::byte* records, std::size_t record_size, std::uint64_t ordinal,
                           std::uint64_t ordinal_step) {
  std::array<std::uint64_t, kCount> hashes;
#pragma GCC unroll 4
  for (std::size_t index = 0; index < kCount; ++index) hashes[index] = mix_bits(ordinal + index * ordinal_step + 1);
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

std::uint64_t sum_record_hashes(Bytes records, std::size_t record_size, std::uint64_t first_ordinal,
                                std::uint64_t ordinal_step) {
  constexpr std::size_t kBatchSize = 4;
  const std::size_t record_count = records.size() / record_size;
  std::uint64_t sum = 0;
  for (std::size_t index = 0; index < record_count;) {
    const bool is_batch = index + kBatchSize <= record_count;
    sum += (is_batch ? hash_records<kBatchSize> : hash_records<1>)(&records[index * record_size], record_size,
                                                                   first_ordinal + index * ordinal_step, ordinal_step);
    index += is_batch ? kBatchSize : 1;
  }
  return sum;
}

}  // namespace

std::uint64_t compute_content_hash(Bytes records, std::size_t record_size, std::uint64_t first_ordinal) {
  return sum_record_hashes(records, record_size, first_ordinal, /*ordinal_step=*/1);
}

std::uint64_t compute_multiset_hash(Bytes records, std::size_t record_size) {
  return sum_record_hashes(records, record_size, /*first_ordinal=*/0, /*ordinal_step=*/0);
}

}  // namespace pipesort::record
