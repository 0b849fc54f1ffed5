#include "net/security/token_limits.h"

#include <algorithm>
#include <charconv>

#include "util/error.h"
#include "util/hex.h"
#include "util/utf8.h"

namespace pipesort::net {
namespace {

std::string format_prefixes(char kind, const std::vector<std::string>& prefixes) {
  std::string text;
  for (const std::string& prefix : prefixes) {
    if (prefix.empty() || prefix.starts_with('.') || prefix.find_first_of("*?[\\") != std::string::npos) {
      throw InvalidInputError("prefix={:?} must be the literal start of a name, without a wildcard or a leading dot",
                              prefix);
    }
    if (const std::string valid_prefix = replace_invalid_utf8(prefix); valid_prefix != prefix) {
      throw InvalidInputError("prefix={:?} is not valid UTF-8", valid_prefix);
    }
    text += fmt::format("{}{}{}", kLimitSeparator, kind, encode_hex(prefix));
  }
  return text;
}

bool try_add_limit(char kind, std::string_view value, TokenLimits& limits) {
  if (kind == 'p') {
    const std::from_chars_result result = std::from_chars(value.begin(), value.end(), limits.max_priority.emplace());
    return result.ec == std::errc() && result.ptr == value.end();
  }
  const std::optional<std::string> prefix = decode_hex(value);
  if (!prefix || (kind != 'r' && kind != 'w')) return false;
  (kind == 'r' ? limits.read_prefixes : limits.write_prefixes).push_back(*prefix);
  return true;
}

}  // namespace

std::vector<std::string> TokenLimits::list_prefixes(Access access) const {
  if (access == Access::kWrite && !write_prefixes.empty()) return write_prefixes;
  std::vector<std::string> prefixes = read_prefixes;
  if (!prefixes.empty()) prefixes.insert(prefixes.end(), write_prefixes.begin(), write_prefixes.end());
  return prefixes;
}

bool TokenLimits::permits_name(Access access, std::string_view name) const {
  const std::vector<std::string> prefixes = list_prefixes(access);
  // A prefix such as "s", which is meant for datasets, must not open all buckets.
  constexpr std::string_view kObjectScheme = "s3://";
  return prefixes.empty() || std::ranges::any_of(prefixes, [&](const std::string& prefix) {
           return name.starts_with(prefix) && name.starts_with(kObjectScheme) == prefix.starts_with(kObjectScheme);
         });
}

std::string format_limits(const TokenLimits& limits) {
  return format_prefixes('r', limits.read_prefixes) + format_prefixes('w', limits.write_prefixes) +
         (limits.max_priority ? fmt::format("{}p{}", kLimitSeparator, *limits.max_priority) : "");
}

std::optional<TokenLimits> parse_limits(std::string_view text) {
  TokenLimits limits;
  while (!text.empty()) {
    const std::string_view limit = text.substr(0, text.find(kLimitSeparator, 1));
    if (limit.size() < 3 || limit[0] != kLimitSeparator || !try_add_limit(limit[1], limit.substr(2), limits)) {
      return std::nullopt;
    }
    text.remove_prefix(limit.size());
  }
  return limits;
}

}  // namespace pipesort::net
