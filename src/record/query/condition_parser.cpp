#include "record/query/condition_parser.h"

#include <span>
#include <tao/pegtl.hpp>

#include "util/error.h"

namespace pipesort::record {
namespace {
namespace sql {

using namespace tao::pegtl;  // NOLINT(google-build-using-namespace): a grammar consists of these names.

using NodeKind = ConditionSyntax::Kind;
using OperandKind = ConditionOperand::Kind;

// Tokens. Each takes the blanks that follow it.

struct NameCharacter
    : sor<alnum, one<'_', '-', '.', '#', '@', '$'>, utf8::range<0xC0, 0x1FFF>, utf8::range<0x3001, 0x10FFFF>> {};
struct EndOfWord : not_at<sor<alnum, one<'_'>>> {};

template <typename Rule>
struct Token : seq<Rule, star<space>> {};

#define KEYWORD(text) Token<seq<TAO_PEGTL_ISTRING(text), EndOfWord>>

template <OperandKind kKind, typename... Rules>
struct Value : seq<Rules...> {};

struct ClosingQuote : one<'\'', '"'> {};
template <OperandKind kKind, char kQuote>
struct Quoted : seq<one<kQuote>, Value<kKind, star<sor<two<kQuote>, not_one<kQuote>>>>, must<ClosingQuote>> {};

struct Position : seq<plus<digit>, one<':'>, plus<digit>, opt<one<':'>, plus<sor<alpha, one<'-'>>>>> {};

struct Number : seq<opt<one<'+', '-'>>, sor<seq<plus<digit>, opt<one<'.'>, star<digit>>>, seq<one<'.'>, plus<digit>>>,
                    opt<one<'e', 'E'>, opt<one<'+', '-'>>, plus<digit>>, not_at<NameCharacter>> {};
struct Name : seq<not_at<one<'-', '.'>>, star<sor<digit, one<'-', '.'>>>, plus<NameCharacter>> {};
struct Operand : Token<sor<Quoted<OperandKind::kText, '\''>, Quoted<OperandKind::kQuotedField, '"'>,
                           seq<one<'x', 'X'>, Quoted<OperandKind::kHex, '\''>>, Value<OperandKind::kField, Position>,
                           Value<OperandKind::kNumber, Number>, Value<OperandKind::kField, Name>>> {};

// These match nothing, and build the tree. The grammar never backtracks over them.

template <NodeKind kKind>
struct BeginNode : success {};
struct EndNode : success {};
template <NodeKind kKind>
struct SetKind : success {};
struct Negate : success {};
struct Descend : success {};
struct Ascend : success {};

// Predicates.

template <unsigned kOrders, char... kSymbols>
struct Operator : Token<string<kSymbols...>> {};
struct Comparison
    : seq<sor<Operator<kOrderLess | kOrderGreater, '<', '>'>, Operator<kOrderLess | kOrderGreater, '!', '='>,
              Operator<kOrderLess | kOrderEqual, '<', '='>, Operator<kOrderGreater | kOrderEqual, '>', '='>,
              Operator<kOrderLess, '<'>, Operator<kOrderGreater, '>'>, Operator<kOrderEqual, '=', '='>,
              Operator<kOrderEqual, '='>>,
          must<Operand>> {};

struct And : KEYWORD("AND") {};
struct Not : seq<TAO_PEGTL_ISTRING("NOT"), not_at<NameCharacter>, star<space>> {};
struct Valid : KEYWORD("VALID") {};
struct Opening : Token<one<'('>> {};
struct Closing : Token<one<')'>> {};
struct EndOfList : Closing {};
struct Between : if_must<KEYWORD("BETWEEN"), SetKind<NodeKind::kBetween>, Operand, And, Operand> {};
struct In
    : if_must<KEYWORD("IN"), SetKind<NodeKind::kIn>, Opening, Operand, star_must<Token<one<','>>, Operand>, EndOfList> {
};
struct Like : if_must<KEYWORD("LIKE"), SetKind<NodeKind::kLike>, Operand, opt_must<KEYWORD("ESCAPE"), Operand>> {};
struct Validity : if_must<KEYWORD("IS"), SetKind<NodeKind::kValid>, opt<Not, Negate>, Valid> {};
struct NegatableTest : sor<Between, In, Like> {};
struct Test : sor<Comparison, Validity, NegatableTest, if_must<Not, Negate, NegatableTest>> {};
struct Predicate : seq<BeginNode<NodeKind::kCompare>, must<Operand, Test>, EndNode> {};

struct Disjunction;
struct Factor : sor<seq<Not, Descend, BeginNode<NodeKind::kAnd>, Negate, Factor, EndNode, Ascend>,
                    seq<Opening, Descend, Disjunction, must<Closing>, Ascend>, Predicate> {};
struct Conjunction : seq<BeginNode<NodeKind::kAnd>, list<Factor, And>, EndNode> {};
struct Disjunction : seq<BeginNode<NodeKind::kOr>, list<Conjunction, KEYWORD("OR")>, EndNode> {};
struct Grammar : seq<star<space>, Disjunction, must<eof>> {};

#undef KEYWORD

template <typename Rule>
constexpr std::string_view kExpectation = "more";
template <>
constexpr std::string_view kExpectation<Operand> = "a field, a number, or text in single quotes";
template <>
constexpr std::string_view kExpectation<ClosingQuote> = "a closing quote";
template <>
constexpr std::string_view kExpectation<Test> = "=, <>, <, <=, >, >=, BETWEEN, IN, LIKE or IS VALID";
template <>
constexpr std::string_view kExpectation<NegatableTest> = "BETWEEN, IN or LIKE";
template <>
constexpr std::string_view kExpectation<And> = "AND";
template <>
constexpr std::string_view kExpectation<Valid> = "VALID";
template <>
constexpr std::string_view kExpectation<Opening> = "an opening parenthesis";
template <>
constexpr std::string_view kExpectation<Closing> = "AND, OR or a closing parenthesis";
template <>
constexpr std::string_view kExpectation<EndOfList> = "a comma or a closing parenthesis";
template <>
constexpr std::string_view kExpectation<eof> = "AND, OR or the end";

struct State {
  // The root, and the nodes that have not ended.
  std::vector<ConditionSyntax> nodes{1};
  std::size_t depth = 0;
};

// A literal is expanded to its digits, so its exponent needs a limit.
void validate_exponent(const ConditionOperand& number) {
  constexpr std::size_t kMaxDigitCount = 3;
  const std::size_t offset = number.text.find_first_not_of("eE+-0", number.text.find_first_of("eE"));
  if (offset == std::string::npos || number.text.size() - offset <= kMaxDigitCount) return;
  throw InvalidInputError("the number at position {} needs an exponent between -999 and 999", number.position);
}

template <typename Rule>
struct Action : nothing<Rule> {};

template <OperandKind kKind, typename... Rules>
struct Action<Value<kKind, Rules...>> {
  static void apply(const auto& input, State& state) {
    const char quote = kKind == OperandKind::kQuotedField ? '"' : '\'';
    ConditionOperand operand{.kind = kKind, .position = input.position().byte + 1};
    for (const char* character = input.begin(); character < input.end(); character += *character == quote ? 2 : 1)
      operand.text += *character;
    if (kKind == OperandKind::kNumber) validate_exponent(operand);
    state.nodes.back().operands.push_back(std::move(operand));
  }
};

template <NodeKind kKind>
struct Action<BeginNode<kKind>> {
  static void apply0(State& state) { state.nodes.push_back({.kind = kKind}); }
};

// Hex literals are compared with the raw bytes and the others with the value, so a list of both becomes an OR of two.
void split_mixed_list(ConditionSyntax& node) {
  if (node.kind != NodeKind::kIn) return;
  std::vector<ConditionSyntax> lists(2, {.kind = NodeKind::kIn, .operands = {node.operands.front()}});
  for (const ConditionOperand& literal : std::span(node.operands).subspan(1))
    lists[literal.kind == OperandKind::kHex ? 1 : 0].operands.push_back(literal);
  if (lists[0].operands.size() > 1 && lists[1].operands.size() > 1)
    node = {.kind = NodeKind::kOr, .is_negated = node.is_negated, .children = std::move(lists)};
}

template <>
struct Action<EndNode> {
  static void apply0(State& state) {
    ConditionSyntax node = std::move(state.nodes.back());
    state.nodes.pop_back();
    split_mixed_list(node);
    const bool is_redundant = node.children.size() == 1;
    if (is_redundant) node.children.front().is_negated ^= node.is_negated;
    state.nodes.back().children.push_back(std::move(is_redundant ? node.children.front() : node));
  }
};

template <NodeKind kKind>
struct Action<SetKind<kKind>> {
  static void apply0(State& state) { state.nodes.back().kind = kKind; }
};

template <unsigned kOrders, char... kSymbols>
struct Action<Operator<kOrders, kSymbols...>> {
  static void apply0(State& state) { state.nodes.back().orders = kOrders; }
};

template <>
struct Action<Negate> {
  static void apply0(State& state) { state.nodes.back().is_negated = true; }
};

template <>
struct Action<Descend> {
  static void apply0(State& state) {
    if (++state.depth > kMaxConditionDepth)
      throw InvalidInputError("parentheses and NOT are nested deeper than max_depth={}", kMaxConditionDepth);
  }
};

template <>
struct Action<Ascend> {
  static void apply0(State& state) { --state.depth; }
};

template <typename Rule>
struct Control : normal<Rule> {
  [[noreturn]] static void raise(const auto& input, State& /*state*/) {
    throw InvalidInputError("expected {} at position {}", kExpectation<Rule>, input.position().byte + 1);
  }
};

}  // namespace sql
}  // namespace

ConditionSyntax parse_condition(std::string_view text) {
  if (text.size() > kMaxConditionBytes) {
    throw InvalidInputError("the condition has size={}, expected at most {}", text.size(), kMaxConditionBytes);
  }
  sql::State state;
  tao::pegtl::parse<sql::Grammar, sql::Action, sql::Control>(tao::pegtl::memory_input(text, ""), state);
  return std::move(state.nodes.front().children.front());
}

std::vector<ConditionSyntax> split_between(const ConditionSyntax& between) {
  const auto compare_with_bound = [&](unsigned order, std::size_t index) {
    return ConditionSyntax{.kind = ConditionSyntax::Kind::kCompare,
                           .orders = order | kOrderEqual,
                           .operands = {between.operands[0], between.operands[index]}};
  };
  return {compare_with_bound(kOrderGreater, 1), compare_with_bound(kOrderLess, 2)};
}

}  // namespace pipesort::record
