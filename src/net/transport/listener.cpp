#include "net/transport/listener.h"

#include "net/security/audit_record.h"
#include "net/transport/socket_options.h"
#include "util/logging.h"

namespace pipesort::net {
namespace {

using asio::ip::tcp;
using namespace std::chrono_literals;

// Bounds the memory and descriptors that unauthenticated peers hold. Further connections wait in the kernel's backlog.
constexpr std::size_t kMaxHandshakeCount = 256;
constexpr std::chrono::milliseconds kHandshakeLimitDelay = 5ms;
constexpr std::chrono::milliseconds kAcceptErrorDelay = 500ms;
constexpr std::chrono::seconds kWarningInterval = 1s;

}  // namespace

Listener::Listener(ConnectionContext& context)
    : context_(context), acceptor_(context.loop.get_context()), pause_timer_(context.loop) {}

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
    ++handshake_count_;
    std::make_shared<Connection>(context_, shared_from_this(), FrameLimits{})
        ->accept(std::move(socket), accepted_endpoint_);
    accept_connection();
  };
  acceptor_.async_accept(accepted_endpoint_, context_.loop.make_handler(on_accept));
}

void Listener::pause_accepting(std::chrono::milliseconds delay) {
  pause_timer_.start(Clock::now() + delay, [this] { accept_connection(); });
}

void Listener::on_open(Connection& connection) {
  const auto service = services_.find(connection.get_request().service);
  --handshake_count_;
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
  if (Clock::now() < next_warning_time_) return;
  next_warning_time_ = Clock::now() + kWarningInterval;
  spdlog::warn("handshake_failed reason={}", quote_log_value(reason));
}

}  // namespace pipesort::net
