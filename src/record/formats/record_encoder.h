#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "record/formats/field_encoder.h"

namespace pipesort::record {

// The fields of a schema that have columns in a user's file: those that are not overlays. Immutable.
class RecordEncoder {
 public:
  struct Field {
    FieldEncoder encoder;
    std::uint32_t offset = 0;
    std::uint32_t length = 0;
    pb::SchemaField::Type type = pb::SchemaField::bytes;
    bool is_numeric = false;
    bool has_blank_value = false;
    int scale = 0;
    bool is_hex = false;
    // Set if it has a presence byte of its own, which is blank in the blank record.
    std::optional<std::uint32_t> presence_offset;

    // Writes the bytes of an absent value over the padding.
    void encode_absent_value(char* field) const {
      if (is_numeric) std::memset(field, 0, length);
    }
  };

  explicit RecordEncoder(const pb::Schema& schema);
  RecordEncoder(const RecordEncoder&) = delete;
  RecordEncoder& operator=(const RecordEncoder&) = delete;

  const std::vector<Field>& get_fields() const { return fields_; }
  const std::vector<std::string>& get_names() const { return names_; }
  // Each field has its padding, and the other bytes are blanks.
  const std::string& get_blank_record() const { return blank_record_; }
  // Marks `field`, which has a presence_offset, as present in `record`.
  static void mark_present(const Field& field, char* record) { record[field.presence_offset.value_or(0)] = 'B'; }
  bool has_overlaps() const { return has_overlaps_; }
  // Throws InvalidInputError, whose message continues a sentence about a file, if no column would say whether a field
  // of a join is present.
  void require_presence_columns() const;

 private:
  std::string blank_record_;
  std::map<const TextEncoding*, CharacterCodes> codes_;
  std::vector<Field> fields_;
  std::vector<std::string> names_;
  bool has_overlaps_ = false;
  // Empty, or the name of a field whose presence has no column.
  std::string undetermined_name_;
};

// Continues a sentence about a value that a later column has overwritten.
inline constexpr std::string_view kOverlapDescription = "contradicts another column, whose field overlaps its own";

// Returns the index in `column_names` of each of `names`, or nothing for a name that is absent. Case does not matter,
// and - equals _. Throws InvalidInputError, whose message continues a sentence about the file, if one occurs twice.
std::vector<std::optional<std::size_t>> find_columns(std::span<const std::string> column_names,
                                                     std::span<const std::string> names);

// Throws RefusedError if padding each row to `padded_size` would multiply their `total_size`.
void refuse_padded_rows(std::uint64_t row_count, std::size_t padded_size, std::uint64_t total_size);

}  // namespace pipesort::record
