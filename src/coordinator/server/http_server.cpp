#include "coordinator/server/http_server.h"

#include "coordinator/server/bounded_http_server.h"
#include "util/error.h"
#include "util/json.h"
#include "util/logging.h"
#include "util/request_ticket.h"

namespace pipesort::coordinator {
namespace {

using HandlerResponse = httplib::Server::HandlerResponse;

// An idle connection delays shutdown by this long.
constexpr int kKeepAliveSeconds = 2;
// Keeps the bytes under one TLS key below the 390 GB of RFC 8446 section 5.5, even if each response is a large
// manifest.
constexpr std::size_t kMaxRequestsPerConnection = 500;
constexpr std::chrono::seconds kSocketTimeout{10};
// The status page connects to other coordinators when its own has failed.
constexpr const char* kContentSecurityPolicy =
    "default-src 'self'; connect-src *; img-src data:; frame-ancestors 'none'";

int get_http_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidInput:
      return 400;
    case ErrorCode::kNotFound:
      return 404;
    case ErrorCode::kRefused:
    case ErrorCode::kCancelled:
      return 409;
    case ErrorCode::kUnavailable:
      return 503;
    case ErrorCode::kFailed:
      break;
  }
  return 500;
}

void write_response(HttpResponse source, httplib::Response& response) {
  response.status = source.status;
  response.body = std::move(source.body);
  response.content_provider_resource_releaser_ = [reservation = std::move(source.reservation)](bool /*is_sent*/) {};
  response.set_header("Content-Type", source.content_type);
  if (source.status == 401) response.set_header("WWW-Authenticate", "Bearer");
}

void write_error(int status, ErrorCode code, const std::string& message, httplib::Response& response) {
  Json error{{"code", static_cast<int>(code)}, {"message", message}};
  write_response({.body = format_json(error), .status = status}, response);
}

void write_exception(const httplib::Request& request, httplib::Response& response, const std::exception_ptr& pointer) {
  try {
    std::rethrow_exception(pointer);
  } catch (const net::AuthenticationError& error) {
    write_error(401, error.get_code(), error.what(), response);
  } catch (const net::PermissionError& error) {
    write_error(403, error.get_code(), error.what(), response);
  } catch (const Error& error) {
    write_error(get_http_status(error.get_code()), error.get_code(), error.what(), response);
  } catch (const std::exception& error) {
    spdlog::error("api_request_failed path={} error={}", quote_log_value(request.path), quote_log_value(error.what()));
    write_error(500, ErrorCode::kFailed, error.what(), response);
  }
}

void write_missing_route(const httplib::Request& request, httplib::Response& response) {
  write_error(404, ErrorCode::kNotFound, fmt::format("no route for {} {}", request.method, request.path), response);
}

// Gives a body to the errors that cpp-httplib detects itself.
HandlerResponse describe_protocol_error(const httplib::Request& request, httplib::Response& response) {
  if (!response.body.empty()) return HandlerResponse::Unhandled;
  if (response.status == 404) {
    write_missing_route(request, response);
  } else {
    write_error(response.status, ErrorCode::kInvalidInput,
                fmt::format("the HTTP request is malformed, or its headers exceed max_size={}", kMaxHttpHeadSize),
                response);
  }
  return HandlerResponse::Handled;
}

struct SlotReleaser {
  void operator()(std::counting_semaphore<>* slots) const { slots->release(); }
};

struct RequestBody {
  // Held if the body is large.
  std::unique_ptr<std::counting_semaphore<>, SlotReleaser> slot;
  std::string text;
};

RequestBody read_body(std::size_t max_size, const httplib::Request& request, const httplib::ContentReader& reader,
                      std::counting_semaphore<>& large_body_slots) {
  // Without these headers there is no body, but cpp-httplib would read until the connection closes.
  if (!request.has_header("Content-Length") && !request.has_header("Transfer-Encoding")) return {};
  // cpp-httplib would skip the body.
  if (request.method == "DELETE" && !request.has_header("Content-Length")) {
    throw InvalidInputError("the body of a DELETE request needs the header Content-Length");
  }
  if (request.is_multipart_form_data()) throw InvalidInputError("the request body must be JSON, not multipart");
  RequestBody body;
  std::size_t size = 0;
  const bool is_complete = reader([&](const char* data, std::size_t length) {
    size += length;
    // The excess is read for a while, because a client that is still sending would not see the response.
    if (size > max_size) return size <= 2 * kMaxHttpBodySize;
    if (size > kSmallHttpBodySize && !body.slot) {
      large_body_slots.acquire();
      body.slot.reset(&large_body_slots);
      // Only the pages that are written take memory, whereas growth would copy them.
      body.text.reserve(max_size);
    }
    body.text.append(data, length);
    return true;
  });
  if (size > max_size) throw InvalidInputError("body size={} exceeds max_size={}", size, max_size);
  if (!is_complete) throw InvalidInputError("the request body is incomplete: size={}", size);
  return body;
}

std::optional<net::ClientIdentity> authenticate(const httplib::Request& request, const char* header_name,
                                                const net::Credentials& credentials) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string value = request.get_header_value(header_name);
  return value.starts_with(kScheme) ? credentials.authenticate(value.substr(kScheme.size())) : std::nullopt;
}

void refuse_unknown_token(const httplib::Request& request, httplib::Response& response) {
  const net::AuthenticationError error("the Authorization header lacks a bearer token of this cluster");
  net::AuditRecord record(nullptr, request.remote_addr, "authenticate");
  record.add_field("path", fmt::format("{:.256}", request.path));
  record.log_failure(error);
  write_exception(request, response, std::make_exception_ptr(error));
}

