#pragma once

#include <sys/uio.h>

#include <optional>
#include <string>
#include <string_view>

#include "net/security/tls_context.h"
#include "util/buffer.h"

namespace pipesort::net {

// At most 4 GiB. RFC 8446 section 5.5 allows 2^24.5 full records under one AES-GCM key.
inline constexpr std::size_t kTlsRecordsPerKey = 1 << 18;

enum class Role : std::uint8_t { kClient, kServer };

struct TransferResult {
  std::size_t size = 0;
  // The socket has no more bytes, or no more room.
  bool is_blocked = false;
};

// Non-blocking I/O on a connected socket, in plain text or through TLS. It holds buffers only while bytes are in
// transit. All functions throw UnavailableError if the connection has ended or failed. Not thread-safe.
class ByteStream {
 public:
  // Does not own `descriptor`.
  explicit ByteStream(int descriptor) : descriptor_(descriptor) {}
  ByteStream(const ByteStream&) = delete;
  ByteStream& operator=(const ByteStream&) = delete;

  // All later bytes are encrypted. Call advance_tls_handshake() until it returns true.
  void start_tls(SSL_CTX* context, Role role);
  bool advance_tls_handshake();

  // Returns the number of bytes read. If it is less than requested, wait until the socket is readable.
  std::size_t read(std::span<iovec> pieces);

  // Returns the number of bytes accepted. If it is zero, wait until the socket is writable. Requires a flush() that
  // returned true.
  std::size_t write(std::span<iovec> pieces);

  // Accepts all of `bytes`, for the next flush().
  void queue(Bytes bytes);

  // Writes accepted bytes to the socket. Returns false if some remain; wait until the socket is writable.
  bool flush();
  bool is_flushed() const { return unsent_.empty(); }

 private:
  // Connects OpenSSL to unsent_ and unread_, so that one system call moves many records.
  static const BIO_METHOD* get_bio_method();

  std::size_t send_to_socket(std::span<iovec> pieces) const;
  std::size_t write_tls(std::span<iovec> pieces);
  // These return nothing, or false, at the end of the stream.
  std::optional<std::size_t> receive_from_socket(std::span<iovec> pieces) const;
  std::optional<std::size_t> read_tls(std::span<iovec> pieces);
  bool receive_records(std::size_t max_size);
  void save_unread_records();
  // Returns if the failed TLS call only needs more input.
  void check_tls_needs_input() const;

  const int descriptor_;
  std::string unsent_;
  // Encrypted bytes that OpenSSL has not read. They are in a buffer of the thread during a call, and in saved_records_
  // between calls.
  std::string_view unread_;
  std::string saved_records_;
  OpensslPointer<SSL, SSL_free> tls_;
  // Records sent under the current key.
  std::size_t key_record_count_ = 0;
};

}  // namespace pipesort::net
