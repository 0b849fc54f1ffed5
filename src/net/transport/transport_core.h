#pragma once

#include <map>
#include <memory>

#include "net/transport/listener.h"

namespace pipesort::net {

// The parts of a Transport. Apart from `loop`, the delay monitor and the links' byte counts, they are for event
// loop handlers only.
class TransportCore {
 public:
  explicit TransportCore(TransportOptions options);
  ~TransportCore();

  EventLoop loop;
  ConnectionContext context;
  const std::shared_ptr<Listener> listener;
  std::uint16_t listen_port = 0;

  // Returns the object that accepts the connections of `Handler::kService`. The first call creates it.
  template <typename Handler>
  Handler& get_service() {
    std::shared_ptr<void>& service = services_[Handler::kService];
    if (service == nullptr) {
      const auto handler = std::make_shared<Handler>(context);
      listener->add_service(Handler::kService,
                            [&handler = *handler](Connection& connection) { handler.accept(connection); });
      service = handler;
    }
    return *static_cast<Handler*>(service.get());
  }

 private:
  std::map<Service, std::shared_ptr<void>> services_;
};

}  // namespace pipesort::net
