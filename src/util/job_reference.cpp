#include "util/job_reference.h"

#include <charconv>

#include "util/error.h"

namespace pipesort {

JobReference parse_job_reference(const std::string& text) {
  const std::size_t owner_end = text.find('~');
  if (owner_end == std::string::npos) return {.job_id = text};
  const std::size_t id_end = std::min(text.find('~', owner_end + 1), text.size());
  JobReference reference{text.substr(0, owner_end), text.substr(owner_end + 1, id_end - owner_end - 1)};
  if (id_end == text.size()) return reference;
  const char* const end = text.data() + text.size();
  if (std::from_chars(text.data() + id_end + 1, end, reference.attempt).ptr != end || reference.attempt == 0)
    throw InvalidInputError("job {:?} is not ID, OWNER~ID or OWNER~ID~ATTEMPT with an attempt of at least 1", text);
  return reference;
}

std::string format_job_reference(const pb::JobStatus& status) {
  return fmt::format("{}~{}~{}", status.owner(), status.job_id(), status.attempt());
}

}  // namespace pipesort
