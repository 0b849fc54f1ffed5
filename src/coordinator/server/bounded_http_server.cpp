#include "coordinator/server/bounded_http_server.h"

#include <netinet/tcp.h>
#include <poll.h>

#include <array>
#include <cstdlib>
#include <optional>
#include <span>

#include "coordinator/server/connection_threads.h"
#include "net/security/tls_context.h"
#include "util/clock.h"
#include "util/error.h"
#include "util/file_descriptor.h"
#include "util/logging.h"

namespace pipesort::coordinator {
namespace {

// cpp-httplib closes the listening socket after any error of accept() but EMFILE. A leader without its API would keep
// its lease. The process has no state outside the catalog, so it ends as in a crash.
[[noreturn]] void exit_after_failed_accept() {
  spdlog::error("api_accept_failed error={}", quote_log_value(std::generic_category().message(errno)));
  std::_Exit(EXIT_FAILURE);
}

// Unlike getpeername(), SO_PEERNAME works after a reset, which can follow a request that is still applied. It needs the
// exact size of an address.
std::string get_peer_host(int descriptor) {
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  std::array<char, NI_MAXHOST> host{};
  if (::getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size) == 0 &&
      ::getsockopt(descriptor, SOL_SOCKET, SO_PEERNAME, &address, &size) == 0) {
    ::getnameinfo(reinterpret_cast<sockaddr*>(&address), size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  }
  return host.data();
}

std::uint32_t get_milliseconds_since_last_data(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_last_data_recv;
}

// A blocking connection, whose send and receive timeouts cpp-httplib has set on the socket.
class ConnectionStream final : public httplib::Stream {
 public:
  // `tls_context` may be null. The handshake is part of the first read.
  ConnectionStream(int descriptor, SSL_CTX* tls_context)
      : descriptor_(descriptor), bio_(BIO_new_socket(descriptor, BIO_NOCLOSE), BIO_free_all) {
    if (tls_context == nullptr) return;
    BIO* const tls_bio = BIO_new_ssl(tls_context, /*client=*/0);
    if (tls_bio == nullptr || !bio_) throw std::bad_alloc();
    bio_.reset(BIO_push(tls_bio, bio_.release()));
  }

  // Returns false if no byte of another request arrives within `idle_timeout`.
  bool begin_head(std::chrono::milliseconds idle_timeout, Clock::duration head_timeout) {
    pollfd request{.fd = descriptor_.get(), .events = POLLIN, .revents = 0};
    if (!is_readable() && ::poll(&request, 1, static_cast<int>(idle_timeout.count())) <= 0) return false;
    head_limit_ = {kMaxHttpHeadSize, Clock::now() + head_timeout};
    return true;
  }
  void end_head() { head_limit_.reset(); }
  bool is_in_head() const { return head_limit_.has_value(); }

  ssize_t read(char* data, std::size_t size) override {
    if (head_limit_ && head_limit_->remaining_bytes < size) return -1;
    if (line_size_ > kMaxHttpHeadSize) return -1;
    if (unread_.empty()) {
      if (head_limit_ && Clock::now() > head_limit_->deadline) return -1;
      const int received_size = BIO_read(bio_.get(), buffer_.data(), static_cast<int>(buffer_.size()));
      if (received_size <= 0) return received_size;
      unread_ = std::span(buffer_).first(received_size);
    }
    line_size_ = size == 1 && unread_.front() != '\n' ? line_size_ + 1 : 0;
    size = std::min(size, unread_.size());
    std::copy_n(unread_.begin(), size, data);
    unread_ = unread_.subspan(size);
    if (head_limit_) {
      head_limit_->remaining_bytes -= size;
      rename_range_header({data, size});
    }
    return static_cast<ssize_t>(size);
  }

  ssize_t write(const char* data, std::size_t size) override {
    // cpp-httplib does not repeat a short write of the status line and the headers.
    for (std::size_t offset = 0, written_size = 0; offset < size; offset += written_size) {
      if (BIO_write_ex(bio_.get(), data + offset, size - offset, &written_size) != 1) return -1;
    }
    return static_cast<ssize_t>(size);
  }

