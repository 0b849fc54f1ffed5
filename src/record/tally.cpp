#include "record/tally.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "record/crc_tally.h"
#include "record/record_crc.h"
#include "util/cpu_dispatch.h"

namespace pipesort::record {
namespace {

// Calls `get_crc(index)`, and `get_hash(index, CRC-32)`, for each of `count` records.
template <typename GetCrc, typename GetHash>
Tally sum_crcs(std::size_t count, GetCrc get_crc, GetHash get_hash) {
  return run_with_widest_vectors([=] {
    std::uint64_t crc_sum = 0;
    std::uint64_t hash_sum = 0;
    for (std::size_t index = 0; index < count; ++index) {
      crc_sum += get_crc(index);
      hash_sum += get_hash(index, get_crc(index));
    }
    return Tally{count, crc_sum, hash_sum};
  });
}

// Calls `get_hash(record index, CRC-32)` for each record, and returns the tally.
template <typename GetHash>
Tally compute_tally(Bytes records, std::size_t record_size, GetHash get_hash) {
  const std::size_t record_count = records.size() / record_size;
  Tally tally;
  std::array<std::uint32_t, 1024> batch;
  for (std::size_t first_index = 0; first_index < record_count; first_index += batch.size()) {
    const auto crcs = std::span(batch).first(std::min(batch.size(), record_count - first_index));
    compute_record_crcs(records.subspan(first_index * record_size), record_size, crcs);
    tally += sum_crcs(
        crcs.size(), [=](std::size_t index) { return crcs[index]; },
        [=](std::size_t index, std::uint32_t crc) { return get_hash(first_index + index, crc); });
  }
  return tally;
}

std::uint64_t hash_ordinal(std::uint64_t ordinal, std::uint32_t crc) { return mix_bits(mix_bits(ordinal + 1) + crc); }

}  // namespace

Tally tally_selected_crcs(std::span<const std::uint32_t> crcs, std::uint64_t first_ordinal,
                          std::span<const std::uint64_t> ordinals) {
  return sum_crcs(
      ordinals.size(), [=](std::size_t index) { return crcs[ordinals[index] - first_ordinal]; },
      [=](std::size_t index, std::uint32_t crc) { return hash_ordinal(ordinals[index], crc); });
}

Tally tally_crcs(std::span<const std::uint32_t> crcs, std::uint64_t first_ordinal) {
  return sum_crcs(
      crcs.size(), [=](std::size_t index) { return crcs[index]; },
      [=](std::size_t index, std::uint32_t crc) { return hash_ordinal(first_ordinal + index, crc); });
}

void Tally::add_consecutive(Bytes records, std::size_t record_size, std::uint64_t first_ordinal) {
  *this += compute_tally(records, record_size, [=](std::size_t index, std::uint32_t crc) {
    return hash_ordinal(first_ordinal + index, crc);
  });
}

void Tally::add_with_ordinals(Bytes records, std::size_t record_size, std::span<const std::uint64_t> ordinals) {
  *this += compute_tally(records, record_size,
                         [=](std::size_t index, std::uint32_t crc) { return hash_ordinal(ordinals[index], crc); });
}

void Tally::add_without_ordinals(Bytes records, std::size_t record_size) {
  *this += compute_tally(records, record_size, [](std::size_t, std::uint32_t) { return std::uint64_t{0}; });
}

Tally& Tally::operator+=(const Tally& other) {
  record_count += other.record_count;
  checksum += other.checksum;
  ordinal_hash += other.ordinal_hash;
  return *this;
}

std::string Tally::format_checksum() const { return fmt::format("{:x}", checksum); }

pb::Tally Tally::to_message() const {
  pb::Tally message;
  message.set_record_count(record_count);
  message.set_checksum_low(static_cast<std::uint64_t>(checksum));
  message.set_checksum_high(static_cast<std::uint64_t>(checksum >> 64));
  message.set_ordinal_hash(ordinal_hash);
  return message;
}

Tally Tally::from_message(const pb::Tally& message) {
  return {message.record_count(), Uint128{message.checksum_high()} << 64 | message.checksum_low(),
          message.ordinal_hash()};
}

}  // namespace pipesort::record
