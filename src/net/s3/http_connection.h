#pragma once

#include <memory>
#include <stop_token>

#include "net/s3/request_signer.h"
#include "util/clock.h"

namespace pipesort::net {

struct HttpResponse {
  long status = 0;
  HttpFields headers;
  // Empty if it has gone to the caller's destination.
  std::string body;
  // The bytes of the body that are in the destination.
  std::size_t destination_size = 0;

  // Returns an empty string if the header is absent.
  std::string get_header(const std::string& name) const { return headers.contains(name) ? headers.at(name) : ""; }
};

// One reusable connection to the endpoint. It follows no redirect, uses no proxy, and verifies TLS. Not thread-safe.
class HttpConnection {
 public:
  // `settings` must outlive the connection.
  explicit HttpConnection(const S3Settings& settings);

  // Sends `request` with `headers` instead of its own. The body of a response with status 2xx goes to `destination`
  // unless that is empty, and is cut at its size. Throws UnavailableError if the transfer fails or stalls for
  // `stall_timeout`, Error if the server's certificate is not trusted, and CancelledError.
  HttpResponse send(const S3Request& request, const HttpFields& headers, MutableBytes destination,
                    Seconds stall_timeout, const std::stop_token& stop);

 private:
  const S3Settings& settings_;
  std::unique_ptr<void, void (*)(void*)> handle_;
};

}  // namespace pipesort::net
