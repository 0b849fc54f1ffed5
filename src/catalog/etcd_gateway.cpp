#include "catalog/etcd_gateway.h"

#include <httplib.h>

#include <array>
#include <csignal>
#include <sstream>

#include "net/transport/host_resolver.h"
#include "util/error.h"

namespace pipesort::catalog {
namespace {

// Earlier gateways cannot return more than 4 MiB, so they would accept a catalog that they cannot load.
constexpr std::array kMinEtcdVersion = {3, 4, 17};
// Neither end updates TLS keys, so this keeps the bytes under one key within RFC 8446 section 5.5.
constexpr std::size_t kMaxRequestsPerConnection = 1000;

using UnsupportedVersionError = CodedError<ErrorCode::kUnavailable, struct UnsupportedVersionErrorTag>;

std::unique_ptr<httplib::SSLClient> create_client(const net::Address& address, const net::Credentials& credentials) {
  auto client = std::make_unique<httplib::SSLClient>(address.host, address.port, credentials.certificate_path.string(),
                                                     credentials.key_path.string());
  if (!client->is_valid()) {
    throw CertificateLoadError("cannot load certificate={} with key={}", credentials.certificate_path.string(),
                               credentials.key_path.string());
  }
  SSL_CTX_set_min_proto_version(client->ssl_context(), TLS1_2_VERSION);
  client->set_ca_cert_path(credentials.ca_path.string());
  client->enable_server_certificate_verification(true);
  client->set_keep_alive(true);
  client->set_tcp_nodelay(true);
  // A member without a quorum then fails at once instead of after 7 s.
  client->set_default_headers({{"Grpc-Metadata-hasleader", "true"}});
  return client;
}

// Throws the errors that EtcdGateway::post() documents.
Json parse_response(const httplib::Result& result, const std::string& request_name) {
  if (!result) throw UnavailableError("{}: {}", request_name, httplib::to_string(result.error()));
  Json response = Json::parse(result->body, nullptr, /*allow_exceptions=*/false);
  // Streaming methods report errors in a response with status 200.
  if (result->status == 200 && response.is_object() && !response.contains("error")) return response;
  const std::string message = fmt::format("{}: status={} {:.300}", request_name, result->status, result->body);
  if (result->status == 404) throw NotFoundError("{}", message);
  // Status 429 also stands for "too many requests", which passes.
  const bool is_over_limit = result->status == 429 && (message.find("database space exceeded") != std::string::npos ||
                                                       message.find("message larger than max") != std::string::npos);
  if (result->status == 400 || is_over_limit) throw RefusedError("{}", message);
  throw UnavailableError("{}", message);
}

void check_version(const std::string& address, const std::string& version) {
  std::array<int, 3> numbers{};
  std::istringstream text(version);
  for (int& number : numbers) (text >> number).ignore();
  if (numbers >= kMinEtcdVersion) return;
  throw UnsupportedVersionError("etcd endpoint={} has version={:?}, expected {} or later", address, version,
                                fmt::join(kMinEtcdVersion, "."));
}

}  // namespace

EtcdGateway::EtcdGateway(const EtcdOptions& options, Seconds timeout)
    : last_answering_index_(options.last_answering_index) {
  // OpenSSL writes to the socket without MSG_NOSIGNAL.
  std::signal(SIGPIPE, SIG_IGN);
  for (const net::Address& address : options.endpoints) {
    endpoints_.push_back({net::format_address(address), address.host, create_client(address, options.credentials)});
    // A failover to this member has no time for a slow lookup.
    net::get_system_resolver().start_lookup(address.host);
  }
  set_timeout(timeout);
}

EtcdGateway::~EtcdGateway() = default;

void EtcdGateway::set_timeout(Seconds timeout) {
  const auto timeout_ms = std::chrono::duration_cast<std::chrono::milliseconds>(timeout);
  for (const Endpoint& endpoint : endpoints_) {
    endpoint.client->set_connection_timeout(timeout_ms);
    endpoint.client->set_read_timeout(timeout_ms);
    endpoint.client->set_write_timeout(timeout_ms);
  }
}

Json EtcdGateway::post(const std::string& method, const Json& request) {
  const std::string body = request.dump();
  const std::size_t first_index = *last_answering_index_;
  std::size_t unsupported_count = 0;
  std::string failure;
  for (std::size_t attempt_index = 0; attempt_index < endpoints_.size(); ++attempt_index) {
    const std::size_t index = (first_index + attempt_index) % endpoints_.size();
    try {
      Json response = post_to_endpoint(endpoints_[index], method, body);
      *last_answering_index_ = index;
      return response;
    } catch (const UnsupportedVersionError& error) {
      ++unsupported_count;
      failure = error.what();
    } catch (const UnavailableError& error) {
      failure = error.what();
    }
  }
  if (unsupported_count == endpoints_.size()) throw InvalidInputError("{}", failure);
  throw UnavailableError("{}", failure);
}

std::string EtcdGateway::get_metrics() {
  const Endpoint& endpoint = endpoints_[*last_answering_index_];
  const httplib::Result result =
      net::send_to_resolved_host(*endpoint.client, endpoint.host, [&] { return endpoint.client->Get("/metrics"); });
  if (!result)
    throw UnavailableError("etcd endpoint={} /metrics: {}", endpoint.address, httplib::to_string(result.error()));
  return result->body;
}

Json EtcdGateway::post_to_endpoint(Endpoint& endpoint, const std::string& method, const std::string& body) {
  const auto send = [&endpoint](const std::string& name, const std::string& content) {
    const auto post_request = [&] { return endpoint.client->Post("/v3/" + name, content, "application/json"); };
    return parse_response(net::send_to_resolved_host(*endpoint.client, endpoint.host, post_request),
                          fmt::format("etcd endpoint={} method={}", endpoint.address, name));
  };
  if (endpoint.request_count == 0)
    check_version(endpoint.address, send("maintenance/status", "{}").value("version", ""));
  if (++endpoint.request_count % kMaxRequestsPerConnection == 0) endpoint.client->stop();
  return send(method, body);
}

}  // namespace pipesort::catalog
