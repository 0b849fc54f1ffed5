#include "net/rpc/rpc_dispatcher.h"

#include <algorithm>

#include "net/security/audit_record.h"
#include "proto/net.pb.h"
#include "util/logging.h"
#include "util/utf8.h"

namespace pipesort::net {
namespace {

using PayloadCallback = std::function<void(Buffer payload)>;

// A named client's requests describe one replica. Headers are read before their role is checked.
constexpr FrameLimits kNamedClientLimits{.max_header_size = 16 * kKiB, .max_payload_size = kMaxRpcPayloadSize};
constexpr std::size_t kMaxWaitingCallCount = 1024;

// The other end of a connection.
struct Caller {
  ClientIdentity client;
  std::string address;
  std::stop_source disconnection = {};
  // Set before the first call.
  std::shared_ptr<RequestTime> last_request_time = nullptr;
};

pb::Error convert_exception(const std::exception_ptr& exception) {
  pb::Error converted;
  try {
    std::rethrow_exception(exception);
  } catch (const std::exception& error) {
    const auto* const coded_error = dynamic_cast<const Error*>(&error);
    converted.set_code(static_cast<std::uint32_t>(coded_error ? coded_error->get_code() : ErrorCode::kFailed));
    converted.set_message(replace_invalid_utf8(error.what()));
  }
  return converted;
}

// The server's end of one connection.
class ServerSession final : public ConnectionHandler, public std::enable_shared_from_this<ServerSession> {
 public:
  ServerSession(EventLoop& loop, RpcDispatcher& dispatcher, Connection& connection)
      : loop_(loop),
        dispatcher_(dispatcher),
        connection_(connection),
        caller_(std::make_shared<Caller>(Caller{connection.get_client(), connection.get_peer_name()})) {}

  ~ServerSession() override { caller_->disconnection.request_stop(); }

  void on_header(std::string header, std::size_t payload_size) override;

  void on_payload(std::vector<Buffer>&& buffers) override {
    const PayloadCallback on_received = std::exchange(on_received_, nullptr);
    if (on_received) on_received(buffers.empty() ? Buffer() : std::move(buffers.front()));
  }

  void on_close(const std::string& /*reason*/, bool /*is_corrupt*/) override {}

  // Reads the payload at which the connection has paused. `buffer` and `on_received` may be empty.
  void receive_payload(Buffer buffer, PayloadCallback on_received) {
    on_received_ = std::move(on_received);
    std::vector<Buffer> buffers;
    if (buffer) buffers.push_back(std::move(buffer));
    connection_.receive_payload(std::move(buffers));
  }

  void send(OutgoingFrame frame) { connection_.send(std::move(frame)); }

 private:
  EventLoop& loop_;
  RpcDispatcher& dispatcher_;
  // Owns this session.
  Connection& connection_;
  const std::shared_ptr<Caller> caller_;
  PayloadCallback on_received_;
};

class IncomingCall final : public RpcCall, public std::enable_shared_from_this<IncomingCall> {
 public:
  IncomingCall(EventLoop& loop, std::weak_ptr<ServerSession> session, std::shared_ptr<const Caller> caller,
               pb::RpcRequestHeader header, std::size_t payload_size)
      : loop_(loop),
        session_(std::move(session)),
        caller_(std::move(caller)),
        header_(std::move(header)),
        payload_size_(payload_size),
        is_payload_unclaimed_(payload_size != 0) {}

  ~IncomingCall() override {
    if (is_answered_) return;
    fail(std::make_exception_ptr(UnavailableError("method_id={} ended without a response", header_.method_id())));
  }

  const ClientIdentity& get_client() const override { return caller_->client; }
  Clock::time_point get_last_request_time() const override { return *caller_->last_request_time; }
  std::stop_token get_disconnection_token() const override { return caller_->disconnection.get_token(); }
  const std::string& get_body() const override { return header_.body(); }
  std::size_t get_payload_size() const override { return payload_size_; }

