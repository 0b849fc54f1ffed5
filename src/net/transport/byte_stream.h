#pragma once

#include <sys/uio.h>

#include <optional>
#include <string>
#include <vector>

#include "net/security/tls_handshake.h"

namespace pipesort::net {

struct TransferResult {
  std::size_t size = 0;
  // The socket has no more bytes, or no more room.
  bool is_blocked = false;
};

// Non-blocking I/O on a connected socket, in plain text or through TLS. It holds buffers only while bytes are in
// transit. All functions throw UnavailableError if the connection has ended or failed, and no read may follow that.
// Not thread-safe.
class ByteStream {
 public:
  // Does not own `descriptor`.
  explicit ByteStream(int descriptor) : descriptor_(descriptor) {}
  ByteStream(const ByteStream&) = delete;
  ByteStream& operator=(const ByteStream&) = delete;

  // All later bytes are encrypted. Call advance_tls_handshake() until it returns true.
  void start_tls(SSL_CTX* context, Role role, bool requires_client_certificate = true);
  bool advance_tls_handshake();
  bool is_encrypted() const { return tls_ != nullptr; }

  // Returns the number of bytes read. If it is less than requested, wait until the socket is readable.
  std::size_t read(std::span<iovec> pieces);

  // Returns the number of bytes accepted. If it is zero, or is_flushed() is false, wait until the socket is writable.
  // Requires a flushed stream.
  std::size_t write(std::span<iovec> pieces);

  // Accepts all of `bytes`, for the next flush().
  void queue(Bytes bytes);

  // Writes accepted bytes to the socket. Returns false if some remain; wait until the socket is writable.
  bool flush();
  bool is_flushed() const { return unsent_.empty(); }

 private:
  struct Tls {
    RecordEncryptor encryptor;
    RecordDecryptor decryptor;
    // Received bytes, which are in a buffer of the thread during a read, and in saved_input between reads.
    MutableBytes plain_text;
    MutableBytes records;
    std::vector<std::byte> saved_input;
  };

  std::size_t send_to_socket(std::span<iovec> pieces) const;
  // Sends `bytes`, and keeps what the socket does not take in unsent_.
  void send_or_keep(Bytes bytes);
  // These return nothing at the end of the stream.
  std::optional<std::size_t> receive_from_socket(std::span<iovec> pieces) const;
  std::optional<std::size_t> read_tls(std::span<iovec> pieces);
  std::optional<std::size_t> receive_records(std::size_t max_size);
  void save_input(Bytes plain_text, Bytes records);

  const int descriptor_;
  std::string unsent_;
  std::unique_ptr<TlsHandshake> handshake_;
  // Present after the handshake.
  std::unique_ptr<Tls> tls_;
};

}  // namespace pipesort::net
