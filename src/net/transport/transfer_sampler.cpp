#include "net/transport/transfer_sampler.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <utility>

namespace pipesort::net {
namespace {

// The connection to a machine that no longer exists can stay open for minutes.
constexpr std::chrono::seconds kDeadConnectionTime{10};
// A receiver may delay its acknowledgement of this many segments for this long.
constexpr std::uint32_t kDelayedSegmentCount = 2;
constexpr std::uint32_t kAcknowledgementDelayMs = 50;

}  // namespace

TransferSample TransferSampler::complete_sample(TransferSample sample, int descriptor, std::uint64_t byte_count,
                                                Clock::time_point now) {
  if (std::exchange(byte_count_, byte_count) != byte_count) {
    change_time_ = now;
    may_have_unacknowledged_bytes_ = true;
  }
  if (now - change_time_ > kDeadConnectionTime) return {};
  if (sample.is_sending || !may_have_unacknowledged_bytes_) return sample;
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  may_have_unacknowledged_bytes_ = info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0;
  // No segment is in flight while the receiver's window is closed.
  sample.is_sending = info.tcpi_unacked > kDelayedSegmentCount ||
                      (info.tcpi_unacked > 0 && (info.tcpi_notsent_bytes > 0 || info.tcpi_retrans > 0 ||
                                                 info.tcpi_last_data_sent > kAcknowledgementDelayMs));
  return sample;
}

}  // namespace pipesort::net
