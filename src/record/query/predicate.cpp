#include "record/query/predicate.h"

#include <algorithm>
#include <deque>
#include <memory>

#include "record/query/like_pattern.h"
#include "record/schema/field_values.h"
#include "record/schema/schema.h"
#include "record/schema/word_reader.h"
#include "util/hex.h"

namespace pipesort::record {
namespace {

using OperandKind = ConditionOperand::Kind;
// Holds the characters to which the values of literals point.
using LiteralStorage = std::deque<std::string>;

Truth to_truth(bool value) { return static_cast<Truth>(2 * static_cast<int>(value)); }

Truth test_order(unsigned orders, int order) {
  return to_truth((orders >> (static_cast<int>(order >= 0) + static_cast<int>(order > 0)) & 1) != 0);
}

bool is_float_field(const pb::SchemaField& field) { return is_float(get_key_field(field).type); }

// Returns the number, which may have an exponent, times 10^scale.
Decimal parse_number_literal(std::string_view text, int scale, LiteralStorage& storage) {
  const std::size_t offset = std::min(text.find_first_of("eE"), text.size());
  const int exponent = offset < text.size() ? std::stoi(std::string(text.substr(offset + 1))) : 0;
  return parse_decimal(storage.emplace_back(format_decimal(parse_decimal(text.substr(0, offset)), exponent + scale)));
}

// Each reader turns a field and literals into one type of values. read() returns nothing for an invalid value.

// Values are doubled, so that an odd one can stand for a literal between two of them.
class DoubledWordReader {
 public:
  using Value = __int128;

  DoubledWordReader(const pb::Schema& schema, const pb::SchemaField& field)
      : reader_(schema, field), scale_(field.scale()) {}

  std::optional<Value> read(const std::byte* record, DigitBuffer& /*buffer*/) const {
    const std::optional<Value> value = reader_.read(record);
    return value ? std::optional(2 * *value) : std::nullopt;
  }

  Value convert(const ConditionOperand& literal, LiteralStorage& storage) const {
    const Decimal number = parse_number_literal(literal.text, scale_, storage);
    // Any longer number lies beyond all values.
    constexpr std::size_t kMaxDigitCount = 30;
    Value value = 0;
    for (const char digit : number.integer.substr(0, kMaxDigitCount)) value = 10 * value + (digit - '0');
    value = 2 * value + (number.fraction.empty() ? 0 : 1);
    return number.is_negative ? -value : value;
  }

  static int compare(Value left, Value right) {
    return static_cast<int>(left > right) - static_cast<int>(left < right);
  }

 private:
  WordReader reader_;
  int scale_;
};

struct DecimalReader {
  using Value = Decimal;

  std::optional<Value> read(const std::byte* record, DigitBuffer& buffer) const {
    const Decimal number = read_number(field, view_field(field, record), buffer);
    return number.is_valid ? std::optional(number) : std::nullopt;
  }
  static Value convert(const ConditionOperand& literal, LiteralStorage& storage) {
    return parse_number_literal(literal.text, /*scale=*/0, storage);
  }
  static int compare(const Value& left, const Value& right) { return compare_decimals(left, right); }

  pb::SchemaField field;
};

// Rounds literals, and fields that are not floating-point, as a lookup does.
struct FloatReader {
  using Value = long double;

  std::optional<Value> read(const std::byte* record, DigitBuffer& buffer) const {
    if (is_float_field(field)) return read_float(static_cast<KeyType>(field.type()), view_field(field, record));
    const Decimal number = read_number(field, view_field(field, record), buffer);
    if (!number.is_valid) return std::nullopt;
    const std::string text = format_decimal(number);
    return parse_float(text, float_length).value_or(std::strtold(text.c_str(), nullptr));
  }
  Value convert(const ConditionOperand& literal, LiteralStorage& /*storage*/) const {
    return parse_float(literal.text, float_length).value_or(std::strtold(literal.text.c_str(), nullptr));
  }
  static int compare(Value left, Value right) { return compare_floats(left, right); }

  pb::SchemaField field;
  std::size_t float_length;
};

// Bytes are compared as they are, and text without its padding.
class TextReader {
 public:
  using Value = std::string_view;

  TextReader(const pb::Schema& schema, pb::SchemaField field)
      : field_(std::move(field)), encoding_(&get_field_encoding(schema, field_)) {}

  std::optional<Value> read(const std::byte* record, DigitBuffer& /*buffer*/) const {
    const std::string_view value = view_field(field_, record);
    if (field_.type() == pb::SchemaField::bytes) return value;
    return encoding_->is_valid(value) ? std::optional(encoding_->trim_padding(value)) : std::nullopt;
  }

