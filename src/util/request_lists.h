#pragma once

#include <string>
#include <vector>

#include "proto/api.pb.h"

// A request names one input in a string field, or several in a list.
namespace pipesort {

inline constexpr std::size_t kMaxInputCount = 1000;

// These return the values of whichever field is set. They throw InvalidInputError if both are, or if the list has a
// duplicate or more than kMaxInputCount elements. Only that of a VerifyRequest can be empty.
std::vector<std::string> list_inputs(const pb::SortRequest& request);
std::vector<std::string> list_inputs(const pb::VerifyRequest& request);
std::vector<std::string> list_globs(const pb::ImportRequest& request);

// Appends `value` to the pair of fields. A single value goes to `single`, so that each request has one encoding.
void append_request_value(std::string value, std::string& single,
                          google::protobuf::RepeatedPtrField<std::string>& list);

}  // namespace pipesort
