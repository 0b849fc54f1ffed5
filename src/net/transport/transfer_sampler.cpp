#include "net/transport/transfer_sampler.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <sys/socket.h>

#include <utility>

#include "net/transport/socket_options.h"

namespace pipesort::net {
namespace {

// The connection to a machine that no longer exists can stay open for minutes.
constexpr std::chrono::seconds kDeadConnectionTime{10};
// A receiver may delay its acknowledgement of this many segments for this long.
constexpr std::uint32_t kDelayedSegmentCount = 2;
constexpr std::uint32_t kAcknowledgementDelayMs = 50;
// Grants and requests are smaller. They wait for the round trip, however fast the link is, so a worker that only
// receives from many peers would seem to have a busy link that sends almost nothing.
constexpr std::size_t kMinTransferBytes = 4096;
// A connection that has waited this long for retransmissions does not use the link. A healthy worker whose last
// transfers are in backoff would otherwise seem to have a long queue and almost no rate.
constexpr std::chrono::seconds kMinBackoffTime{1};

}  // namespace

TransferSample TransferSampler::complete_sample(TransferSample sample, int descriptor, std::uint64_t byte_count,
                                                Clock::time_point now) {
  if (std::exchange(byte_count_, byte_count) != byte_count) {
    change_time_ = now;
    may_have_unacknowledged_bytes_ = true;
  }
  const bool is_dead = now - change_time_ > kDeadConnectionTime;
  if (is_dead) sample = {};
  if (!may_have_unacknowledged_bytes_) return sample;
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  may_have_unacknowledged_bytes_ = info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0;
  // The kernel resets this count when new data is acknowledged.
  if (info.tcpi_retransmits > 0) {
    stall_start_time_ = stall_start_time_.value_or(now);
  } else {
    sample.ended_stall = now - std::exchange(stall_start_time_, std::nullopt).value_or(now);
  }
  if (stall_start_time_ && now - *stall_start_time_ > kMinBackoffTime) return sample;
  const std::size_t pending_bytes = info.tcpi_unacked > 0 ? get_unacknowledged_bytes(descriptor) : 0;
  if (is_dead || pending_bytes < kMinTransferBytes) return sample;
  // No segment is in flight while the receiver's window is closed.
  sample.is_sending |= info.tcpi_unacked > kDelayedSegmentCount ||
                       (info.tcpi_unacked > 0 && (info.tcpi_notsent_bytes > 0 || info.tcpi_retrans > 0 ||
                                                  info.tcpi_last_data_sent > kAcknowledgementDelayMs));
  return sample;
}

}  // namespace pipesort::net
