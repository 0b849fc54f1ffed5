#pragma once

#include "net/s3/s3_client.h"
#include "net/security/token_limits.h"
#include "worker/task.h"

namespace pipesort::worker {

// Requests of one worker to the store that run at the same time. Each moves about 80 MB/s in AWS.
inline constexpr std::size_t kMaxObjectRequestCount = 16;

// How long a request is repeated, in failure timeouts.
enum class RetryLimit : std::uint8_t {
  // For the first requests of a job, which find out whether the store can be used at all.
  kShort = 1,
  kLong = 6,
};

// Returns whether `url` is below the worker's s3_import_roots for reading, or below its s3_export_roots for writing.
bool may_access_object(const WorkerContext& context, net::Access access, const net::ObjectUrl& url);

// Returns a client for those roots. Throws InvalidInputError unless the worker may access `url`.
std::unique_ptr<net::S3Client> create_s3_client(const WorkerContext& context, net::Access access,
                                                const net::ObjectUrl& url, RetryLimit limit = RetryLimit::kLong);

}  // namespace pipesort::worker
