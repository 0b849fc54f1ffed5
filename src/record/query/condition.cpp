#include "record/query/condition.h"

#include <algorithm>
#include <array>

#include "record/query/presence_guards.h"
#include "record/schema/field_values.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kMaxPredicateCount = 1000;

constexpr auto kAllIndexes = [] {
  std::array<std::uint16_t, Condition::kMaxBatchSize> indexes{};
  for (std::size_t index = 0; index < indexes.size(); ++index) indexes[index] = index;
  return indexes;
}();

}  // namespace

Condition::Condition(pb::Schema schema, std::string_view text) : schema_(std::move(schema)) {
  const ConditionSyntax syntax = parse_condition(text);
  std::size_t remaining_count = kMaxPredicateCount;
  // The limit and the error messages are about the condition as it was written.
  compile(syntax, remaining_count);
  remaining_count = SIZE_MAX;
  root_ = compile(add_presence_guards(schema_, syntax), remaining_count);
}

Condition::Node Condition::compile(const ConditionSyntax& syntax, std::size_t& remaining_count) const {
  using Kind = ConditionSyntax::Kind;
  Node node{.is_disjunction = syntax.kind == Kind::kOr, .is_negated = syntax.is_negated};
  for (const ConditionSyntax& child : syntax.children) node.children.push_back(compile(child, remaining_count));
  if (!node.children.empty()) return node;
  if (remaining_count-- == 0) {
    throw InvalidInputError("the condition has more than {} comparisons; list values with IN", kMaxPredicateCount);
  }
  if (syntax.kind != Kind::kBetween) {
    node.predicate = compile_predicate(schema_, syntax);
    return node;
  }
  for (const ConditionSyntax& comparison : split_between(syntax))
    node.children.push_back({compile_predicate(schema_, comparison)});
  return node;
}

void Condition::evaluate(Bytes records, std::uint64_t first_ordinal, std::span<bool> is_match) const {
  std::array<Truth, kMaxBatchSize> results;
  const std::size_t record_count = records.size() / schema_.record_size();
  evaluate_node(root_, {records.data(), std::span(kAllIndexes).first(record_count), results.data()});
  for (std::size_t index = 0; index < record_count; ++index) {
    is_match[index] = results[index] == Truth::kTrue;
    if (results[index] != Truth::kUnknown) continue;
    throw InvalidKeyError(first_ordinal + index,
                          describe_unknown_result(root_, &records[index * schema_.record_size()]));
  }
}

void Condition::evaluate_node(const Node& node, const PredicateBatch& batch) {
  node.children.empty() ? node.predicate.evaluate(batch) : evaluate_children(node, batch);
  if (!node.is_negated) return;
  for (Truth* const results = batch.results; const std::uint16_t index : batch.indexes)
    results[index] = static_cast<Truth>(2 - static_cast<int>(results[index]));
}

void Condition::evaluate_children(const Node& node, const PredicateBatch& batch) {
  std::array<std::uint16_t, kMaxBatchSize> undecided_indexes;
  std::array<Truth, kMaxBatchSize> child_results;
  const bool is_disjunction = node.is_disjunction;
  const Truth final_result = is_disjunction ? Truth::kTrue : Truth::kFalse;
  Truth* const results = batch.results;
  std::span<const std::uint16_t> indexes = batch.indexes;
  for (const std::uint16_t index : indexes) results[index] = is_disjunction ? Truth::kFalse : Truth::kTrue;
  for (const Node& child : node.children) {
    if (indexes.empty()) return;
    evaluate_node(child, {batch.records, indexes, child_results.data()});
    std::size_t undecided_count = 0;
    for (const std::uint16_t index : indexes) {
      const Truth result = is_disjunction ? std::max(results[index], child_results[index])
                                          : std::min(results[index], child_results[index]);
      results[index] = result;
      undecided_indexes[undecided_count] = index;
      undecided_count += result != final_result ? 1 : 0;
    }
    indexes = std::span(undecided_indexes).first(undecided_count);
  }
}

std::string Condition::describe_unknown_result(const Node& node, const std::byte* record) const {
  for (const Node& child : node.children) {
    Truth result = Truth::kFalse;
    evaluate_node(child, {record, std::span(kAllIndexes).first(1), &result});
    if (result == Truth::kUnknown) return describe_unknown_result(child, record);
  }
  const std::vector<pb::SchemaField>& fields = node.predicate.fields;
  const pb::SchemaField& field = has_valid_value(schema_, fields.front(), record) ? fields.back() : fields.front();
  return describe_invalid_field(schema_, field, view_field(field, record)) +
         "; IS VALID in --where sets such records aside";
}

}  // namespace pipesort::record
