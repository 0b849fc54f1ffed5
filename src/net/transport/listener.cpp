#include "net/transport/listener.h"

#include <unistd.h>

#include "net/security/audit_record.h"
#include "net/transport/failure_timer.h"
#include "net/transport/socket_options.h"
#include "util/logging.h"

namespace pipesort::net {
namespace {

using asio::ip::tcp;
using namespace std::chrono_literals;

// Bounds the memory and descriptors that unauthenticated peers hold. Further connections wait in the kernel's backlog.
constexpr std::size_t kMaxHandshakeCount = 256;
// Beyond either limit, the oldest silent connection is closed.
constexpr long kMaxSilentCount = 1024;
constexpr long kDescriptorsPerSilentConnection = 4;
constexpr std::chrono::milliseconds kHandshakeLimitDelay = 5ms;
constexpr std::chrono::milliseconds kAcceptErrorDelay = 500ms;
constexpr std::chrono::seconds kWarningInterval = 1s;

// If this fails, the socket is broken, which its handshake reports.
void set_min_readable_size(tcp::socket& socket, int size) {
  std::error_code ignored_error;
  socket.set_option(tcp::socket::receive_low_watermark(size), ignored_error);
}

}  // namespace

struct Listener::AcceptedSocket {
  AcceptedSocket(tcp::socket socket, tcp::endpoint peer) : socket(std::move(socket)), peer(std::move(peer)) {}

  tcp::socket socket;
  tcp::endpoint peer;
  std::optional<FailureTimer> greeting_timer;
};

Listener::Listener(ConnectionContext& context)
    : context_(context),
      acceptor_(context.loop.get_context()),
      pause_timer_(context.loop),
      max_silent_count_(std::min(kMaxSilentCount, ::sysconf(_SC_OPEN_MAX) / kDescriptorsPerSilentConnection)) {}

std::uint16_t Listener::listen(const Address& address) {
  try {
    tcp::resolver resolver(context_.loop.get_context());
    const auto flags = tcp::resolver::passive | tcp::resolver::numeric_service;
    acceptor_ = tcp::acceptor(context_.loop.get_context(),
                              *resolver.resolve(address.host, std::to_string(address.port), flags).begin());
  } catch (const std::system_error& error) {
    throw UnavailableError("cannot listen on {}: {}", format_address(address), error.what());
  }
  avoid_bbr(acceptor_.native_handle());
  accept_connection();
  return acceptor_.local_endpoint().port();
}

bool Listener::add_service(Service service, ServiceCallback callback) {
  return services_.emplace(service, std::move(callback)).second;
}

void Listener::accept_connection() {
  if (handshake_count_ == kMaxHandshakeCount) return pause_accepting(kHandshakeLimitDelay);
  auto on_accept = [this](std::error_code error, tcp::socket socket) {
    if (error) {
      spdlog::warn("accept_failed reason={}", quote_log_value(error.message()));
      return pause_accepting(kAcceptErrorDelay);
    }
    wait_for_greeting(std::move(socket));
    accept_connection();
  };
  acceptor_.async_accept(accepted_endpoint_, context_.loop.make_handler(on_accept));
}

void Listener::wait_for_greeting(tcp::socket socket) {
  if (silent_sockets_.size() == max_silent_count_) {
    silent_sockets_.erase(silent_sockets_.begin());
    warn_of_failure(fmt::format("more than max_silent_count={} connections have sent no greeting", max_silent_count_));
  }
  const std::uint64_t number = ++accepted_count_;
  const auto accepted = std::make_shared<AcceptedSocket>(std::move(socket), accepted_endpoint_);
  silent_sockets_[number] = accepted;
  accepted->greeting_timer.emplace(
      context_.loop, context_.delay_monitor, context_.options.handshake_timeout, [this, number] {
        silent_sockets_.erase(number);
        warn_of_failure(
            fmt::format("no greeting within handshake_timeout={}ms", context_.options.handshake_timeout.count()));
      });
  set_min_readable_size(accepted->socket, sizeof(Greeting));
  auto on_readable = [this, number](std::error_code /*error*/) {
    const auto entry = silent_sockets_.extract(number);
    if (entry.empty()) return;
    entry.mapped()->greeting_timer.reset();
    readable_sockets_.push_back(entry.mapped());
    start_handshakes();
  };
  accepted->socket.async_wait(tcp::socket::wait_read, context_.loop.make_handler(on_readable));
}

void Listener::start_handshakes() {
  for (; handshake_count_ < kMaxHandshakeCount && !readable_sockets_.empty(); readable_sockets_.pop_front()) {
    AcceptedSocket& accepted = *readable_sockets_.front();
    set_min_readable_size(accepted.socket, 1);
    ++handshake_count_;
    std::make_shared<Connection>(context_, shared_from_this(), FrameLimits{})
        ->accept(std::move(accepted.socket), accepted.peer);
  }
}

void Listener::pause_accepting(std::chrono::milliseconds delay) {
  pause_timer_.start(Clock::now() + delay, [this] { accept_connection(); });
}

void Listener::on_open(Connection& connection) {
  const auto service = services_.find(connection.get_request().service);
  --handshake_count_;
  start_handshakes();
  try {
    // The other services are those of workers. Each RPC method has a role of its own.
    if (connection.get_request().service != Service::kRpc) {
      connection.get_client().require_role(ClientRole::kAdministrator, "a connection as a worker");
    }
  } catch (const PermissionError& error) {
    AuditRecord(&connection.get_client(), connection.get_peer_name(), "connect").log_failure(error);
    return connection.close();
  }
  if (service == services_.end()) return connection.close();
  service->second(connection);
}

void Listener::on_close(const std::string& reason, bool /*is_corrupt*/) {
  --handshake_count_;
  start_handshakes();
  warn_of_failure(reason);
}

void Listener::warn_of_failure(const std::string& reason) {
  if (Clock::now() < next_warning_time_) return;
  next_warning_time_ = Clock::now() + kWarningInterval;
  spdlog::warn("handshake_failed reason={}", quote_log_value(reason));
}

}  // namespace pipesort::net
