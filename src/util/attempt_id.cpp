#include "util/attempt_id.h"

#include <fmt/format.h>

#include <charconv>

namespace pipesort {

std::string make_attempt_id(std::string_view base_job_id, std::uint32_t attempt_number) {
  return attempt_number <= 1 ? std::string(base_job_id) : fmt::format("{}.{}", base_job_id, attempt_number);
}

std::optional<std::uint32_t> parse_attempt_number(std::string_view job_id, std::string_view base_job_id) {
  if (base_job_id.empty() || !job_id.starts_with(base_job_id)) return std::nullopt;
  std::uint32_t number = 1;
  if (job_id.size() > base_job_id.size())
    std::from_chars(job_id.begin() + base_job_id.size() + 1, job_id.end(), number);
  if (job_id != make_attempt_id(base_job_id, number)) return std::nullopt;
  return number;
}

}  // namespace pipesort
