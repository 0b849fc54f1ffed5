#pragma once

#include <string>

#include "proto/api.pb.h"

namespace pipesort::cli {

// Returns the tables of `status --breakdown` for a sort, or the reason why it has no breakdown. Ends with a newline.
std::string format_breakdown(const pb::JobStatus& status);

}  // namespace pipesort::cli
