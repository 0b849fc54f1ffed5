#pragma once

#include <httplib.h>

#include <memory>

#include "coordinator/server/anonymous_connections.h"
#include "net/security/credentials.h"
#include "util/numeric.h"

namespace pipesort::coordinator {

// The request line and all headers of one request.
inline constexpr std::size_t kMaxHttpHeadSize = 32 * kKiB;
// The server sets this header of each request to the milliseconds since its last byte so far has reached the kernel.
inline constexpr const char* kAgeHeader = "REQUEST_AGE_MS";

// A cpp-httplib server that closes a connection when the head of a request exceeds kMaxHttpHeadSize or takes longer
// than the read timeout. cpp-httplib 0.11 itself buffers a head of any size before a handler can check the token.
class BoundedHttpServer final : public httplib::Server {
 public:
  // With `uses_tls`, requires TLS 1.3, and throws InvalidInputError if the certificate or the key cannot be loaded.
  // At `max_connection_count`, it closes the connections on which no request has satisfied `is_authenticated`.
  BoundedHttpServer(const net::Credentials& credentials, bool uses_tls, std::size_t max_connection_count,
                    std::function<bool(const httplib::Request&)> is_authenticated);

 private:
  bool process_and_close_socket(socket_t descriptor) override;

  const std::function<bool(const httplib::Request&)> is_authenticated_;
  AnonymousConnections anonymous_connections_;
  // Null without TLS.
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> tls_context_{nullptr, SSL_CTX_free};
};

}  // namespace pipesort::coordinator
