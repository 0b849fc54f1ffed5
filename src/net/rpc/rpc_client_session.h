#pragma once

#include <map>

#include "net/rpc/rpc_client.h"
#include "net/transport/connection.h"

namespace pipesort::net {

// A call whose request is ready to be sent.
struct OutgoingCall {
  std::uint64_t call_id = 0;
  std::uint32_t method_id = 0;
  OutgoingFrame frame;
  Buffer response_buffer;
  std::chrono::milliseconds timeout{};
  std::chrono::milliseconds connection_timeout{};
  RpcClient::Callback callback;
  std::stop_token stop;
};

// The client's end of one connection, and the calls that wait for a response on it. For event loop handlers only.
//
// A call that times out or is cancelled may leave its payload in the connection. The session is then retired: it takes
// no new calls, and closes the connection, which frees that payload, when its other calls have ended.
class RpcClientSession final : public ConnectionHandler, public std::enable_shared_from_this<RpcClientSession> {
 public:
  // Use std::make_shared, and then connect(). The connection keeps the session alive until it closes.
  RpcClientSession(ConnectionContext& context, Address address);
  ~RpcClientSession() override;

  void connect();
  bool is_retired() const { return is_retired_; }
  void retire() { is_retired_ = true; }
  void start_call(OutgoingCall call);
  // Returns the sum of the payloads and the response buffers of the pending calls.
  std::size_t get_pending_bytes() const { return pending_bytes_; }

  // Closes the connection, and ends all calls with `error`.
  void close(const std::exception_ptr& error);

 private:
  struct PendingCall;

  void on_header(std::string header, std::size_t payload_size) override;
  void on_payload(std::vector<Buffer>&& buffers) override;
  void on_close(const std::string& reason, bool is_corrupt) override;

  void abort_call(std::uint64_t call_id, const std::exception_ptr& error);
  void finish_call(std::uint64_t call_id, const std::exception_ptr& error);
  void start_idle_timer();
  void schedule_connection_check();

  ConnectionContext& context_;
  const Address address_;
  std::shared_ptr<Connection> connection_;
  std::map<std::uint64_t, std::unique_ptr<PendingCall>> calls_;
  std::size_t pending_bytes_ = 0;
  // The call whose payload is being read.
  std::uint64_t receiving_call_id_ = 0;
  Timer idle_timer_;
  // That of the latest call that has one. It is zero while no check is scheduled.
  std::chrono::milliseconds connection_timeout_{};
  Timer check_timer_;
  bool is_retired_ = false;
};

}  // namespace pipesort::net
