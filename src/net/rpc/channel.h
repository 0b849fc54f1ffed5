#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <memory>
#include <string>

#include "net/transport/transport.h"
#include "util/numeric.h"

namespace pipesort::net {

inline constexpr std::size_t kMaxChannelMessageSize = 64 * kMiB;

// Both run on the event loop. They may destroy the channel.
struct ChannelCallbacks {
  // Receives each message in order. An exception closes the channel, with its text as the reason.
  std::function<void(std::string message)> on_message;
  // Runs at most once, when the connection cannot be established, breaks, or is closed by the peer.
  std::function<void(const std::string& reason)> on_close;
};

// An ordered, authenticated message stream between a worker and a coordinator. It does not reconnect, and detects no
// silent process; only the connecting end notices, after 5 s, a machine that acknowledges nothing. Destruction closes
// it, dropping the messages that the kernel has not yet accepted. Thread-safe.
class Channel {
 public:
  virtual ~Channel() = default;

  // Queues a message without blocking or copying it. A closed channel drops it.
  // Throws InvalidInputError if it exceeds kMaxChannelMessageSize.
  virtual void send(std::shared_ptr<const std::string> message) = 0;

  void send(const google::protobuf::MessageLite& message) {
    send(std::make_shared<const std::string>(message.SerializeAsString()));
  }
};

// Returns at once. Messages sent before the connection is established are queued. Throws InvalidInputError if `address`
// is not "host:port".
std::unique_ptr<Channel> connect_channel(Transport& transport, const std::string& address, ChannelCallbacks callbacks);

// Accepts channels on the transport's listener while it exists. At most one per transport. Without one, incoming
// channels are closed. Destruction does not close the accepted channels.
class ChannelListener {
 public:
  // Runs on the event loop for each authenticated channel, and returns the channel's callbacks.
  using AcceptCallback = std::function<ChannelCallbacks(std::unique_ptr<Channel> channel)>;

  ChannelListener(Transport& transport, AcceptCallback on_accept);
  ChannelListener(const ChannelListener&) = delete;
  ChannelListener& operator=(const ChannelListener&) = delete;
  ~ChannelListener();

 private:
  TransportCore& core_;
};

}  // namespace pipesort::net
