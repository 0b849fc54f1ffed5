#include "record/window_loader.h"

namespace pipesort::record {

std::optional<WindowLoader> WindowLoader::try_create(const SortKeyFormat& format, std::size_t start) {
  if (format.get_tagged_size() < sizeof(std::uint64_t)) return std::nullopt;
  std::vector<KeyField> fields = format.get_fields();
  fields.push_back({.offset = static_cast<std::uint32_t>(format.get_record_size()),
                    .length = kOrdinalSize,
                    .type = pb::KeyField::uint_le});
  WindowLoader loader;
  std::size_t window_index = 0;
  for (const KeyField& field : fields) {
    const std::size_t length = field.get_encoded_length();
    while (start < length && window_index < sizeof(Uint128)) {
      if (!field.is_plain() && !field.is_little_endian_integer() && !field.is_signed_integer()) return std::nullopt;
      const std::size_t size = loader.add_segment(field, start, window_index, format.get_tagged_size());
      start += size;
      window_index += size;
    }
    start = subtract_saturating(start, length);
  }
  return loader;
}

std::size_t WindowLoader::add_segment(const KeyField& field, std::size_t field_index, std::size_t window_index,
                                      std::size_t tagged_size) {
  constexpr std::size_t kWordSize = sizeof(std::uint64_t);
  // Indexes within a word count from its most significant byte.
  const std::size_t word_index = window_index % kWordSize;
  const std::size_t size = std::min(field.length - field_index, kWordSize - word_index);
  const bool is_little_endian = field.is_little_endian_integer();
  const std::size_t first_offset = field.offset + (is_little_endian ? field.length - field_index - size : field_index);
  const std::size_t load_offset = std::min(first_offset, tagged_size - kWordSize);
  const std::size_t skipped_size = first_offset - load_offset;
  const std::size_t loaded_index = is_little_endian ? kWordSize - skipped_size - size : skipped_size;
  const std::uint64_t mask = UINT64_MAX << (8 * (kWordSize - size)) >> (8 * word_index);

  Word& word = words_.at(window_index / kWordSize);
  word.segments.push_back({.mask = mask,
                           .offset = static_cast<std::uint32_t>(load_offset),
                           .rotation = static_cast<std::uint8_t>(8 * ((loaded_index - word_index) % kWordSize)),
                           .is_little_endian = is_little_endian});
  if (field.descending) word.inverted_bits ^= mask;
  if (field.is_signed_integer() && field_index == 0) word.inverted_bits ^= std::bit_floor(mask);
  return size;
}

}  // namespace pipesort::record
