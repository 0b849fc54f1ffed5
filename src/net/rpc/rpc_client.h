#pragma once

#include <chrono>
#include <exception>
#include <functional>
#include <memory>
#include <stop_token>
#include <string>

#include "net/transport/message.h"
#include "net/transport/transport.h"
#include "util/buffer.h"
#include "util/numeric.h"

namespace pipesort::net {

// A client closes a connection that has had no call for this long.
inline constexpr std::chrono::seconds kRpcIdleTimeout{30};

inline constexpr std::size_t kMaxRpcBodySize = 32 * kMiB;
inline constexpr std::size_t kMaxRpcPayloadSize = 256 * kMiB;

struct RpcRequest {
  // "host:port".
  std::string address;
  std::uint32_t method_id = 0;
  // A serialized protobuf.
  std::string body;
  // Optional. Its size() bytes are sent without a copy. Several calls may share it.
  std::shared_ptr<const Buffer> payload;
  // Optional. The response's payload is read directly into it, and must fit its capacity().
  Buffer response_buffer;
  // Covers the whole call, connecting and queueing included.
  std::chrono::milliseconds timeout{60'000};
  // Unless zero, all calls of its connection fail once the peer's kernel has answered nothing on it for this long.
  std::chrono::milliseconds connection_timeout{};
  // The call gets a connection of its own, so that no stall of an earlier call delays it.
  bool needs_new_connection = false;
};

struct RpcResponse {
  // A serialized protobuf: see parse_message().
  std::string body;
  // The request's response_buffer, resized to the payload's size. Its checksum has been verified.
  Buffer payload;
};

// Calls RpcMethods of other processes over pooled connections. Each address has up to three, opened on demand: for
// calls with a request payload, with a response buffer, and with neither, so that small calls never queue behind
// payloads. A process without a listener spreads large payloads over further connections, until all of its network
// threads have one. Calls are not retried, and may be handled in any order. Thread-safe.
class RpcClient {
 public:
  // `error` is null on success. It is an Error with the handler's code and message, or UnavailableError if the
  // connection failed or the timeout expired, or CancelledError.
  using Callback = std::function<void(std::exception_ptr error, RpcResponse response)>;

  explicit RpcClient(Transport& transport);
  // Cancels the pending calls, and runs their callbacks.
  ~RpcClient();

  // Returns at once. `callback` runs exactly once, on the event loop, and must not throw.
  void start_call(RpcRequest request, Callback callback, const std::stop_token& stop = {});

  // Waits for the response, or throws the error. Must not be called on the event loop.
  RpcResponse call(RpcRequest request, const std::stop_token& stop = {});

 private:
  class Pool;
  std::shared_ptr<Pool> pool_;
};

// Passes a callback to `start_call`, and returns the response that it gets, or throws its error.
RpcResponse wait_for_response(const std::function<void(RpcClient::Callback)>& start_call);

}  // namespace pipesort::net
