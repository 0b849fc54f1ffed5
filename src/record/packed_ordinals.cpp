#include "record/packed_ordinals.h"

#include <google/protobuf/io/coded_stream.h>

#include <cstdint>
#include <cstring>
#include <vector>

#include "record/sort_key.h"
#include "util/error.h"

namespace pipesort::record {
namespace {

using PackedRecordCount = std::uint32_t;

constexpr std::size_t kMaxMeanDifferenceSize = kOrdinalSize / 2;
constexpr std::size_t kMaxVarintSize = 10;
// For the first ordinal of a page, and for the first of a few further chunks.
constexpr std::size_t kSpareDifferenceBytes = 4 * kMaxVarintSize;

// The sign of a two's complement difference becomes the lowest bit.
std::uint64_t encode_zigzag(std::uint64_t difference) { return difference << 1 ^ (0 - (difference >> 63)); }
std::uint64_t decode_zigzag(std::uint64_t code) { return code >> 1 ^ (0 - (code & 1)); }

}  // namespace

std::optional<std::size_t> pack_ordinals(MutableBytes tagged_records, std::size_t tagged_size,
                                         std::size_t min_saved_bytes) {
  if (tagged_size <= kOrdinalSize) return std::nullopt;
  const std::size_t record_size = tagged_size - kOrdinalSize;
  const auto record_count = static_cast<PackedRecordCount>(tagged_records.size() / tagged_size);
  std::byte* const data = tagged_records.data();
  std::vector<std::uint8_t> differences(kMaxMeanDifferenceSize * record_count + kSpareDifferenceBytes + kMaxVarintSize);
  std::size_t size = 0;
  for (std::uint64_t index = 0, previous = 0; index < record_count; ++index) {
    const std::uint64_t ordinal = load_ordinal(data + index * tagged_size + record_size);
    const std::uint64_t code = encode_zigzag(ordinal - previous);
    size = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(code, &differences[size]) - differences.data();
    if (size > kMaxMeanDifferenceSize * index + kSpareDifferenceBytes) return std::nullopt;
    previous = ordinal;
  }
  const std::size_t packed_size = record_count * record_size + size + sizeof record_count;
  if (packed_size + min_saved_bytes > tagged_records.size()) return std::nullopt;
  for (std::size_t index = 1; index < record_count; ++index)
    std::memmove(data + index * record_size, data + index * tagged_size, record_size);
  std::memcpy(data + record_count * record_size, differences.data(), size);
  std::memcpy(data + packed_size - sizeof record_count, &record_count, sizeof record_count);
  return packed_size;
}

std::size_t get_unpacked_size(Bytes packed, std::size_t tagged_size) {
  PackedRecordCount record_count = 0;
  if (packed.size() >= sizeof record_count)
    std::memcpy(&record_count, packed.last(sizeof record_count).data(), sizeof record_count);
  const std::size_t unpacked_size = record_count * tagged_size;
  if (tagged_size <= kOrdinalSize || packed.size() > unpacked_size ||
      packed.size() < record_count * (tagged_size - kOrdinalSize + 1) + sizeof record_count) {
    throw CorruptionError("packed_size={} does not match record_count={} and tagged_size={}", packed.size(),
                          record_count, tagged_size);
  }
  return unpacked_size;
}

void unpack_ordinals(MutableBytes buffer, std::size_t packed_size, std::size_t tagged_size) {
  const std::size_t record_size = tagged_size - kOrdinalSize;
  std::vector<std::uint64_t> ordinals(buffer.size() / tagged_size);
  const std::size_t offset = ordinals.size() * record_size;
  google::protobuf::io::CodedInputStream differences(
      reinterpret_cast<const std::uint8_t*>(buffer.data() + offset),
      static_cast<int>(packed_size - sizeof(PackedRecordCount) - offset));
  for (std::uint64_t previous = 0; std::uint64_t & ordinal : ordinals) {
    std::uint64_t code = 0;
    if (!differences.ReadVarint64(&code))
      throw CorruptionError("packed_size={} has too few ordinals for record_count={}", packed_size, ordinals.size());
    previous = ordinal = previous + decode_zigzag(code);
  }
  for (std::size_t index = ordinals.size(); index-- > 0;) {
    std::memmove(buffer.data() + index * tagged_size, buffer.data() + index * record_size, record_size);
    store_ordinal(buffer.data() + index * tagged_size + record_size, ordinals[index]);
  }
}

}  // namespace pipesort::record
