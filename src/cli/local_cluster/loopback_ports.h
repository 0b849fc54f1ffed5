#pragma once

#include <cstdint>

#include "net/transport/address.h"

namespace pipesort::cli {

// Returns the first of `port_count` consecutive free ports on a random address in 127.0.0.0/8. Because a cluster has
// the address to itself, its ports stay free while a process is down: other clusters use other addresses, and the
// ephemeral ports of outgoing connections belong to 127.0.0.1. Throws RefusedError if no range is free.
net::Address choose_loopback_ports(std::uint32_t port_count);

// Returns true if the IPv4 loopback address `address` accepts TCP connections.
bool is_listening(const net::Address& address);

}  // namespace pipesort::cli
