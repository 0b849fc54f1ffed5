#pragma once

#include <atomic>
#include <optional>

#include "record/query/key_line_checks.h"
#include "record/query/key_value_parser.h"

namespace pipesort::record {

// The keys of --omit-keys-from, as a hash set that remembers which of them have had records. Thread-safe.
class OmittedKeys {
 public:
  // `file` has the contents of the file. Throws InvalidInputError, which names a line only by its number.
  OmittedKeys(const pb::Schema& schema, const KeyFieldMessages& key, std::string_view file, bool is_hex);

  // Clears is_kept[i] if record i of those at `records` has a listed key. An invalid key is not listed. Returns
  // how often a record has had another spelling of a listed key.
  std::size_t drop_records(const std::byte* records, std::span<bool> is_kept, bool notes_matches = true) const;

  // Returns one bit for each listed or watched key, which is set if it has had records. The results of sets from the
  // same arguments can be combined by a bitwise OR.
  std::string export_matches() const;
  void import_matches(std::string_view matches) const;

  // Call it after all records have been tested. Throws as the checks of key_line_checks.h do, and if a listed text has
  // had records that are padded with zero bytes.
  UnmatchedKeys check_matches() const;

  std::size_t get_memory_bytes() const;

 private:
  // The values of some leading key fields, in a form that is the same for equal values.
  struct Entry {
    // Its canonical form lies in canonical_keys_, between the end of the previous entry and this one.
    std::size_t end_offset = 0;
    // False for another spelling of a listed key, which is only watched.
    bool is_listed = false;
  };

  // An empty slot has entry_number 0. Other entry numbers are indexes plus 1.
  struct Slot {
    std::uint32_t hash = 0;
    std::uint32_t entry_number = 0;
  };

  struct ListedLine {
    std::uint32_t number = 0;
    std::uint32_t entry_index = 0;
  };

  std::string encode_values(const std::vector<std::string>& values, bool pads_with_zeros = false) const;
  std::optional<std::string> try_encode_values(const std::vector<std::string>& values) const;
  void add_line(const KeyLine& line);
  std::uint32_t add_entry(std::string_view canonical_key, std::size_t field_count);
  // Returns the slot of the key, or the empty one in which it belongs.
  std::size_t find_slot(std::string_view canonical_key, std::uint32_t hash) const;

  const KeyValueParser parser_;
  const std::size_t record_size_;
  const bool is_hex_;
  std::string canonical_keys_;
  std::vector<Entry> entries_;
  // A power of two, at most half full.
  std::vector<Slot> slots_{2};
  // Bit i is set if some entry has i + 1 fields.
  std::uint64_t field_counts_ = 0;
  // For each entry.
  mutable std::vector<std::atomic<bool>> has_records_;
  std::vector<ListedLine> lines_;
  // The lines whose text is shorter than its field, each with the entry that has zero bytes in place of the blanks.
  std::vector<ListedLine> zero_padded_lines_;
  // The lines that the checks may refuse.
  std::vector<KeyLine> doubtful_lines_;
};

}  // namespace pipesort::record
