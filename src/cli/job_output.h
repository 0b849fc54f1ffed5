#pragma once

#include <string>
#include <vector>

#include "proto/api.pb.h"

// What commands print about jobs without --json. Each result ends with a newline unless stated otherwise.
namespace pipesort::cli {

// Percentage, times and warnings of an unfinished job, without a newline.
std::string format_job_progress(const pb::JobStatus& status);
// One line.
std::string format_job_result(const pb::JobStatus& status);
// Tells the user that submitting the ID of this finished job runs nothing.
std::string format_finished_job_notice(const pb::JobStatus& status);
// Returns a line without a newline for each event after the first `seen_event_count`, which it advances, and one for
// any omitted events.
std::vector<std::string> format_new_events(const pb::JobStatus& status, std::uint64_t& seen_event_count);
std::string format_job_details(const pb::JobStatus& status);
std::string format_job_list(const pb::JobList& list);

}  // namespace pipesort::cli
