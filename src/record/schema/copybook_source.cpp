#include "record/schema/copybook_source.h"

#include <strings.h>

#include <algorithm>
#include <array>
#include <utility>

#include "record/schema/text_encoding.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kIndicatorIndex = 6;
constexpr std::size_t kCodeColumnCount = 65;
constexpr std::size_t kCardSize = 80;
constexpr std::size_t kTabWidth = 8;

// Also replaces no-break spaces, and removes carriage returns, form feeds and the end-of-file mark of DOS.
std::string expand_whitespace(std::string_view line) {
  constexpr std::string_view kNoBreakSpace = "\u00A0";
  std::string expanded;
  for (const char character : line) {
    if (character == '\t') {
      expanded.append(kTabWidth - expanded.size() % kTabWidth, ' ');
    } else if (character != '\r' && character != '\f' && character != '\x1A') {
      expanded += character;
    }
    if (expanded.ends_with(kNoBreakSpace)) expanded.replace(expanded.size() - 2, 2, " ");
  }
  return expanded;
}

std::string_view trim_leading_blanks(std::string_view text) {
  return text.substr(std::min(text.find_first_not_of(' '), text.size()));
}

// Returns whether the line is empty, a comment, or a directive that does not affect the layout.
bool is_ignored_line(std::string_view line) {
  line = trim_leading_blanks(line);
  line = line.substr(0, line.find_last_not_of(" .") + 1);
  const auto has_prefix = [&](std::string_view prefix) {
    return line.size() >= prefix.size() && strncasecmp(line.data(), prefix.data(), prefix.size()) == 0;
  };
  const auto is_word = [&](std::string_view word) { return line.size() == word.size() && has_prefix(word); };
  return std::ranges::any_of(std::array{"*", ">>SOURCE", ">> SOURCE", "$SET SOURCEFORMAT"}, has_prefix) ||
         std::ranges::any_of(std::array{"EJECT", "SKIP1", "SKIP2", "SKIP3"}, is_word);
}

// The sequence area of such a line may have a change mark that begins with an asterisk.
bool has_level_number(std::string_view fixed_line) {
  const std::string_view code = trim_leading_blanks(fixed_line.substr(kIndicatorIndex));
  const std::size_t digit_count = code.find_first_not_of("0123456789");
  return fixed_line[kIndicatorIndex] == ' ' && (digit_count == 1 || digit_count == 2) && code[digit_count] == ' ';
}

class CodeWriter {
 public:
  explicit CodeWriter(SourceFormat format) : format_(format) {}

  void add_line(std::string_view line) {
    if (format_ == SourceFormat::kFree) {
      add_code(line);
    } else if (line.size() > kIndicatorIndex && (!is_ignored_line(line) || has_level_number(line))) {
      add_fixed_line(line);
    }
    ++pending_line_count_;
  }

  std::string take_code() { return std::move(code_); }

 private:
  void add_fixed_line(std::string_view line) {
    const char indicator = line[kIndicatorIndex];
    const std::string_view code =
        line.substr(kIndicatorIndex + 1, format_ == SourceFormat::kFixed ? kCodeColumnCount : line.size());
    const bool is_debug_line = (indicator == 'D' || indicator == 'd') && code.find_first_of(" 0123456789") == 0;
    if (indicator == ' ') return add_code(code);
    if (indicator == '-') return add_continuation(trim_leading_blanks(code));
    if (indicator != '*' && indicator != '/' && !is_debug_line) add_code('\0' + std::string(line));
  }

  void add_code(std::string_view code) {
    if (trim_leading_blanks(code).empty() || is_ignored_line(code)) return;
    code_.append(std::exchange(pending_line_count_, 0), '\n');
    open_quote_ = 0;
    append(code);
  }

  // A literal resumes after a quote. Anything else resumes directly after the last character.
  void add_continuation(std::string_view code) {
    if (open_quote_ != 0 && code.starts_with(open_quote_)) code.remove_prefix(1);
    while (code_.ends_with(' ')) code_.pop_back();
    append(code);
  }

  void append(std::string_view code) {
    for (std::size_t index = 0; index < code.size(); ++index) {
      const char character = code[index];
      if (open_quote_ == 0 && code.substr(index).starts_with("*>")) return;
      if (character == open_quote_) {
        open_quote_ = 0;
      } else if (open_quote_ == 0 && (character == '\'' || character == '"')) {
        open_quote_ = character;
      }
      code_ += character;
    }
  }

  const SourceFormat format_;
  std::string code_;
  // The line feeds that precede the next code.
  std::size_t pending_line_count_ = 0;
  // Zero outside a literal.
  char open_quote_ = 0;
};

}  // namespace

std::string decode_ebcdic_source(std::string_view contents) {
  const TextEncoding& encoding = TextEncoding::get("ebcdic");
  if (contents.find(encoding.get_blank()) == std::string_view::npos || contents.find(' ') != std::string_view::npos)
    return std::string(contents);
  constexpr std::string_view kLineBreaks = "\x15\x25";
  const bool has_cards = contents.find_first_of(kLineBreaks) == std::string_view::npos;
  std::string text;
  for (std::size_t offset = 0; offset < contents.size(); ++offset) {
    if (has_cards && offset > 0 && offset % kCardSize == 0) text += '\n';
    text += contents[offset] == kLineBreaks.front() ? "\n" : encoding.get_character(contents[offset]);
  }
  return text;
}

std::string extract_copybook_code(std::string_view text, SourceFormat format) {
  CodeWriter writer(format);
  while (!text.empty()) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    writer.add_line(expand_whitespace(line));
  }
  return writer.take_code();
}

}  // namespace pipesort::record
