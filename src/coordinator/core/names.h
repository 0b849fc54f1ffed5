#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "proto/api.pb.h"

namespace pipesort {

inline constexpr std::size_t kMaxNameSize = 200;

// Throws InvalidInputError unless `name` is 1 to kMaxNameSize bytes of letters, digits, non-ASCII characters and
// "._-+=:@,", and starts with neither '.' nor '-'. `parameter` says what is named, for the message.
void validate_name(std::string_view parameter, std::string_view name);

// The dataset names in a job request.
struct RequestNames {
  std::vector<std::string> inputs;
  bool has_output = false;
  std::string output;
  bool replaces_output = false;
};

RequestNames get_request_names(const pb::JobRequest& request);

// Returns the name of the field that is set in `request.kind`. Throws InvalidInputError if there is none.
std::string get_job_kind(const pb::JobRequest& request);

}  // namespace pipesort