  Value convert(const ConditionOperand& literal, LiteralStorage& storage) const {
    if (literal.kind == OperandKind::kHex) {
      const std::optional<std::string> bytes = decode_hex(literal.text);
      if (bytes && bytes->size() == field_.length()) return storage.emplace_back(*bytes);
      throw InvalidInputError("the literal at position {} is not {} hex digits", literal.position, 2 * field_.length());
    }
    std::string& bytes = storage.emplace_back(encoding_->encode(literal.text));
    if (field_.type() != pb::SchemaField::bytes) return encoding_->trim_padding(bytes);
    const std::size_t padding_size = subtract_saturating(field_.length(), bytes.size());
    if (padding_size * storage.size() > kMaxPaddingBytes)
      throw InvalidInputError("its literals need more than {} bytes of padding", kMaxPaddingBytes);
    return bytes.append(padding_size, encoding_->get_blank());
  }

  int compare(Value left, Value right) const {
    return field_.type() == pb::SchemaField::ebcdic ? compare_values(pb::KeyField::ebcdic, left, right)
                                                    : left.compare(right);
  }

 private:
  static constexpr std::size_t kMaxPaddingBytes = 16 * kMiB;

  pb::SchemaField field_;
  const TextEncoding* encoding_;
};

using Evaluator = decltype(Predicate::evaluate);

// `test(record, buffer)` returns the Truth of one record.
template <typename Test>
Evaluator make_evaluator(const pb::Schema& schema, Test test) {
  return [test = std::move(test), record_size = std::size_t{schema.record_size()}](const PredicateBatch& batch) {
    DigitBuffer buffer;
    const auto [records, indexes, results] = batch;
    for (const std::uint16_t index : indexes) results[index] = test(records + index * record_size, buffer);
  };
}

template <typename Reader>
Evaluator compare_with_literals(const pb::Schema& schema, const Reader& reader, unsigned orders,
                                std::span<const ConditionOperand> literals) {
  const auto storage = std::make_shared<LiteralStorage>();
  std::vector<typename Reader::Value> values;
  for (const ConditionOperand& literal : literals) values.push_back(reader.convert(literal, *storage));
  if (values.size() == 1) {
    return make_evaluator(schema, [reader, orders, storage, literal = values.front()](auto* record, auto& buffer) {
      const auto value = reader.read(record, buffer);
      return value ? test_order(orders, reader.compare(*value, literal)) : Truth::kUnknown;
    });
  }
  const auto is_less = [reader](const auto& left, const auto& right) { return reader.compare(left, right) < 0; };
  std::ranges::sort(values, is_less);
  return make_evaluator(schema, [reader, is_less, storage, values](auto* record, auto& buffer) {
    const auto value = reader.read(record, buffer);
    return value ? to_truth(std::ranges::binary_search(values, *value, std::cref(is_less))) : Truth::kUnknown;
  });
}

template <typename Reader>
Evaluator compare_readers(const pb::Schema& schema, const Reader& left, const Reader& right, unsigned orders) {
  return make_evaluator(schema, [left, right, orders](auto* record, auto& buffer) {
    DigitBuffer right_buffer;
    const auto left_value = left.read(record, buffer);
    const auto right_value = right.read(record, right_buffer);
    return left_value && right_value ? test_order(orders, left.compare(*left_value, *right_value)) : Truth::kUnknown;
  });
}

Evaluator compile_field_comparison(const pb::Schema& schema, const pb::SchemaField& left, const pb::SchemaField& right,
                                   unsigned orders) {
  if (!is_numeric(left) && left.type() == right.type()) {
    if (&get_field_encoding(schema, left) != &get_field_encoding(schema, right) &&
        left.type() != pb::SchemaField::bytes)
      throw InvalidInputError("it cannot be compared with field {}, which has another encoding", right.name());
    return compare_readers(schema, TextReader(schema, left), TextReader(schema, right), orders);
  }
  if (!is_numeric(left) || !is_numeric(right)) {
    throw InvalidInputError("it cannot be compared with field {} of type {}", right.name(),
                            get_field_type_name(right.type()));
  }
  if (!is_float_field(left) && !is_float_field(right))
    return compare_readers(schema, DecimalReader{left}, DecimalReader{right}, orders);
  const std::size_t length = is_float_field(left) ? left.length() : right.length();
  return compare_readers(schema, FloatReader{left, length}, FloatReader{right, length}, orders);
}

Evaluator compile_literal_comparison(const pb::Schema& schema, pb::SchemaField field, unsigned orders,
                                     std::span<const ConditionOperand> literals) {
  // Hex digits stand for the raw bytes of a field of any type. The parser keeps them apart from other literals.
  if (literals.front().kind == OperandKind::kHex) field.set_type(pb::SchemaField::bytes);
  for (const ConditionOperand& literal : literals) {
    if (!literal.is_field() && (literal.kind == OperandKind::kNumber) == is_numeric(field)) continue;
    throw InvalidInputError("expected {} at position {}",
                            is_numeric(field) ? "a number without quotes" : "text in single quotes", literal.position);
  }
  if (!is_numeric(field)) return compare_with_literals(schema, TextReader(schema, field), orders, literals);
  if (is_float_field(field)) return compare_with_literals(schema, FloatReader{field, field.length()}, orders, literals);
  if (WordReader::can_read(schema, field))
    return compare_with_literals(schema, DoubledWordReader(schema, field), orders, literals);
  return compare_with_literals(schema, DecimalReader{field}, orders, literals);
}

Evaluator compile_like(const pb::Schema& schema, const pb::SchemaField& field,
                       std::span<const ConditionOperand> literals) {
  if (is_numeric(field)) throw InvalidInputError("LIKE needs a text field");
  for (const ConditionOperand& literal : literals) {
    if (literal.kind != OperandKind::kText)
      throw InvalidInputError("expected text in single quotes at position {}", literal.position);
  }
  const std::string escape = literals.size() > 1 ? literals[1].text : "";
  if (literals.size() > 1 && escape.size() != 1) throw InvalidInputError("ESCAPE needs one ASCII character");
  const TextEncoding* encoding = &get_field_encoding(schema, field);
  return make_evaluator(schema,
                        [reader = TextReader(schema, field), encoding,
                         pattern = LikePattern(literals[0].text, escape, *encoding)](auto* record, auto& buffer) {
                          const auto value = reader.read(record, buffer);
                          return value ? to_truth(pattern.is_match(encoding->trim_padding(*value))) : Truth::kUnknown;
                        });
}

Evaluator compile_validity(const pb::Schema& schema, const pb::SchemaField& field) {
  const auto test_reader = [&](const auto& reader) {
    return make_evaluator(
        schema, [reader](auto* record, auto& buffer) { return to_truth(reader.read(record, buffer).has_value()); });
  };
  if (!is_numeric(field)) return test_reader(TextReader(schema, field));
  if (is_float_field(field)) return test_reader(FloatReader{field, field.length()});
  return WordReader::can_read(schema, field) ? test_reader(DoubledWordReader(schema, field))
                                             : test_reader(DecimalReader{field});
}

pb::SchemaField resolve_operand(const pb::Schema& schema, const ConditionOperand& operand, bool is_subject) try {
  if (!operand.is_field()) throw InvalidInputError("expected a field at position {}", operand.position);
  return resolve_field(schema, operand.text);
} catch (const InvalidInputError&) {
  // A literal in the wrong quotes, or a mistyped number, must not appear in the message.
  constexpr std::ptrdiff_t kMaxDigitCount = 5;
  const bool has_many_digits =
      operand.text.find(':') == std::string::npos &&
      std::ranges::count_if(operand.text, [](char byte) { return byte >= '0' && byte <= '9'; }) > kMaxDigitCount;
  if (!operand.is_field() || !(has_many_digits || (!is_subject && operand.kind == OperandKind::kQuotedField))) throw;
  throw InvalidInputError("unknown field at position {}; put text in single quotes", operand.position);
}

}  // namespace

Predicate compile_predicate(const pb::Schema& schema, const ConditionSyntax& syntax) {
  using Kind = ConditionSyntax::Kind;
  std::vector<ConditionOperand> operands = syntax.operands;
  unsigned orders = syntax.kind == Kind::kIn ? kOrderEqual : syntax.orders;
  if (syntax.kind == Kind::kCompare && !operands[0].is_field() && operands[1].is_field()) {
    std::swap(operands[0], operands[1]);
    orders = (orders & kOrderEqual) | (orders & kOrderLess) << 2 | (orders & kOrderGreater) >> 2;
  }
  std::vector<pb::SchemaField> fields = {
      resolve_operand(schema, operands[0], operands[0].position == syntax.operands[0].position)};
  if (syntax.kind == Kind::kCompare && operands[1].is_field())
    fields.push_back(resolve_operand(schema, operands[1], /*is_subject=*/false));
  const pb::SchemaField& field = fields.front();
  const std::span<const ConditionOperand> literals = std::span(operands).subspan(1);
  try {
    if (syntax.kind == Kind::kValid) return {compile_validity(schema, field), fields};
    if (syntax.kind == Kind::kLike) return {compile_like(schema, field, literals), fields};
    if (fields.size() > 1) return {compile_field_comparison(schema, field, fields.back(), orders), fields};
    return {compile_literal_comparison(schema, field, orders, literals), fields};
  } catch (const InvalidInputError& error) {
    throw InvalidInputError("field {} of type {}: {}", field.name(), get_field_type_name(field.type()), error.what());
  }
}

bool has_valid_value(const pb::Schema& schema, const pb::SchemaField& field, const std::byte* record) {
  const std::uint16_t index = 0;
  Truth result = Truth::kFalse;
  compile_validity(schema, field)({record, {&index, 1}, &result});
  return result == Truth::kTrue;
}

}  // namespace pipesort::record
