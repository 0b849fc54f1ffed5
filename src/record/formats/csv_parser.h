#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "util/error.h"

// The syntax of CSV: RFC 4180 with any separator, and with LF, CRLF or CR as a line break. Empty lines are no rows, and
// a double quote inside an unquoted value is an ordinary character.
namespace pipesort::record {

// As many as a spreadsheet has.
inline constexpr std::size_t kMaxCsvColumnCount = 16'384;

// The message continues a sentence that names the cell, and does not contain its value.
class CsvCellError : public InvalidInputError {
 public:
  template <typename... Arguments>
  CsvCellError(std::size_t column_index, fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : InvalidInputError(format, std::forward<Arguments>(arguments)...), column_index_(column_index) {}

  std::size_t get_column_index() const { return column_index_; }

 private:
  std::size_t column_index_;
};

struct CsvDialect {
  char separator = ',';
  // A blank after a separator belongs to it.
  bool skips_blank = false;

  bool operator==(const CsvDialect&) const = default;
};

struct CsvRow {
  // Without their quotes.
  std::vector<std::string_view> cells;
  // The row as it is written, without its line break.
  std::string_view text;
  // The line breaks before the row.
  std::uint64_t line_index = 0;
};

// Reads the rows of a text that begins and ends at a row boundary. Not thread-safe.
class CsvParser {
 public:
  // `text` must outlive the parser.
  CsvParser(std::string_view text, CsvDialect dialect) : rest_(text), dialect_(dialect) {}

  // Returns false at the end. Throws CsvCellError, after which get_row() has the line_index.
  bool try_parse_row();

  // Valid until the next call of try_parse_row().
  const CsvRow& get_row() const { return row_; }
  // These describe the position after the line break of the latest row.
  std::string_view get_rest() const { return rest_; }
  std::uint64_t get_line_count() const { return line_count_; }

  // The state of the grammar's rules and actions.
  CsvDialect get_dialect() const { return dialect_; }
  void add_cell(std::string_view value) {
    if (row_.cells.size() == kMaxCsvColumnCount) throw_too_many_cells();
    row_.cells.push_back(value);
  }
  void add_quoted_cell(std::string_view content);
  void count_line() { ++line_count_; }
  void count_doubled_quote() { has_doubled_quote_ = true; }

 private:
  [[noreturn, gnu::noinline]] static void throw_too_many_cells();

  std::string_view rest_;
  const CsvDialect dialect_;
  std::uint64_t line_count_ = 0;
  CsvRow row_;
  bool has_doubled_quote_ = false;
  // The values of the row that had doubled quotes. Its capacity never changes during a row.
  std::string unescaped_values_;
};

// Returns the size of the rows at the start of `text` that are complete whatever follows it. `text` begins with a row.
std::size_t find_complete_rows(std::string_view text, CsvDialect dialect);

}  // namespace pipesort::record
