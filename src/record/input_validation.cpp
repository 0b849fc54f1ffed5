#include "record/input_validation.h"

#include <algorithm>
#include <numeric>

#include "io/small_file.h"
#include "record/foreign_formats.h"
#include "record/partial_record.h"
#include "record/text_lines.h"
#include "util/numeric.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kMinHeadSize = 16 * kKiB;

std::string_view view_as_text(Bytes bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

std::string_view get_binary_hint(const InputLayout& layout) {
  return layout.format == pb::auto_detect ? "; if the records are binary, pass --record-format binary" : "";
}

// `text` starts at the record.
[[noreturn]] void throw_unterminated_record(std::string_view name, const InputLayout& layout,
                                            std::uint64_t record_index, std::string_view text,
                                            const InnerBreakRule& inner_breaks) {
  const std::string_view terminator = find_line_terminator(text);
  const bool is_terminated =
      !terminator.empty() && text.size() >= layout.record_size && text[layout.record_size - 1] == terminator.back();
  throw InvalidRecordError(
      "{}: record {} (record_index={}, offset={}) {} at record_size={} (likely cause: {}){}", name, record_index + 1,
      record_index, layout.header_bytes + record_index * layout.record_size,
      is_terminated ? "consists of several lines" : "does not end with a line terminator", layout.record_size,
      inner_breaks.is_ebcdic() ? "a line of EBCDIC text with another size"
                               : describe_unterminated_line(text, layout.record_size, record_index == 0),
      get_binary_hint(layout));
}

InnerBreakRule inspect_inner_breaks(const InputLayout& layout, std::string_view head) {
  return layout.format == pb::binary ? InnerBreakRule() : choose_inner_break_rule(head, layout.record_size);
}

// Checks the first bytes of an input, and returns its line terminator, or nothing for binary records. `header_start`
// and `head` are the first bytes of its header and of its records.
std::string inspect_head(std::string_view name, const InputLayout& layout, std::string_view header_start,
                         std::string_view head) {
  if (layout.format == pb::binary) return {};
  std::optional<std::string> format = find_container_format(std::string(header_start) += head.substr(0, kMinHeadSize));
  if (!format) format = find_foreign_encoding(head, layout.record_size);
  if (format) {
    throw InvalidRecordError("{} cannot be read from record 1 (record_index=0) on: it holds {}{}", name, *format,
                             get_binary_hint(layout));
  }
  const bool is_text = is_text_with_lines(head, layout.record_size);
  if (layout.format != pb::lines && !is_text) return {};
  // The end of the first record counts most, since binary fields may precede it.
  const std::string_view first_record = head.substr(0, layout.record_size);
  std::string_view terminator = first_record.ends_with("\r\n") ? "\r\n" : "\n";
  if (!first_record.ends_with('\n')) terminator = find_line_terminator(head);
  // A single line shows its terminator only by the size that it lacks.
  if (terminator.empty()) terminator = head.size() + 2 == layout.record_size ? "\r\n" : "\n";
  const std::string_view whole_records = head.substr(0, round_down(head.size(), layout.record_size));
  const bool has_short_lines = is_text && find_line_size(head).value_or(layout.record_size) < layout.record_size;
  const InnerBreakRule inner_breaks =
      has_short_lines ? InnerBreakRule{terminator.back()} : inspect_inner_breaks(layout, head);
  if (const auto index = find_unterminated_record(whole_records, 0, layout.record_size, terminator, inner_breaks)) {
    throw_unterminated_record(name, layout, *index, head.substr(*index * layout.record_size), inner_breaks);
  }
  return std::string(terminator);
}

// Returns the end of `terminator` that completes the last of `size` bytes of records. Throws for a partial record.
std::string_view find_missing_terminator(std::string_view name, const InputLayout& layout, std::string_view terminator,
                                         std::uint64_t size, std::string_view head, std::string_view tail) {
  const std::size_t missing_size = round_up(size, layout.record_size) - size;
  if (missing_size == 0) return {};
  if (missing_size <= terminator.size()) {
    const std::string_view present_part = terminator.substr(0, terminator.size() - missing_size);
    // Any of these shows that the last line is short, rather than unterminated.
    const bool has_other_end = tail.ends_with('\n') || tail.ends_with('\r') || tail.ends_with(kEndOfFileCharacter);
    if (present_part.empty() ? !has_other_end : tail.ends_with(present_part)) {
      return terminator.substr(present_part.size());
    }
  }
  throw InvalidRecordError("{}: {}", name, describe_partial_record(size, layout.record_size, head, tail));
}

// Returns whether `head` could be the start of a line that is longer than it.
bool may_start_long_line(const InputLayout& layout, std::string_view head) {
  return layout.format == pb::auto_detect && head.size() >= kMinHeadSize && find_line_terminator(head).empty() &&
         is_plain_text(head);
}

// `tail` ends an input for which may_start_long_line() holds.
void refuse_long_lines(std::string_view name, const InputLayout& layout, std::string_view tail) {
  if (!is_plain_text(tail) || find_line_terminator(tail).empty()) return;
  throw InvalidRecordError("{}: record 1 (record_index=0) starts a line of text that is longer than record_size={}{}",
                           name, layout.record_size, get_binary_hint(layout));
}

std::string describe_file(const InputFile& file) {
  return fmt::format("input file {} with file_size={}", file.path, file.size);
}

// Returns up to `size` bytes, starting `offset` bytes after the header.
std::string read_records(const InputFile& file, std::uint64_t offset, std::size_t size) {
  const std::uint64_t start = file.layout.header_bytes + offset;
  return io::read_file_range(file.path, start, std::min<std::uint64_t>(size, file.get_trailer_offset() - start));
}

// One line of another size shifts all later ones, and a file is not read in order. Returns a record up to
// `unterminated_index` that lacks its terminator although its predecessor has one.
std::uint64_t bisect_unterminated_record(const InputFile& file, std::uint64_t unterminated_index) {
  const std::size_t record_size = file.layout.record_size;
  const char line_break = file.line_terminator.empty() ? file.inner_breaks.line_break : file.line_terminator.back();
  for (std::uint64_t first_index = 0; first_index < unterminated_index;) {
    const std::uint64_t index = std::midpoint(first_index, unterminated_index);
    if (read_records(file, (index + 1) * record_size - 1, 1).ends_with(line_break)) {
      first_index = index + 1;
    } else {
      unterminated_index = index;
    }
  }
  return unterminated_index;
}

}  // namespace

