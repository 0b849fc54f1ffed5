#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "record/schema/text_encoding.h"

namespace pipesort::record {

inline constexpr std::size_t kMaxLikePatternBytes = 1024;

// A pattern of SQL's LIKE, in which % stands for any characters and _ for one. Case matters. Immutable.
class LikePattern {
 public:
  // `pattern` is in UTF-8, and `escape` is empty or one ASCII character. Throws InvalidInputError.
  LikePattern(std::string_view pattern, std::string_view escape, const TextEncoding& encoding);

  // `text` is in the encoding.
  bool is_match(std::string_view text) const;

 private:
  // The bytes before the first wildcard.
  std::string prefix_;
  // What follows them: bytes, and wildcards as negative values.
  std::vector<int> symbols_;
  bool is_utf8_;
};

}  // namespace pipesort::record
