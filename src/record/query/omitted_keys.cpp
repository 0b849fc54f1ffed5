#include "record/query/omitted_keys.h"

#include <algorithm>
#include <utility>

#include "record/key_values.h"
#include "util/numeric.h"

namespace pipesort::record {
namespace {

constexpr std::string_view kOmitOption = "--omit-keys-from";
// Padding makes the keys larger than their file.
constexpr std::size_t kMaxCanonicalBytes = 2 * kGiB;

std::uint32_t hash_key(std::string_view canonical_key) { return std::hash<std::string_view>()(canonical_key); }

// No canonical form of a field is a prefix of another.

void append_canonical_number(const Decimal& number, std::string& key) {
  if (number.is_negative && !number.is_zero()) key += '-';
  key.append(number.integer).append(1, '.').append(number.fraction).append(1, ';');
}

void append_canonical_float(long double number, std::string& key) {
  const auto value = static_cast<double>(number);
  // No field has a value between two doubles.
  key += std::isnan(number) ? 'n' : value == number ? 'd' : '?';
  const double normalized_value = std::isnan(value) || value == 0 ? 0 : value;
  key.append(reinterpret_cast<const char*>(&normalized_value), sizeof normalized_value);
}

// Returns false if `value` is invalid.
bool append_canonical_value(const KeyField& field, std::string_view value, std::string& key) {
  if (field.is_text()) {
    key += value;
  } else if (is_float(field.type)) {
    append_canonical_float(read_float(field.type, value), key);
  } else if (field.blanks_first && is_blank_value(value)) {
    key += ';';
  } else {
    DigitBuffer buffer;
    const Decimal number = read_decimal(field.type, value, /*scale=*/0, buffer);
    if (!number.is_valid) return false;
    append_canonical_number(number, key);
  }
  return true;
}

}  // namespace

OmittedKeys::OmittedKeys(const pb::Schema& schema, const KeyFieldMessages& key, std::string_view file, bool is_hex)
    : parser_(schema, key), record_size_(schema.record_size()), is_hex_(is_hex) {
  if (key.empty()) throw InvalidInputError("{} needs a sorted dataset, whose key it lists", kOmitOption);
  for (const KeyLine& line : split_key_lines(kOmitOption, file)) {
    try {
      add_line(line);
    } catch (const InvalidInputError& error) {
      if (!is_blank_line(line)) refuse_invalid_line(kOmitOption, line, key.size(), error.what());
    }
  }
  has_records_ = std::vector<std::atomic<bool>>(entries_.size());
}

std::string OmittedKeys::encode_values(const std::vector<std::string>& values, bool pads_with_zeros) const {
  std::string key;
  for (std::size_t index = 0; index < values.size(); ++index) {
    const KeyField& field = parser_.get_fields()[index];
    KeyValue value = parser_.parse(index, values[index], is_hex_, /*may_be_prefix=*/pads_with_zeros);
    if (pads_with_zeros && field.is_text()) value.content.resize(field.length, '\0');
    if (!value.is_number) {
      append_canonical_value(field, value.content, key);
    } else if (is_float(field.type)) {
      append_canonical_float(parse_float(value.content, field.length).value_or(NAN), key);
    } else {
      append_canonical_number(parse_decimal(value.content), key);
    }
  }
  return key;
}

std::optional<std::string> OmittedKeys::try_encode_values(const std::vector<std::string>& values) const try {
  return encode_values(values);
} catch (const InvalidInputError&) {
  return std::nullopt;
}

void OmittedKeys::add_line(const KeyLine& line) {
  const std::vector<std::string> values = split_key_values(line.text, parser_.get_fields().size());
  const std::uint32_t entry_index = add_entry(encode_values(values), values.size());
  entries_[entry_index].is_listed = true;
  lines_.push_back({static_cast<std::uint32_t>(line.number), entry_index});
  if (is_hex_) return;
  // --where and CSV output ignore trailing zero bytes too, so such records look like those of the listed key.
  if (!is_blank_line(line)) {
    const std::uint32_t padded_index = add_entry(encode_values(values, /*pads_with_zeros=*/true), values.size());
    if (padded_index != entry_index) zero_padded_lines_.push_back({lines_.back().number, padded_index});
  }
  // A trial run of the check shows which other spellings it will ask about.
  std::vector<std::vector<std::string>> spellings;
  bool is_doubtful = is_blank_line(line);
  try {
    check_unmatched_line(kOmitOption, line, parser_.get_fields(), [&](const std::vector<std::string>& spelling) {
      spellings.push_back(spelling);
      return false;
    });
  } catch (const InvalidInputError&) {
    is_doubtful = true;
  }
  for (const std::vector<std::string>& spelling : spellings) {
    if (const std::optional<std::string> key = try_encode_values(spelling)) add_entry(*key, spelling.size());
  }
  if (is_doubtful || !spellings.empty()) doubtful_lines_.push_back(line);
}

std::uint32_t OmittedKeys::add_entry(std::string_view canonical_key, std::size_t field_count) {
  const std::uint32_t hash = hash_key(canonical_key);
  Slot& slot = slots_[find_slot(canonical_key, hash)];
  if (slot.entry_number != 0) return slot.entry_number - 1;
  if (canonical_keys_.append(canonical_key).size() > kMaxCanonicalBytes)
    throw InvalidInputError("the keys up to here take more than {} bytes", kMaxCanonicalBytes);
  entries_.push_back({canonical_keys_.size()});
  slot = {hash, static_cast<std::uint32_t>(entries_.size())};
  field_counts_ |= std::uint64_t{1} << (field_count - 1);
  if (2 * entries_.size() > slots_.size()) {
    for (const Slot& old_slot : std::exchange(slots_, std::vector<Slot>(2 * slots_.size()))) {
      // No entry has an empty key.
      if (old_slot.entry_number != 0) slots_[find_slot("", old_slot.hash)] = old_slot;
    }
  }
  return entries_.size() - 1;
}

std::size_t OmittedKeys::find_slot(std::string_view canonical_key, std::uint32_t hash) const {
  for (std::size_t index = hash;; ++index) {
    index &= slots_.size() - 1;
    const std::uint32_t number = slots_[index].entry_number;
    if (number == 0) return index;
    if (slots_[index].hash != hash) continue;
    const std::size_t offset = number > 1 ? entries_[number - 2].end_offset : 0;
    if (std::string_view(canonical_keys_).substr(offset, entries_[number - 1].end_offset - offset) == canonical_key)
      return index;
  }
}

// A large table exceeds the CPU's caches, so the slots of the whole batch are prefetched before the first is read.
std::size_t OmittedKeys::drop_records(const std::byte* records, std::span<bool> is_kept, bool notes_matches) const {
  struct Probe {
    std::size_t offset;
    std::size_t size;
    std::uint32_t hash;
    std::uint32_t record_index;
  };
  std::vector<Probe> probes;
  probes.reserve(is_kept.size());
  std::string keys;
  for (std::uint32_t index = 0; index < is_kept.size(); ++index) {
    const std::size_t offset = keys.size();
    const KeyField* field = parser_.get_fields().data();
    for (std::uint64_t counts = field_counts_; counts != 0; counts >>= 1, ++field) {
      if (!append_canonical_value(*field, field->view_bytes(records + index * record_size_), keys)) break;
      if ((counts & 1) == 0) continue;
      const std::uint32_t hash = hash_key(std::string_view(keys).substr(offset));
      probes.push_back({offset, keys.size() - offset, hash, index});
      __builtin_prefetch(&slots_[hash & (slots_.size() - 1)]);
    }
  }
  std::size_t watched_count = 0;
  for (const Probe& probe : probes) {
    const std::string_view key = std::string_view(keys).substr(probe.offset, probe.size);
    const std::uint32_t number = slots_[find_slot(key, probe.hash)].entry_number;
    if (number == 0) continue;
    if (entries_[number - 1].is_listed) {
      is_kept[probe.record_index] = false;
    } else {
      ++watched_count;
    }
    // A store for each record of a frequent key would move its cache line between the threads.
    std::atomic<bool>& has_records = has_records_[number - 1];
    if (notes_matches && !has_records.load(std::memory_order_relaxed))
      has_records.store(true, std::memory_order_relaxed);
  }
  return watched_count;
}

std::string OmittedKeys::export_matches() const {
  std::string matches(divide_rounding_up(entries_.size(), 8), '\0');
  for (std::size_t index = 0; index < entries_.size(); ++index)
    matches[index / 8] = static_cast<char>(matches[index / 8] | static_cast<int>(has_records_[index]) << index % 8);
  return matches;
}

void OmittedKeys::import_matches(std::string_view matches) const {
  for (std::size_t index = 0; index < std::min(entries_.size(), 8 * matches.size()); ++index) {
    if ((matches[index / 8] >> index % 8 & 1) != 0) has_records_[index] = true;
  }
}

UnmatchedKeys OmittedKeys::check_matches() const {
  UnmatchedKeys result{.key_count = lines_.size()};
  for (const ListedLine& line : lines_) {
    if (!has_records_[line.entry_index] && result.unmatched_count++ == 0) result.first_line_number = line.number;
  }
  for (const ListedLine& line : zero_padded_lines_) {
    if (!has_records_[line.entry_index] || entries_[line.entry_index].is_listed) continue;
    throw InvalidInputError(
        "{}: line {} has records that are padded with zero bytes, but text matches only those with blanks; use --hex",
        kOmitOption, line.number);
  }
  const KeyProbe has_records = [this](const std::vector<std::string>& values) {
    const std::optional<std::string> key = try_encode_values(values);
    const std::uint32_t number = key ? slots_[find_slot(*key, hash_key(*key))].entry_number : 0;
    return number != 0 && has_records_[number - 1];
  };
  const std::vector<KeyField>& fields = parser_.get_fields();
  for (const KeyLine& line : doubtful_lines_) {
    has_records(split_key_values(line.text, fields.size()))
        ? check_matched_line(kOmitOption, line)
        : check_unmatched_line(kOmitOption, line, fields, has_records);
  }
  if (result.unmatched_count == result.key_count)
    check_unmatched_file(kOmitOption, doubtful_lines_, static_cast<int>(fields.size()));
  return result;
}

std::size_t OmittedKeys::get_memory_bytes() const {
  return canonical_keys_.size() + entries_.size() * (sizeof(Entry) + 1) + slots_.size() * sizeof(Slot) +
         (lines_.size() + zero_padded_lines_.size()) * sizeof(ListedLine) +
         doubtful_lines_.size() * 2 * sizeof(KeyLine);
}

}  // namespace pipesort::record
