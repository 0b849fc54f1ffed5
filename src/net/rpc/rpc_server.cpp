#include "net/rpc/rpc_server.h"

#include "net/rpc/rpc_dispatcher.h"
#include "net/transport/transport_core.h"

namespace pipesort::net {

RpcMethod::RpcMethod(Transport& transport, std::uint32_t method_id, Handler handler, ClientRole role)
    : core_(transport.get_core()), method_id_(method_id) {
  core_.loop.run_and_wait([&] { core_.get_service<RpcDispatcher>().add_method(method_id_, std::move(handler), role); });
}

RpcMethod::~RpcMethod() {
  core_.loop.run_and_wait([this] { core_.get_service<RpcDispatcher>().remove_method(method_id_); });
}

void set_listed_tokens(Transport& transport, TokenSet tokens) {
  TransportCore& core = transport.get_core();
  core.loop.post([&core, tokens = std::move(tokens)]() mutable {
    core.get_service<RpcDispatcher>().set_listed_tokens(std::move(tokens));
  });
}

void close_stalled_callers(Transport& transport, int max_check_count) {
  TransportCore& core = transport.get_core();
  core.loop.post(
      [&core, max_check_count] { core.get_service<RpcDispatcher>().close_stalled_connections(max_check_count); });
}

void reset_unacknowledging_callers(Transport& transport, Clock::duration timeout) {
  TransportCore& core = transport.get_core();
  core.loop.post([&core, timeout] { core.get_service<RpcDispatcher>().reset_unacknowledged_connections(timeout); });
}

}  // namespace pipesort::net
