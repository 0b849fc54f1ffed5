#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>

#include "net/security/credentials.h"
#include "net/transport/address.h"
#include "net/transport/host_resolver.h"
#include "util/cpu_count.h"

namespace pipesort::net {

struct TransportOptions {
  Credentials credentials;
  // Absent for a process that only connects. Port 0 selects a free port.
  std::optional<Address> listen_address;
  // Uses TLS on loopback too. A connection uses TLS if either end requires it.
  bool force_tls = false;
  // Rate of the emulated link, for each direction of the whole process. Zero disables the emulation.
  double link_bytes_per_second = 0;
  // Traffic with processes that have another rack, or none, passes this rack's uplink.
  std::string rack;
  // The same for all processes of the rack if its uplink is emulated, and otherwise empty.
  std::filesystem::path uplink_state_file;
  // Limit for name resolution, connection and authentication together.
  std::chrono::milliseconds handshake_timeout{10'000};
  // The socket I/O, encryption and checksums of large frames use one thread with 1 or 2 CPUs, and otherwise up to 4,
  // or up to half of more than 8 CPUs.
  std::size_t cpu_count = get_cpu_count();
  // Connections spread over one more thread when a thread uses this fraction of a CPU.
  double max_shard_load = 0.8;
  // Must outlive the transport.
  HostResolver* resolver = &get_system_resolver();
};

// Frame bytes since construction, without TCP and TLS overhead.
struct LinkUsage {
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_received = 0;
  std::uint64_t uplink_bytes_sent = 0;
  std::uint64_t uplink_bytes_received = 0;
};

class DelayMonitor;
class TransportCore;

// The event loop, listener and link that all connections of a process share. It must outlive every Channel,
// ChannelListener, RpcClient, RpcMethod, RpcCall and Exchange that uses it. Thread-safe.
//
// Callbacks of those classes run one at a time, on any thread of the event loop, and must not block. Their destructors
// wait for the event loop, so that no callback runs afterwards: do not hold a lock that a callback takes while
// destroying one.
class Transport {
 public:
  // Throws UnavailableError if `listen_address` cannot be bound, and InvalidInputError for unusable credentials.
  explicit Transport(TransportOptions options);
  ~Transport();

  // Returns `listen_address` with the bound port. Requires a listener.
  Address get_listen_address() const;

  LinkUsage get_link_usage() const;

  // Replaces TransportOptions::credentials, and fails the connections that have used the earlier ones. Throws
  // InvalidInputError.
  void set_credentials(Credentials credentials);

  // Replaces TransportOptions::link_bytes_per_second, also for the open connections.
  void set_link_rate(double bytes_per_second);
  // Sets the rate of each direction of the uplink, or removes its limit with zero. Requires a rack.
  void set_uplink_rate(double bytes_per_second);

  // Extends the timeouts of handshakes and calls under overload.
  DelayMonitor& get_delay_monitor() const;

  // Returns when the event loop has run everything that was queued before the call.
  void wait_for_event_loop() const;

  // For the layers net and exchange only.
  TransportCore& get_core() const { return *core_; }

 private:
  std::unique_ptr<TransportCore> core_;
};

}  // namespace pipesort::net