  void receive_payload(Buffer buffer, PayloadCallback on_received) override {
    if (buffer && buffer.capacity() < payload_size_) {
      return fail(std::make_exception_ptr(InvalidInputError("method_id={}: payload_size={} exceeds the limit of {}",
                                                            header_.method_id(), payload_size_, buffer.capacity())));
    }
    if (buffer) buffer.resize(payload_size_);
    PayloadCallback deliver = [self = shared_from_this(), on_received = std::move(on_received)](Buffer payload) {
      try {
        on_received(std::move(payload));
      } catch (...) {
        self->fail(std::current_exception());
      }
    };
    if (payload_size_ == 0) {
      loop_.post([deliver = std::move(deliver), buffer = std::move(buffer)]() mutable { deliver(std::move(buffer)); });
    } else {
      claim_payload(std::move(buffer), std::move(deliver));
    }
  }

  void reply(const google::protobuf::MessageLite& response, Buffer payload) override {
    pb::RpcResponseHeader header;
    header.set_body(response.SerializeAsString());
    try {
      send_response(std::move(header), payload ? std::make_shared<const Buffer>(std::move(payload)) : nullptr);
    } catch (const InvalidInputError&) {
      fail(std::current_exception());
    }
  }

  void fail(std::exception_ptr error) final {
    audit_denial(error);
    pb::RpcResponseHeader header;
    *header.mutable_error() = convert_exception(error);
    send_response(std::move(header), nullptr);
  }

 private:
  void audit_denial(const std::exception_ptr& exception) const {
    try {
      std::rethrow_exception(exception);
    } catch (const std::exception& error) {
      if (!is_access_denied(error)) return;
      AuditRecord record(&caller_->client, caller_->address, "call_worker");
      record.add_field("method_id", std::to_string(header_.method_id()));
      record.log_failure(error);
    }
  }

  void claim_payload(Buffer buffer, PayloadCallback on_received) {
    if (!is_payload_unclaimed_.exchange(false)) return;
    loop_.post([session = session_, buffer = std::move(buffer), on_received = std::move(on_received)]() mutable {
      if (const auto locked = session.lock()) locked->receive_payload(std::move(buffer), std::move(on_received));
    });
  }

  void send_response(pb::RpcResponseHeader header, std::shared_ptr<const Buffer> payload) {
    header.set_call_id(header_.call_id());
    OutgoingFrame frame = make_rpc_frame(header, std::move(payload));
    if (is_answered_.exchange(true)) return;
    claim_payload({}, nullptr);
    loop_.post([session = session_, frame = std::move(frame)]() mutable {
      if (const auto locked = session.lock()) locked->send(std::move(frame));
    });
  }

