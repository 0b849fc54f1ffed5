#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "proto/api.pb.h"

// In a pattern of dataset names, * stands for any bytes. No name has that character.
namespace pipesort {

inline bool is_name_pattern(std::string_view text) { return text.find('*') != std::string_view::npos; }

// Returns the distinct `names` that match, in natural order. Throws NotFoundError if there is none, and
// InvalidInputError if there are more than kMaxInputCount or the pattern is invalid.
std::vector<std::string> expand_name_pattern(const std::string& pattern, const std::vector<std::string>& names);

// Returns whether an input of a sort or a verification is a pattern.
bool has_input_pattern(const pb::JobRequest& request);

// Replaces each such input by the matching `names`. Throws as above, and InvalidInputError if a pattern matches a
// sort's output, which a repetition would then read.
pb::JobRequest expand_input_patterns(pb::JobRequest request, const std::vector<std::string>& names);

// Returns one of `names` that a pattern of `request` matches, but that is no input of the expanded `earlier_request`.
// Returns an empty string if there is none.
std::string find_added_input(const pb::JobRequest& request, const pb::JobRequest& earlier_request,
                             const std::vector<std::string>& names);

}  // namespace pipesort