HttpRequest convert_request(const httplib::Request& request, const net::Credentials& credentials) {
  const std::optional<net::ClientIdentity> proxy = authenticate(request, kProxyAuthorizationHeader, credentials);
  const bool is_forwarded = proxy && proxy->is_administrator();
  return {.method = request.method == "HEAD" ? "GET" : request.method,
          .target = request.target,
          .path_parameter = request.matches.size() > 1 ? request.matches.str(1) : "",
          .query = {request.params.begin(), request.params.end()},
          .authorization = request.get_header_value("Authorization"),
          .ticket = request.get_header_value(kTicketHeader),
          .client = authenticate(request, "Authorization", credentials).value_or(net::ClientIdentity()),
          .client_host = is_forwarded ? request.get_header_value(kForwardedForHeader) : request.remote_addr,
          .is_forwarded = is_forwarded,
          .age = std::chrono::milliseconds(request.get_header_value<std::uint64_t>(kAgeHeader))};
}

void dispatch(const Route& route, HttpRequest request, std::string body, httplib::Response& response) {
  for (const auto& [name, value] : request.query) {
    if (std::ranges::count(route.query_parameters, name) == 0) {
      throw InvalidInputError("{} {}: unknown query parameter {}", route.method, route.path, name);
    }
  }
  request.body = std::move(body);
  write_response(route.handler(request), response);
}

}  // namespace

HttpServer::HttpServer(const net::Address& address, net::Credentials credentials, bool force_tls,
                       std::vector<Route> routes)
    : credentials_(std::move(credentials)),
      routes_(std::move(routes)),
      server_(
          std::make_unique<BoundedHttpServer>(credentials_, net::is_tls_required(address.host, force_tls),
                                              kMaxHttpConnectionCount, [this](const httplib::Request& request) {
                                                return authenticate(request, "Authorization", credentials_).has_value();
                                              })) {
  server_->set_tcp_nodelay(true)
      .set_keep_alive_timeout(kKeepAliveSeconds)
      .set_keep_alive_max_count(kMaxRequestsPerConnection)
      .set_read_timeout(kSocketTimeout)
      .set_write_timeout(kSocketTimeout)
      .set_exception_handler(write_exception)
      .set_error_handler(httplib::Server::HandlerWithResponse(describe_protocol_error))
      .set_default_headers({{"Cache-Control", "no-store"},
                            {"X-Content-Type-Options", "nosniff"},
                            {"Content-Security-Policy", kContentSecurityPolicy}});
  check_requests_before_routing();
  for (const Route& route : routes_) add_route(route);
  bind(address);
  accept_thread_ = std::jthread([this] { server_->listen_after_bind(); });
  // Until then, stop() would have no effect.
  while (!server_->is_running()) std::this_thread::yield();
}

HttpServer::~HttpServer() { server_->stop(); }

void HttpServer::add_route(const Route& route) {
  // The length is bounded because std::regex recurses for each character.
  const std::string pattern = std::regex_replace(route.path, std::regex(R"(\{\w+\})"), "([^/]{1,1024})");
  const auto handle_with_body = [this, &route](const httplib::Request& request, httplib::Response& response,
                                               const httplib::ContentReader& reader) {
    HttpRequest converted = convert_request(request, credentials_);
    const bool is_writer = converted.client.role >= net::ClientRole::kWriter;
    RequestBody body =
        read_body(is_writer ? route.max_body_size : kSmallHttpBodySize, request, reader, large_body_slots_);
    dispatch(route, std::move(converted), std::move(body.text), response);
  };
  if (route.method != "GET") body_route_patterns_.emplace_back(route.method + " " + pattern);
  if (route.method == "POST") {
    server_->Post(pattern, handle_with_body);
  } else if (route.method == "DELETE") {
    server_->Delete(pattern, handle_with_body);
  } else {
    server_->Get(pattern, [this, &route](const httplib::Request& request, httplib::Response& response) {
      dispatch(route, convert_request(request, credentials_), "", response);
    });
  }
}

// Before routing, no request body has been read. cpp-httplib would store the whole body of a request without a route.
void HttpServer::check_requests_before_routing() {
  server_->set_pre_routing_handler([this](const httplib::Request& request, httplib::Response& response) {
    const bool is_public = std::ranges::any_of(routes_, [&](const Route& route) {
      return !route.requires_token && route.method == request.method && route.path == request.path;
    });
    const auto is_match = [&](const std::regex& pattern) {
      return std::regex_match(request.method + " " + request.path, pattern);
    };
    if (!is_public && !authenticate(request, "Authorization", credentials_)) {
      refuse_unknown_token(request, response);
    } else if (request.method != "GET" && request.method != "HEAD" &&
               std::ranges::none_of(body_route_patterns_, is_match)) {
      write_missing_route(request, response);
    } else {
      return HandlerResponse::Unhandled;
    }
    response.set_header("Connection", "close");
    return HandlerResponse::Handled;
  });
}

void HttpServer::bind(const net::Address& address) {
  const auto listener = std::make_shared<int>(-1);
  // The default, SO_REUSEPORT, would let two coordinators share one port.
  server_->set_socket_options([listener](int descriptor) {
    const int enabled = 1;
    ::setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
    *listener = descriptor;
  });
  const int port = address.port == 0 ? server_->bind_to_any_port(address.host)
                                     : (server_->bind_to_port(address.host, address.port) ? address.port : -1);
  // cpp-httplib's backlog of 5 drops connections that arrive together.
  if (port < 0 || ::listen(*listener, SOMAXCONN) != 0) {
    throw UnavailableError("cannot listen on api_address={}: {}", net::format_address(address), describe_errno());
  }
  port_ = port;
}

}  // namespace pipesort::coordinator
