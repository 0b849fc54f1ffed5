#pragma once

#include <list>
#include <map>
#include <mutex>

#include "net/rpc/rpc_server.h"

namespace pipesort::worker {

// The calls between the members of a round. The values are RPC method IDs, and each request starts like a
// pb::RoundRequestHeader.
enum class RoundMethod : std::uint8_t { kSteal = 100, kAnnounceRuns, kFetchPiece };

// Passes each call to the round that it names, for all rounds of one worker. A call without an endpoint gets an empty
// response. Thread-safe.
class RoundService {
  using EndpointKey = std::pair<std::uint64_t, RoundMethod>;

 public:
  // Serves one method of one round while it exists. `handler` runs on the event loop thread, and must not block.
  class Endpoint {
   public:
    Endpoint(RoundService& service, std::uint64_t round_id, RoundMethod method, net::RpcMethod::Handler handler);
    Endpoint(const Endpoint&) = delete;
    Endpoint& operator=(const Endpoint&) = delete;
    ~Endpoint();

   private:
    RoundService& service_;
    const EndpointKey key_;
  };

  explicit RoundService(net::Transport& transport);

  // Returns whether some round serves `method`.
  bool is_serving(RoundMethod method) const;

 private:
  void dispatch_call(RoundMethod method, const std::shared_ptr<net::RpcCall>& call);

  mutable std::mutex mutex_;
  std::map<EndpointKey, net::RpcMethod::Handler> handlers_;
  std::list<net::RpcMethod> methods_;
};

}  // namespace pipesort::worker
