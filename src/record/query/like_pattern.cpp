#include "record/query/like_pattern.h"

#include <utility>

#include "util/error.h"

namespace pipesort::record {
namespace {

constexpr int kAnyCharacters = -1;
constexpr int kOneCharacter = -2;

}  // namespace

LikePattern::LikePattern(std::string_view pattern, std::string_view escape, const TextEncoding& encoding)
    : is_utf8_(encoding.is_utf8()) {
  if (pattern.size() > kMaxLikePatternBytes) {
    throw InvalidInputError("the pattern has size={}, expected at most {}", pattern.size(), kMaxLikePatternBytes);
  }
  std::string text;
  const auto add_text = [&] {
    const std::string bytes = encoding.encode(std::exchange(text, {}));
    if (symbols_.empty()) {
      prefix_ = bytes;
    } else {
      for (const unsigned char byte : bytes) symbols_.push_back(byte);
    }
  };
  for (std::size_t index = 0; index < pattern.size(); ++index) {
    if (escape.starts_with(pattern[index])) {
      if (++index == pattern.size()) throw InvalidInputError("the pattern ends with its escape character");
      text += pattern[index];
    } else if (pattern[index] == '%' || pattern[index] == '_') {
      add_text();
      symbols_.push_back(pattern[index] == '%' ? kAnyCharacters : kOneCharacter);
    } else {
      text += pattern[index];
    }
  }
  add_text();
}

// After a mismatch, the latest % takes one more character. Earlier ones need not be revisited.
bool LikePattern::is_match(std::string_view text) const {
  if (!text.starts_with(prefix_)) return false;
  const auto skip_character = [&](std::size_t offset) {
    for (++offset; is_utf8_ && offset < text.size() && (text[offset] & 0xC0) == 0x80;) ++offset;
    return offset;
  };
  std::size_t index = 0;
  // Zero before the first %.
  std::size_t retry_index = 0;
  std::size_t retry_offset = 0;
  for (std::size_t offset = prefix_.size(); offset < text.size() || index < symbols_.size();) {
    const bool has_both = index < symbols_.size() && offset < text.size();
    if (index < symbols_.size() && symbols_[index] == kAnyCharacters) {
      if (++index == symbols_.size()) return true;
      retry_index = index;
      retry_offset = offset;
    } else if (has_both && (symbols_[index] == kOneCharacter || symbols_[index] == (text[offset] & 0xFF))) {
      offset = symbols_[index++] == kOneCharacter ? skip_character(offset) : offset + 1;
    } else if (retry_index > 0 && retry_offset < text.size()) {
      index = retry_index;
      offset = retry_offset = skip_character(retry_offset);
    } else {
      return false;
    }
  }
  return true;
}

}  // namespace pipesort::record
