#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "net/security/credentials.h"
#include "net/transport/address.h"
#include "util/clock.h"
#include "util/json.h"

namespace httplib {
class SSLClient;
}
#include "util/error.h"

namespace pipesort::catalog {

// Each new client of etcd reads the certificate and the key, which do not match while they are being replaced.
using CertificateLoadError = CodedError<ErrorCode::kInvalidInput, struct CertificateLoadErrorTag>;

struct EtcdOptions {
  // At least one.
  std::vector<net::Address> endpoints;
  net::Credentials credentials;
  // Shared by all gateways that are made from copies of these options, so that only one of them waits for a member that
  // hangs.
  std::shared_ptr<std::atomic<std::size_t>> last_answering_index = std::make_shared<std::atomic<std::size_t>>(0);
};

// Persistent TLS connections to the JSON gateways of one etcd cluster. Not thread-safe.
class EtcdGateway {
 public:
  EtcdGateway(const EtcdOptions& options, Seconds timeout);
  ~EtcdGateway();

  // `timeout` applies to each endpoint that a request tries.
  void set_timeout(Seconds timeout);

  // Posts `request` to /v3/`method` on the endpoint that answered last, and then once on each other endpoint, so the
  // request must be idempotent. Throws UnavailableError if none answered, in which case the request may still take
  // effect; InvalidInputError if all members are older than etcd 3.4.17; NotFoundError for an unknown lease; and
  // RefusedError if etcd rejected the request for another reason.
  Json post(const std::string& method, const Json& request);

  // Returns the page /metrics of the endpoint that answered last. Throws UnavailableError.
  std::string get_metrics();

 private:
  struct Endpoint {
    std::string address;
    std::string host;
    std::unique_ptr<httplib::SSLClient> client;
    // Zero until the member's version has been checked.
    std::size_t request_count = 0;
  };

  static Json post_to_endpoint(Endpoint& endpoint, const std::string& method, const std::string& body);

  std::vector<Endpoint> endpoints_;
  const std::shared_ptr<std::atomic<std::size_t>> last_answering_index_;
};

}  // namespace pipesort::catalog
