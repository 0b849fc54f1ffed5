#pragma once

#include <string_view>

#include "coordinator/server/http_server.h"
#include "proto/api.pb.h"
#include "record/query/record_filter.h"

namespace pipesort::coordinator {

// The omitted keys of a filter are hex digits.
inline constexpr std::size_t kMaxJobBodySize = kSmallHttpBodySize + 2 * record::kMaxJobOmittedKeysBytes;

// Throws InvalidInputError if `body` exceeds kSmallHttpBodySize without its omitted keys, which a finished job forgets.
pb::JobRequest parse_job_request(std::string_view body);

}  // namespace pipesort::coordinator
