#include "util/request_lists.h"

#include <set>
#include <utility>

#include "util/error.h"

namespace pipesort {
namespace {

std::vector<std::string> list_values(std::string_view field_name, const std::string& single,
                                     const google::protobuf::RepeatedPtrField<std::string>& list) {
  if (list.empty()) return {single};
  if (!single.empty()) throw InvalidInputError("fields {0} and {0}s are mutually exclusive", field_name);
  if (std::cmp_greater(list.size(), kMaxInputCount)) {
    throw InvalidInputError("{0}_count={1} exceeds max_{0}_count={2}", field_name, list.size(), kMaxInputCount);
  }
  std::set<std::string_view> values;
  for (const std::string& value : list) {
    if (!values.insert(value).second) throw InvalidInputError("{} {:.200} is listed twice", field_name, value);
  }
  return {list.begin(), list.end()};
}

}  // namespace

std::vector<std::string> list_inputs(const pb::SortRequest& request) {
  return list_values("input", request.input(), request.inputs());
}

std::vector<std::string> list_inputs(const pb::VerifyRequest& request) {
  if (request.input().empty() && request.inputs().empty()) return {};
  // These may be the two sides of a join.
  if (request.input().empty() && request.inputs_size() == 2) return {request.inputs(0), request.inputs(1)};
  return list_values("input", request.input(), request.inputs());
}

std::vector<std::string> list_globs(const pb::ImportRequest& request) {
  return list_values("glob", request.glob(), request.globs());
}

void append_request_value(std::string value, std::string& single,
                          google::protobuf::RepeatedPtrField<std::string>& list) {
  if (single.empty() && list.empty()) {
    single = std::move(value);
    return;
  }
  if (!single.empty()) list.Add(std::exchange(single, {}));
  list.Add(std::move(value));
}

}  // namespace pipesort
