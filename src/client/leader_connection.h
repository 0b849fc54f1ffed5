#pragma once

#include <atomic>
#include <memory>
#include <stop_token>
#include <string>

#include "client/client_config.h"
#include "net/security/credentials.h"
#include "util/concurrency/mutex.h"

namespace httplib {
class ClientImpl;
}

namespace pipesort::client {

struct ApiRequest {
  std::string method;
  // Percent-encoded, with its query.
  std::string path;
  std::string json_body;
  // For methods other than GET: the request changes no dataset, job, worker or token.
  bool is_read_only = false;
  // False for a change that can undo no later command, however late it arrives.
  bool needs_ticket = true;
};

// Delivers idempotent HTTP requests to whichever coordinator leads. Thread-safe.
class LeaderConnection {
 public:
  explicit LeaderConnection(ClientConfig config);
  ~LeaderConnection();

  // Returns the body of the leader's successful response. Throws as described for ApiClient.
  std::string send(const ApiRequest& request, const std::stop_token& stop);

  // As in ApiClient.
  void set_token(std::string token);
  void set_connection_reuse(bool is_enabled) { reuses_connections_ = is_enabled; }
  void close_idle_connection();

 private:
  struct Response;

  // Returns the idle connection if it leads to `address`, and otherwise a new one.
  std::unique_ptr<httplib::ClientImpl> take_connection(const net::Address& address);
  Response send_once(const net::Address& address, const ApiRequest& request, Seconds timeout,
                     const std::string& ticket = "");
  // Replaces `ticket`, which is that of the previous try or empty, so that the previous try can no longer take effect.
  Response send_with_ticket(const net::Address& address, const ApiRequest& request, std::string& ticket);

  const ClientConfig config_;
  Mutex mutex_;
  net::Credentials credentials_ GUARDED_BY(mutex_);
  std::atomic<bool> reuses_connections_ = false;
  std::unique_ptr<httplib::ClientImpl> idle_connection_ GUARDED_BY(mutex_);
  net::Address idle_address_ GUARDED_BY(mutex_);
  // Index in config_.coordinators of the last known leader, or -1.
  std::atomic<int> leader_index_ = -1;
  std::atomic<bool> has_reached_coordinator_ = false;
};

// Percent-encodes `name` for use as one segment of a path.
std::string encode_path_segment(const std::string& name);

}  // namespace pipesort::client
