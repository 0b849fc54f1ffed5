#include "cli/local_cluster/loopback_ports.h"

#include <arpa/inet.h>
#include <sys/socket.h>

#include <limits>

#include "util/error.h"
#include "util/file_descriptor.h"
#include "util/random_id.h"

namespace pipesort::cli {
namespace {

constexpr std::uint32_t kFirstCandidatePort = 10'400;
constexpr timeval kConnectTimeout{.tv_sec = 1};

// Returns true if `operation`, which is bind or connect, succeeds on a new socket.
bool try_socket_operation(const net::Address& address, int (*operation)(int, const sockaddr*, socklen_t)) {
  const FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!socket) throw IoError("cannot create a socket: {}", describe_errno());
  ::setsockopt(socket.get(), SOL_SOCKET, SO_SNDTIMEO, &kConnectTimeout, sizeof kConnectTimeout);
  sockaddr_in socket_address{.sin_family = AF_INET, .sin_port = htons(address.port)};
  return ::inet_pton(AF_INET, address.host.c_str(), &socket_address.sin_addr) == 1 &&
         operation(socket.get(), reinterpret_cast<const sockaddr*>(&socket_address), sizeof socket_address) == 0;
}

std::uint64_t draw_address_byte() { return 1 + generate_random_id() % 254; }

}  // namespace

net::Address choose_loopback_ports(std::uint32_t port_count) {
  const std::string host = fmt::format("127.{}.{}.{}", draw_address_byte(), draw_address_byte(), draw_address_byte());
  // Only listeners on the wildcard address can be in the way.
  std::uint32_t first_port = kFirstCandidatePort;
  for (std::uint32_t port = first_port; port <= std::numeric_limits<std::uint16_t>::max(); ++port) {
    if (!try_socket_operation({host, static_cast<std::uint16_t>(port)}, ::bind)) first_port = port + 1;
    if (port + 1 == first_port + port_count) return {host, static_cast<std::uint16_t>(first_port)};
  }
  throw RefusedError("cannot bind {} consecutive ports on {}; is the loopback interface up?", port_count, host);
}

bool is_listening(const net::Address& address) { return try_socket_operation(address, ::connect); }

}  // namespace pipesort::cli
