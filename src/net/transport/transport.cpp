#include "net/transport/transport.h"

#include "net/transport/transport_core.h"

namespace pipesort::net {
namespace {

// Enough for 10 Gb/s each way with TLS and without AVX-512.
constexpr std::size_t kBaseShardCount = 4;
// They share one lock.
constexpr std::size_t kMaxShardCount = 12;

// With two CPUs, one for the network leaves one for the sort.
std::size_t choose_shard_count(std::size_t cpu_count) {
  return cpu_count <= 2 ? 1 : std::clamp(cpu_count / 2, std::min(cpu_count, kBaseShardCount), kMaxShardCount);
}

}  // namespace

TransportCore::TransportCore(TransportOptions options)
    : loop(choose_shard_count(options.cpu_count)),
      context(loop, std::move(options)),
      listener(std::make_shared<Listener>(context)) {
  if (!context.options.listen_address) return;
  try {
    loop.run_and_wait([this] { listen_port = listener->listen(*context.options.listen_address); });
  } catch (...) {
    // The delay monitor's timer must not run while the members are destroyed.
    loop.stop();
    throw;
  }
}

TransportCore::~TransportCore() {
  // Lets the functions that were posted earlier run.
  loop.run_and_wait([] {});
  loop.stop();
  while (!context.connections.empty()) (*context.connections.begin())->close();
}

Transport::Transport(TransportOptions options) : core_(std::make_unique<TransportCore>(std::move(options))) {}

Transport::~Transport() = default;

Address Transport::get_listen_address() const {
  return {.host = core_->context.options.listen_address.value().host, .port = core_->listen_port};
}

DelayMonitor& Transport::get_delay_monitor() const { return core_->context.delay_monitor; }

void Transport::wait_for_event_loop() const {
  core_->loop.run_and_wait([] {});
}

void Transport::set_link_rate(double bytes_per_second) {
  core_->loop.run_and_wait([&] {
    core_->context.send_link.set_rate(bytes_per_second);
    core_->context.receive_link.set_rate(bytes_per_second);
  });
}

void Transport::set_uplink_rate(double bytes_per_second) {
  core_->loop.run_and_wait([&] {
    core_->context.uplink->get_send_link().set_rate(bytes_per_second);
    core_->context.uplink->get_receive_link().set_rate(bytes_per_second);
  });
}

void Transport::set_credentials(Credentials credentials) {
  TlsContext tls_context = create_tls_context(credentials);
  ConnectionContext& context = core_->context;
  core_->loop.run_and_wait([&] {
    for (const auto& connection : std::unordered_set(context.connections))
      connection->fail("the credentials have changed");
    context.options.credentials = std::move(credentials);
    context.tls_context = std::move(tls_context);
  });
}

LinkUsage Transport::get_link_usage() const {
  Uplink* const uplink = core_->context.uplink.get();
  return {.bytes_sent = core_->context.send_link.get_byte_count(),
          .bytes_received = core_->context.receive_link.get_byte_count(),
          .uplink_bytes_sent = uplink != nullptr ? uplink->get_send_link().get_byte_count() : 0,
          .uplink_bytes_received = uplink != nullptr ? uplink->get_receive_link().get_byte_count() : 0};
}

}  // namespace pipesort::net
