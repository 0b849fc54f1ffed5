#include "record/content_hash.h"

#include <cstring>

#include "util/numeric.h"

namespace pipesort::record {
namespace {

std::uint64_t hash_record(Bytes record, std::uint64_t ordinal) {
  std::uint64_t hash = mix_bits(ordinal + 1);
  for (std::uint64_t word = 0; record.size() >= sizeof(word); record = record.subspan(sizeof(word))) {
    std::memcpy(&word, record.data(), sizeof(word));
    hash = mix_bits(hash + word);
  }
  std::uint64_t tail = 0;
  for (const std::byte byte : record) tail = tail << 8 | std::to_integer<std::uint64_t>(byte);
  return mix_bits(hash + tail);
}

}  // namespace

std::uint64_t compute_content_hash(Bytes records, std::size_t record_size, std::uint64_t first_ordinal) {
  std::uint64_t sum = 0;
  for (std::size_t index = 0; index < records.size() / record_size; ++index) {
    sum += hash_record(records.subspan(index * record_size, record_size), first_ordinal + index);
  }
  return sum;
}

std::uint64_t compute_multiset_hash(Bytes records, std::size_t record_size) {
  std::uint64_t sum = 0;
  for (; records.size() >= record_size; records = records.subspan(record_size)) {
    sum += hash_record(records.first(record_size), /*ordinal=*/0);
  }
  return sum;
}

}  // namespace pipesort::record
