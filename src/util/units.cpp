#include "util/units.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <optional>
#include <span>

#include "util/error.h"

namespace pipesort {
namespace {

struct Unit {
  std::string_view symbol;
  double factor;
};

constexpr auto kSizePrefixes = std::to_array<Unit>({{"", 1},
                                                    {"k", 1e3},
                                                    {"K", 1e3},
                                                    {"M", 1e6},
                                                    {"G", 1e9},
                                                    {"T", 1e12},
                                                    {"P", 1e15},
                                                    {"Ki", 0x1p10},
                                                    {"Mi", 0x1p20},
                                                    {"Gi", 0x1p30},
                                                    {"Ti", 0x1p40},
                                                    {"Pi", 0x1p50}});
constexpr auto kDurationUnits =
    std::to_array<Unit>({{"us", 1e-6}, {"ms", 1e-3}, {"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86400}});

// Keeps products with any unit of time convertible to 64-bit nanoseconds.
constexpr double kMaxDurationSeconds = 9e9;
constexpr double kMaxSize = 0x1p63;
// Above this value a double no longer represents every integer.
constexpr double kMaxExactCount = 0x1p53;

// Parses "<number>[spaces]<symbol><suffix>", where the symbol is one of `units`.
std::optional<double> parse_quantity(std::string_view text, std::span<const Unit> units, std::string_view suffix) {
  if (!text.ends_with(suffix)) return std::nullopt;
  text.remove_suffix(suffix.size());
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc{} || !std::isfinite(number) || std::signbit(number)) return std::nullopt;
  std::string_view symbol(end, text.end());
  symbol.remove_prefix(std::min(symbol.find_first_not_of(' '), symbol.size()));
  const auto unit = std::ranges::find(units, symbol, &Unit::symbol);
  if (unit == units.end() || !std::isfinite(number * unit->factor)) return std::nullopt;
  return number * unit->factor;
}

std::optional<double> parse_number(std::string_view text) {
  return parse_quantity(text, std::span(kSizePrefixes).first(1), "");
}

double parse_fractional_size(std::string_view text) {
  const std::optional<double> bytes =
      text.ends_with('B') ? parse_quantity(text, kSizePrefixes, "B") : parse_number(text);
  if (!bytes || *bytes >= kMaxSize) {
    throw InvalidInputError("'{}' is not a size; expected a value such as 4096, 20MB or 256MiB", text);
  }
  return *bytes;
}

std::string format_bytes(double bytes) {
  constexpr auto kSymbols = std::to_array<std::string_view>({"B", "kB", "MB", "GB", "TB", "PB", "EB"});
  std::size_t index = 0;
  for (; bytes >= 999.5 && index + 1 < kSymbols.size(); ++index) bytes /= 1000;
  return fmt::format("{:.3g} {}", bytes, kSymbols[index]);
}

}  // namespace

std::uint64_t parse_size(std::string_view text) {
  return static_cast<std::uint64_t>(std::llround(parse_fractional_size(text)));
}

std::uint64_t parse_exact_size(std::string_view text) {
  // The product in a size such as 1.001kB has a rounding error.
  constexpr double kRelativeTolerance = 1e-15;
  const double bytes = parse_fractional_size(text);
  if (std::abs(bytes - std::round(bytes)) > kRelativeTolerance * bytes) {
    throw InvalidInputError("'{}' is not a whole number of bytes", text);
  }
  return parse_size(text);
}

double parse_rate(std::string_view text) {
  if (const std::optional<double> bytes = parse_quantity(text, kSizePrefixes, "B/s")) return *bytes;
  if (const std::optional<double> bits = parse_quantity(text, kSizePrefixes, "b/s")) return *bits / 8;
  throw InvalidInputError("'{}' is not a rate; expected a value such as 20MB/s (bytes) or 10Gb/s (bits)", text);
}

Seconds parse_duration(std::string_view text) {
  if (text == "0") return Seconds(0);
  const std::optional<double> seconds = parse_quantity(text, kDurationUnits, "");
  if (!seconds || *seconds > kMaxDurationSeconds) {
    throw InvalidInputError("'{}' is not a duration; expected a value such as 8ms, 30s, 25m, 2h or 7d", text);
  }
  return Seconds(*seconds);
}

std::uint64_t parse_count(std::string_view text) {
  std::uint64_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  if (error == std::errc{} && end == text.end()) return count;
  const std::optional<double> number = parse_number(text);
  if (!number || *number > kMaxExactCount || *number != std::floor(*number)) {
    throw InvalidInputError("'{}' is not a count; expected a whole number such as 1000000 or 4e11", text);
  }
  return static_cast<std::uint64_t>(*number);
}

std::string format_size(std::uint64_t bytes) { return format_bytes(static_cast<double>(bytes)); }

std::string format_rate(double bytes_per_second) { return format_bytes(bytes_per_second) + "/s"; }

std::string format_duration(Seconds duration) {
  const double seconds = duration.count();
  if (seconds > 0 && seconds < 0.9995) return fmt::format("{:.3g} ms", seconds * 1000);
  if (seconds < 99.95) return fmt::format("{:.3g} s", seconds);
  const std::int64_t whole_seconds = std::llround(seconds);
  if (whole_seconds < 3600) return fmt::format("{}m {:02}s", whole_seconds / 60, whole_seconds % 60);
  return fmt::format("{}h {:02}m", whole_seconds / 3600, whole_seconds % 3600 / 60);
}

}  // namespace pipesort
