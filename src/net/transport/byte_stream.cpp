#include "net/transport/byte_stream.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

#include "util/numeric.h"

namespace pipesort::net {
namespace {

// Plain text encrypted per system call, and the most that a connection holds while its socket is full.
constexpr std::size_t kMaxTlsWriteSize = 112 * kKiB;
constexpr std::size_t kTlsOverheadAllowance = 2 * kKiB;
constexpr std::size_t kTlsRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
// Consecutive pieces up to this size share a record. Copying them costs less than a record for each.
constexpr std::size_t kMaxCoalescedPieceSize = kTlsRecordSize / 2;
// Encrypted bytes per system call: at least a frame header and one whole record, and no more than stays in the cache.
constexpr std::size_t kMinTlsReadSize = kTlsRecordSize + kKiB;
constexpr std::size_t kMaxTlsReadSize = 144 * kKiB;

[[noreturn]] void throw_closed() { throw UnavailableError("connection closed by the peer"); }

[[noreturn]] void throw_tls_error() { throw UnavailableError("TLS: {}", take_openssl_error()); }

// Converts the result of a non-blocking socket call to a byte count.
std::size_t check_transfer(ssize_t result, const char* operation) {
  if (result >= 0) return result;
  if (errno == EAGAIN) return 0;
  throw UnavailableError("{}: {}", operation, describe_errno());
}

// Freeing this buffer after each write would make malloc() return its pages to the kernel.
std::string& get_spare_write_buffer() {
  thread_local std::string buffer;
  return buffer;
}

std::size_t get_total_size(std::span<const iovec> pieces) {
  std::size_t total_size = 0;
  for (const iovec& piece : pieces) total_size += piece.iov_len;
  return total_size;
}

}  // namespace

// A memory BIO would keep its largest capacity for the life of the connection, and OpenSSL's own read-ahead moves all
// buffered bytes once per record.
const BIO_METHOD* ByteStream::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* const method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "byte stream");
    check_openssl(method != nullptr, "create a BIO method");
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      static_cast<ByteStream*>(BIO_get_data(bio))->unsent_.append(data, size);
      return size;
    });
    BIO_meth_set_read(method, [](BIO* bio, char* data, int max_size) {
      std::string_view& unread = static_cast<ByteStream*>(BIO_get_data(bio))->unread_;
      BIO_clear_retry_flags(bio);
      if (unread.empty()) BIO_set_retry_read(bio);
      const std::size_t size = unread.copy(data, max_size);
      unread.remove_prefix(size);
      return size == 0 ? -1 : static_cast<int>(size);
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return kMethod;
}

void ByteStream::start_tls(SSL_CTX* context, Role role) {
  tls_.reset(SSL_new(context));
  BIO* const bio = tls_ ? BIO_new(get_bio_method()) : nullptr;
  check_openssl(bio != nullptr, "create a TLS connection");
  BIO_set_data(bio, this);
  SSL_set_bio(tls_.get(), bio, bio);
  if (role == Role::kClient) {
    SSL_set_connect_state(tls_.get());
  } else {
    SSL_set_accept_state(tls_.get());
  }
}

bool ByteStream::advance_tls_handshake() {
  while (SSL_do_handshake(tls_.get()) != 1) {
    check_tls_needs_input();
    if (!receive_records(kMinTlsReadSize)) throw_closed();
    if (unread_.empty()) return false;
  }
  save_unread_records();
  return true;
}

std::size_t ByteStream::read(std::span<iovec> pieces) {
  const std::optional<std::size_t> size = tls_ ? read_tls(pieces) : receive_from_socket(pieces);
  if (!size) throw_closed();
  return *size;
}

std::size_t ByteStream::write(std::span<iovec> pieces) { return tls_ ? write_tls(pieces) : send_to_socket(pieces); }

void ByteStream::queue(Bytes bytes) {
  if (bytes.empty()) return;
  if (!tls_) {
    unsent_.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    return;
  }
  if (key_record_count_ >= kTlsRecordsPerKey) {
    key_record_count_ = 0;
    // The peer counts its own records, so it is not asked to update its key.
    if (SSL_key_update(tls_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) throw_tls_error();
  }
  key_record_count_ += divide_rounding_up(bytes.size(), kTlsRecordSize);
  if (SSL_write(tls_.get(), bytes.data(), static_cast<int>(bytes.size())) <= 0) throw_tls_error();
}

bool ByteStream::flush() {
  if (unsent_.empty()) return true;
  iovec piece{.iov_base = unsent_.data(), .iov_len = unsent_.size()};
  // The copy has no spare capacity.
  std::string buffer = unsent_.substr(send_to_socket({&piece, 1}));
  buffer.swap(unsent_);
  if (buffer.capacity() > get_spare_write_buffer().capacity()) buffer.swap(get_spare_write_buffer());
  return unsent_.empty();
}

std::size_t ByteStream::send_to_socket(std::span<iovec> pieces) const {
  const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  return check_transfer(sendmsg(descriptor_, &message, MSG_DONTWAIT | MSG_NOSIGNAL), "send");
}

std::optional<std::size_t> ByteStream::receive_from_socket(std::span<iovec> pieces) const {
  msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  const ssize_t result = recvmsg(descriptor_, &message, MSG_DONTWAIT);
  if (result == 0) return std::nullopt;
  return check_transfer(result, "receive");
}

bool ByteStream::receive_records(std::size_t max_size) {
  thread_local std::vector<char> records(kMaxTlsReadSize);
  iovec piece{.iov_base = records.data(), .iov_len = max_size};
  const std::optional<std::size_t> size = receive_from_socket({&piece, 1});
  unread_ = {records.data(), size.value_or(0)};
  std::string().swap(saved_records_);
  return size.has_value();
}

void ByteStream::save_unread_records() {
  if (!unread_.empty() && !saved_records_.empty()) return;
  std::string(unread_).swap(saved_records_);
  unread_ = saved_records_;
}

std::optional<std::size_t> ByteStream::read_tls(std::span<iovec> pieces) {
  const std::size_t requested_size = get_total_size(pieces);
  std::size_t total_size = 0;
  bool is_socket_drained = false;
  for (const iovec& piece : pieces) {
    for (std::size_t offset = 0; offset < piece.iov_len;) {
      std::size_t size = 0;
      if (SSL_read_ex(tls_.get(), static_cast<char*>(piece.iov_base) + offset, piece.iov_len - offset, &size) == 1) {
        offset += size;
        total_size += size;
        continue;
      }
      check_tls_needs_input();
      if (is_socket_drained) return total_size;
      const std::size_t max_size =
          std::clamp(requested_size - total_size + kTlsOverheadAllowance, kMinTlsReadSize, kMaxTlsReadSize);
      // The end of the stream is reported by the next call, after the bytes before it have been handled.
      if (!receive_records(max_size)) return total_size != 0 ? std::optional(total_size) : std::nullopt;
      is_socket_drained = unread_.size() < max_size;
    }
  }
  save_unread_records();
  return total_size;
}

std::size_t ByteStream::write_tls(std::span<iovec> pieces) {
  const std::size_t total_size = std::min(get_total_size(pieces), kMaxTlsWriteSize);
  unsent_.swap(get_spare_write_buffer());
  unsent_.clear();
  unsent_.reserve(total_size + kTlsOverheadAllowance);

  std::array<std::byte, kTlsRecordSize> coalesced;
  std::size_t coalesced_size = 0;
  std::size_t remaining_size = total_size;
  for (const iovec& piece : pieces) {
    const Bytes bytes(static_cast<const std::byte*>(piece.iov_base), std::min(piece.iov_len, remaining_size));
    remaining_size -= bytes.size();
    const bool is_large = bytes.size() > kMaxCoalescedPieceSize;
    if (is_large || coalesced_size + bytes.size() > coalesced.size()) {
      queue(Bytes(coalesced).first(std::exchange(coalesced_size, 0)));
    }
    if (is_large) {
      queue(bytes);
    } else {
      std::memcpy(coalesced.data() + coalesced_size, bytes.data(), bytes.size());
      coalesced_size += bytes.size();
    }
  }
  queue(Bytes(coalesced).first(coalesced_size));
  return total_size;
}

void ByteStream::check_tls_needs_input() const {
  const int error = SSL_get_error(tls_.get(), -1);
  if (error == SSL_ERROR_ZERO_RETURN) throw_closed();
  if (error != SSL_ERROR_WANT_READ) throw_tls_error();
}

}  // namespace pipesort::net
