#pragma once

#include <string_view>
#include <vector>

#include "record/query/predicate.h"
#include "util/buffer.h"

namespace pipesort::record {

// A compiled --where. It tests a batch of records one predicate at a time, and each further operand of AND and OR only
// for the records that are still undecided. Immutable.
class Condition {
 public:
  static constexpr std::size_t kMaxBatchSize = 512;

  // Throws InvalidInputError, which names fields and positions, but no literal.
  Condition(pb::Schema schema, std::string_view text);

  // Sets is_match[i] for each of the at most kMaxBatchSize `records`. Throws InvalidKeyError for the first one whose
  // result depends on an invalid value.
  void evaluate(Bytes records, std::uint64_t first_ordinal, std::span<bool> is_match) const;

 private:
  struct Node {
    // Only a node without children has one.
    Predicate predicate;
    std::vector<Node> children;
    bool is_disjunction = false;
    bool is_negated = false;
  };

  Node compile(const ConditionSyntax& syntax, std::size_t& remaining_count) const;
  static void evaluate_node(const Node& node, const PredicateBatch& batch);
  static void evaluate_children(const Node& node, const PredicateBatch& batch);
  // The result of `node` for `record` must be unknown.
  std::string describe_unknown_result(const Node& node, const std::byte* record) const;

  const pb::Schema schema_;
  Node root_;
};

}  // namespace pipesort::record
