#pragma once

#include <functional>
#include <map>
#include <memory>
#include <regex>
#include <semaphore>
#include <string>
#include <thread>
#include <vector>

#include "net/security/audit_record.h"
#include "net/security/credentials.h"
#include "net/transport/address.h"
#include "util/clock.h"
#include "util/numeric.h"

namespace httplib {
class Server;
}

namespace pipesort::coordinator {

// Each connection has a thread. Further connections wait.
inline constexpr std::size_t kMaxHttpConnectionCount = 512;
// The default for a route. A job's request is stored in the catalog and listed, for thousands of jobs.
inline constexpr std::size_t kSmallHttpBodySize = 256 * kKiB;
inline constexpr std::size_t kMaxHttpBodySize = 64 * kMiB;
// Requests with more than kSmallHttpBodySize that are read and handled at once. Further ones wait.
inline constexpr std::ptrdiff_t kMaxLargeBodyCount = 2;

// A standby adds these to a request that it forwards: the cluster's bearer token, and the client's IP address.
inline constexpr const char* kProxyAuthorizationHeader = "Proxy-Authorization";
inline constexpr const char* kForwardedForHeader = "X-Forwarded-For";

struct HttpRequest {
  std::string method;
  // The path and query, as they were sent.
  std::string target;
  // The segment that matches the route's {parameter}, if it has one.
  std::string path_parameter;
  std::map<std::string, std::string> query;
  std::string body;
  // The value of the Authorization header.
  std::string authorization;
  // The value of kTicketHeader, or empty.
  std::string ticket;
  // Whose token that is, whether it is revoked or not. Without a name for a route that requires no token.
  net::ClientIdentity client;
  // An IP address. For a forwarded request it is that of the standby's client.
  std::string client_host;
  bool is_forwarded = false;
  // How long the request had been waiting in the socket when its headers were read.
  Seconds age{0};
  // A handler adds what the request concerns.
  mutable net::AuditRecord audit{nullptr, "", ""};
};

struct HttpResponse {
  std::string body;
  // With the charset, cpp-httplib does not apply Brotli, which it runs at its slowest setting.
  std::string content_type = "application/json; charset=utf-8";
  int status = 200;
  // Released when the response has been sent.
  std::shared_ptr<void> reservation = nullptr;
};

struct Route {
  // GET, POST or DELETE.
  std::string method;
  // As in OpenAPI, with at most one {parameter}.
  std::string path;
  // Runs concurrently with other handlers. An exception becomes a pb::Error with the matching HTTP status.
  std::function<HttpResponse(const HttpRequest&)> handler;
  // Any other query parameter is refused.
  std::vector<std::string> query_parameters = {};
  bool requires_token = true;
  // After decompression. At most kMaxHttpBodySize. Clients below the role writer have kSmallHttpBodySize.
  std::size_t max_body_size = kSmallHttpBodySize;
};

// Serves `routes` while it exists, with TLS 1.3 where is_tls_required(). Destruction waits for the running handlers.
class HttpServer {
 public:
  // Port 0 selects a free port. Throws UnavailableError if `address` cannot be bound.
  HttpServer(const net::Address& address, net::Credentials credentials, bool force_tls, std::vector<Route> routes);
  ~HttpServer();

  std::uint16_t get_port() const { return port_; }

 private:
  void add_route(const Route& route);
  void check_requests_before_routing();
  void bind(const net::Address& address);

  const net::Credentials credentials_;
  const std::vector<Route> routes_;
  // The methods and paths of the routes that read a body, as in "POST /path".
  std::vector<std::regex> body_route_patterns_;
  std::counting_semaphore<> large_body_slots_{kMaxLargeBodyCount};
  const std::unique_ptr<httplib::Server> server_;
  std::uint16_t port_ = 0;
  std::jthread accept_thread_;
};

}  // namespace pipesort::coordinator
