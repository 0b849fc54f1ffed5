#include "client/leader_connection.h"

#include <httplib.h>

#include "net/security/tls_context.h"
#include "net/transport/host_resolver.h"
#include "proto/common.pb.h"
#include "proto/request_ticket.pb.h"
#include "util/concurrency/wait.h"
#include "util/error.h"
#include "util/json.h"
#include "util/random_id.h"
#include "util/request_ticket.h"
#include "util/units.h"

namespace pipesort::client {
namespace {

constexpr int kHttpOk = 200;
constexpr int kHttpUnauthorized = 401;
constexpr int kHttpNotFound = 404;
constexpr int kHttpUnavailable = 503;
constexpr Seconds kProbeTimeout{1};
// A request has expired by the time that it times out.
constexpr Seconds kRequestTimeout = kTicketLifetime;
constexpr Seconds kFirstRetryDelay{0.02};
constexpr Seconds kMaxRetryDelay{0.25};

pb::Error parse_error_body(int status, const std::string& body) {
  try {
    return parse_json<pb::Error>(body, UnknownFields::kIgnore);
  } catch (const InvalidInputError&) {
    pb::Error error;
    error.set_message(fmt::format("unexpected HTTP response: status={}", status));
    return error;
  }
}

std::string describe_transport_error(httplib::Error error) {
  switch (error) {
    case httplib::Error::Connection:
      return "cannot connect";
    case httplib::Error::Read:
      return "no response: the coordinator is stalled, or this is not its api_address, or it expects tls = true";
    case httplib::Error::SSLConnection:
      return "the TLS handshake failed: the coordinator is stalled, or this is not its api_address, or it uses no TLS";
    case httplib::Error::SSLServerVerification:
      return "its certificate is not from the CA in credentials_directory, or does not name this host";
    default:
      return fmt::format("no response ({} error)", httplib::to_string(error));
  }
}

bool is_connection_error(httplib::Error error) {
  using enum httplib::Error;
  return error == Connection || error == ConnectionTimeout || error == SSLConnection || error == SSLServerVerification;
}

[[noreturn]] void throw_api_error(const pb::Error& error) {
  switch (static_cast<ErrorCode>(error.code())) {
    case ErrorCode::kInvalidInput:
      throw InvalidInputError("{}", error.message());
    case ErrorCode::kRefused:
      throw RefusedError("{}", error.message());
    case ErrorCode::kNotFound:
      throw NotFoundError("{}", error.message());
    case ErrorCode::kCancelled:
      throw CancelledError("{}", error.message());
    default:
      throw Error(ErrorCode::kFailed, "{}", error.message());
  }
}

}  // namespace

struct LeaderConnection::Response {
  // Zero if no response arrived.
  int status = 0;
  std::string body;
  // Empty if the leader answered.
  std::string failure;
  // The request may have reached a leader that has not answered.
  bool has_unknown_outcome = false;
};

LeaderConnection::LeaderConnection(ClientConfig config)
    : config_(std::move(config)), credentials_(net::load_client_credentials(config_.credentials_directory)) {}

LeaderConnection::~LeaderConnection() = default;

void LeaderConnection::set_token(std::string token) {
  const MutexLock lock(mutex_);
  credentials_.token = std::move(token);
}

void LeaderConnection::close_idle_connection() {
  const MutexLock lock(mutex_);
  idle_connection_.reset();
}

std::unique_ptr<httplib::ClientImpl> LeaderConnection::take_connection(const net::Address& address) {
  const MutexLock lock(mutex_);
  std::unique_ptr<httplib::ClientImpl> client;
  if (idle_connection_ && idle_address_ == address) {
    client = std::move(idle_connection_);
  } else if (net::is_tls_required(address.host, config_.tls)) {
    auto tls_client = std::make_unique<httplib::SSLClient>(address.host, address.port);
    tls_client->set_ca_cert_path(credentials_.ca_path.string());
    net::restrict_named_client_ca(tls_client->ssl_context(), credentials_);
    client = std::move(tls_client);
  } else {
    client = std::make_unique<httplib::ClientImpl>(address.host, address.port);
  }
  client->set_keep_alive(reuses_connections_);
  client->set_tcp_nodelay(true);
  client->set_url_encode(false);
  client->set_bearer_token_auth(credentials_.token);
  return client;
}

LeaderConnection::Response LeaderConnection::send_once(const net::Address& address, const ApiRequest& request,
                                                       Seconds timeout, const std::string& ticket) {
  std::unique_ptr<httplib::ClientImpl> client;
  try {
    client = take_connection(address);
  } catch (const InvalidInputError& error) {
    // The operator may be replacing the CA's file.
    return {.failure = error.what()};
  }
  client->set_connection_timeout(timeout);
  client->set_read_timeout(timeout);
  client->set_write_timeout(timeout);

  httplib::Request http_request;
  http_request.method = request.method;
  http_request.path = request.path;
  http_request.body = request.json_body;
  http_request.set_header("Content-Type", "application/json");
  if (!ticket.empty()) http_request.set_header(kTicketHeader, ticket);
  httplib::Result result(nullptr, httplib::Error::Unknown);
  try {
    result = net::send_to_resolved_host(*client, address.host, [&] { return client->send(http_request); });
  } catch (const UnavailableError& error) {
    return {.failure = error.what()};
  }
  if (!result) {
    return {.failure = describe_transport_error(result.error()),
            .has_unknown_outcome = !is_connection_error(result.error())};
  }
  has_reached_coordinator_ = true;
  if (reuses_connections_) {
    const MutexLock lock(mutex_);
    idle_connection_.swap(client);
    idle_address_ = address;
  }
  if (result->status == kHttpUnavailable) {
    const std::string message = parse_error_body(result->status, result->body).message();
    return {
        .status = result->status, .failure = message.empty() ? "not the leader" : message, .has_unknown_outcome = true};
  }
  return {.status = result->status, .body = std::move(result->body)};
}

LeaderConnection::Response LeaderConnection::send_with_ticket(const net::Address& address, const ApiRequest& request,
                                                              std::string& ticket) {
  if (request.method == "GET" || request.is_read_only || !request.needs_ticket)
    return send_once(address, request, kRequestTimeout);
  Response response =
      send_once(address, {"GET", ticket.empty() ? "/v1/ticket" : "/v1/ticket?replaces=" + ticket}, kRequestTimeout);
  response.has_unknown_outcome = false;
  if (response.status != kHttpOk) return response;
  ticket = format_id(parse_json<pb::RequestTicket>(response.body, UnknownFields::kIgnore).ticket());
  return send_once(address, request, kRequestTimeout, ticket);
}

std::string LeaderConnection::send(const ApiRequest& request, const std::stop_token& stop) {
  const int coordinator_count = static_cast<int>(config_.coordinators.size());
  const Stopwatch stopwatch;
  bool may_have_been_applied = false;
  std::string ticket;
  for (Seconds delay = kFirstRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    std::vector<std::string> failures;
    const int first_index = std::max(leader_index_.load(), 0);
    for (int offset = 0; offset < coordinator_count; ++offset) {
      const int index = (first_index + offset) % coordinator_count;
      const net::Address& address = config_.coordinators[index];
      Response response;
      // A paused coordinator still accepts connections. The probe skips it without waiting for kRequestTimeout.
      if (coordinator_count > 1 && leader_index_ != index) {
        response = send_once(address, {.method = "GET", .path = "/readyz"}, kProbeTimeout);
      }
      if (response.failure.empty()) {
        response = send_with_ticket(address, request, ticket);
        may_have_been_applied |= response.has_unknown_outcome;
      }
      leader_index_ = response.failure.empty() ? index : -1;
      if (response.status == kHttpOk) return std::move(response.body);
      if (response.status == kHttpNotFound && request.method == "DELETE" && may_have_been_applied) return "{}";
      // A token can be revoked between two attempts, but its permissions do not change.
      if (response.status == kHttpUnauthorized && may_have_been_applied && request.method != "GET" &&
          !request.is_read_only) {
        throw UnavailableError("an earlier attempt of {} {} may have taken effect, and its retry was denied: {}",
                               request.method, request.path,
                               parse_error_body(response.status, response.body).message());
      }
      if (response.failure.empty()) throw_api_error(parse_error_body(response.status, response.body));
      failures.push_back(fmt::format("{}: {}", net::format_address(address), response.failure));
    }
    const Seconds elapsed(stopwatch.get_seconds());
    if (elapsed >= (has_reached_coordinator_ ? config_.retry_timeout : config_.connect_timeout)) {
      throw UnavailableError("cluster unreachable: no leader answered {} {} in {} ({})", request.method, request.path,
                             format_duration(elapsed), fmt::join(failures, "; "));
    }
    sleep_for(delay, stop);
  }
}

std::string encode_path_segment(const std::string& name) { return httplib::detail::encode_query_param(name); }

}  // namespace pipesort::client
