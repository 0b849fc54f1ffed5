#pragma once

#include <optional>
#include <string>
#include <vector>

#include "record/query/condition_parser.h"
#include "record/query/like_pattern.h"
#include "record/schema/field_values.h"

namespace pipesort::record {

// A plain interpreter of --where, for ReferenceFilter. Immutable.
class ReferenceCondition {
 public:
  // Condition must have accepted `syntax`.
  ReferenceCondition(const pb::Schema& schema, const ConditionSyntax& syntax);

  // Returns nothing if the result depends on an invalid value.
  std::optional<bool> evaluate(const std::byte* record) const;

 private:
  // A field or a literal, as a predicate sees it.
  struct Value {
    bool is_valid = true;
    // Text without its padding, raw bytes, or a number of the type decimal.
    std::string text;
    long double float_value = 0;
  };

  void add_comparison(const pb::Schema& schema, const ConditionSyntax& between, unsigned orders, std::size_t index);
  void resolve_operands(const pb::Schema& schema, std::vector<ConditionOperand> operands);
  Value convert_literal(const ConditionOperand& literal) const;
  Value convert_number(std::string number) const;
  Value read_field(const pb::SchemaField& field, const std::byte* record) const;
  int compare(const Value& left, const Value& right) const;
  std::optional<bool> evaluate_children(const std::byte* record) const;
  std::optional<bool> evaluate_predicate(const std::byte* record) const;

  ConditionSyntax::Kind kind_;
  bool is_negated_;
  unsigned orders_;
  std::vector<ReferenceCondition> children_;
  // The subject, and the field that it is compared with, if any.
  std::vector<pb::SchemaField> fields_;
  const TextEncoding* encoding_ = nullptr;
  // Zero unless a field has floating-point numbers.
  std::size_t float_length_ = 0;
  // Ascending.
  std::vector<Value> literals_;
  std::optional<LikePattern> pattern_;
};

}  // namespace pipesort::record
