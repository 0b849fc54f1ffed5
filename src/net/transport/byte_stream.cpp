#include "net/transport/byte_stream.h"

#include <sys/socket.h>

#include <algorithm>
#include <cstring>

namespace pipesort::net {
namespace {

// Encrypted bytes per system call, and the most that a connection holds while its socket is full. It fits a frame with
// 256 KiB of payload, and stays in the L2 cache.
constexpr std::size_t kTlsBufferSize = 288 * kKiB;
// Read beyond the requested bytes, for the overhead of their records and for the next frames' headers.
constexpr std::size_t kTlsReadAheadSize = 1 * kKiB;
constexpr std::size_t kHandshakeReadSize = 4 * kKiB;

[[noreturn]] void throw_closed() { throw UnavailableError("connection closed by the peer"); }

// Converts the result of a non-blocking socket call to a byte count.
std::size_t check_transfer(ssize_t result, const char* operation) {
  if (result >= 0) return result;
  if (errno == EAGAIN) return 0;
  throw UnavailableError("{}: {}", operation, describe_errno());
}

// Its contents do not outlast a call of ByteStream.
MutableBytes get_thread_buffer() {
  thread_local std::vector<std::byte> buffer(kTlsBufferSize);
  return buffer;
}

iovec make_piece(Bytes bytes) { return {.iov_base = const_cast<std::byte*>(bytes.data()), .iov_len = bytes.size()}; }

std::string_view get_text(Bytes bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

}  // namespace

void ByteStream::start_tls(SSL_CTX* context, Role role, bool requires_client_certificate) {
  handshake_ = std::make_unique<TlsHandshake>(context, role, requires_client_certificate);
}

bool ByteStream::advance_tls_handshake() {
  for (Bytes input; !handshake_->advance(input, unsent_);) {
    iovec piece = make_piece(get_thread_buffer().first(kHandshakeReadSize));
    input = get_thread_buffer().first(read({&piece, 1}));
    if (input.empty()) return false;
  }
  tls_ = std::make_unique<Tls>(
      Tls{RecordEncryptor(handshake_->get_own_secret()), RecordDecryptor(handshake_->get_peer_secret())});
  save_input({}, handshake_->get_unread_input());
  handshake_.reset();
  return true;
}

std::size_t ByteStream::read(std::span<iovec> pieces) {
  const std::optional<std::size_t> size = tls_ ? read_tls(pieces) : receive_from_socket(pieces);
  if (!size) throw_closed();
  return *size;
}

std::size_t ByteStream::write(std::span<iovec> pieces) {
  if (!tls_) return send_to_socket(pieces);
  PieceCursor input(pieces);
  const std::size_t size = input.get_remaining_size();
  send_or_keep(tls_->encryptor.encrypt(input, get_thread_buffer()));
  return size - input.get_remaining_size();
}

void ByteStream::queue(Bytes bytes) {
  if (!tls_) {
    unsent_ += get_text(bytes);
    return;
  }
  const iovec piece = make_piece(bytes);
  for (PieceCursor input({&piece, 1}); input.get_remaining_size() > 0;) {
    unsent_ += get_text(tls_->encryptor.encrypt(input, get_thread_buffer()));
  }
}

bool ByteStream::flush() {
  if (!unsent_.empty()) send_or_keep(std::as_bytes(std::span(unsent_)));
  return unsent_.empty();
}

std::size_t ByteStream::send_to_socket(std::span<iovec> pieces) const {
  const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  return check_transfer(sendmsg(descriptor_, &message, MSG_DONTWAIT | MSG_NOSIGNAL), "send");
}

void ByteStream::send_or_keep(Bytes bytes) {
  iovec piece = make_piece(bytes);
  // The copy has no spare capacity.
  std::string(get_text(bytes.subspan(send_to_socket({&piece, 1})))).swap(unsent_);
}

std::optional<std::size_t> ByteStream::receive_from_socket(std::span<iovec> pieces) const {
  msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  const ssize_t result = recvmsg(descriptor_, &message, MSG_DONTWAIT);
  if (result == 0) return std::nullopt;
  return check_transfer(result, "receive");
}

std::optional<std::size_t> ByteStream::read_tls(std::span<iovec> pieces) {
  Tls& tls = *tls_;
  PieceCursor output(pieces);
  const std::size_t requested_size = output.get_remaining_size();
  for (bool is_socket_drained = false; output.get_remaining_size() > 0;) {
    if (!tls.plain_text.empty()) {
      const MutableBytes destination = output.take_bytes(tls.plain_text.size());
      std::memcpy(destination.data(), tls.plain_text.data(), destination.size());
      tls.plain_text = tls.plain_text.subspan(destination.size());
    } else if (const std::size_t size = RecordDecryptor::get_record_size(tls.records); size <= tls.records.size()) {
      tls.plain_text = tls.decryptor.decrypt(tls.records.first(size), output);
      tls.records = tls.records.subspan(size);
    } else if (is_socket_drained) {
      break;
    } else {
      const std::size_t max_size =
          std::min(std::max(size, output.get_remaining_size()) + kTlsReadAheadSize, kTlsBufferSize);
      // The end of the stream is reported by the next call, after the bytes before it have been handled.
      if (!receive_records(max_size) && output.get_remaining_size() == requested_size) return std::nullopt;
      is_socket_drained = tls.records.size() < max_size;
    }
  }
  save_input(tls.plain_text, tls.records);
  return requested_size - output.get_remaining_size();
}

// Moves the incomplete record to the start of the thread's buffer, and fills that up to `max_size`.
std::optional<std::size_t> ByteStream::receive_records(std::size_t max_size) {
  MutableBytes& records = tls_->records;
  const MutableBytes buffer = get_thread_buffer().first(max_size);
  if (!records.empty()) std::memmove(buffer.data(), records.data(), records.size());
  iovec piece = make_piece(buffer.subspan(records.size()));
  const std::optional<std::size_t> size = receive_from_socket({&piece, 1});
  records = buffer.first(records.size() + size.value_or(0));
  return size;
}

void ByteStream::save_input(Bytes plain_text, Bytes records) {
  std::vector<std::byte> input;
  input.reserve(plain_text.size() + records.size());
  for (const Bytes part : {plain_text, records}) input.insert(input.end(), part.begin(), part.end());
  tls_->saved_input = std::move(input);
  tls_->plain_text = MutableBytes(tls_->saved_input).first(plain_text.size());
  tls_->records = MutableBytes(tls_->saved_input).last(records.size());
}

}  // namespace pipesort::net
