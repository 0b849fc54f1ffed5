#include "util/natural_order.h"

#include <algorithm>
#include <compare>

namespace pipesort {
namespace {

bool is_digit(char character) { return character >= '0' && character <= '9'; }

// Removes the leading digit sequence from `text`, and returns it without leading zeros.
std::string_view take_number(std::string_view& text) {
  std::string_view number(text.begin(), std::ranges::find_if_not(text, is_digit));
  text.remove_prefix(number.size());
  number.remove_prefix(std::min(number.find_first_not_of('0'), number.size()));
  return number;
}

int take_byte_rank(std::string_view& text) {
  const auto byte = static_cast<unsigned char>(text.front());
  text.remove_prefix(1);
  return byte == '/' ? -1 : byte;
}

std::strong_ordering compare_numbers(std::string_view left, std::string_view right) {
  return left.size() != right.size() ? left.size() <=> right.size() : left <=> right;
}

std::strong_ordering compare_ignoring_leading_zeros(std::string_view left, std::string_view right) {
  while (!left.empty() && !right.empty()) {
    const std::strong_ordering order = is_digit(left.front()) && is_digit(right.front())
                                           ? compare_numbers(take_number(left), take_number(right))
                                           : take_byte_rank(left) <=> take_byte_rank(right);
    if (std::is_neq(order)) return order;
  }
  return left.size() <=> right.size();
}

}  // namespace

bool is_natural_less(std::string_view left, std::string_view right) {
  const std::strong_ordering order = compare_ignoring_leading_zeros(left, right);
  return std::is_eq(order) ? left < right : std::is_lt(order);
}

}  // namespace pipesort
