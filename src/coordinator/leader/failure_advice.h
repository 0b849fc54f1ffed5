#pragma once

#include <string>

#include "proto/api.pb.h"
#include "util/error.h"

namespace pipesort::coordinator {

// Returns what an operator should do about `error`, which has ended the job in `status`.
std::string get_failure_advice(const Error& error, const pb::JobStatus& status);

}  // namespace pipesort::coordinator
