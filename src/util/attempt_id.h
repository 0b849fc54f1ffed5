#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// The attempts of a job that is submitted with retry_failed have the IDs BASE, BASE.2, BASE.3 and so on.
namespace pipesort {

// `attempt_number` starts at 1.
std::string make_attempt_id(std::string_view base_job_id, std::uint32_t attempt_number);

// Returns nothing unless `job_id` is an attempt of `base_job_id`. An empty `base_job_id` has no attempts.
std::optional<std::uint32_t> parse_attempt_number(std::string_view job_id, std::string_view base_job_id);

}  // namespace pipesort