  EventLoop& loop_;
  const std::weak_ptr<ServerSession> session_;
  const std::shared_ptr<const Caller> caller_;
  const pb::RpcRequestHeader header_;
  const std::size_t payload_size_;
  std::atomic<bool> is_payload_unclaimed_;
  std::atomic<bool> is_answered_ = false;
};

void ServerSession::on_header(std::string header, std::size_t payload_size) {
  auto request = parse_message<pb::RpcRequestHeader>(header);
  const std::uint32_t method_id = request.method_id();
  if (!caller_->last_request_time) caller_->last_request_time = dispatcher_.share_request_time(request.caller_id());
  *caller_->last_request_time = Clock::now();
  dispatcher_.dispatch(
      method_id, std::make_shared<IncomingCall>(loop_, weak_from_this(), caller_, std::move(request), payload_size));
}

}  // namespace

OutgoingFrame make_rpc_frame(const google::protobuf::MessageLite& header, std::shared_ptr<const Buffer> payload) {
  const std::size_t payload_size = payload ? payload->size() : 0;
  if (header.ByteSizeLong() > kRpcLimits.max_header_size || payload_size > kRpcLimits.max_payload_size) {
    throw InvalidInputError("RPC with header_size={} payload_size={} exceeds max_header_size={} max_payload_size={}",
                            header.ByteSizeLong(), payload_size, kRpcLimits.max_header_size,
                            kRpcLimits.max_payload_size);
  }
  if (payload_size == 0) return OutgoingFrame(header.SerializeAsString());
  return OutgoingFrame(header.SerializeAsString(), {std::move(payload)});
}

RpcDispatcher::RpcDispatcher(ConnectionContext& context) : loop_(context.loop) {
  add_method(
      kDiscardMethodId,
      [](const std::shared_ptr<RpcCall>& call) {
        call->receive_payload({}, [call](Buffer /*payload*/) { call->reply(pb::DiscardResponse()); });
      },
      ClientRole::kAdministrator);
}

void RpcDispatcher::add_method(std::uint32_t method_id, RpcMethod::Handler handler, ClientRole role) {
  if (!methods_.emplace(method_id, Method{std::move(handler), role}).second) {
    throw InvalidInputError("method_id={} is already registered", method_id);
  }
}

void RpcDispatcher::accept(Connection& connection) {
  connection.set_handler(std::make_shared<ServerSession>(loop_, *this, connection),
                         connection.get_client().is_administrator() ? kRpcLimits : kNamedClientLimits);
  std::erase_if(connections_, [](const ServedConnection& served) { return served.connection.expired(); });
  connections_.push_back({connection.weak_from_this()});
  std::erase_if(request_times_, [](const auto& entry) { return entry.second.expired(); });
}

std::shared_ptr<RequestTime> RpcDispatcher::share_request_time(std::uint64_t caller_id) {
  std::shared_ptr<RequestTime> time = request_times_[caller_id].lock();
  if (!time) request_times_[caller_id] = time = std::make_shared<RequestTime>();
  return time;
}

void RpcDispatcher::close_stalled_connections(int max_check_count) {
  for (ServedConnection& served : connections_) {
    const std::shared_ptr<Connection> connection = served.connection.lock();
    if (!connection) continue;
    const std::uint64_t byte_count = connection->get_received_byte_count() + connection->get_sent_byte_count();
    const bool is_stalled =
        std::exchange(served.byte_count, byte_count) == byte_count && connection->is_waiting_for_peer();
    served.stalled_check_count = is_stalled ? served.stalled_check_count + 1 : 0;
    if (served.stalled_check_count < max_check_count) continue;
    spdlog::warn("stalled_caller_disconnected check_count={}", max_check_count);
    connection->close();
  }
}

void RpcDispatcher::reset_unacknowledged_connections(Clock::duration timeout) {
  for (const ServedConnection& served : connections_) {
    if (const std::shared_ptr<Connection> connection = served.connection.lock())
      connection->reset_if_unacknowledged(timeout);
  }
}

void RpcDispatcher::set_listed_tokens(TokenSet tokens) {
  std::ranges::set_difference(listed_tokens_.value_or(TokenSet()), tokens,
                              std::inserter(revoked_tokens_, revoked_tokens_.end()));
  listed_tokens_ = std::move(tokens);
  for (const ServedConnection& served : connections_) {
    const std::shared_ptr<Connection> connection = served.connection.lock();
    if (!connection) continue;
    const ClientIdentity& client = connection->get_client();
    if (client.is_listed(*listed_tokens_) || !client.is_listed(revoked_tokens_)) continue;
    AuditRecord(&client, connection->get_peer_name(), "call_worker").log_failure(client.make_revocation_error());
    connection->close();
  }
  for (const auto& [method_id, call] : std::exchange(waiting_calls_, {})) dispatch(method_id, call);
}

void RpcDispatcher::dispatch(std::uint32_t method_id, const std::shared_ptr<RpcCall>& call) {
  try {
    const auto method = methods_.find(method_id);
    if (method == methods_.end()) throw UnavailableError("method_id={} is not being served", method_id);
    if (const ClientIdentity& client = call->get_client(); !client.is_administrator()) {
      client.require_role(method->second.role, "this call of a worker");
      if (!listed_tokens_) {
        if (waiting_calls_.size() == kMaxWaitingCallCount) throw UnavailableError("the worker has not found a leader");
        waiting_calls_.emplace_back(method_id, call);
        return;
      }
      if (!client.is_listed(*listed_tokens_)) {
        if (client.is_listed(revoked_tokens_)) throw client.make_revocation_error();
        throw UnavailableError("the worker's leader has not listed the token of client {}", client.name);
      }
    }
    method->second.handler(call);
  } catch (...) {
    call->fail(std::current_exception());
  }
}

}  // namespace pipesort::net
