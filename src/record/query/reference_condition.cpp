#include "record/query/reference_condition.h"

#include <algorithm>

#include "record/schema/schema.h"
#include "util/hex.h"

namespace pipesort::record {

ReferenceCondition::ReferenceCondition(const pb::Schema& schema, const ConditionSyntax& syntax)
    : kind_(syntax.kind), is_negated_(syntax.is_negated), orders_(syntax.orders) {
  for (const ConditionSyntax& child : syntax.children) children_.emplace_back(schema, child);
  if (kind_ == ConditionSyntax::Kind::kBetween) {
    add_comparison(schema, syntax, kOrderGreater | kOrderEqual, 1);
    add_comparison(schema, syntax, kOrderLess | kOrderEqual, 2);
  } else if (children_.empty()) {
    resolve_operands(schema, syntax.operands);
  }
}

void ReferenceCondition::add_comparison(const pb::Schema& schema, const ConditionSyntax& between, unsigned orders,
                                        std::size_t index) {
  children_.emplace_back(schema, ConditionSyntax{.kind = ConditionSyntax::Kind::kCompare,
                                                 .orders = orders,
                                                 .operands = {between.operands[0], between.operands[index]}});
}

void ReferenceCondition::resolve_operands(const pb::Schema& schema, std::vector<ConditionOperand> operands) {
  if (!operands.front().is_field()) {
    std::ranges::reverse(operands);
    const bool has_one_direction = ((orders_ & kOrderLess) != 0) != ((orders_ & kOrderGreater) != 0);
    if (has_one_direction) orders_ ^= kOrderLess | kOrderGreater;
  }
  for (const ConditionOperand& operand : operands) {
    if (operand.is_field()) fields_.push_back(resolve_field(schema, operand.text));
    if (operand.kind == ConditionOperand::Kind::kHex) fields_.front().set_type(pb::SchemaField::bytes);
  }
  for (const pb::SchemaField& field : fields_) {
    if (float_length_ == 0 && is_float(get_key_field(field).type)) float_length_ = field.length();
  }
  if (!is_numeric(fields_.front())) encoding_ = &get_field_encoding(schema, fields_.front());
  if (kind_ == ConditionSyntax::Kind::kLike) {
    pattern_.emplace(operands[1].text, operands.size() > 2 ? operands[2].text : "", *encoding_);
    return;
  }
  for (const ConditionOperand& operand : operands) {
    if (!operand.is_field()) literals_.push_back(convert_literal(operand));
  }
  std::ranges::sort(literals_, [this](const Value& left, const Value& right) { return compare(left, right) < 0; });
}

ReferenceCondition::Value ReferenceCondition::convert_literal(const ConditionOperand& literal) const {
  if (literal.kind == ConditionOperand::Kind::kHex) return {.text = decode_hex(literal.text).value_or("")};
  if (literal.kind == ConditionOperand::Kind::kNumber) {
    const std::size_t offset = literal.text.find_first_of("eE");
    if (float_length_ > 0 || offset == std::string::npos) return convert_number(literal.text);
    return convert_number(
        format_decimal(parse_decimal(literal.text.substr(0, offset)), std::stoi(literal.text.substr(offset + 1))));
  }
  std::string text = encoding_->encode(literal.text);
  if (fields_.front().type() != pb::SchemaField::bytes) return {.text = std::string(encoding_->trim_padding(text))};
  text.resize(std::max<std::size_t>(text.size(), fields_.front().length()), encoding_->get_blank());
  return {.text = std::move(text)};
}

ReferenceCondition::Value ReferenceCondition::convert_number(std::string number) const {
  if (float_length_ == 0) return {.text = std::move(number)};
  const std::optional<long double> rounded = parse_float(number, float_length_);
  return {.float_value = rounded ? *rounded : std::strtold(number.c_str(), nullptr)};
}

ReferenceCondition::Value ReferenceCondition::read_field(const pb::SchemaField& field, const std::byte* record) const {
  const std::string_view bytes = view_field(field, record);
  if (field.type() == pb::SchemaField::bytes) return {.text = std::string(bytes)};
  if (encoding_ != nullptr) return {encoding_->is_valid(bytes), std::string(encoding_->trim_padding(bytes))};
  if (const KeyType type = get_key_field(field).type; is_float(type)) return {.float_value = read_float(type, bytes)};
  DigitBuffer buffer;
  const Decimal number = read_number(field, bytes, buffer);
  if (!number.is_valid) return {.is_valid = false};
  std::string text = number.is_negative ? "-0" : "0";
  text.append(number.integer).append(".").append(number.fraction);
  return convert_number(std::move(text));
}

int ReferenceCondition::compare(const Value& left, const Value& right) const {
  if (float_length_ > 0) return compare_floats(left.float_value, right.float_value);
  if (encoding_ == nullptr) return compare_decimals(parse_decimal(left.text), parse_decimal(right.text));
  return compare_values(get_key_field(fields_.front()).type, left.text, right.text);
}

std::optional<bool> ReferenceCondition::evaluate(const std::byte* record) const {
  const std::optional<bool> result = children_.empty() ? evaluate_predicate(record) : evaluate_children(record);
  return result ? std::optional(*result != is_negated_) : std::nullopt;
}

std::optional<bool> ReferenceCondition::evaluate_children(const std::byte* record) const {
  const bool deciding_result = kind_ == ConditionSyntax::Kind::kOr;
  std::optional<bool> result = !deciding_result;
  for (const ReferenceCondition& child : children_) {
    const std::optional<bool> child_result = child.evaluate(record);
    if (child_result == deciding_result) return child_result;
    if (!child_result) result.reset();
  }
  return result;
}

std::optional<bool> ReferenceCondition::evaluate_predicate(const std::byte* record) const {
  const Value subject = read_field(fields_.front(), record);
  if (kind_ == ConditionSyntax::Kind::kValid) return subject.is_valid;
  if (!subject.is_valid) return std::nullopt;
  if (pattern_) return pattern_->is_match(encoding_->trim_padding(subject.text));
  if (kind_ == ConditionSyntax::Kind::kIn) {
    return std::ranges::binary_search(
        literals_, subject, [this](const Value& left, const Value& right) { return compare(left, right) < 0; });
  }
  const Value other = literals_.empty() ? read_field(fields_.back(), record) : literals_.front();
  if (!other.is_valid) return std::nullopt;
  const int order = compare(subject, other);
  return (orders_ & (order < 0 ? kOrderLess : order == 0 ? kOrderEqual : kOrderGreater)) != 0;
}

}  // namespace pipesort::record