  bool is_readable() const override { return !unread_.empty() || BIO_pending(bio_.get()) > 0; }
  bool is_writable() const override { return true; }
  socket_t socket() const override { return descriptor_.get(); }
  void get_remote_ip_and_port(std::string& ip, int& /*port*/) const override { ip = peer_host_; }
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}

 private:
  struct HeadLimit {
    std::size_t remaining_bytes = 0;
    Clock::time_point deadline;
  };

  // cpp-httplib parses a Range header before any handler runs, with a std::regex that recurses for each character.
  // Overlapping ranges would also multiply the size of a response.
  void rename_range_header(std::span<char> head_bytes) {
    constexpr std::string_view kName = "range";
    for (char& character : head_bytes) {
      if (character == '\n') {
        line_prefix_.clear();
      } else if (line_prefix_.size() < kName.size()) {
        line_prefix_ += static_cast<char>(std::tolower(static_cast<unsigned char>(character)));
        if (line_prefix_ == kName) character = '_';
      }
    }
  }

  const FileDescriptor descriptor_;
  const std::string peer_host_ = get_peer_host(descriptor_.get());
  std::unique_ptr<BIO, decltype(&BIO_free_all)> bio_;
  std::array<char, 4 * kKiB> buffer_{};
  std::span<const char> unread_;
  std::optional<HeadLimit> head_limit_;
  // cpp-httplib reads the lines of a chunked body one byte at a time, into a buffer without a limit.
  std::size_t line_size_ = 0;
  // Of the head's current line, in lower case.
  std::string line_prefix_;
};

}  // namespace

BoundedHttpServer::BoundedHttpServer(const net::Credentials& credentials, bool uses_tls,
                                     std::size_t max_connection_count,
                                     std::function<bool(const httplib::Request&)> is_authenticated)
    : is_authenticated_(std::move(is_authenticated)) {
  new_task_queue = [this, max_connection_count] {
    return new ConnectionThreads(
        max_connection_count, [this] { anonymous_connections_.shut_down_overdue_sockets(); },
        [this] {
          if (svr_sock_ != INVALID_SOCKET) exit_after_failed_accept();
        });
  };
  if (!uses_tls) return;
  tls_context_.reset(SSL_CTX_new(TLS_server_method()));
  SSL_CTX* const context = tls_context_.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_use_certificate_chain_file(context, credentials.certificate_path.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context, credentials.key_path.c_str(), SSL_FILETYPE_PEM) != 1) {
    throw InvalidInputError("cannot load certificate={} with key={}", credentials.certificate_path.string(),
                            credentials.key_path.string());
  }
  net::add_next_certificate(context, credentials);
}

bool BoundedHttpServer::process_and_close_socket(socket_t descriptor) {
  // OpenSSL interprets a result together with the thread's error queue, which an earlier connection may have filled.
  ERR_clear_error();
  ConnectionStream stream(descriptor, tls_context_.get());
  anonymous_connections_.add_socket(descriptor);
  const auto remove_socket = [descriptor](AnonymousConnections* connections) {
    connections->remove_socket(descriptor);
  };
  std::unique_ptr<AnonymousConnections, decltype(remove_socket)> anonymous_entry(&anonymous_connections_,
                                                                                 remove_socket);
  const auto end_head = [&](httplib::Request& request) {
    stream.end_head();
    if (anonymous_entry && is_authenticated_(request)) anonymous_entry.reset();
    request.headers.erase(kAgeHeader);
    request.set_header(kAgeHeader, std::to_string(get_milliseconds_since_last_data(stream.socket())));
  };
  bool is_closed = false;
  for (std::size_t remaining_count = keep_alive_max_count_; remaining_count > 0 && !is_closed; --remaining_count) {
    if (svr_sock_ == INVALID_SOCKET ||
        !stream.begin_head(std::chrono::seconds(keep_alive_timeout_sec_), std::chrono::seconds(read_timeout_sec_))) {
      break;
    }
    const bool is_last_request = remaining_count == 1;
    if (!process_request(stream, is_last_request, is_closed, end_head) || stream.is_in_head()) return false;
  }
  return true;
}

}  // namespace pipesort::coordinator
