#include "record/query/presence_guards.h"

#include <algorithm>

#include "record/schema/field_values.h"
#include "record/schema/schema.h"
#include "util/error.h"

namespace pipesort::record {
namespace {

ConditionSyntax make_presence_test(const pb::SchemaField::Presence& presence, bool is_negated) {
  ConditionSyntax test{.kind = ConditionSyntax::Kind::kIn,
                       .is_negated = is_negated,
                       .operands = {{.text = fmt::format("{}:1:bytes", presence.offset())}}};
  for (const unsigned char code : get_present_codes(presence))
    test.operands.push_back({ConditionOperand::Kind::kHex, fmt::format("{:02X}", code)});
  return test;
}

// Where the result is inverted an even number of times, NULL acts like false, and otherwise like true.
ConditionSyntax guard_node(const pb::Schema& schema, ConditionSyntax node, bool is_inverted) {
  using Kind = ConditionSyntax::Kind;
  for (ConditionSyntax& child : node.children)
    child = guard_node(schema, std::move(child), is_inverted != node.is_negated);
  const bool is_validity_test = node.kind == Kind::kValid;
  const bool is_null_true = is_inverted && !is_validity_test;
  ConditionSyntax guarded{.kind = is_null_true ? Kind::kOr : Kind::kAnd};
  for (const ConditionOperand& operand : node.operands) {
    if (!operand.is_field()) continue;
    const pb::SchemaField field = resolve_field(schema, operand.text);
    if (field.has_presence()) guarded.children.push_back(make_presence_test(field.presence(), is_null_true));
  }
  if (guarded.children.empty()) return node;
  if (node.kind == Kind::kBetween) {
    // One bound can decide although the other is absent.
    return guard_node(schema, {.is_negated = node.is_negated, .children = split_between(node)}, is_inverted);
  }
  if (is_validity_test) std::swap(guarded.is_negated, node.is_negated);
  guarded.children.push_back(std::move(node));
  return guarded;
}

}  // namespace

ConditionSyntax add_presence_guards(const pb::Schema& schema, ConditionSyntax syntax) {
  if (std::ranges::none_of(schema.fields(), &pb::SchemaField::has_presence)) return syntax;
  return guard_node(schema, std::move(syntax), /*is_inverted=*/false);
}

}  // namespace pipesort::record
