#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace pipesort::net {

// A TCP endpoint. `host` is a DNS name, an IPv4 address, or an IPv6 address without brackets.
struct Address {
  std::string host;
  std::uint16_t port = 0;

  bool operator==(const Address&) const = default;
};

// Parses "host:port" or "[IPv6]:port". Throws InvalidInputError.
Address parse_address(std::string_view text);

// The inverse of parse_address().
std::string format_address(const Address& address);

// Returns true for "localhost", 127.0.0.0/8 and ::1. Does not resolve names.
bool is_loopback_host(const std::string& host);

// Returns this machine's name, as `hostname` prints it.
std::string get_host_name();

inline bool is_wildcard_host(const std::string& host) { return host == "0.0.0.0" || host == "::"; }

// The rule for all listeners and clients: TLS, unless `host` is loopback and `force_tls` (`tls = true`) is not set.
inline bool is_tls_required(const std::string& host, bool force_tls) { return force_tls || !is_loopback_host(host); }

}  // namespace pipesort::net
