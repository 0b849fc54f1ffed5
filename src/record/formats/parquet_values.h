#pragma once

#include <array>
#include <string_view>

#include "record/formats/field_encoder.h"
#include "record/parquet/helper_protocol.h"

// The values of Parquet columns. Each is given as its bytes in a batch. The functions throw InvalidInputError, whose
// message continues a sentence about the value.
namespace pipesort::record {

// Holds the text of any value that is no string.
using ValueTextBuffer = std::array<char, 400>;

// Returns the name of the type, as in "a column of dates".
std::string_view describe_column_type(parquet_protocol::ColumnType type);

// Returns the value of a column of integers, decimals, booleans or dates, or the seconds of a time or a timestamp.
ScaledNumber read_column_number(const parquet_protocol::ColumnHeader& column, std::string_view value);

// Returns the value of a column of dates as the number YYYYMMDD.
ScaledNumber read_date_digits(std::string_view value);

double read_column_float(std::string_view value);

// Returns a value that is neither a string nor binary as text, without an exponent, and with dates and times in ISO
// 8601.
std::string_view format_column_value(const parquet_protocol::ColumnHeader& column, std::string_view value,
                                     ValueTextBuffer& buffer);

// Calls `visit_value(row_index, value)` or `visit_null(row_index)` for each row. If a value exceeds `max_value_size`,
// with which the column was selected, it calls `visit_size(row_index, size)` instead.
template <typename VisitValue, typename VisitNull, typename VisitSize>
void visit_column(const parquet_protocol::ColumnHeader& column, std::size_t max_value_size,
                  const parquet_protocol::ColumnView& view, const VisitValue& visit_value, const VisitNull& visit_null,
                  const VisitSize& visit_size) {
  const std::size_t value_size = column.value_size;
  const bool is_variable = column.storage == parquet_protocol::Storage::kVariableBytes;
  const bool has_nulls = view.values.size() < view.row_count * value_size;
  const char* values = view.values.data();
  const char* characters = view.characters.data();
  for (std::size_t index = 0, row_count = view.row_count; index < row_count; ++index) {
    if (has_nulls && std::cmp_not_equal(view.levels[index], column.max_level)) {
      visit_null(index);
      continue;
    }
    std::string_view value(std::exchange(values, values + value_size), value_size);
    if (is_variable) {
      std::uint32_t size = 0;
      std::memcpy(&size, value.data(), sizeof size);
      if (size > max_value_size) {
        visit_size(index, size);
        continue;
      }
      value = {std::exchange(characters, characters + size), size};
    }
    visit_value(index, value);
  }
}

}  // namespace pipesort::record
