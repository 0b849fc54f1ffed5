#include "net/transport/socket_options.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <string_view>

#include "util/error.h"
#include "util/logging.h"
#include "util/numeric.h"

namespace pipesort::net {
namespace {

// Bounds the unsent bytes in the kernel, which cost memory and cannot be overtaken by an urgent frame.
constexpr int kMaxUnsentSize = 256 * kKiB;
// Frees idle connections to machines that no longer exist. Failure detection does not depend on it.
constexpr int kKeepaliveIdleSeconds = 600;
// These probes are there to provoke a reset. Unanswered ones end the connection only after minutes.
constexpr int kHalfOpenIdleSeconds = 5;
constexpr int kHalfOpenIntervalSeconds = 2;
constexpr int kHalfOpenProbeCount = 127;
// Ends a channel whose server's kernel acknowledges nothing, or keeps its receive window closed, for this long. A
// paused coordinator causes the latter once a worker has sent more than its socket buffer holds. The worker then
// registers again, as after any lost connection.
constexpr int kChannelAcknowledgementTimeoutMs = 5000;
// About that of the kernel's defaults.
constexpr int kDefaultAcknowledgementTimeoutMs = 900'000;
// TCP_RTO_MAX_MS, which older headers lack, and the lowest value that it accepts.
constexpr int kTcpRtoMaxMs = 44;
constexpr int kMaxRetransmissionTimeoutMs = 1000;
// A few retransmissions are usually the loss probes of an overloaded machine.
constexpr std::uint32_t kMinPacedRetransmissionCount = 8;
// Any finite limit turns pacing on. TCP then derives the rate from its window and round-trip time.
constexpr std::uint64_t kMaxPacedBytesPerSecond = 1'000'000'000'000;

void set_socket_option(int descriptor, int level, int name, int value) {
  if (setsockopt(descriptor, level, name, &value, sizeof(value)) != 0) {
    throw UnavailableError("setsockopt level={} name={} value={}: {}", level, name, value, describe_errno());
  }
}

tcp_info get_tcp_info(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

void set_socket_options(int descriptor, bool is_channel_client) {
  set_socket_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentSize);
  set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_socket_option(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  // Behind a full queue, a connection with a small window loses several retransmissions in a row. With this, the first
  // six do not double the wait for the next.
  set_socket_option(descriptor, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  // Kernels before 6.15 refuse this, and keep their exponential backoff.
  setsockopt(descriptor, IPPROTO_TCP, kTcpRtoMaxMs, &kMaxRetransmissionTimeoutMs, sizeof(int));
  // Without this, the kernel would give up after 15 of those short timeouts.
  set_socket_option(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT,
                    is_channel_client ? kChannelAcknowledgementTimeoutMs : kDefaultAcknowledgementTimeoutMs);
}

// The current segment size is at most half of the peer's window, which is still small.
PathProperties get_path_properties(int descriptor) {
  constexpr std::uint32_t kMinSegmentSize = 536;

  const tcp_info info = get_tcp_info(descriptor);
  return {.segment_size = std::max(kMinSegmentSize, std::min(info.tcpi_advmss, info.tcpi_pmtu)),
          .round_trip_time = std::chrono::microseconds(info.tcpi_rtt)};
}

std::size_t get_unacknowledged_bytes(int descriptor) {
  int byte_count = 0;
  ioctl(descriptor, SIOCOUTQ, &byte_count);
  return byte_count;
}

void detect_half_open_connection(int descriptor) {
  set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, kHalfOpenIdleSeconds);
  set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, kHalfOpenIntervalSeconds);
  set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPCNT, kHalfOpenProbeCount);
}

std::chrono::milliseconds get_unanswered_time(int descriptor) {
  const tcp_info info = get_tcp_info(descriptor);
  // The probes of a closed window can be two minutes apart, and the answer to the latest one may be on its way.
  if (info.tcpi_retransmits == 0 && info.tcpi_probes < 2) return {};
  return std::chrono::milliseconds(std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv));
}

int get_retransmission_count(int descriptor) { return get_tcp_info(descriptor).tcpi_retransmits; }

void reset_on_close(int descriptor) {
  const linger option{.l_onoff = 1, .l_linger = 0};
  if (setsockopt(descriptor, SOL_SOCKET, SO_LINGER, &option, sizeof option) != 0)
    throw UnavailableError("setsockopt SO_LINGER: {}", describe_errno());
}

void avoid_bbr(int descriptor) {
  // The kernel's names have at most 15 characters.
  std::array<char, 16> name{};
  socklen_t size = name.size();
  getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
  if (!std::string_view(name.data(), size).starts_with("bbr")) return;
  for (const std::string_view replacement : {"cubic", "reno"}) {
    if (setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, replacement.data(), replacement.size()) == 0) return;
  }
  static std::atomic_flag has_warned;
  if (has_warned.test_and_set()) return;
  spdlog::warn("bbr_not_replaced error={} advice={}", quote_log_value(describe_errno()),
               quote_log_value("add cubic to net.ipv4.tcp_allowed_congestion_control"));
}

bool try_start_pacing(int descriptor) {
  if (get_tcp_info(descriptor).tcpi_total_retrans < kMinPacedRetransmissionCount) return false;
  setsockopt(descriptor, SOL_SOCKET, SO_MAX_PACING_RATE, &kMaxPacedBytesPerSecond, sizeof(kMaxPacedBytesPerSecond));
  return true;
}

}  // namespace pipesort::net
