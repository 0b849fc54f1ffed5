#include "record/formats/csv_parser.h"

#include <array>
#include <bit>
#include <cstring>
#include <tao/pegtl.hpp>

namespace pipesort::record {
namespace {
namespace csv_grammar {

using namespace tao::pegtl;  // NOLINT(google-build-using-namespace): a grammar consists of these names.

using Input = memory_input<tracking_mode::lazy, eol::lf, const char*>;

// Returns the first `delimiter`, CR or LF, or else `end`.
const char* find_delimiter(const char* position, const char* end, char delimiter) {
  using Vector = char __attribute__((vector_size(16)));
  for (Vector bytes{}; end - position >= std::ptrdiff_t{sizeof bytes}; position += sizeof bytes) {
    std::memcpy(&bytes, position, sizeof bytes);
    const auto [low, high] =
        std::bit_cast<std::array<std::uint64_t, 2>>((bytes == delimiter) | (bytes == '\n') | (bytes == '\r'));
    if ((low | high) == 0) continue;
    return position + (low != 0 ? std::countr_zero(low) : 64 + std::countr_zero(high)) / 8;
  }
  while (position < end && *position != delimiter && *position != '\n' && *position != '\r') ++position;
  return position;
}

// The base of the rules that depend on the parser's state.
template <typename Rule>
struct StateRule {
  using rule_t = Rule;        // NOLINT(readability-identifier-naming): PEGTL's name.
  using subs_t = empty_list;  // NOLINT(readability-identifier-naming): the same.

  template <apply_mode, rewind_mode, template <typename...> class, template <typename...> class>
  static bool match(Input& input, CsvParser& parser) {
    return Rule::try_match(input, parser.get_dialect());
  }
};

struct Separator : StateRule<Separator> {
  static bool try_match(Input& input, CsvDialect dialect) {
    if (input.empty() || input.peek_char() != dialect.separator) return false;
    input.bump_in_this_line();
    if (dialect.skips_blank && !input.empty() && input.peek_char() == ' ') input.bump_in_this_line();
    return true;
  }
};

// Any number of characters other than line breaks and the separator, or with `kIsQuoted` the double quote.
template <bool kIsQuoted>
struct Characters : StateRule<Characters<kIsQuoted>> {
  static bool try_match(Input& input, CsvDialect dialect) {
    input.bump_in_this_line(find_delimiter(input.current(), input.end(), kIsQuoted ? '"' : dialect.separator) -
                            input.current());
    return true;
  }
};

struct LineBreak : sor<one<'\n'>, seq<one<'\r'>, opt<one<'\n'>>>> {};
struct DoubledQuote : two<'"'> {};
struct QuotedContent : list<Characters<true>, sor<DoubledQuote, LineBreak>> {};
struct MissingQuote : success {};
struct TextAfterQuote : success {};
struct QuotedCell : seq<one<'"'>, QuotedContent, sor<one<'"'>, MissingQuote>> {};
struct PlainCell : seq<Characters<false>> {};
struct Cells : seq<list<sor<QuotedCell, PlainCell>, Separator>, sor<at<one<'\n', '\r'>>, eof, TextAfterQuote>> {};

template <typename Rule>
struct Action : nothing<Rule> {};

template <>
struct Action<LineBreak> {
  static void apply0(CsvParser& parser) { parser.count_line(); }
};

template <>
struct Action<DoubledQuote> {
  static void apply0(CsvParser& parser) { parser.count_doubled_quote(); }
};

template <>
struct Action<PlainCell> {
  static void apply(const auto& input, CsvParser& parser) { parser.add_cell(input.string_view()); }
};

template <>
struct Action<QuotedContent> {
  static void apply(const auto& input, CsvParser& parser) { parser.add_quoted_cell(input.string_view()); }
};

template <>
struct Action<MissingQuote> {
  static void apply0(CsvParser& parser) {
    throw CsvCellError(parser.get_row().cells.size() - 1, "has no closing double quote; the file may be truncated");
  }
};

template <>
struct Action<TextAfterQuote> {
  static void apply0(CsvParser& parser) {
    throw CsvCellError(parser.get_row().cells.size() - 1,
                       "has text after its closing double quote; a double quote inside a value must be doubled");
  }
};

}  // namespace csv_grammar

// Goes from one double quote to the next, from a `start` outside of quoted values. Returns zero if no row ends after
// it.
std::size_t find_last_row_end(std::string_view text, std::size_t start, CsvDialect dialect) {
  const auto find_quote = [text](std::size_t offset) { return std::min(text.find('"', offset), text.size()); };
  std::size_t rows_size = 0;
  while (start < text.size()) {
    const std::size_t quote = find_quote(start);
    for (std::size_t end = quote; end > std::max(start, rows_size); --end) {
      if (text[end - 1] == '\n' || text[end - 1] == '\r') rows_size = end;
    }
    start = quote + 1;
    std::string_view row_start = text.substr(rows_size, quote - rows_size);
    if (dialect.skips_blank && row_start.size() > 1 && row_start.ends_with(' ')) row_start.remove_suffix(1);
    if (quote == text.size() || !(row_start.empty() || row_start.ends_with(dialect.separator))) continue;
    while ((start = find_quote(start) + 1) < text.size() && text[start] == '"') ++start;
  }
  return rows_size;
}

}  // namespace

[[gnu::flatten]] bool CsvParser::try_parse_row() {
  using namespace csv_grammar;  // NOLINT(google-build-using-namespace): as in the grammar.
  Input input(rest_.data(), rest_.size(), "");
  parse<star<LineBreak>, Action>(input, *this);
  row_.cells.clear();
  row_.line_index = line_count_;
  unescaped_values_.clear();
  const char* const start = input.current();
  if (!input.empty()) parse<Cells, Action>(input, *this);
  row_.text = {start, input.current()};
  parse<opt<LineBreak>, Action>(input, *this);
  rest_ = {input.current(), input.end()};
  return !row_.cells.empty();
}

void CsvParser::add_quoted_cell(std::string_view content) {
  if (!has_doubled_quote_) return add_cell(content);
  has_doubled_quote_ = false;
  if (unescaped_values_.empty()) unescaped_values_.reserve(rest_.size());
  const std::size_t start = unescaped_values_.size();
  for (std::size_t index = 0; index < content.size(); index += content[index] == '"' ? 2 : 1)
    unescaped_values_ += content[index];
  add_cell(std::string_view(unescaped_values_).substr(start));
}

void CsvParser::throw_too_many_cells() {
  throw CsvCellError(kMaxCsvColumnCount, "exceeds max_column_count={}", kMaxCsvColumnCount);
}

std::size_t find_complete_rows(std::string_view text, CsvDialect dialect) {
  constexpr std::size_t kTailSize = 8192;
  // LF may follow.
  if (text.ends_with('\r')) text.remove_suffix(1);
  // A single quote after an ordinary character either closes a value or lies in an unquoted one. So the text before
  // such a quote need not be read.
  const std::string special_characters{'"', '\r', '\n', ' ', dialect.separator};
  for (std::size_t quote = text.size() - std::min(text.size(), kTailSize);
       (quote = text.find('"', quote + 1)) < text.size() - 1;) {
    if (special_characters.find(text[quote - 1]) != std::string::npos || text[quote + 1] == '"') continue;
    if (const std::size_t size = find_last_row_end(text, quote + 1, dialect); size > 0) return size;
    break;
  }
  return find_last_row_end(text, 0, dialect);
}

}  // namespace pipesort::record
