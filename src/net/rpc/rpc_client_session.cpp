#include "net/rpc/rpc_client_session.h"

#include "net/rpc/rpc_dispatcher.h"
#include "net/transport/failure_timer.h"
#include "proto/net.pb.h"

namespace pipesort::net {
namespace {

std::exception_ptr convert_error(const pb::Error& error) {
  switch (static_cast<ErrorCode>(error.code())) {
    case ErrorCode::kInvalidInput:
      return std::make_exception_ptr(InvalidInputError("{}", error.message()));
    case ErrorCode::kRefused:
      return std::make_exception_ptr(RefusedError("{}", error.message()));
    case ErrorCode::kNotFound:
      return std::make_exception_ptr(NotFoundError("{}", error.message()));
    case ErrorCode::kUnavailable:
      return std::make_exception_ptr(UnavailableError("{}", error.message()));
    case ErrorCode::kCancelled:
      return std::make_exception_ptr(CancelledError("{}", error.message()));
    default:
      return std::make_exception_ptr(Error(ErrorCode::kFailed, "{}", error.message()));
  }
}

}  // namespace

struct RpcClientSession::PendingCall {
  RpcClient::Callback callback;
  RpcResponse response;
  std::size_t transfer_size = 0;
  std::optional<FailureTimer> timer;
  std::optional<std::stop_callback<std::function<void()>>> stop_callback;
};

RpcClientSession::RpcClientSession(ConnectionContext& context, Address address)
    : context_(context), address_(std::move(address)), idle_timer_(context.loop), check_timer_(context.loop) {}

RpcClientSession::~RpcClientSession() = default;

void RpcClientSession::connect() {
  connection_ = std::make_shared<Connection>(context_, shared_from_this(), kRpcLimits);
  connection_->connect(address_, {.service = Service::kRpc});
}

void RpcClientSession::start_call(OutgoingCall call) {
  PendingCall& pending = *(calls_[call.call_id] = std::make_unique<PendingCall>());
  pending.callback = std::move(call.callback);
  pending.transfer_size = call.frame.get_size() + call.response_buffer.capacity();
  pending_bytes_ += pending.transfer_size;
  pending.response.payload = std::move(call.response_buffer);
  connection_->send(std::move(call.frame));
  if (call.connection_timeout.count() > 0 && std::exchange(connection_timeout_, call.connection_timeout).count() == 0) {
    schedule_connection_check();
  }

  auto on_timeout = [self = shared_from_this(), call_id = call.call_id, method_id = call.method_id,
                     timeout = call.timeout] {
    self->abort_call(
        call_id, std::make_exception_ptr(UnavailableError("peer {}: no response to method_id={} within timeout={}ms",
                                                          format_address(self->address_), method_id, timeout.count())));
  };
  pending.timer.emplace(context_.loop, context_.delay_monitor, call.timeout, std::move(on_timeout));
  pending.stop_callback.emplace(call.stop, [this, call_id = call.call_id] {
    context_.loop.post([self = shared_from_this(), call_id] {
      self->abort_call(call_id, std::make_exception_ptr(CancelledError("call cancelled")));
    });
  });
}

void RpcClientSession::close(const std::exception_ptr& error) {
  is_retired_ = true;
  connection_->close();
  while (!calls_.empty()) finish_call(calls_.begin()->first, error);
}

void RpcClientSession::on_header(std::string header, std::size_t payload_size) {
  auto response = parse_message<pb::RpcResponseHeader>(header);
  receiving_call_id_ = response.call_id();
  const auto call = calls_.find(response.call_id());
  std::vector<Buffer> buffers;
  std::exception_ptr error = response.has_error() ? convert_error(response.error()) : nullptr;
  if (call != calls_.end()) {
    call->second->response.body = std::move(*response.mutable_body());
    Buffer& buffer = call->second->response.payload;
    if (payload_size > buffer.capacity()) {
      error = std::make_exception_ptr(CorruptionError("peer {}: response with payload_size={} exceeds capacity={}",
                                                      format_address(address_), payload_size, buffer.capacity()));
    } else {
      buffer.resize(payload_size);
      if (payload_size != 0) buffers.push_back(std::move(buffer));
    }
  }
  if (payload_size != 0) connection_->receive_payload(std::move(buffers));
  if (error || payload_size == 0) finish_call(response.call_id(), error);
}

void RpcClientSession::on_payload(std::vector<Buffer>&& buffers) {
  const auto call = calls_.find(receiving_call_id_);
  if (call == calls_.end()) return;
  call->second->response.payload = std::move(buffers.front());
  finish_call(receiving_call_id_, nullptr);
}

void RpcClientSession::on_close(const std::string& reason, bool /*is_corrupt*/) {
  close(std::make_exception_ptr(UnavailableError("{}", reason)));
}

void RpcClientSession::abort_call(std::uint64_t call_id, const std::exception_ptr& error) {
  if (!calls_.contains(call_id)) return;
  is_retired_ = true;
  finish_call(call_id, error);
}

void RpcClientSession::finish_call(std::uint64_t call_id, const std::exception_ptr& error) {
  const auto node = calls_.extract(call_id);
  if (node.empty()) return;
  if (calls_.empty() && is_retired_) connection_->close();
  if (calls_.empty() && !is_retired_) start_idle_timer();
  PendingCall& call = *node.mapped();
  pending_bytes_ -= call.transfer_size;
  call.callback(error, std::move(call.response));
}

void RpcClientSession::schedule_connection_check() {
  constexpr int kChecksPerTimeout = 10;
  check_timer_.start(Clock::now() + connection_timeout_ / kChecksPerTimeout, [this] {
    if (calls_.empty()) {
      connection_timeout_ = {};
    } else if (connection_->get_unanswered_time() < connection_timeout_) {
      schedule_connection_check();
    } else {
      shared_from_this()->close(
          std::make_exception_ptr(UnavailableError("peer {}: no packet on one connection within timeout={}ms",
                                                   format_address(address_), connection_timeout_.count())));
    }
  });
}

void RpcClientSession::start_idle_timer() {
  idle_timer_.start(Clock::now() + kRpcIdleTimeout, [this] {
    // Closing the connection releases its reference to this session.
    if (calls_.empty()) shared_from_this()->close(nullptr);
  });
}

}  // namespace pipesort::net
