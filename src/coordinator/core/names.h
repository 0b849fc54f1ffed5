#pragma once

#include <string>
#include <vector>

#include "proto/api.pb.h"

namespace pipesort::coordinator {

// The dataset names in a job request.
struct RequestNames {
  std::vector<std::string> inputs;
  // Those inputs whose records the output contains, in input order.
  std::vector<std::string> merged_inputs;
  bool has_output = false;
  std::string output;
  bool replaces_output = false;
  bool allows_empty_output = false;
};

// Returns describe_job(request).names.
RequestNames get_request_names(const pb::JobRequest& request);

}  // namespace pipesort::coordinator
