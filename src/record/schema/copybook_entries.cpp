#include "record/schema/copybook_entries.h"

#include <algorithm>
#include <array>
#include <tao/pegtl.hpp>

#include "record/schema/copybook_source.h"
#include "util/error.h"
#include "util/utf8.h"

namespace pipesort::record {
namespace {
namespace cobol {

using namespace tao::pegtl;  // NOLINT(google-build-using-namespace): a grammar consists of these names.

constexpr int kMaxDataLevel = 49;
constexpr std::size_t kMaxQuotedSize = 30;

// Tokens. Each rule that is used in an entry begins with the separator before it.

struct EndOfToken : at<sor<space, eof>> {};
struct Separator : star<sor<space, seq<one<',', ';'>, EndOfToken>>> {};
struct Period : seq<one<'.'>, EndOfToken> {};
// Colons and parentheses enclose the placeholders of COPY REPLACING.
struct WordCharacter : sor<alnum, one<'-', '_', '#', '@', '$', ':', '(', ')'>, utf8::range<0xC0, 0x10FFFF>> {};

template <typename... Spellings>
struct Word : seq<Separator, sor<seq<Spellings, not_at<WordCharacter>>...>> {};

#define TEXT(text) TAO_PEGTL_ISTRING(text)
#define WORD(text) Word<TEXT(text)>

struct Is : opt<Word<TEXT("IS"), TEXT("ARE")>> {};
struct Computational : sor<TEXT("COMPUTATIONAL"), TEXT("COMP")> {};

template <CobolUsage kUsage, typename... Spellings>
struct Usage : Word<Spellings...> {};

struct ForeignUsage : Word<TEXT("INDEX"), TEXT("POINTER"), TEXT("PROCEDURE-POINTER"), TEXT("FUNCTION-POINTER"),
                           seq<sor<Computational, TEXT("BINARY"), TEXT("FLOAT")>, one<'-'>,
                               sor<digit, TEXT("N"), TEXT("CHAR"), TEXT("SHORT"), TEXT("LONG"), TEXT("DOUBLE")>>> {};

struct AnyUsage : sor<Usage<CobolUsage::kDisplay, TEXT("DISPLAY")>,
                      Usage<CobolUsage::kBinary, TEXT("BINARY"), Computational, seq<Computational, TEXT("-4")>>,
                      Usage<CobolUsage::kNativeBinary, seq<Computational, TEXT("-5")>>,
                      Usage<CobolUsage::kMinimalBinary, seq<Computational, TEXT("-X")>>,
                      Usage<CobolUsage::kPacked, TEXT("PACKED-DECIMAL"), seq<Computational, TEXT("-3")>>,
                      Usage<CobolUsage::kFloat, seq<Computational, TEXT("-1")>>,
                      Usage<CobolUsage::kDouble, seq<Computational, TEXT("-2")>>,
                      Usage<CobolUsage::kDoubleByte, TEXT("NATIONAL"), TEXT("DISPLAY-1")>, ForeignUsage> {};

struct PictureWord : Word<TEXT("PICTURE"), TEXT("PIC")> {};
struct ValueWord : Word<TEXT("VALUES"), TEXT("VALUE")> {};
struct Synchronized : Word<TEXT("SYNCHRONIZED"), TEXT("SYNCHRONISED"), TEXT("SYNC")> {};
struct Justified : Word<TEXT("JUSTIFIED"), TEXT("JUST")> {};
struct Direction : Word<TEXT("ASCENDING"), TEXT("DESCENDING")> {};
struct Leading : WORD("LEADING") {};
struct Trailing : WORD("TRAILING") {};
struct Separate : WORD("SEPARATE") {};
struct Depending : WORD("DEPENDING") {};
struct Scope : Word<TEXT("EXTERNAL"), TEXT("GLOBAL")> {};
struct Keyword
    : sor<PictureWord, ValueWord, Synchronized, Justified, Direction, Leading, Trailing, Depending, Scope, AnyUsage,
          Word<TEXT("REDEFINES"), TEXT("OCCURS"), TEXT("USAGE"), TEXT("SIGN"), TEXT("BLANK"), TEXT("INDEXED"),
               TEXT("IS")>> {};

struct NameText : seq<not_at<Keyword>, not_at<plus<digit>, not_at<WordCharacter>>, plus<WordCharacter>> {};
struct EntryName : NameText {};
struct RedefinedName : NameText {};
struct Names : plus<Separator, NameText> {};
struct Count : seq<rep_min_max<1, 9, digit>, not_at<WordCharacter>> {};

template <char kQuote>
struct Quoted : plus<one<kQuote>, until<one<kQuote>, not_one<'\n'>>> {};
struct QuotedLiteral : seq<rep_max<2, alpha>, sor<Quoted<'\''>, Quoted<'"'>>> {};
struct NumericLiteral : seq<opt<one<'+', '-'>>, plus<opt<one<'.', ','>>, plus<digit>>,
                            opt<one<'E', 'e'>, opt<one<'+', '-'>>, plus<digit>>, not_at<WordCharacter>> {};
struct FigurativeConstant : Word<seq<sor<TEXT("ZEROES"), TEXT("ZERO"), TEXT("SPACE"), TEXT("LOW-VALUE"),
                                         TEXT("HIGH-VALUE"), TEXT("QUOTE"), TEXT("NULL")>,
                                     opt<one<'S', 's'>>>> {};
struct Literal : seq<opt<WORD("ALL")>, Separator, sor<QuotedLiteral, NumericLiteral, FigurativeConstant>> {};

// Clauses.

struct Picture : plus<not_at<space>, not_at<one<'.', ',', ';'>, EndOfToken>, any> {};
struct PictureClause : seq<PictureWord, Is, Separator, Picture> {};
struct OccursClause : seq<WORD("OCCURS"), Separator, Count, opt<WORD("TO"), until<at<Depending>, any>>,
                          opt<WORD("TIMES")>, opt<Depending>> {};
struct TableClause : sor<seq<Direction, opt<WORD("KEY")>, Is, Names>, seq<WORD("INDEXED"), opt<WORD("BY")>, Names>> {};
struct SignClause : seq<opt<WORD("SIGN"), Is>, sor<Leading, Trailing>, opt<Separate, opt<WORD("CHARACTER")>>> {};
struct Clause : sor<PictureClause, seq<opt<WORD("USAGE"), Is>, AnyUsage>, OccursClause, TableClause, SignClause,
                    seq<WORD("REDEFINES"), Separator, RedefinedName>, seq<ValueWord, Is, Literal>,
                    seq<Synchronized, opt<Word<TEXT("LEFT"), TEXT("RIGHT")>>>, seq<Justified, opt<WORD("RIGHT")>>,
                    seq<WORD("BLANK"), opt<WORD("WHEN")>, FigurativeConstant>, seq<Is, Scope>> {};

// Entries.

// A missing period must not make a condition swallow the next entry.
struct IgnoredToken
    : seq<Separator, not_at<Period>, not_at<sor<PictureWord, AnyUsage, WORD("REDEFINES")>>,
          sor<Literal, one<',', ';'>,
              Word<TEXT("THROUGH"), TEXT("THRU"), TEXT("WHEN"), TEXT("SET"), TEXT("TO"), TEXT("FALSE"), TEXT("IS")>>> {
};
struct Condition : seq<WORD("88"), Separator, NameText, ValueWord, Is, star<IgnoredToken>> {};
struct Renaming : seq<WORD("66"), Names> {};
struct Constant : seq<WORD("78"), Separator, NameText, ValueWord, Is, Literal> {};
struct FileDescription : seq<Word<TEXT("FD"), TEXT("SD")>, until<at<Period>>> {};
struct Copy : WORD("COPY") {};
struct Level : seq<rep_min_max<1, 2, digit>, not_at<WordCharacter>> {};
struct DataEntry : seq<Level, opt<Separator, EntryName>, star<Clause>> {};
struct ExpectedPeriod : plus<Period, Separator> {};
struct ExpectedEntry : sor<Condition, Renaming, Constant, FileDescription, Copy, DataEntry> {};
struct Grammar : seq<Separator, until<eof, must<ExpectedEntry>, Separator, must<ExpectedPeriod>>> {};

#undef WORD
#undef TEXT

struct SyntaxError {
  std::size_t line_number = 0;
  std::string message;
};

struct State {
  std::vector<CopybookEntry> entries;
  std::optional<SyntaxError> error;

