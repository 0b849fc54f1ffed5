#include "net/transport/byte_stream.h"

#include <sys/socket.h>

#include "network_fixture.h"
#include "util/file_descriptor.h"

namespace pipesort::net {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// A ByteStream whose peer is OpenSSL with its own record layer. The parameter is the role of the stream.
class ByteStreamTest : public NetworkTest, public testing::WithParamInterface<Role> {
 protected:
  void SetUp() override {
    std::array<int, 2> descriptors{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    own_end = FileDescriptor(descriptors[0]);
    peer_end = FileDescriptor(descriptors[1]);
    SSL_set_msg_callback(peer.get(), count_received_key_update);
    SSL_set_msg_callback_arg(peer.get(), &key_update_count);
    SSL_set_bio(peer.get(), BIO_new_socket(peer_end.get(), BIO_NOCLOSE), BIO_new(BIO_s_mem()));
    (GetParam() == Role::kClient ? SSL_set_accept_state : SSL_set_connect_state)(peer.get());
    stream.emplace(own_end.get()).start_tls(context.get(), GetParam());
    for (bool is_stream_open = false; !is_stream_open || SSL_is_init_finished(peer.get()) == 0;) {
      is_stream_open = is_stream_open || stream->advance_tls_handshake();
      stream->flush();
      // These bytes arrive with the last handshake message of a client.
      if (SSL_is_init_finished(peer.get()) == 0 && SSL_do_handshake(peer.get()) == 1) write_to_peer("first");
      send_bytes(take_peer_records());
    }
    ASSERT_EQ(read_bytes(100), "first");
  }

  static void count_received_key_update(int is_sent, int /*version*/, int content_type, const void* message,
                                        std::size_t /*size*/, SSL* /*connection*/, void* count) {
    if (is_sent == 0 && content_type == SSL3_RT_HANDSHAKE &&
        *static_cast<const unsigned char*>(message) == SSL3_MT_KEY_UPDATE) {
      ++*static_cast<int*>(count);
    }
  }

  void write_to_peer(std::string_view text) {
    ASSERT_EQ(SSL_write(peer.get(), text.data(), static_cast<int>(text.size())), text.size());
  }

  std::string take_peer_records() {
    std::string records(BIO_ctrl_pending(SSL_get_wbio(peer.get())), 0);
    BIO_read(SSL_get_wbio(peer.get()), records.data(), static_cast<int>(records.size()));
    return records;
  }

  std::size_t send_bytes(std::string_view bytes) {
    return std::max<ssize_t>(0, write(peer_end.get(), bytes.data(), bytes.size()));
  }

  std::string read_from_peer() {
    std::string text;
    std::array<char, kMaxTlsContentSize> buffer{};
    for (std::size_t size = 0; SSL_read_ex(peer.get(), buffer.data(), buffer.size(), &size) == 1;) {
      text.append(buffer.data(), size);
    }
    EXPECT_EQ(SSL_get_error(peer.get(), 0), SSL_ERROR_WANT_READ) << take_openssl_error();
    return text;
  }

  // Small sizes are as likely as large ones.
  std::size_t choose_size(std::size_t max_size) { return std::min(max_size, 1 + random() % (1U << random() % 20)); }

  // Some of the pieces are empty.
  std::vector<iovec> split_into_pieces(std::span<char> bytes) {
    std::vector<iovec> pieces;
    while (!bytes.empty()) {
      pieces.push_back({.iov_base = bytes.data(), .iov_len = choose_size(bytes.size() + 1) - 1});
      bytes = bytes.subspan(pieces.back().iov_len);
    }
    return pieces;
  }

  std::string read_bytes(std::size_t max_size) {
    std::string text(max_size, 0);
    std::vector<iovec> pieces = split_into_pieces(text);
    text.resize(stream->read(pieces));
    return text;
  }

  std::mt19937 random{1};
  const std::string data = convert_to_string(create_random_buffer(8 * kMiB, /*seed=*/1));
  const TlsContext context = create_tls_context(credentials);
  const OpensslPointer<SSL, SSL_free> peer{SSL_new(context.get())};
  FileDescriptor own_end;
  FileDescriptor peer_end;
  std::optional<ByteStream> stream;
  int key_update_count = 0;
};

INSTANTIATE_TEST_SUITE_P(ClientAndServer, ByteStreamTest, testing::Values(Role::kClient, Role::kServer));

TEST_P(ByteStreamTest, OpensslReadsWritesOfAnyShape) {
  std::string text = data;
  std::string actual;
  for (std::size_t offset = 0; offset < text.size() || !stream->is_flushed(); actual += read_from_peer()) {
    std::vector<iovec> pieces = split_into_pieces(std::span(text).subspan(offset, choose_size(text.size() - offset)));
    if (stream->flush()) offset += stream->write(pieces);
  }
  EXPECT_TRUE(actual == data);
}

TEST_P(ByteStreamTest, ReadsRecordsAndKeyUpdatesOfOpensslInAnySegmentation) {
  for (std::string_view text = data; !text.empty();) {
    if (random() % 10 == 0) {
      ASSERT_EQ(SSL_key_update(peer.get(), SSL_KEY_UPDATE_NOT_REQUESTED), 1);
    }
    const std::size_t size = choose_size(text.size());
    write_to_peer(text.substr(0, size));
    text.remove_prefix(size);
  }
  const std::string records = take_peer_records();
  std::string actual;
  for (std::size_t offset = 0; actual.size() < data.size(); actual += read_bytes(choose_size(kMiB))) {
    offset += send_bytes(std::string_view(records).substr(offset, choose_size(kMiB)));
  }
  EXPECT_TRUE(actual == data);
}

TEST_P(ByteStreamTest, UpdatesItsKeyWithoutLosingBytes) {
  const std::string expected = data.substr(0, 2 * kTlsRecordsPerKey + 1);
  std::string actual;
  for (std::size_t offset = 0; offset < expected.size(); ++offset) {
    stream->queue(std::as_bytes(std::span(expected)).subspan(offset, 1));
    if (offset % kKiB != 0) continue;
    stream->flush();
    actual += read_from_peer();
  }
  EXPECT_TRUE(actual == expected);
  EXPECT_EQ(key_update_count, 2);
}

TEST_P(ByteStreamTest, RejectsARepeatedRecord) {
  write_to_peer("pay once");
  const std::string record = take_peer_records();
  send_bytes(record + record);
  EXPECT_EQ(read_bytes(8), "pay once");
  EXPECT_THAT([&] { read_bytes(8); }, ThrowsMessage<UnavailableError>(HasSubstr("does not match its tag")));
}

TEST_P(ByteStreamTest, ReportsAnAlert) {
  SSL_shutdown(peer.get());
  send_bytes(take_peer_records());
  EXPECT_THAT([&] { read_bytes(100); }, ThrowsMessage<UnavailableError>(HasSubstr("alert close notify")));
}

TEST_P(ByteStreamTest, RejectsOtherHandshakeMessages) {
  ASSERT_EQ(SSL_key_update(peer.get(), SSL_KEY_UPDATE_REQUESTED), 1);
  write_to_peer("text");
  send_bytes(take_peer_records());
  EXPECT_THAT([&] { read_bytes(100); }, ThrowsMessage<UnavailableError>(HasSubstr("content_type=22")));
}

TEST_P(ByteStreamTest, ReturnsTheCompleteRecordsBeforeTheEndOfTheStream) {
  write_to_peer("complete");
  write_to_peer("truncated");
  const std::string records = take_peer_records();
  send_bytes(std::string_view(records).substr(0, records.size() - 1));
  peer_end = {};
  EXPECT_EQ(read_bytes(100), "complete");
  EXPECT_THAT([&] { read_bytes(100); }, ThrowsMessage<UnavailableError>(HasSubstr("closed")));
}

TEST(RecordDecryptorTest, RejectsEveryChangedBit) {
  const TrafficSecret secret{.bytes = {1, 2, 3}};
  std::array<std::byte, 40> text{};
  const iovec piece{.iov_base = text.data(), .iov_len = text.size()};
  PieceCursor input({&piece, 1});
  // A changed length makes the record include the zeros after it.
  std::vector<std::byte> original(kMinTlsOutputSize);
  const std::size_t bit_count = 8 * RecordEncryptor(secret).encrypt(input, original).size();
  const auto decrypt = [&](std::vector<std::byte> bytes) {
    PieceCursor output({&piece, 1});
    RecordDecryptor(secret).decrypt(MutableBytes(bytes).first(RecordDecryptor::get_record_size(bytes)), output);
  };
  EXPECT_NO_THROW(decrypt(original));
  for (std::size_t index = 0; index < bit_count; ++index) {
    std::vector<std::byte> changed = original;
    changed[index / 8] ^= std::byte{1} << index % 8;
    EXPECT_THROW(decrypt(changed), UnavailableError) << index;
  }
}

}  // namespace
}  // namespace pipesort::net
