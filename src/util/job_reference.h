#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "proto/api.pb.h"

namespace pipesort {

// Names a job as ID or OWNER~ID, or one of its attempts as OWNER~ID~ATTEMPT. No job ID or client name has a tilde.
struct JobReference {
  // Absent for the caller's job, or else the only job with that ID. Empty for one of the leader's own jobs.
  std::optional<std::string> owner;
  std::string job_id;
  // Zero for the latest.
  std::uint32_t attempt = 0;
};

// Throws InvalidInputError.
JobReference parse_job_reference(const std::string& text);

// Returns the reference to exactly this attempt.
std::string format_job_reference(const pb::JobStatus& status);

}  // namespace pipesort
