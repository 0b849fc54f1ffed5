#include "util/name_pattern.h"

#include <fnmatch.h>

#include <algorithm>
#include <set>

#include "util/error.h"
#include "util/name.h"
#include "util/natural_order.h"
#include "util/request_lists.h"

namespace pipesort {
namespace {

// A valid pattern has none of the other characters that are special to fnmatch().
bool is_name_match(const std::string& pattern, const std::string& name) {
  return fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
}

std::vector<std::string> list_request_inputs(const pb::JobRequest& request) {
  if (request.has_sort()) return list_inputs(request.sort());
  return request.has_verify() ? list_inputs(request.verify()) : std::vector<std::string>();
}

template <typename Request>
void expand_inputs(Request& request, const std::vector<std::string>& names) {
  const std::vector<std::string> inputs = list_inputs(request);
  request.clear_input();
  request.clear_inputs();
  for (const std::string& input : inputs) {
    for (const std::string& name : is_name_pattern(input) ? expand_name_pattern(input, names) : std::vector{input})
      append_request_value(name, *request.mutable_input(), *request.mutable_inputs());
    // This checks the count, and that no two patterns overlap.
    list_inputs(request);
  }
}

}  // namespace

std::vector<std::string> expand_name_pattern(const std::string& pattern, const std::vector<std::string>& names) {
  std::string example = pattern;
  std::ranges::replace(example, '*', 'x');
  validate_name("dataset pattern, with x for *,", example);
  std::set<std::string, NaturalLess> matches;
  for (const std::string& name : names) {
    if (is_name_match(pattern, name)) matches.insert(name);
  }
  if (matches.empty()) throw NotFoundError("no dataset matches {}", pattern);
  if (matches.size() > kMaxInputCount) {
    throw InvalidInputError("{} matches dataset_count={}, expected at most {}", pattern, matches.size(),
                            kMaxInputCount);
  }
  return {matches.begin(), matches.end()};
}

bool has_input_pattern(const pb::JobRequest& request) {
  return std::ranges::any_of(list_request_inputs(request), is_name_pattern);
}

pb::JobRequest expand_input_patterns(pb::JobRequest request, const std::vector<std::string>& names) {
  if (!has_input_pattern(request)) return request;
  if (request.has_verify()) {
    expand_inputs(*request.mutable_verify(), names);
    return request;
  }
  for (const std::string& input : list_inputs(request.sort())) {
    if (!is_name_pattern(input) || !is_name_match(input, request.sort().output())) continue;
    throw InvalidInputError("the output {:.200} matches the input {:.200}; give it another name",
                            request.sort().output(), input);
  }
  expand_inputs(*request.mutable_sort(), names);
  return request;
}

std::string find_added_input(const pb::JobRequest& request, const pb::JobRequest& earlier_request,
                             const std::vector<std::string>& names) {
  const std::vector<std::string> earlier_inputs = list_request_inputs(earlier_request);
  for (const std::string& input : list_request_inputs(request)) {
    if (!is_name_pattern(input)) continue;
    for (const std::string& name : names) {
      if (is_name_match(input, name) && std::ranges::count(earlier_inputs, name) == 0) return name;
    }
  }
  return "";
}

}  // namespace pipesort
