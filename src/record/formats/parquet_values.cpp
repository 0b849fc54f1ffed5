#include "record/formats/parquet_values.h"

#include <fmt/compile.h>

#include <charconv>
#include <chrono>

namespace pipesort::record {
namespace {

using parquet_protocol::ColumnHeader;
using parquet_protocol::ColumnType;
using Int128 = __int128;

constexpr std::int64_t kSecondsPerDay = 86'400;
constexpr std::int64_t kJulianDayOf1970 = 2'440'588;

template <typename Value>
Value load_value(std::string_view bytes) {
  Value value;
  std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

Int128 read_big_endian(std::string_view value) {
  if (value.empty()) throw InvalidInputError("is a decimal without bytes");
  const char sign = static_cast<signed char>(value.front()) < 0 ? '\xFF' : '\0';
  for (; value.size() > sizeof(Int128); value.remove_prefix(1)) {
    if (value[0] != sign || ((value[1] ^ sign) & 0x80) != 0) throw InvalidInputError("has more than 38 digits");
  }
  std::array<char, sizeof(Int128)> bytes{};
  bytes.fill(sign);
  value.copy(bytes.end() - value.size(), value.size());
  const auto words = std::bit_cast<std::array<std::uint64_t, 2>>(bytes);
  return static_cast<Int128>(Uint128{be64toh(words[0])} << 64 | be64toh(words[1]));
}

Int128 read_unscaled_value(const ColumnHeader& column, std::string_view value) {
  if (column.storage != parquet_protocol::Storage::kLittleEndian) return read_big_endian(value);
  const bool is_unsigned = column.type == ColumnType::kUnsigned;
  switch (value.size()) {
    case 1:
      return value[0] != 0 ? 1 : 0;
    case 4:
      return is_unsigned ? Int128{load_value<std::uint32_t>(value)} : Int128{load_value<std::int32_t>(value)};
    case 8:
      return is_unsigned ? Int128{load_value<std::uint64_t>(value)} : Int128{load_value<std::int64_t>(value)};
    default:
      // The nanoseconds of the day, and the Julian day.
      return Int128{load_value<std::int32_t>(value.substr(8)) - kJulianDayOf1970} * kSecondsPerDay * 1'000'000'000 +
             load_value<std::int64_t>(value);
  }
}

std::chrono::year_month_day convert_to_date(Int128 day_count) {
  using std::chrono::sys_days;
  constexpr auto kFirstDay = sys_days(std::chrono::year(0) / 1 / 1).time_since_epoch().count();
  constexpr auto kLastDay = sys_days(std::chrono::year(9999) / 12 / 31).time_since_epoch().count();
  if (day_count < kFirstDay || day_count > kLastDay) throw InvalidInputError("lies outside the years 0000 to 9999");
  return sys_days(std::chrono::days(static_cast<int>(day_count)));
}

// These return the end of what they have written.
char* write_date(Int128 day_count, char* output) {
  const std::chrono::year_month_day date = convert_to_date(day_count);
  return fmt::format_to(output, FMT_COMPILE("{:04}-{:02}-{:02}"), static_cast<int>(date.year()),
                        static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()));
}

// The fraction has no trailing zeros, so that the text does not depend on the column's unit.
char* write_time(const ColumnHeader& column, Int128 value, char* output) {
  const auto units_per_second = static_cast<std::int64_t>(kPowersOfTen.at(column.scale));
  const std::int64_t units_per_day = kSecondsPerDay * units_per_second;
  if (column.type == ColumnType::kTimestamp) {
    const Int128 day_count = (value - (value < 0 ? units_per_day - 1 : 0)) / units_per_day;
    output = write_date(day_count, output);
    *output++ = ' ';
    value -= day_count * units_per_day;
  }
  if (value < 0 || value > units_per_day) throw InvalidInputError("is no time of day");
  const auto [seconds, fraction] = std::div(static_cast<std::int64_t>(value), units_per_second);
  output = fmt::format_to(output, FMT_COMPILE("{:02}:{:02}:{:02}"), seconds / 3600, seconds / 60 % 60, seconds % 60);
  if (fraction == 0) return output;
  output = fmt::format_to(output, FMT_COMPILE(".{:0{}}"), fraction, column.scale);
  while (output[-1] == '0') --output;
  return output;
}

char* write_uuid(std::string_view value, char* output) {
  for (std::size_t index = 0; index < value.size(); ++index) {
    if (index == 4 || index == 6 || index == 8 || index == 10) *output++ = '-';
    output = fmt::format_to(output, FMT_COMPILE("{:02x}"), static_cast<unsigned char>(value[index]));
  }
  return output;
}

char* write_float(std::string_view value, ValueTextBuffer& buffer) {
  return value.size() == sizeof(float)
             ? std::to_chars(buffer.begin(), buffer.end(), load_value<float>(value), std::chars_format::fixed).ptr
             : std::to_chars(buffer.begin(), buffer.end(), load_value<double>(value), std::chars_format::fixed).ptr;
}

}  // namespace

std::string_view describe_column_type(ColumnType type) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"integers", "integers", "floating-point numbers", "decimals", "binary values", "strings", "booleans", "dates",
       "times", "timestamps", "UUIDs", "nulls", "lists or maps", "an unsupported type"});
  static_assert(kNames.size() == static_cast<std::size_t>(ColumnType::kOther) + 1);
  return kNames.at(static_cast<std::size_t>(type));
}

ScaledNumber read_column_number(const ColumnHeader& column, std::string_view value) {
  const Int128 number = read_unscaled_value(column, value);
  return {number < 0 ? -static_cast<Uint128>(number) : static_cast<Uint128>(number), number < 0, column.scale};
}

ScaledNumber read_date_digits(std::string_view value) {
  const std::chrono::year_month_day date = convert_to_date(load_value<std::int32_t>(value));
  return {static_cast<int>(date.year()) * 10'000U + static_cast<unsigned>(date.month()) * 100 +
          static_cast<unsigned>(date.day())};
}

double read_column_float(std::string_view value) {
  return value.size() == sizeof(float) ? load_value<float>(value) : load_value<double>(value);
}

std::string_view format_column_value(const ColumnHeader& column, std::string_view value, ValueTextBuffer& buffer) {
  char* const begin = buffer.data();
  switch (column.type) {
    case ColumnType::kBoolean:
      return value[0] != 0 ? "true" : "false";
    case ColumnType::kFloat:
      return {begin, write_float(value, buffer)};
    case ColumnType::kDate:
      return {begin, write_date(read_unscaled_value(column, value), begin)};
    case ColumnType::kTime:
    case ColumnType::kTimestamp:
      return {begin, write_time(column, read_unscaled_value(column, value), begin)};
    case ColumnType::kUuid:
      return {begin, write_uuid(value, begin)};
    default:
      return format_scaled_number(read_column_number(column, value), buffer);
  }
}

}  // namespace pipesort::record
