#include "net/transport/address.h"

#include <arpa/inet.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <climits>

#include "util/error.h"

namespace pipesort::net {

Address parse_address(std::string_view text) {
  const std::size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos) throw InvalidInputError("address \"{}\": expected host:port", text);

  std::string_view host = text.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find(':') != std::string_view::npos) {
    throw InvalidInputError("address \"{}\": expected host:port, or [host]:port for IPv6", text);
  }
  if (host.find_first_of("[]") != std::string_view::npos) {
    throw InvalidInputError("address \"{}\": the host has a stray bracket", text);
  }
  if (host.empty()) throw InvalidInputError("address \"{}\": the host is empty", text);

  Address address{.host = std::string(host)};
  const char* const end = text.data() + text.size();
  const std::from_chars_result result = std::from_chars(text.data() + colon_index + 1, end, address.port);
  if (result.ec != std::errc() || result.ptr != end) {
    throw InvalidInputError("address \"{}\": the port must be a number from 0 to 65535", text);
  }
  return address;
}

std::string format_address(const Address& address) {
  if (address.host.find(':') != std::string::npos) return fmt::format("[{}]:{}", address.host, address.port);
  return fmt::format("{}:{}", address.host, address.port);
}

bool is_loopback_host(const std::string& host) {
  in_addr ipv4{};
  if (inet_pton(AF_INET, host.c_str(), &ipv4) == 1) return ntohl(ipv4.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  in6_addr ipv6{};
  if (inet_pton(AF_INET6, host.c_str(), &ipv6) == 1) return IN6_IS_ADDR_LOOPBACK(&ipv6);
  return host == "localhost";
}

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

}  // namespace pipesort::net
