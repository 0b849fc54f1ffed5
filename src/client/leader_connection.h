#pragma once

#include <atomic>
#include <stop_token>
#include <string>

#include "client/client_config.h"
#include "net/security/credentials.h"
#include "util/mutex.h"

namespace pipesort::client {

struct ApiRequest {
  std::string method;
  // Percent-encoded, with its query.
  std::string path;
  std::string json_body;
};

// Delivers idempotent HTTP requests to whichever coordinator leads. Thread-safe.
class LeaderConnection {
 public:
  explicit LeaderConnection(ClientConfig config);

  // Returns the body of the leader's successful response. Throws as described for ApiClient.
  std::string send(const ApiRequest& request, const std::stop_token& stop);

  void set_token(std::string token);

 private:
  struct Response;

  net::Credentials get_credentials();
  Response send_once(const net::Address& address, const ApiRequest& request, Seconds timeout);

  const ClientConfig config_;
  Mutex mutex_;
  net::Credentials credentials_ GUARDED_BY(mutex_);
  // Index in config_.coordinators of the last known leader, or -1.
  std::atomic<int> leader_index_ = -1;
  std::atomic<bool> has_reached_coordinator_ = false;
};

// Percent-encodes `name` for use as one segment of a path.
std::string encode_path_segment(const std::string& name);

}  // namespace pipesort::client
