#pragma once

#include <deque>
#include <map>

#include "net/transport/connection.h"

namespace pipesort::net {

// Accepts connections, and passes each authenticated one to its service. For event loop handlers only.
class Listener final : public ConnectionHandler, public std::enable_shared_from_this<Listener> {
 public:
  // Must set the connection's handler, or close it.
  using ServiceCallback = std::function<void(Connection& connection)>;

  explicit Listener(ConnectionContext& context);

  // Returns the bound port. Throws UnavailableError.
  std::uint16_t listen(const Address& address);

  // Returns false if the service already has a callback. Connections for a service without one are closed.
  bool add_service(Service service, ServiceCallback callback);
  void remove_service(Service service) { services_.erase(service); }

 private:
  // A connection whose handshake has not started.
  struct AcceptedSocket;

  void accept_connection();
  void wait_for_greeting(asio::ip::tcp::socket socket);
  void start_handshakes();
  void warn_of_failure(const std::string& reason);
  void pause_accepting(std::chrono::milliseconds delay);

  // Events of the connections that are not yet authenticated.
  void on_open(Connection& connection) override;
  void on_header(std::string /*header*/, std::size_t /*payload_size*/) override {}
  void on_close(const std::string& reason, bool is_corrupt) override;

  ConnectionContext& context_;
  asio::ip::tcp::acceptor acceptor_;
  asio::ip::tcp::endpoint accepted_endpoint_;
  Timer pause_timer_;
  std::map<Service, ServiceCallback> services_;
  const std::size_t max_silent_count_;
  std::uint64_t accepted_count_ = 0;
  // Those whose greeting has not arrived, by accepted_count_. They hold a descriptor, but no handshake slot.
  std::map<std::uint64_t, std::shared_ptr<AcceptedSocket>> silent_sockets_;
  // Those that wait for a handshake slot.
  std::deque<std::shared_ptr<AcceptedSocket>> readable_sockets_;
  std::size_t handshake_count_ = 0;
  Clock::time_point next_warning_time_;
};

}  // namespace pipesort::net
