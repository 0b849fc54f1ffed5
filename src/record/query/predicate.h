#pragma once

#include <functional>
#include <span>
#include <vector>

#include "proto/schema.pb.h"
#include "record/query/condition_parser.h"

namespace pipesort::record {

// As in SQL, AND is the minimum of its operands, and OR the maximum.
enum class Truth : std::uint8_t {
  kFalse,
  // It depends on a field with an invalid value.
  kUnknown,
  kTrue,
};

// Some of the consecutive records at `records`. The result for index i belongs in results[i].
struct PredicateBatch {
  const std::byte* records = nullptr;
  std::span<const std::uint16_t> indexes;
  Truth* results = nullptr;
};

// A test of one or two fields.
struct Predicate {
  // Thread-safe.
  std::function<void(const PredicateBatch& batch)> evaluate;
  std::vector<pb::SchemaField> fields;
};

// Compiles a node of the kind kCompare, kIn, kLike or kValid, ignoring is_negated. Throws InvalidInputError, which
// names fields but no literal.
Predicate compile_predicate(const pb::Schema& schema, const ConditionSyntax& syntax);

// Returns what IS VALID does.
bool has_valid_value(const pb::Schema& schema, const pb::SchemaField& field, const std::byte* record);

}  // namespace pipesort::record
