#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace pipesort::net {

enum class Access : std::uint8_t { kRead, kWrite };

// What a named client's token is limited to, besides its role. The default has no limits.
struct TokenLimits {
  // Empty if all names may be read. A name that may be written may also be read.
  std::vector<std::string> read_prefixes;
  // Empty if the names that may be read may also be written.
  std::vector<std::string> write_prefixes;
  std::optional<std::int32_t> max_priority;

  // Returns the prefixes that permit `access`, or none if all names do.
  std::vector<std::string> list_prefixes(Access access) const;
  // `name` is that of a dataset, an export directory or an import pattern.
  bool permits_name(Access access, std::string_view name) const;

  bool operator==(const TokenLimits&) const = default;
};

// Precedes each limit in a token's claims.
inline constexpr char kLimitSeparator = '~';

// Returns "~rHEX" for each read prefix, "~wHEX" for each write prefix, and "~pNUMBER" for the priority. Throws
// InvalidInputError for a prefix that is empty, starts with a dot, or has a wildcard.
std::string format_limits(const TokenLimits& limits);

// Returns nothing if `text` is malformed or has an unknown kind of limit, so that no limit is ever ignored.
std::optional<TokenLimits> parse_limits(std::string_view text);

}  // namespace pipesort::net
