#include "net/byte_stream.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "util/numeric.h"

namespace pipesort {
namespace {

// Plain text encrypted per system call. It stays below the size at which malloc() maps fresh pages.
constexpr std::size_t kMaxTlsWriteSize = 112 * kKiB;
constexpr std::size_t kTlsOverheadAllowance = 2 * kKiB;
// Consecutive pieces that fit this size together share one TLS record.
constexpr std::size_t kCoalescedSize = 1 * kKiB;

[[noreturn]] void throw_closed() { throw UnavailableError("connection closed by the peer"); }

// Returns a BIO type that appends to the std::string in its data pointer, so that many records leave in one system
// call. A memory BIO would keep its largest capacity for the life of the connection.
const BIO_METHOD* get_string_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* const method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "string");
    check_openssl(method != nullptr, "create a BIO method");
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      static_cast<std::string*>(BIO_get_data(bio))->append(data, size);
      return size;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return kMethod;
}

// Converts the result of a non-blocking socket call to a byte count.
std::size_t check_transfer(ssize_t result, const char* operation) {
  if (result >= 0) return result;
  if (errno == EAGAIN) return 0;
  throw UnavailableError("{}: {}", operation, describe_errno());
}

}  // namespace

void ByteStream::start_tls(SSL_CTX* context, Role role) {
  tls_.reset(SSL_new(context));
  check_openssl(tls_ && SSL_set_rfd(tls_.get(), descriptor_), "create a TLS connection");
  BIO* const output = BIO_new(get_string_bio_method());
  check_openssl(output != nullptr, "create a BIO");
  BIO_set_data(output, &unsent_);
  SSL_set0_wbio(tls_.get(), output);
  if (role == Role::kClient) {
    SSL_set_connect_state(tls_.get());
  } else {
    SSL_set_accept_state(tls_.get());
  }
}

bool ByteStream::advance_tls_handshake() {
  const int result = SSL_do_handshake(tls_.get());
  if (result != 1) check_tls_result(result);
  return result == 1;
}

std::size_t ByteStream::read(std::span<iovec> pieces) {
  if (tls_) return read_tls(pieces);
  msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  const ssize_t result = recvmsg(descriptor_, &message, MSG_DONTWAIT);
  if (result == 0) throw_closed();
  return check_transfer(result, "receive");
}

std::size_t ByteStream::write(std::span<iovec> pieces) { return tls_ ? write_tls(pieces) : send_to_socket(pieces); }

void ByteStream::queue(Bytes bytes) {
  if (!tls_) {
    unsent_.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  } else if (!bytes.empty() && SSL_write(tls_.get(), bytes.data(), static_cast<int>(bytes.size())) <= 0) {
    throw UnavailableError("TLS: {}", take_openssl_error());
  }
}

bool ByteStream::flush() {
  if (unsent_.empty()) return true;
  iovec piece{.iov_base = unsent_.data(), .iov_len = unsent_.size()};
  // The copy has no spare capacity.
  unsent_.substr(send_to_socket({&piece, 1})).swap(unsent_);
  return unsent_.empty();
}

std::size_t ByteStream::send_to_socket(std::span<iovec> pieces) const {
  const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  return check_transfer(sendmsg(descriptor_, &message, MSG_DONTWAIT | MSG_NOSIGNAL), "send");
}

std::size_t ByteStream::read_tls(std::span<iovec> pieces) {
  std::size_t total_size = 0;
  for (const iovec& piece : pieces) {
    for (std::size_t offset = 0; offset < piece.iov_len;) {
      std::size_t size = 0;
      if (SSL_read_ex(tls_.get(), static_cast<char*>(piece.iov_base) + offset, piece.iov_len - offset, &size) != 1) {
        // The end of the stream is reported by the next call, after the bytes before it have been handled.
        if (total_size == 0 || SSL_get_error(tls_.get(), 0) != SSL_ERROR_ZERO_RETURN) check_tls_result(0);
        return total_size;
      }
      offset += size;
      total_size += size;
    }
  }
  return total_size;
}

std::size_t ByteStream::write_tls(std::span<iovec> pieces) {
  std::size_t total_size = 0;
  for (const iovec& piece : pieces) total_size += piece.iov_len;
  total_size = std::min(total_size, kMaxTlsWriteSize);
  unsent_.reserve(total_size + kTlsOverheadAllowance);

  std::array<std::byte, kCoalescedSize> coalesced;
  std::size_t coalesced_size = 0;
  std::size_t remaining_size = total_size;
  for (const iovec& piece : pieces) {
    const Bytes bytes(static_cast<const std::byte*>(piece.iov_base), std::min(piece.iov_len, remaining_size));
    remaining_size -= bytes.size();
    if (coalesced_size + bytes.size() <= coalesced.size()) {
      std::memcpy(coalesced.data() + coalesced_size, bytes.data(), bytes.size());
      coalesced_size += bytes.size();
    } else {
      queue(Bytes(coalesced).first(std::exchange(coalesced_size, 0)));
      queue(bytes);
    }
  }
  queue(Bytes(coalesced).first(coalesced_size));
  return total_size;
}

void ByteStream::check_tls_result(int result) {
  const int error = SSL_get_error(tls_.get(), result);
  if (error == SSL_ERROR_WANT_READ) return;
  if (error == SSL_ERROR_ZERO_RETURN) throw_closed();
  const std::string reason = error == SSL_ERROR_SYSCALL ? describe_errno() : take_openssl_error();
  ERR_clear_error();
  throw UnavailableError("TLS: {}", reason);
}

}  // namespace pipesort
