// The bytes that a peer can send before it is authenticated. None may pass without the token.
#include <sys/socket.h>

#include "fuzz_target.h"
#include "net/transport/handshake.h"
#include "temporary_directory.h"
#include "util/file_descriptor.h"

namespace pipesort::fuzz {

void test_input(std::string_view input) {
  static const TemporaryDirectory kDirectory;
  static const net::Credentials kCredentials = net::create_credentials(kDirectory.get_path() / "credentials");
  static const net::TlsContext kTlsContext = net::create_tls_context(kCredentials);
  for (const net::Role role : {net::Role::kClient, net::Role::kServer}) {
    std::array<int, 2> descriptors{};
    check_property(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()) == 0, "sockets are created");
    const FileDescriptor own_end(descriptors[0]), peer_end(descriptors[1]);
    check_property(write(peer_end.get(), input.data(), input.size()) == std::ssize(input), "the input is sent");
    net::ByteStream stream(own_end.get());
    allow_refusal<UnavailableError>([&] {
      net::Handshake handshake(stream, role, kCredentials, kTlsContext.get(), /*requires_tls=*/false, {});
      check_property(!handshake.advance(), "the peer is not authenticated");
    });
  }
}

}  // namespace pipesort::fuzz
