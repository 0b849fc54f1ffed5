#pragma once

#include <functional>
#include <vector>

#include "net/s3/http_connection.h"
#include "util/concurrency/mutex.h"
#include "util/error.h"

namespace pipesort::net {

// The store has not carried out a request within the retry timeout.
class StoreUnavailableError : public UnavailableError {
 public:
  using UnavailableError::UnavailableError;
};

inline constexpr std::string_view kConflictCode = "ConditionalRequestConflict";

// The store has refused a request, and a repetition cannot help.
class StoreRefusalError : public Error {
 public:
  StoreRefusalError(long status, std::string store_code, const std::string& message)
      : Error(ErrorCode::kFailed, "{}", message), status_(status), store_code_(std::move(store_code)) {}

  long get_status() const { return status_; }
  // Such as NoSuchKey.
  const std::string& get_store_code() const { return store_code_; }
  bool is_missing_upload() const { return store_code_ == "NoSuchUpload"; }
  // Another request has changed the object since the start of an upload, which therefore cannot be completed.
  bool is_conflict() const { return store_code_ == kConflictCode; }

 private:
  long status_;
  std::string store_code_;
};

struct S3Timeouts {
  // A request is not repeated after this long, once it has had a few attempts.
  Seconds retry{60};
  // An attempt fails if it moves no byte for this long.
  Seconds stall{30};
};

// Signs requests, sends them over a pool of connections, and repeats them with backoff. Thread-safe.
class S3Session {
 public:
  // Takes a response with status 2xx. It throws UnavailableError to have the request repeated.
  using ResponseHandler = std::function<void(const HttpResponse&)>;

  // Throws InvalidInputError for unusable credentials.
  S3Session(std::shared_ptr<const S3Settings> settings, S3Timeouts timeouts);

  // `description` begins the error messages, which have no credentials. `destination` is as for HttpConnection. Throws
  // StoreRefusalError, StoreUnavailableError, CancelledError, and the other errors of `handle_response`.
  void send(const std::string& description, S3Request request, const ResponseHandler& handle_response,
            const std::stop_token& stop, MutableBytes destination = {});

 private:
  HttpResponse send_once(const S3Request& request, const S3Credentials& credentials, MutableBytes destination,
                         const std::stop_token& stop);
  void throw_response_error(const std::string& description, const HttpResponse& response,
                            const S3Credentials& credentials, bool retries_conflict);
  S3Credentials get_credentials();
  // Reads the file again. Returns whether it has other credentials than `used`.
  bool try_renew_credentials(const S3Credentials& used);

  const std::shared_ptr<const S3Settings> settings_;
  const S3Timeouts timeouts_;
  Mutex mutex_;
  S3Credentials credentials_ GUARDED_BY(mutex_);
  std::vector<std::unique_ptr<HttpConnection>> idle_connections_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::net
