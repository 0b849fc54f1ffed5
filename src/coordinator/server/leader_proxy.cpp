#include "coordinator/server/leader_proxy.h"

#include <httplib.h>

#include <future>

#include "net/security/openssl.h"
#include "net/transport/host_resolver.h"
#include "util/error.h"
#include "util/request_ticket.h"

namespace pipesort::coordinator {
namespace {

// The shortest election_timeout. A leader that was paused until it was deposed thus applies none of the requests that
// arrived at the start of the pause, and that their clients have repeated elsewhere.
constexpr Seconds kMaxRequestAge{2};
constexpr std::chrono::seconds kConnectionTimeout{2};
// Above the longest wait_seconds.
constexpr std::chrono::seconds kResponseTimeout{90};
constexpr std::chrono::milliseconds kLeaderCheckInterval{100};

std::unique_ptr<httplib::ClientImpl> create_client(const net::Address& address, const net::Credentials& credentials,
                                                   bool force_tls) {
  if (!net::is_tls_required(address.host, force_tls)) {
    return std::make_unique<httplib::ClientImpl>(address.host, address.port);
  }
  auto client = std::make_unique<httplib::SSLClient>(address.host, address.port);
  // As in the transport, OpenSSL verifies the issuer and nothing verifies the host: the CA has signed one certificate.
  client->enable_server_certificate_verification(false);
  SSL_CTX_set_verify(client->ssl_context(), SSL_VERIFY_PEER, nullptr);
  net::check_openssl(SSL_CTX_load_verify_file(client->ssl_context(), credentials.ca_path.c_str()) == 1, "load the CA");
  return client;
}

}  // namespace

void LeaderProxy::set_leader(std::optional<net::Address> address) {
  const MutexLock lock(mutex_);
  leader_ = std::move(address);
}

std::optional<net::Address> LeaderProxy::find_leader() const {
  const MutexLock lock(mutex_);
  return leader_;
}

HttpResponse LeaderProxy::forward_request(const HttpRequest& request) const {
  const std::optional<net::Address> leader = find_leader();
  if (!leader || request.is_forwarded) throw UnavailableError("no coordinator is known to lead");
  if (request.age > kMaxRequestAge) {
    throw UnavailableError("this standby has stalled for {:.1f} s, and drops the request", request.age.count());
  }
  const std::unique_ptr<httplib::ClientImpl> client = create_client(*leader, credentials_, force_tls_);
  client->set_connection_timeout(kConnectionTimeout);
  client->set_read_timeout(kResponseTimeout);
  client->set_tcp_nodelay(true);
  client->set_url_encode(false);
  httplib::Request forwarded;
  forwarded.method = request.method;
  forwarded.path = request.target;
  forwarded.body = request.body;
  forwarded.headers = {{"Authorization", request.authorization},
                       {"Content-Type", "application/json"},
                       {kProxyAuthorizationHeader, "Bearer " + credentials_.token},
                       {kForwardedForHeader, request.client_host}};
  if (!request.ticket.empty()) forwarded.set_header(kTicketHeader, request.ticket);
  std::future<httplib::Result> pending_result = std::async(std::launch::async, [&] {
    return net::send_to_resolved_host(*client, leader->host, [&] { return client->send(forwarded); });
  });
  // A paused leader would not answer before kResponseTimeout.
  while (pending_result.wait_for(kLeaderCheckInterval) == std::future_status::timeout) {
    if (find_leader() != leader) client->stop();
  }
  httplib::Result result = pending_result.get();
  if (!result) {
    throw UnavailableError("the leader at advertised_api_address={} has not answered this standby ({} error)",
                           net::format_address(*leader), httplib::to_string(result.error()));
  }
  return {std::move(result->body), result->get_header_value("Content-Type"), result->status};
}

}  // namespace pipesort::coordinator
