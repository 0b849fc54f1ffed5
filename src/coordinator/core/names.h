#pragma once

#include <string>
#include <vector>

#include "proto/api.pb.h"

namespace pipesort::coordinator {

// The dataset names in a job request.
struct RequestNames {
  std::vector<std::string> inputs;
  bool has_output = false;
  std::string output;
  bool replaces_output = false;
  bool allows_empty_output = false;
};

// Throws as the functions of util/request_lists.h do.
RequestNames get_request_names(const pb::JobRequest& request);

// Returns the name of the field that is set in `request.kind`. Throws InvalidInputError if there is none.
std::string get_job_kind(const pb::JobRequest& request);

}  // namespace pipesort::coordinator
