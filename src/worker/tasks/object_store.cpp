#include "worker/tasks/object_store.h"

namespace pipesort::worker {
namespace {

constexpr int kStallTimeoutFactor = 3;

const std::vector<net::ObjectUrl>& get_object_roots(const net::S3Settings& settings, net::Access access) {
  return access == net::Access::kRead ? settings.import_roots : settings.export_roots;
}

}  // namespace

bool may_access_object(const WorkerContext& context, net::Access access, const net::ObjectUrl& url) {
  return context.s3 && net::is_below_roots(url, get_object_roots(*context.s3, access));
}

std::unique_ptr<net::S3Client> create_s3_client(const WorkerContext& context, net::Access access,
                                                const net::ObjectUrl& url, RetryLimit limit) {
  const char* const setting = access == net::Access::kRead ? "s3_import_roots" : "s3_export_roots";
  if (!context.s3) {
    throw InvalidInputError(
        "{} is a URL of an object store, which needs s3_endpoint, s3_credentials_file and {} in the worker's "
        "configuration",
        url.format(), setting);
  }
  if (!may_access_object(context, access, url)) {
    throw InvalidInputError("{} is not below the {} of the worker", url.format(), setting);
  }
  const Seconds timeout = context.storage.failure_timeout;
  return std::make_unique<net::S3Client>(
      context.s3, get_object_roots(*context.s3, access),
      net::S3Timeouts{.retry = timeout * static_cast<int>(limit), .stall = timeout * kStallTimeoutFactor});
}

}  // namespace pipesort::worker
