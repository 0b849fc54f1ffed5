#pragma once

#include <optional>

#include "coordinator/server/http_server.h"
#include "util/concurrency/mutex.h"

namespace pipesort::coordinator {

// Forwards a standby's API requests to the leader. Thread-safe.
class LeaderProxy {
 public:
  LeaderProxy(net::Credentials credentials, bool force_tls)
      : credentials_(std::move(credentials)), force_tls_(force_tls) {}

  // `address` is absent if no other coordinator leads. A change ends the pending requests.
  void set_leader(std::optional<net::Address> address);

  // Returns the leader's response. Throws UnavailableError if there is no leader or no response, and if `request` has
  // been forwarded already, or has waited so long in this process's socket that its client may have given up.
  HttpResponse forward_request(const HttpRequest& request) const;

 private:
  std::optional<net::Address> find_leader() const;

  const net::Credentials credentials_;
  const bool force_tls_;
  mutable Mutex mutex_;
  std::optional<net::Address> leader_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::coordinator
