#pragma once

#include <functional>
#include <memory>

#include "net/transport/connection.h"

namespace pipesort::net {

// Opens a new connection to `address`, and calls `on_answer` if the peer completes the handshake. That shows a live
// process and a working link while an older connection waits in TCP's exponential backoff. Destruction cancels it, but
// is not allowed within `on_answer`. For event loop handlers only.
class ConnectionProbe {
 public:
  ConnectionProbe(ConnectionContext& context, const Address& address, std::function<void()> on_answer);
  ConnectionProbe(const ConnectionProbe&) = delete;
  ConnectionProbe& operator=(const ConnectionProbe&) = delete;
  ~ConnectionProbe() { connection_->close(); }

 private:
  const std::shared_ptr<Connection> connection_;
};

}  // namespace pipesort::net
