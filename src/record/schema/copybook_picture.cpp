#include "record/schema/copybook_picture.h"

#include <algorithm>
#include <cmath>
#include <tao/pegtl.hpp>

#include "record/key_field.h"
#include "record/sort_key.h"
#include "util/error.h"
#include "util/utf8.h"

namespace pipesort::record {
namespace {
namespace picture {

using namespace tao::pegtl;  // NOLINT(google-build-using-namespace): a grammar consists of these names.

constexpr std::size_t kMaxQuotedSize = 50;
constexpr std::size_t kMaxBinaryDigitCount = 18;

struct Symbol
    : sor<string<'C', 'R'>, string<'D', 'B'>,
          one<'A', 'B', 'E', 'G', 'N', 'P', 'S', 'V', 'X', 'Z', '9', '0', '/', ',', '.', '+', '-', '*', '$'>> {};
struct RepeatCount : rep_min_max<1, 9, digit> {};
struct Grammar : until<eof, Symbol, opt<one<'('>, RepeatCount, one<')'>>> {};

// These match expanded pictures.
struct Nines : star<one<'9'>> {};
struct Numeric : seq<opt<one<'S'>>,
                     sor<seq<opt<one<'V'>>, plus<one<'P'>>, Nines>, seq<Nines, plus<one<'P'>>, opt<one<'V'>>>,
                         seq<Nines, opt<one<'V'>, Nines>>>,
                     eof> {};
// The edited numbers whose values the type `decimal` reads.
struct Unsigned : seq<Nines, opt<one<'.'>, Nines>> {};
struct Decimal : seq<sor<seq<plus<one<'+', '-'>>, Unsigned>, seq<star<one<'Z'>>, Unsigned, opt<one<'+', '-'>>>>, eof> {
};

template <typename Rule>
struct Action : nothing<Rule> {};

template <>
struct Action<Symbol> {
  static void apply(const auto& input, std::string& symbols) { symbols += input.string_view(); }
};

template <>
struct Action<RepeatCount> {
  static bool apply(const auto& input, std::string& symbols) {
    const std::size_t count = std::stoul(input.string());
    if (symbols.size() + count > kMaxRecordSize + 1) {
      throw InvalidInputError("the PICTURE exceeds the largest record_size={}", kMaxRecordSize);
    }
    if (count > 0) symbols.append(count - 1, symbols.back());
    return count > 0;
  }
};

template <typename Rule>
bool is_match(const std::string& symbols) {
  return parse<Rule>(memory_input<tracking_mode::lazy>(symbols, ""));
}

[[noreturn]] void refuse(const CopybookEntry& entry, std::string_view reason) {
  throw InvalidInputError("PICTURE {:?} {}", replace_invalid_utf8(entry.picture.substr(0, kMaxQuotedSize)), reason);
}

// Returns the picture without repeat counts.
std::string expand(const CopybookEntry& entry) {
  std::string symbols;
  if (!parse<Grammar, Action>(memory_input(entry.picture, ""), symbols)) refuse(entry, "is invalid");
  return symbols;
}

pb::SchemaField make_field(std::size_t length, pb::SchemaField::Type type, int scale = 0) {
  pb::SchemaField field;
  field.set_length(length);
  field.set_type(type);
  field.set_scale(scale);
  return field;
}

int get_scale(std::string_view symbols) {
  const auto scaling_count = static_cast<int>(std::ranges::count(symbols, 'P'));
  if (scaling_count > 0 && symbols.find('P') > symbols.find('9')) return -scaling_count;
  if (scaling_count > 0) return scaling_count + static_cast<int>(std::ranges::count(symbols, '9'));
  return static_cast<int>(std::ranges::count(symbols.substr(std::min(symbols.find('V'), symbols.size())), '9'));
}

pb::SchemaField describe_number(const CopybookEntry& entry, const std::string& symbols, bool is_mainframe) {
  const std::size_t digit_count = std::ranges::count(symbols, '9');
  const bool is_signed = symbols.starts_with('S');
  const int scale = get_scale(symbols);
  const CobolUsage usage = entry.usage.value_or(CobolUsage::kDisplay);
  if (digit_count == 0) refuse(entry, "has no digit");
  if (usage == CobolUsage::kPacked) return make_field(digit_count / 2 + 1, pb::SchemaField::packed, scale);
  if (usage == CobolUsage::kDisplay) {
    const CobolSign sign = is_signed ? entry.sign.value_or(CobolSign()) : CobolSign();
    // Such a long string of digits is an identifier.
    if (digit_count == symbols.size() && digit_count > kMaxDecimalFieldLength)
      return make_field(digit_count, pb::SchemaField::text);
    return make_field(digit_count + (sign.is_separate ? 1 : 0),
                      sign.is_leading && !sign.is_separate ? pb::SchemaField::zoned_leading : pb::SchemaField::zoned,
                      scale);
  }
  if (digit_count > kMaxBinaryDigitCount) refuse(entry, "has more than 18 digits, which a binary item cannot hold");
  std::size_t length = digit_count <= 4 ? 2 : digit_count <= 9 ? 4 : 8;
  if (usage == CobolUsage::kMinimalBinary) {
    length = static_cast<std::size_t>(
        std::ceil((static_cast<double>(digit_count) * std::log2(10) + (is_signed ? 1 : 0)) / 8));
  }
  if (usage == CobolUsage::kNativeBinary && !is_mainframe)
    return make_field(length, is_signed ? pb::SchemaField::int_le : pb::SchemaField::uint_le, scale);
  return make_field(length, is_signed ? pb::SchemaField::int_be : pb::SchemaField::uint_be, scale);
}

pb::SchemaField describe_text(const CopybookEntry& entry, const std::string& symbols, bool is_mainframe) {
  const CobolUsage usage = entry.usage.value_or(CobolUsage::kDisplay);
  if (usage == CobolUsage::kMinimalBinary && symbols.find_first_not_of('X') == std::string::npos)
    return make_field(symbols.size(), pb::SchemaField::uint_be);
  if (usage != CobolUsage::kDisplay) refuse(entry, "is not numeric, which its USAGE requires");
  if (symbols.find('S') != std::string::npos || std::ranges::count(symbols, 'V') > 1) refuse(entry, "is invalid");
  const std::size_t length = symbols.size() - std::ranges::count(symbols, 'V') - std::ranges::count(symbols, 'P');
  if (is_mainframe || length > kMaxDecimalFieldLength || !is_match<Decimal>(symbols))
    return make_field(length, pb::SchemaField::text);
  const std::string fraction = symbols.substr(std::min(symbols.find('.'), symbols.size()));
  return make_field(length, pb::SchemaField::decimal, static_cast<int>(std::ranges::count(fraction, '9')));
}

}  // namespace picture
}  // namespace

pb::SchemaField describe_elementary_item(const CopybookEntry& entry, bool is_mainframe) {
  if (entry.usage == CobolUsage::kFloat || entry.usage == CobolUsage::kDouble) {
    if (!entry.picture.empty()) picture::refuse(entry, "is not allowed with COMP-1 and COMP-2");
    // A mainframe's floating-point numbers are hexadecimal, and no type reads those.
    return picture::make_field(entry.usage == CobolUsage::kFloat ? sizeof(float) : sizeof(double),
                               is_mainframe ? pb::SchemaField::bytes : pb::SchemaField::float_le);
  }
  if (entry.picture.empty()) throw InvalidInputError("the entry has neither a PICTURE nor subordinate entries");
  const std::string symbols = picture::expand(entry);
  if (entry.usage == CobolUsage::kDoubleByte || symbols.find_first_of("GN") != std::string::npos) {
    if (symbols.find_first_not_of("GNB9") != std::string::npos)
      picture::refuse(entry, "is not supported as double-byte");
    return picture::make_field(2 * symbols.size(), pb::SchemaField::bytes);
  }
  return picture::is_match<picture::Numeric>(symbols) ? picture::describe_number(entry, symbols, is_mainframe)
                                                      : picture::describe_text(entry, symbols, is_mainframe);
}

}  // namespace pipesort::record