std::uint64_t InputFile::get_record_count() const {
  return divide_rounding_up(get_trailer_offset() - layout.header_bytes, layout.record_size);
}

void InputFile::add_missing_terminator(MutableBytes records, std::uint64_t offset) const {
  const std::uint64_t end = layout.header_bytes + get_record_count() * layout.record_size;
  const std::uint64_t start = std::max({offset, get_trailer_offset(), end - std::min(end, line_terminator.size())});
  for (std::uint64_t position = start; position < std::min(end, offset + records.size()); ++position) {
    records[position - offset] = static_cast<std::byte>(line_terminator[line_terminator.size() - (end - position)]);
  }
}

void InputFile::check_lines(Bytes records, std::uint64_t offset) const {
  if (!has_lines()) return;
  const std::optional<std::uint64_t> found_index = find_unterminated_record(
      view_as_text(records), offset - layout.header_bytes, layout.record_size, line_terminator, inner_breaks);
  if (!found_index) return;
  const std::uint64_t index = bisect_unterminated_record(*this, *found_index);
  throw_unterminated_record(
      describe_file(*this), layout, index,
      read_records(*this, index * layout.record_size, InputStreamChecker::get_head_size(layout.record_size)),
      inner_breaks);
}

InputFile inspect_input_file(const std::filesystem::path& path, std::uint64_t size, const InputLayout& layout) {
  if (layout.header_bytes > size || layout.trailer_bytes > size - layout.header_bytes) {
    throw InvalidInputError("input file {}: file_size={} is less than header_bytes={} plus trailer_bytes={}",
                            path.string(), size, layout.header_bytes, layout.trailer_bytes);
  }
  InputFile file{path, layout, size};
  const std::uint64_t records_size = size - layout.header_bytes - layout.trailer_bytes;
  const bool has_partial_record = records_size % layout.record_size != 0;
  if (records_size == 0 || (layout.format == pb::binary && !has_partial_record)) return file;
  const std::string head = read_records(file, 0, InputStreamChecker::get_head_size(layout.record_size));
  const std::string header_start =
      layout.header_bytes > 0 ? io::read_file_range(path, 0, std::min(layout.header_bytes, kMinHeadSize)) : "";
  file.line_terminator = inspect_head(describe_file(file), layout, header_start, head);
  file.inner_breaks = inspect_inner_breaks(layout, head);
  const bool may_have_long_lines = may_start_long_line(layout, head);
  if (!has_partial_record && !may_have_long_lines) return file;
  const std::size_t tail_size = std::min(records_size, kPartialRecordContextSize);
  const std::string tail = read_records(file, records_size - tail_size, tail_size);
  find_missing_terminator(describe_file(file), layout, file.line_terminator, records_size, head, tail);
  if (may_have_long_lines) refuse_long_lines(describe_file(file), layout, tail);
  return file;
}

std::size_t InputStreamChecker::get_head_size(std::size_t record_size) {
  return round_up(std::max(kMinHeadSize, 3 * record_size), record_size);
}

InputStreamChecker::InputStreamChecker(std::string name, const InputLayout& layout, std::string_view header)
    : name_(std::move(name)), layout_(layout), header_start_(header.substr(0, kMinHeadSize)) {}

void InputStreamChecker::check_bytes(Bytes bytes) {
  const std::string_view text = view_as_text(bytes);
  if (text.empty()) return;
  if (size_ == 0) {
    head_ = text.substr(0, get_head_size(layout_.record_size));
    line_terminator_ = inspect_head(name_, layout_, header_start_, head_);
    // A head that ends within a record is the whole stream, and finish() describes that record.
    if (head_.size() % layout_.record_size == 0) inner_breaks_ = inspect_inner_breaks(layout_, head_);
  }
  if (!line_terminator_.empty() || inner_breaks_.line_break != 0) {
    if (const auto index =
            find_unterminated_record(text, size_, layout_.record_size, line_terminator_, inner_breaks_)) {
      const std::size_t start = std::max(*index * layout_.record_size, size_) - size_;
      throw_unterminated_record(name_, layout_, *index, text.substr(start, get_head_size(layout_.record_size)),
                                inner_breaks_);
    }
  }
  size_ += text.size();
  tail_ += text.substr(text.size() - std::min(text.size(), kPartialRecordContextSize));
  tail_.erase(0, tail_.size() - std::min(tail_.size(), kPartialRecordContextSize));
}

std::string InputStreamChecker::finish() const {
  std::string terminator(find_missing_terminator(name_, layout_, line_terminator_, size_, head_, tail_));
  if (!terminator.empty() && size_ == head_.size()) {
    InputStreamChecker(name_, layout_, header_start_)
        .check_bytes(std::as_bytes(std::span<const char>(head_ + terminator)));
  }
  if (may_start_long_line(layout_, head_)) refuse_long_lines(name_, layout_, tail_);
  return terminator;
}

}  // namespace pipesort::record
