#pragma once

#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <mutex>
#include <thread>

#include "net/transport/address.h"
#include "util/error.h"
#include "util/file_descriptor.h"

namespace pipesort::net {

// Forwards one loopback connection at a time to `target_port`, and injects faults. Thread-safe.
class TcpProxy {
 public:
  explicit TcpProxy(std::uint16_t target_port) : target_port_(target_port) {
    sockaddr_in address = make_loopback_address(0);
    socklen_t size = sizeof(address);
    auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
    if (bind(listener_.get(), generic_address, size) != 0 || listen(listener_.get(), 16) != 0 ||
        getsockname(listener_.get(), generic_address, &size) != 0) {
      throw IoError("proxy cannot listen: {}", describe_errno());
    }
    port_ = ntohs(address.sin_port);
    thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) forward_connection(stop);
    });
  }

  std::string get_address() const { return format_address({.host = "127.0.0.1", .port = port_}); }

  // Returns the bytes forwarded so far, in both directions.
  std::string get_traffic() const {
    const std::lock_guard lock(mutex_);
    return traffic_;
  }

  // Forwards nothing while set.
  std::atomic<bool> is_paused = false;
  // Closes the current connection. It is cleared when that is done.
  std::atomic<bool> should_disconnect = false;
  // Inverts the byte at this offset of get_traffic().
  std::atomic<std::size_t> corrupt_offset = SIZE_MAX;
  // Closes the connection instead of forwarding the byte at this offset of get_traffic(), once.
  std::atomic<std::size_t> disconnect_offset = SIZE_MAX;
  std::atomic<int> connection_count = 0;

 private:
  static constexpr int kPollMilliseconds = 2;

  static sockaddr_in make_loopback_address(std::uint16_t port) {
    return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  }

  void forward_connection(const std::stop_token& stop) {
    pollfd listener{.fd = listener_.get(), .events = POLLIN};
    if (poll(&listener, 1, kPollMilliseconds) <= 0) return;
    const FileDescriptor client(accept(listener_.get(), nullptr, nullptr));
    const FileDescriptor server(socket(AF_INET, SOCK_STREAM, 0));
    const sockaddr_in address = make_loopback_address(target_port_);
    if (connect(server.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) return;
    ++connection_count;
    while (!stop.stop_requested() && !should_disconnect.exchange(false)) {
      std::array<pollfd, 2> ends = {{{.fd = client.get(), .events = POLLIN}, {.fd = server.get(), .events = POLLIN}}};
      poll(ends.data(), is_paused ? 0 : ends.size(), kPollMilliseconds);
      if (is_paused) continue;
      if (ends[0].revents != 0 && !forward_bytes(client.get(), server.get())) return;
      if (ends[1].revents != 0 && !forward_bytes(server.get(), client.get())) return;
    }
  }

  bool forward_bytes(int source, int destination) {
    std::array<char, 4096> bytes{};
    const ssize_t size = recv(source, bytes.data(), bytes.size(), 0);
    if (size <= 0) return false;
    {
      const std::lock_guard lock(mutex_);
      const std::size_t end_offset = traffic_.size() + size;
      if (disconnect_offset < end_offset) {
        disconnect_offset = SIZE_MAX;
        return false;
      }
      if (corrupt_offset >= traffic_.size() && corrupt_offset < end_offset)
        bytes[corrupt_offset - traffic_.size()] ^= -1;
      traffic_.append(bytes.data(), size);
    }
    return send(destination, bytes.data(), size, MSG_NOSIGNAL) == size;
  }

  const std::uint16_t target_port_;
  const FileDescriptor listener_{socket(AF_INET, SOCK_STREAM, 0)};
  std::uint16_t port_ = 0;
  mutable std::mutex mutex_;
  std::string traffic_;
  std::jthread thread_;
};

}  // namespace pipesort::net
