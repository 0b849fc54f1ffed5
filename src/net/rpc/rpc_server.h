#pragma once

#include <google/protobuf/message_lite.h>

#include <exception>
#include <functional>
#include <memory>
#include <stop_token>
#include <string>

#include "net/transport/message.h"
#include "net/transport/transport.h"
#include "util/buffer.h"
#include "util/clock.h"

namespace pipesort::net {

// One incoming call. Any thread may use it, at any later time. Only the first reply() or fail() has an effect, and
// releasing the last reference without either fails the call. Thread-safe.
class RpcCall {
 public:
  virtual ~RpcCall() = default;

  virtual const ClientIdentity& get_client() const = 0;

  // When the latest request of the calling process arrived, on any connection.
  virtual Clock::time_point get_last_request_time() const = 0;

  // Is stopped on the event loop when the connection has closed. A caller that has cancelled a call closes it as soon
  // as its other calls on that connection have ended.
  virtual std::stop_token get_disconnection_token() const = 0;

  // The serialized request: see parse_message().
  virtual const std::string& get_body() const = 0;

  // The size of the request's payload, which has not been read yet.
  virtual std::size_t get_payload_size() const = 0;

  // Reads the payload into `buffer`, whose capacity() must suffice; an empty handle discards it. Call it at most once.
  // Until this, reply() or fail() is called, later payloads from the same client wait, which is the back-pressure.
  // `on_received` runs on the event loop, with the checksum verified; an exception from it fails the call.
  // If the connection breaks first, it is destroyed without being called.
  virtual void receive_payload(Buffer buffer, std::function<void(Buffer payload)> on_received) = 0;

  // `payload` is optional; its size() bytes are sent without a copy.
  virtual void reply(const google::protobuf::MessageLite& response, Buffer payload = {}) = 0;

  // The caller gets an Error with the same message and code (kFailed for other exception types). A denial of
  // access is audited.
  virtual void fail(std::exception_ptr error) = 0;
};

// Serves one method on the transport's listener while it exists. Calls of unknown methods fail with UnavailableError.
// Method IDs 1 to 99 belong to storage, 100 to 199 to worker tasks, and 200 and above to this layer.
class RpcMethod {
 public:
  // Runs on the event loop. An exception fails the call.
  using Handler = std::function<void(const std::shared_ptr<RpcCall>& call)>;

  // Throws InvalidInputError if `method_id` is already registered. The calls of clients below `role` are refused.
  RpcMethod(Transport& transport, std::uint32_t method_id, Handler handler,
            ClientRole role = ClientRole::kAdministrator);
  RpcMethod(const RpcMethod&) = delete;
  RpcMethod& operator=(const RpcMethod&) = delete;
  ~RpcMethod();

 private:
  TransportCore& core_;
  const std::uint32_t method_id_;
};

// Serves only the named clients with `tokens`, and closes the connections of those that have lost theirs, which ends
// their running calls. Until it is first called, the calls of named clients wait. Does not block. Thread-safe.
void set_listed_tokens(Transport& transport, TokenSet tokens);

// Closes the connection of each caller that, for `max_check_count` calls of this function in a row, has been in the
// middle of a payload without moving a byte. That frees the buffers of its calls. Does not block. Thread-safe.
void close_stalled_callers(Transport& transport, int max_check_count);

// Resets the connection of each caller whose kernel has acknowledged no retransmitted segment for `timeout`. On a path
// that loses only large packets, the caller cannot notice that itself. Call it periodically. Does not block.
// Thread-safe.
void reset_unacknowledging_callers(Transport& transport, Clock::duration timeout);

}  // namespace pipesort::net
