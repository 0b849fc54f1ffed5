#include "net/transport/byte_stream.h"

#include <sys/socket.h>

#include "network_fixture.h"
#include "util/file_descriptor.h"

namespace pipesort::net {
namespace {

void count_received_key_update(int is_sent, int /*version*/, int content_type, const void* message,
                               std::size_t /*size*/, SSL* /*connection*/, void* count) {
  if (is_sent == 0 && content_type == SSL3_RT_HANDSHAKE &&
      *static_cast<const unsigned char*>(message) == SSL3_MT_KEY_UPDATE) {
    ++*static_cast<int*>(count);
  }
}

// Sends each of `record_count` bytes in a TLS record of its own.
void transfer_records(ByteStream& sender, ByteStream& receiver, std::size_t record_count) {
  std::array<std::byte, 1000> expected{};
  std::array<std::byte, 1000> actual{};
  for (std::size_t index = 0; index < record_count; index += expected.size()) {
    for (std::size_t offset = 0; offset < expected.size(); ++offset) {
      expected[offset] = static_cast<std::byte>(mix_bits(index + offset));
      sender.queue(Bytes(expected).subspan(offset, 1));
    }
    for (std::size_t size = 0; size < actual.size();) {
      sender.flush();
      iovec piece{.iov_base = actual.data() + size, .iov_len = actual.size() - size};
      size += receiver.read({&piece, 1});
    }
    ASSERT_EQ(actual, expected) << "index=" << index;
  }
}

using ByteStreamTest = NetworkTest;

TEST_F(ByteStreamTest, EachEndUpdatesItsTlsKeyWithoutLosingBytes) {
  int update_count = 0;
  const TlsContext context = create_tls_context(credentials);
  SSL_CTX_set_msg_callback(context.get(), count_received_key_update);
  SSL_CTX_set_msg_callback_arg(context.get(), &update_count);
  std::array<int, 2> descriptors{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
  const FileDescriptor client_end(descriptors[0]), server_end(descriptors[1]);
  ByteStream client(client_end.get()), server(server_end.get());
  client.start_tls(context.get(), Role::kClient);
  server.start_tls(context.get(), Role::kServer);
  while (!server.advance_tls_handshake()) {
    server.flush();
    client.advance_tls_handshake();
    client.flush();
  }

  transfer_records(client, server, 2 * kTlsRecordsPerKey + 1);
  EXPECT_EQ(update_count, 2);
  transfer_records(server, client, kTlsRecordsPerKey + 1);
  EXPECT_EQ(update_count, 3);
}

}  // namespace
}  // namespace pipesort::net