  CopybookEntry& get_entry() { return entries.back(); }
};

// The position of a word is that of its last character, since it begins with a separator.
template <typename Input>
[[noreturn]] void refuse(const Input& input, std::string message) {
  throw SyntaxError{input.input().position().line, std::move(message)};
}

template <typename Input>
void refuse_repetition(const Input& input, bool is_repeated, std::string_view clause) {
  if (is_repeated) refuse(input, fmt::format("the entry has a second {} clause", clause));
}

std::string convert_to_uppercase(std::string text) {
  for (char& character : text) character = static_cast<char>(std::toupper(static_cast<unsigned char>(character)));
  return text;
}

std::string remove_placeholder_marks(std::string name) {
  std::erase_if(name, [](char character) { return character == ':' || character == '(' || character == ')'; });
  return name;
}

template <typename Rule>
struct Action : nothing<Rule> {};

template <>
struct Action<Level> {
  static void apply(const auto& input, State& state) {
    const int level = std::stoi(input.string());
    if (level == 88 || level == 66 || level == 78) refuse(input, fmt::format("invalid entry of level {}", level));
    if (level < 1 || level > kMaxDataLevel) refuse(input, fmt::format("level {} is not part of a record", level));
    state.entries.push_back({.line_number = input.position().line, .level = level});
  }
};

template <>
struct Action<EntryName> {
  static void apply(const auto& input, State& state) {
    if (convert_to_uppercase(input.string()) != "FILLER")
      state.get_entry().name = remove_placeholder_marks(input.string());
  }
};

template <>
struct Action<RedefinedName> {
  static void apply(const auto& input, State& state) {
    refuse_repetition(input, !state.get_entry().redefined_name.empty(), "REDEFINES");
    state.get_entry().redefined_name = remove_placeholder_marks(input.string());
  }
};

template <>
struct Action<Picture> {
  static void apply(const auto& input, State& state) {
    refuse_repetition(input, !state.get_entry().picture.empty(), "PICTURE");
    state.get_entry().picture = convert_to_uppercase(input.string());
  }
};

template <CobolUsage kUsage, typename... Spellings>
struct Action<Usage<kUsage, Spellings...>> {
  static void apply(const auto& input, State& state) {
    refuse_repetition(input, state.get_entry().usage.has_value(), "USAGE");
    state.get_entry().usage = kUsage;
  }
};

template <>
struct Action<Count> {
  static void apply(const auto& input, State& state) {
    refuse_repetition(input, state.get_entry().occurrence_count.has_value(), "OCCURS");
    state.get_entry().occurrence_count = std::stoul(input.string());
  }
};

template <>
struct Action<Leading> {
  static void apply0(State& state) { state.get_entry().sign = CobolSign{.is_leading = true}; }
};

template <>
struct Action<Trailing> {
  static void apply0(State& state) { state.get_entry().sign = CobolSign{}; }
};

template <>
struct Action<Separate> {
  static void apply0(State& state) {
    std::optional<CobolSign>& sign = state.get_entry().sign;
    if (sign) sign->is_separate = true;
  }
};

template <>
struct Action<Synchronized> {
  static void apply0(State& state) { state.get_entry().is_synchronized = true; }
};

template <>
struct Action<ForeignUsage> {
  static void apply(const auto& input, State& /*state*/) {
    refuse(input, "the size or format of this USAGE depends on the compiler; describe its bytes with PIC X");
  }
};

template <>
struct Action<Depending> {
  static void apply(const auto& input, State& /*state*/) {
    refuse(input, "OCCURS DEPENDING ON makes the record's size vary; if it is padded, write a fixed OCCURS");
  }
};

template <>
struct Action<Copy> {
  static void apply(const auto& input, State& /*state*/) {
    refuse(input, "COPY is not supported; insert the text of that copybook");
  }
};

template <typename Rule>
struct Control : normal<Rule> {
  [[noreturn]] static void raise(const auto& input, State& /*state*/) {
    const std::string_view rest(input.current(), std::min(input.size(), kMaxQuotedSize));
    const std::string token = replace_invalid_utf8(rest.substr(0, rest.find_first_of(" \n")));
    const char* expected = std::is_same_v<Rule, ExpectedEntry> ? "a level number" : "a clause or a period";
    throw SyntaxError{input.position().line, rest.starts_with('\0') ? "column 7 is not a blank, *, /, - or D"
                                             : rest.empty()
                                                 ? "the last entry lacks its period"
                                                 : fmt::format("expected {}, but found {:?}", expected, token)};
  }
};

State parse_format(std::string_view text, SourceFormat format) {
  const std::string code = extract_copybook_code(text, format);
  State state;
  try {
    parse<Grammar, Action, Control>(memory_input(code, ""), state);
  } catch (const SyntaxError& error) {
    state.error = error;
  }
  return state;
}

}  // namespace cobol
}  // namespace

std::vector<CopybookEntry> parse_copybook_entries(const std::string& path, std::string_view text) {
  std::array readings = {cobol::parse_format(text, SourceFormat::kFree),
                         cobol::parse_format(text, SourceFormat::kFixed),
                         cobol::parse_format(text, SourceFormat::kVariable)};
  // The free format ignores no column, so it comes first. If all fail, the one that has read furthest is the likeliest.
  cobol::State& best = *std::ranges::max_element(readings, {}, [](const cobol::State& state) {
    return state.error ? std::tuple(1, state.entries.size(), state.error->line_number)
                       : std::tuple(state.entries.empty() ? 0 : 2, std::size_t{0}, std::size_t{0});
  });
  if (best.error) throw InvalidInputError("{}:{}: {}", path, best.error->line_number, best.error->message);
  if (const cobol::State& fixed = readings[1]; !fixed.error && fixed.entries.size() > best.entries.size()) {
    const auto entry = std::ranges::mismatch(fixed.entries, best.entries, {}, &CopybookEntry::line_number,
                                             &CopybookEntry::line_number);
    throw InvalidInputError(
        "{}:{}: the line is an entry in fixed format, but a comment in free format; remove its *, or put it in column "
        "7",
        path, entry.in1->line_number);
  }
  return std::move(best.entries);
}

}  // namespace pipesort::record
