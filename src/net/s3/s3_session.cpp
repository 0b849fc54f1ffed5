#include "net/s3/s3_session.h"

#include <algorithm>
#include <pugixml.hpp>
#include <set>

#include "util/concurrency/wait.h"
#include "util/logging.h"
#include "util/random_id.h"
#include "util/utf8.h"

namespace pipesort::net {
namespace {

constexpr int kMinRequestAttemptCount = 5;
constexpr Seconds kFirstRequestBackoff{0.05};
constexpr Seconds kMaxRequestBackoff{5};
// A server may assemble the parts of an upload for minutes, and send almost nothing meanwhile.
constexpr int kCompletionStallFactor = 10;
constexpr std::size_t kMaxStoreMessageSize = 300;

struct StoreErrorText {
  std::string code;
  std::string message;
};

// The other elements of an error repeat the request, with its credentials.
std::optional<StoreErrorText> parse_store_error(const std::string& body) {
  if (body.find("<Error") == std::string::npos) return std::nullopt;
  pugi::xml_document document;
  document.load_buffer(body.data(), body.size());
  const pugi::xml_node error = document.child("Error");
  if (!error) return std::nullopt;
  return StoreErrorText{error.child_value("Code"), error.child_value("Message")};
}

std::string redact_store_text(std::string text, const S3Credentials& credentials) {
  constexpr std::string_view kReplacement = "[redacted]";
  for (const std::string* value :
       {&credentials.session_token, &credentials.secret_access_key, &credentials.access_key_id}) {
    if (value->empty()) continue;
    for (std::size_t index = text.find(*value); index != std::string::npos;
         index = text.find(*value, index + kReplacement.size())) {
      text.replace(index, value->size(), kReplacement);
    }
  }
  return replace_invalid_utf8(text.substr(0, kMaxStoreMessageSize));
}

bool is_retryable_response(long status, const std::string& code) {
  static const std::set<std::string> kCodes = {"BadDigest",         "IncompleteBody", "InternalError",
                                               "OperationAborted",  "RequestTimeout", "SlowDown",
                                               "ServiceUnavailable"};
  return (status >= 500 && status != 501) || status == 408 || status == 429 || kCodes.contains(code);
}

}  // namespace

S3Session::S3Session(std::shared_ptr<const S3Settings> settings, S3Timeouts timeouts)
    : settings_(std::move(settings)),
      timeouts_(timeouts),
      credentials_(load_s3_credentials(settings_->credentials_file)) {}

void S3Session::send(const std::string& description, S3Request request, const ResponseHandler& handle_response,
                     const std::stop_token& stop, MutableBytes destination) {
  request.headers["host"] = settings_->endpoint.authority;
  request.headers["x-amz-content-sha256"] = "UNSIGNED-PAYLOAD";
  if (request.method == "PUT" || request.method == "POST") request.headers["content-type"] = "application/octet-stream";
  if (!request.body.empty()) request.headers["content-md5"] = compute_content_md5(request.body);
  const Stopwatch stopwatch;
  Seconds backoff = kFirstRequestBackoff;
  for (int attempt_count = 1;; ++attempt_count) {
    const S3Credentials credentials = get_credentials();
    try {
      const HttpResponse response = send_once(request, credentials, destination, stop);
      // The conflict of a conditional completion lasts as long as its upload, unless it is with a concurrent one.
      throw_response_error(
          description, response, credentials,
          /*retries_conflict=*/!request.headers.contains("if-none-match") || attempt_count < kMinRequestAttemptCount);
      return handle_response(response);
    } catch (const UnavailableError& error) {
      if (attempt_count >= kMinRequestAttemptCount && stopwatch.get_seconds() >= timeouts_.retry.count()) {
        throw StoreUnavailableError("cannot {} at s3_endpoint={} after attempt_count={}: {}", description,
                                    settings_->endpoint.format(), attempt_count, error.what());
      }
      spdlog::log(attempt_count == kMinRequestAttemptCount ? spdlog::level::warn : spdlog::level::debug,
                  "s3_request_retried request={} attempt_count={} error={}", quote_log_value(description),
                  attempt_count, quote_log_value(error.what()));
    }
    // The random factor keeps throttled workers from returning at the same time.
    constexpr std::uint64_t kJitterStepCount = 1024;
    sleep_for(backoff * (0.5 + static_cast<double>(generate_random_id() % kJitterStepCount) / kJitterStepCount), stop);
    backoff = std::min(2 * backoff, kMaxRequestBackoff);
  }
}

HttpResponse S3Session::send_once(const S3Request& request, const S3Credentials& credentials, MutableBytes destination,
                                  const std::stop_token& stop) {
  throw_if_cancelled(stop);
  std::unique_ptr<HttpConnection> connection;
  if (const MutexLock lock(mutex_); !idle_connections_.empty()) {
    connection = std::move(idle_connections_.back());
    idle_connections_.pop_back();
  }
  if (!connection) connection = std::make_unique<HttpConnection>(*settings_);
  const bool is_completion = request.method == "POST" && request.query.contains("uploadId");
  // The caller could not abort an upload whose ID it has not received.
  const bool is_creation = request.method == "POST" && !is_completion;
  HttpResponse response = connection->send(
      request, sign_request(request, credentials, settings_->region, std::time(nullptr)), destination,
      timeouts_.stall * (is_completion ? kCompletionStallFactor : 1), is_creation ? std::stop_token() : stop);
  const MutexLock lock(mutex_);
  idle_connections_.push_back(std::move(connection));
  return response;
}

void S3Session::throw_response_error(const std::string& description, const HttpResponse& response,
                                     const S3Credentials& credentials, bool retries_conflict) {
  // A response with status 200 can be an error too.
  const std::optional<StoreErrorText> error = parse_store_error(response.body);
  if (response.status / 100 == 2 && !error) return;
  const std::string code = redact_store_text(error ? error->code : "", credentials);
  std::string reason = fmt::format("status={}", response.status);
  if (error) reason += fmt::format(" code={:?} message={:?}", code, redact_store_text(error->message, credentials));
  if (is_retryable_response(response.status, code) || (retries_conflict && code == kConflictCode))
    throw UnavailableError("{}", reason);
  if ((response.status == 400 || response.status == 403) && try_renew_credentials(credentials))
    throw UnavailableError("{}", reason);
  if (response.status / 100 == 3) reason += "; redirects are not followed, so check s3_endpoint and s3_region";
  if (response.status == 403) reason += "; check s3_credentials_file and the bucket's policy";
  throw StoreRefusalError(response.status, code, fmt::format("cannot {}: {}", description, reason));
}

S3Credentials S3Session::get_credentials() {
  const MutexLock lock(mutex_);
  return credentials_;
}

bool S3Session::try_renew_credentials(const S3Credentials& used) {
  const S3Credentials current = load_s3_credentials(settings_->credentials_file);
  const MutexLock lock(mutex_);
  credentials_ = current;
  return current != used;
}

}  // namespace pipesort::net
