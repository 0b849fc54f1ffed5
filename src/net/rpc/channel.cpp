#include "net/rpc/channel.h"

#include "net/transport/transport_core.h"

namespace pipesort::net {
namespace {

constexpr FrameLimits kChannelLimits{.max_header_size = kMaxChannelMessageSize};

// A message is the header of a frame without a payload.
class ChannelHandler final : public ConnectionHandler {
 public:
  void on_header(std::string header, std::size_t /*payload_size*/) override {
    if (!is_detached) callbacks.on_message(std::move(header));
  }

  void on_close(const std::string& reason, bool /*is_corrupt*/) override {
    if (!is_detached) callbacks.on_close(reason);
  }

  ChannelCallbacks callbacks;
  // The channel has been destroyed, possibly by a callback that is still running.
  bool is_detached = false;
};

class ConnectionChannel final : public Channel {
 public:
  ConnectionChannel(EventLoop& loop, std::shared_ptr<Connection> connection, std::weak_ptr<ChannelHandler> handler)
      : loop_(loop), connection_(std::move(connection)), handler_(std::move(handler)) {}

  ~ConnectionChannel() override {
    loop_.run_and_wait([this] {
      if (const std::shared_ptr<ChannelHandler> handler = handler_.lock()) handler->is_detached = true;
    });
    // Runs after the sends that are already posted.
    loop_.post([connection = std::move(connection_)] { connection->close(); });
  }

  void send(std::shared_ptr<const std::string> message) override {
    if (message->size() > kMaxChannelMessageSize) {
      throw InvalidInputError("channel message: size={} exceeds the limit of {}", message->size(),
                              kMaxChannelMessageSize);
    }
    loop_.post([connection = connection_, message = std::move(message)] { connection->send(OutgoingFrame(message)); });
  }

 private:
  EventLoop& loop_;
  std::shared_ptr<Connection> connection_;
  const std::weak_ptr<ChannelHandler> handler_;
};

}  // namespace

std::unique_ptr<Channel> connect_channel(Transport& transport, const std::string& address, ChannelCallbacks callbacks) {
  TransportCore& core = transport.get_core();
  const Address peer = parse_address(address);
  const auto handler = std::make_shared<ChannelHandler>();
  handler->callbacks = std::move(callbacks);
  const auto connection = std::make_shared<Connection>(core.context, handler, kChannelLimits);
  core.loop.post([connection, peer] { connection->connect(peer, {.service = Service::kChannel}); });
  return std::make_unique<ConnectionChannel>(core.loop, connection, handler);
}

ChannelListener::ChannelListener(Transport& transport, AcceptCallback on_accept) : core_(transport.get_core()) {
  Listener::ServiceCallback serve = [&loop = core_.loop, on_accept = std::move(on_accept)](Connection& connection) {
    const auto handler = std::make_shared<ChannelHandler>();
    connection.set_handler(handler, kChannelLimits);
    handler->callbacks = on_accept(std::make_unique<ConnectionChannel>(loop, connection.shared_from_this(), handler));
  };
  core_.loop.run_and_wait([&] {
    if (!core_.listener->add_service(Service::kChannel, std::move(serve))) {
      throw InvalidInputError("the transport already has a channel listener");
    }
  });
}

ChannelListener::~ChannelListener() {
  core_.loop.run_and_wait([this] { core_.listener->remove_service(Service::kChannel); });
}

}  // namespace pipesort::net
