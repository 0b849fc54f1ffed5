#include "cli/argument_parsers.h"

#include <charconv>
#include <cmath>
#include <limits>
#include <optional>

#include "plan/profiles.h"
#include "record/schema/schema.h"
#include "record/sort_key.h"
#include "util/error.h"
#include "util/hex.h"
#include "util/units.h"
#include "util/utf8.h"

namespace pipesort::cli {
namespace {

constexpr std::uint32_t kMaxThreadCount = 1024;

// Returns nothing unless all of `text` is a number that fits in `Number`.
template <typename Number>
std::optional<Number> convert_number(std::string_view text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc{} || end != text.end()) return std::nullopt;
  return number;
}

}  // namespace

std::string parse_nonempty_string(const std::string& text) {
  if (text.empty()) throw InvalidInputError("the value is empty");
  return text;
}

std::string parse_utf8_string(const std::string& text) {
  const std::string valid_text = replace_invalid_utf8(parse_nonempty_string(text));
  if (valid_text != text) throw InvalidInputError("'{}' is not valid UTF-8", valid_text);
  return text;
}

std::function<std::uint32_t(const std::string&)> make_range_parser(std::uint32_t minimum, std::uint32_t maximum) {
  return [minimum, maximum](const std::string& text) {
    const std::optional<std::uint32_t> value = convert_number<std::uint32_t>(text);
    if (!value || *value < minimum || *value > maximum) {
      throw InvalidInputError("'{}' is not a whole number in [{}, {}]", text, minimum, maximum);
    }
    return *value;
  };
}

std::int32_t parse_signed_integer(const std::string& text) {
  const std::optional<std::int32_t> value = convert_number<std::int32_t>(text);
  if (!value) throw InvalidInputError("'{}' is not a 32-bit integer", text);
  return *value;
}

double parse_real_number(const std::string& text) {
  const std::optional<double> value = convert_number<double>(text);
  if (!value || !std::isfinite(*value)) throw InvalidInputError("'{}' is not a number", text);
  return *value;
}

std::uint32_t parse_record_size(const std::string& text) {
  const std::uint64_t record_size = parse_exact_size(text);
  record::validate_record_size(record_size);
  return static_cast<std::uint32_t>(record_size);
}

std::uint32_t parse_replica_count(const std::string& text) {
  return make_range_parser(1, std::numeric_limits<std::uint32_t>::max())(text);
}

std::uint32_t parse_thread_count(const std::string& text) { return make_range_parser(1, kMaxThreadCount)(text); }

pb::KeyField parse_key_field(const std::string& text) {
  std::string_view range = text;
  const auto take_suffix = [&range](std::string_view suffix) {
    const bool is_present = range.ends_with(suffix);
    range.remove_suffix(is_present ? suffix.size() : 0);
    return is_present;
  };
  bool blanks_first = take_suffix(":blanks-first");
  const bool descending = !take_suffix(":asc") && take_suffix(":desc");
  blanks_first = blanks_first || take_suffix(":blanks-first");
  pb::KeyField field;
  field.set_descending(descending);
  field.set_blanks_first(blanks_first);
  if (record::is_field_name(range)) {
    field.set_name(parse_utf8_string(std::string(range)));
    return field;
  }
  try {
    const pb::SchemaField position = record::parse_field_position(range);
    if (position.type() == pb::SchemaField::zoned_leading) throw InvalidInputError("that type cannot be a key");
    field.set_offset(position.offset());
    field.set_length(position.length());
    field.set_type(record::get_key_field(position).type);
    return field;
  } catch (const InvalidInputError& error) {
    throw InvalidInputError("'{}' is not OFFSET:LENGTH[:TYPE][:desc]: {}", text, error.what());
  }
}

pb::UniqueMode parse_unique_mode(const std::string& text) {
  if (text == "first") return pb::first;
  if (text == "last") return pb::last;
  throw InvalidInputError("invalid value \"{}\": expected first or last", text);
}

pb::ExchangeRoute parse_exchange_route(const std::string& text) {
  if (text == "auto") return pb::ExchangeRoute::automatic;
  if (text == "direct") return pb::ExchangeRoute::direct;
  if (text == "grouped") return pb::ExchangeRoute::grouped;
  if (text == "two-hop") return pb::ExchangeRoute::two_hop;
  if (text == "deferred") return pb::ExchangeRoute::deferred;
  throw InvalidInputError("invalid exchange route \"{}\": expected auto, direct, deferred or grouped", text);
}

pb::RecordFormat parse_record_format(const std::string& text) {
  if (text == "auto") return pb::auto_detect;
  if (text == "binary") return pb::binary;
  if (text == "lines") return pb::lines;
  throw InvalidInputError("invalid record format \"{}\": expected auto, binary or lines", text);
}

std::string parse_hex_bytes(const std::string& text) {
  const std::optional<std::string> bytes = decode_hex(parse_nonempty_string(text));
  if (!bytes) throw InvalidInputError("expected an even number of hex digits");
  return *bytes;
}

std::string list_profile_names() {
  std::vector<std::string_view> names;
  for (const plan::Profile& profile : plan::get_profiles()) names.push_back(profile.name);
  return fmt::format("{}", fmt::join(names, ", "));
}

}  // namespace pipesort::cli
