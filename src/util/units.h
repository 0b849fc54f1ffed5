#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "util/clock.h"

// Quantities as users write them. Each parser accepts a nonnegative decimal number and a unit, and throws
// InvalidInputError for anything else. All functions are thread-safe.
namespace pipesort {

// Returns bytes. Units: none, B, kB or KB, MB, GB, TB, PB, KiB, MiB, GiB, TiB, PiB.
std::uint64_t parse_size(std::string_view text);
// Refuses a fraction of a byte, which parse_size() rounds.
std::uint64_t parse_exact_size(std::string_view text);

// Returns bytes per second. Accepts a size followed by "/s", and bits with a lowercase b: "20MB/s", "10Gb/s".
double parse_rate(std::string_view text);

// Units: us, ms, s, m, h, d. Only zero may omit the unit.
Seconds parse_duration(std::string_view text);

// Accepts digits, and whole numbers with an exponent such as "4e11".
std::uint64_t parse_count(std::string_view text);

// The formatters round to three significant digits: "268 MB", "20 MB/s", "8 ms", "2.5 s", "4m 10s".
std::string format_size(std::uint64_t bytes);
std::string format_rate(double bytes_per_second);
std::string format_duration(Seconds duration);

}  // namespace pipesort
