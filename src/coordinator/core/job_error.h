#pragma once

#include <functional>
#include <optional>

#include "util/error.h"

namespace pipesort::coordinator {

// Logs an exception that shows a defect, and returns the error for the client.
Error make_internal_error(const std::exception& error);

// Runs code of one job, and returns what it has thrown. Any exception other than LeadershipLost concerns only that job:
// a leader that stepped down instead would pass the job, and so the defect, to each of its successors.
// `on_error` gets the error with its dynamic type.
std::optional<Error> catch_job_error(const std::function<void()>& action,
                                     const std::function<void(const Error&)>& on_error = {});

}  // namespace pipesort::coordinator
