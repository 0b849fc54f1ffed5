#include "parquet_helper/value_encoding.h"

#include <array>
#include <bit>

#include "record/parquet/short_copy.h"

namespace pipesort::parquet_helper {
namespace {

using record::parquet_protocol::ColumnHeader;
using record::parquet_protocol::Storage;

constexpr std::size_t kGroupSize = 8;
// The header of a bit-packed run then has one byte.
constexpr std::size_t kRunSize = 63 * kGroupSize;
constexpr int kInitialSlotBitCount = 4;

// Returns a number that is equal for equal values, and identifies those of one size up to 8 bytes.
std::uint64_t compute_word(std::string_view value) {
  if (value.size() <= sizeof(std::uint64_t)) return load_prefix(value);
  std::uint64_t hash = 0;
  for (std::size_t offset = 0; offset < value.size(); offset += sizeof hash) {
    std::uint64_t word = 0;
    std::memcpy(&word, value.data() + std::min(offset, value.size() - sizeof word), sizeof word);
    hash = (std::rotl(hash, 29) ^ word) * 0xBF58476D1CE4E5B9;
  }
  return hash;
}

void append_varint(std::size_t number, std::string& output) {
  for (; number >= 0x80; number >>= 7) output += static_cast<char>(number | 0x80);
  output += static_cast<char>(number);
}

// Writes 16 bytes, of which `bit_width` count.
void pack_group(const std::uint16_t* numbers, int bit_width, char* output) {
  std::uint64_t low = 0;
  std::uint64_t high = 0;
  for (int index = kGroupSize / 2; index-- > 0;) {
    low = low << bit_width | numbers[index];
    high = high << bit_width | numbers[kGroupSize / 2 + index];
  }
  const unsigned __int128 bits = static_cast<unsigned __int128>(high) << (kGroupSize / 2 * bit_width) | low;
  std::memcpy(output, &bits, sizeof bits);
}

}  // namespace

void ValueBuffer::append_value(const ColumnHeader& column, std::string_view value) {
  if (column.storage == Storage::kVariableBytes) {
    const auto size = static_cast<std::uint32_t>(value.size());
    values.append(reinterpret_cast<const char*>(&size), sizeof size);
  }
  std::string& bytes = column.storage == Storage::kVariableBytes ? characters : values;
  bytes.append(value).append(kValueOverreadBytes, '\0').resize(bytes.size() - kValueOverreadBytes);
}

void append_plain(const ColumnHeader& column, const ValueList& list, std::string& output) {
  if (column.storage != Storage::kVariableBytes) {
    output += list.values;
    return;
  }
  const std::size_t start = output.size();
  output.resize(start + list.values.size() + list.characters.size());
  visit_values(column, list, [end = output.data() + start](std::string_view value) mutable {
    const auto size = static_cast<std::uint32_t>(value.size());
    std::memcpy(end, &size, sizeof size);
    end = record::copy_short(value, end + sizeof size);
  });
}

void append_packed_bits(std::span<const std::uint16_t> numbers, int bit_width, std::string& output) {
  const std::size_t start = output.size();
  const std::size_t size = (numbers.size() + kGroupSize - 1) / kGroupSize * bit_width;
  output.resize(start + size + sizeof(unsigned __int128));
  char* end = output.data() + start;
  for (; numbers.size() >= kGroupSize; numbers = numbers.subspan(kGroupSize), end += bit_width)
    pack_group(numbers.data(), bit_width, end);
  std::array<std::uint16_t, kGroupSize> last_group{};
  std::ranges::copy(numbers, last_group.begin());
  pack_group(last_group.data(), bit_width, end);
  output.resize(start + size);
}

void append_hybrid_runs(std::span<const std::uint16_t> numbers, int bit_width, std::string& output) {
  while (!numbers.empty()) {
    const std::uint16_t first = numbers.front();
    std::size_t count =
        std::ranges::find_if(numbers, [first](std::uint16_t number) { return number != first; }) - numbers.begin();
    if (count >= std::min(kRunSize / 4, numbers.size())) {
      append_varint(count << 1, output);
      output.append(reinterpret_cast<const char*>(&first), (bit_width + 7) / 8);
    } else {
      count = std::min(kRunSize, numbers.size());
      append_varint((count + kGroupSize - 1) / kGroupSize << 1 | 1, output);
      append_packed_bits(numbers.first(count), bit_width, output);
    }
    numbers = numbers.subspan(count);
  }
}

ValueDictionary::ValueDictionary(const ColumnHeader& column, std::size_t max_bytes)
    : column_(column),
      max_bytes_(max_bytes),
      max_value_count_(std::min<std::size_t>(max_bytes / 8, UINT16_MAX)),
      slots_(1 << kInitialSlotBitCount),
      unused_bit_count_(64 - kInitialSlotBitCount) {}

[[gnu::always_inline]] inline ValueDictionary::Slot& ValueDictionary::find_slot(std::uint64_t word,
                                                                                std::string_view value) {
  for (std::size_t index = get_first_slot(word);; index = (index + 1) & (slots_.size() - 1)) {
    Slot& slot = slots_[index];
    if (slot.word == word && slot.size == value.size() && slot.page_number != 0) [[likely]] {
      if (value.size() <= sizeof word) return slot;
      const std::string& bytes = column_.storage == Storage::kVariableBytes ? entries_.characters : entries_.values;
      if (std::memcmp(&bytes[offsets_[slot.index]], value.data(), value.size()) == 0) return slot;
    }
    if (slot.page_number == 0) return slot;
  }
}

ValueList ValueDictionary::encode_values(const ValueList& list, std::vector<std::uint16_t>& indexes,
                                         ValueBuffer& new_values) {
  const std::size_t start = indexes.size();
  indexes.resize(start + list.values.size() / column_.value_size);
  std::uint16_t* output = indexes.data() + start;
  const char* first_rejected = nullptr;
  visit_values(column_, list, [&](std::string_view value) {
    if (first_rejected != nullptr) return;
    const std::uint64_t word = compute_word(value);
    Slot* slot = &find_slot(word, value);
    if (slot->page_number != page_number_) [[unlikely]] {
      if (slot->page_number == 0) slot = add_value(word, value);
      if (slot == nullptr) {
        first_rejected = value.data();
        return;
      }
      slot->page_number = page_number_;
      new_values.append_value(column_, value);
    }
    *output++ = slot->index;
  });
  indexes.resize(output - indexes.data());
  if (first_rejected == nullptr) return {};
  const bool is_variable = column_.storage == Storage::kVariableBytes;
  return {list.values.substr((indexes.size() - start) * column_.value_size),
          is_variable ? list.characters.substr(first_rejected - list.characters.data()) : ""};
}

ValueDictionary::Slot* ValueDictionary::add_value(std::uint64_t word, std::string_view value) {
  if (offsets_.size() == max_value_count_ || entries_.values.size() + entries_.characters.size() >= max_bytes_)
    return nullptr;
  if (2 * offsets_.size() == slots_.size()) double_slots();
  Slot& slot = find_slot(word, value);
  slot = {word, static_cast<std::uint32_t>(value.size()), static_cast<std::uint16_t>(offsets_.size())};
  offsets_.push_back(column_.storage == Storage::kVariableBytes ? entries_.characters.size() : entries_.values.size());
  entries_.append_value(column_, value);
  return &slot;
}

void ValueDictionary::double_slots() {
  std::vector<Slot> old_slots(2 * slots_.size());
  old_slots.swap(slots_);
  --unused_bit_count_;
  for (const Slot& slot : old_slots) {
    if (slot.page_number == 0) continue;
    std::size_t index = get_first_slot(slot.word);
    while (slots_[index].page_number != 0) index = (index + 1) & (slots_.size() - 1);
    slots_[index] = slot;
  }
}

}  // namespace pipesort::parquet_helper
