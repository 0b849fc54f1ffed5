// Values of options and configuration keys, names and paths.
#include <cmath>

#include "cli/argument_parsers.h"
#include "fuzz_target.h"
#include "net/transport/address.h"
#include "record/key_values.h"
#include "record/sort_key.h"
#include "util/hex.h"
#include "util/name.h"
#include "util/natural_order.h"
#include "util/units.h"

namespace pipesort::fuzz {

namespace {

// The first byte selects the type, and the halves of the rest are two values, which may be invalid.
void test_key_values(std::string_view input) {
  const auto length = static_cast<std::uint32_t>(subtract_saturating(input.size(), 1) / 2);
  if (length == 0) return;
  const auto type = static_cast<record::KeyType>(static_cast<std::uint8_t>(input[0]) % pb::KeyField::Type_ARRAYSIZE);
  const record::SortKeyFormat format(length, {{.length = length, .type = type}});
  const std::string_view left = input.substr(1, length);
  const std::string_view right = input.substr(1 + length, length);
  const int encoded_order = format.encode_concatenated(left, 0).compare(format.encode_concatenated(right, 0));
  const int order = record::compare_values(type, left, right);
  check_property(!record::is_valid_value(type, left) || !record::is_valid_value(type, right) ||
                     (order <=> 0) == (encoded_order <=> 0),
                 "the encoding of valid keys has their order");
}

}  // namespace

void test_input(std::string_view input) {
  const std::string text(input);
  const auto test_parser = allow_refusal<InvalidInputError, std::function<void()>>;
  test_parser([&] { format_size(parse_size(input)); });
  test_parser([&] { parse_count(input); });
  test_parser([&] {
    const double rate = parse_rate(input);
    check_property(std::isfinite(rate) && rate >= 0 && !format_rate(rate).empty(), "a rate is finite and not negative");
  });
  test_parser([&] {
    const Seconds duration = parse_duration(input);
    check_property(std::isfinite(duration.count()) && duration.count() >= 0 && !format_duration(duration).empty(),
                   "a duration is finite and not negative");
  });
  test_parser([&] { cli::parse_key_field(text); });
  test_parser([&] { test_key_values(input); });
  test_parser([&] { cli::parse_signed_integer(text); });
  test_parser([&] { check_property(std::isfinite(cli::parse_real_number(text)), "a number is finite"); });
  test_parser(
      [&] { check_property(encode_hex(cli::parse_hex_bytes(text)).size() == text.size(), "each digit counts"); });
  test_parser([&] {
    validate_name("name", input);
    check_property(text.find('/') == std::string::npos && !text.starts_with('.'), "a name is not a path");
  });

  std::optional<net::Address> address;
  test_parser([&] { address = net::parse_address(input); });
  check_property(!address || net::parse_address(net::format_address(*address)) == address,
                 "an address survives formatting");

  const std::string_view left = input.substr(0, input.size() / 2);
  const std::string_view right = input.substr(input.size() / 2);
  check_property(int{is_natural_less(left, right)} + int{is_natural_less(right, left)} == int{left != right},
                 "the natural order is strict and total");
}

}  // namespace pipesort::fuzz
