#include "coordinator/server/job_request_body.h"

#include "util/json.h"

namespace pipesort::coordinator {

pb::JobRequest parse_job_request(std::string_view body) {
  auto request = parse_json<pb::JobRequest>(body);
  const std::size_t size = body.size() - 2 * request.sort().filter().omitted_keys().size();
  if (size > kSmallHttpBodySize) throw InvalidInputError("body size={} exceeds max_size={}", size, kSmallHttpBodySize);
  return request;
}

}  // namespace pipesort::coordinator
