#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "proto/schema.pb.h"
#include "record/schema/record_sink.h"
#include "record/schema/text_encoding.h"
#include "util/buffer.h"

namespace pipesort::record {

// Prints records as rows of CSV in UTF-8, with a column for each field that is not an overlay. Immutable.
class CsvFormatter final : public RowFormatter {
 public:
  // With `is_for_spreadsheet`, each value that a spreadsheet would change or evaluate is written as the formula ="...".
  CsvFormatter(pb::Schema schema, bool is_for_spreadsheet);

  std::string format_header() const override;
  std::string format_rows(Bytes records, std::uint64_t first_ordinal) const override;

 private:
  struct Column {
    pb::SchemaField field;
    const TextEncoding* encoding;
    // For each byte: its character if that is ASCII and needs no quotes, and otherwise one with the high bit.
    const std::array<char, 256>* plain_characters;
  };

  // These return the end of what they have written, or null if the value is invalid.
  char* write_value(const Column& column, std::string_view value, char* output) const;
  char* write_number(const pb::SchemaField& field, std::string_view value, char* output) const;
  char* write_text(const Column& column, std::string_view value, char* output) const;
  // `text` is in UTF-8.
  char* write_cell(std::string_view text, char* output) const;

  const pb::Schema schema_;
  const bool is_for_spreadsheet_;
  std::vector<Column> columns_;
  std::map<const TextEncoding*, std::array<char, 256>> plain_characters_;
  std::size_t max_row_size_ = 0;
};

}  // namespace pipesort::record
