#pragma once

#include <atomic>
#include <unordered_map>
#include <vector>

#include "net/rpc/rpc_client.h"
#include "net/rpc/rpc_server.h"
#include "net/transport/connection.h"

namespace pipesort::net {

// The header limit leaves space for the fields around the body.
inline constexpr FrameLimits kRpcLimits{.max_header_size = kMaxRpcBodySize + kKiB,
                                        .max_payload_size = kMaxRpcPayloadSize};

// Discards the request's payload, and then replies.
inline constexpr std::uint32_t kDiscardMethodId = 200;

// Returns the frame of a request or response. `payload` may be null. Throws InvalidInputError if a limit is exceeded.
OutgoingFrame make_rpc_frame(const google::protobuf::MessageLite& header, std::shared_ptr<const Buffer> payload);

using RequestTime = std::atomic<Clock::time_point>;

// The RPC methods of a transport. For event loop handlers only.
class RpcDispatcher {
 public:
  static constexpr Service kService = Service::kRpc;

  explicit RpcDispatcher(ConnectionContext& context);

  // Throws InvalidInputError if `method_id` is already registered.
  void add_method(std::uint32_t method_id, RpcMethod::Handler handler, ClientRole role);
  void remove_method(std::uint32_t method_id) { methods_.erase(method_id); }

  // Answers the calls that arrive on `connection`.
  void accept(Connection& connection);

  void dispatch(std::uint32_t method_id, const std::shared_ptr<RpcCall>& call);

  // Returns the time of the latest request of a calling process, which its connections share and update.
  std::shared_ptr<RequestTime> share_request_time(std::uint64_t caller_id);

  // Implements net::set_listed_tokens().
  void set_listed_tokens(TokenSet tokens);

  // Implements close_stalled_callers().
  void close_stalled_connections(int max_check_count);
  // Implements reset_unacknowledging_callers().
  void reset_unacknowledged_connections(Clock::duration timeout);

 private:
  struct ServedConnection {
    std::weak_ptr<Connection> connection;
    // Bytes in both directions at the previous check, and the checks since they last changed.
    std::uint64_t byte_count = 0;
    int stalled_check_count = 0;
  };

  struct Method {
    RpcMethod::Handler handler;
    ClientRole role = ClientRole::kAdministrator;
  };

  EventLoop& loop_;
  std::vector<ServedConnection> connections_;
  std::unordered_map<std::uint32_t, Method> methods_;
  // By caller ID.
  std::unordered_map<std::uint64_t, std::weak_ptr<RequestTime>> request_times_;
  std::optional<TokenSet> listed_tokens_;
  // Those of earlier lists. Any other unlisted token may be newer than the list, so its client may try again.
  TokenSet revoked_tokens_;
  // The method IDs and calls of named clients, until there are listed_tokens_.
  std::vector<std::pair<std::uint32_t, std::shared_ptr<RpcCall>>> waiting_calls_;
};

}  // namespace pipesort::net
