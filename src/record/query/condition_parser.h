#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "util/numeric.h"

namespace pipesort::record {

inline constexpr std::size_t kMaxConditionBytes = 128 * kKiB;
// Of parentheses and NOT together.
inline constexpr std::size_t kMaxConditionDepth = 100;

struct ConditionOperand {
  enum class Kind : std::uint8_t { kField, kQuotedField, kNumber, kText, kHex };

  Kind kind = Kind::kField;
  // Without quotes.
  std::string text;
  // Of its first byte in the condition, counted from 1.
  std::size_t position = 0;

  bool is_field() const { return kind == Kind::kField || kind == Kind::kQuotedField; }
};

// The results of a comparison that satisfy an operator are a sum of these bits.
inline constexpr unsigned kOrderLess = 1;
inline constexpr unsigned kOrderEqual = 2;
inline constexpr unsigned kOrderGreater = 4;

// A node of the syntax tree. The first operand of a predicate is its subject.
struct ConditionSyntax {
  enum class Kind : std::uint8_t { kAnd, kOr, kCompare, kBetween, kIn, kLike, kValid };

  Kind kind = Kind::kAnd;
  bool is_negated = false;
  // Of kCompare.
  unsigned orders = 0;
  // kLike has the pattern, and then optionally the escape character.
  std::vector<ConditionOperand> operands;
  // Of kAnd and kOr.
  std::vector<ConditionSyntax> children;
};

// Parses the subset of SQL in docs/filters.md. Throws InvalidInputError, which has a position but no part of `text`.
ConditionSyntax parse_condition(std::string_view text);

// Returns the two comparisons that a node of the kind kBetween stands for, without its negation.
std::vector<ConditionSyntax> split_between(const ConditionSyntax& between);

}  // namespace pipesort::record
