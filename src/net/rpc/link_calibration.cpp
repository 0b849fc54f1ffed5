#include "net/rpc/link_calibration.h"

#include <algorithm>

#include "net/rpc/rpc_dispatcher.h"
#include "util/clock.h"
#include "util/concurrency/blocking_queue.h"
#include "util/concurrency/memory_arena.h"
#include "util/concurrency/thread_group.h"

namespace pipesort::net {
namespace {

constexpr std::size_t kLinkPayloadSize = 256 * kKiB;
// A call to each peer is a unit of error in a share of an uplink.
constexpr std::size_t kUplinkPayloadSize = 64 * kKiB;
constexpr std::size_t kWindowSize = 2 * kMiB;
constexpr std::size_t kMinCallsPerPeer = 2;
constexpr Seconds kCheckInterval{0.3};
constexpr std::size_t kCheckIntervalCount = 5;
// A check has this part of an interval's bytes in flight, which bounds its error. It allows round trips of 37 ms even
// if only one of two peers answers.
constexpr std::size_t kCheckWindowDivisor = 4;
constexpr std::size_t kMinCheckPayloadSize = 4 * kKiB;

// Keeps calls with filler bytes in flight to each address, until it is destroyed.
class FillerSender {
 public:
  FillerSender(Transport& transport, std::span<const std::string> addresses, std::size_t payload_size,
               std::size_t window_size = kWindowSize)
      : payload_(std::make_shared<const Buffer>(std::make_shared<MemoryArena>(payload_size)->allocate(payload_size))),
        client_(transport) {
    const std::size_t call_count = std::max(kMinCallsPerPeer, window_size / payload_size / addresses.size());
    for (const std::string& address : addresses) {
      for (std::size_t index = 0; index < call_count; ++index) start_call(address);
    }
  }

  // Continues until `duration` has passed or `max_bytes` are acknowledged, and returns their rate.
  double measure_rate(Seconds duration, const std::stop_token& stop, std::size_t max_bytes = SIZE_MAX) {
    const Stopwatch stopwatch;
    std::size_t byte_count = 0;
    do {
      const auto [address, error] = results_.pop(stop).value();
      if (error) std::rethrow_exception(error);
      byte_count += payload_->size();
      start_call(*address);
    } while (stopwatch.get_seconds() < duration.count() && byte_count < max_bytes);
    return static_cast<double>(byte_count) / stopwatch.get_seconds();
  }

 private:
  void start_call(const std::string& address) {
    client_.start_call({.address = address, .method_id = kDiscardMethodId, .payload = payload_},
                       [this, &address](std::exception_ptr error, RpcResponse /*response*/) {
                         results_.push({&address, std::move(error)});
                       });
  }

  const std::shared_ptr<const Buffer> payload_;
  BlockingQueue<std::pair<const std::string*, std::exception_ptr>> results_;
  RpcClient client_;
};

}  // namespace

double measure_link_rate(Transport& transport, const std::string& address, std::chrono::milliseconds duration,
                         const std::stop_token& stop, std::size_t max_bytes) {
  FillerSender sender(transport, {&address, 1}, kLinkPayloadSize);
  // The first part covers the handshake and TCP's slow start, and fills the queues on the path.
  sender.measure_rate(duration / 4, stop, max_bytes / 4);
  return sender.measure_rate(duration * 3 / 4, stop, max_bytes / 4 * 3);
}

double check_link_rate(Transport& transport, std::span<const std::string> addresses, double sufficient_rate,
                       const std::stop_token& stop) {
  const auto interval_bytes = static_cast<std::size_t>(sufficient_rate * kCheckInterval.count());
  const std::size_t window_size = interval_bytes / kCheckWindowDivisor;
  const std::size_t payload_size =
      std::clamp(window_size / kMinCallsPerPeer / addresses.size(), kMinCheckPayloadSize, kLinkPayloadSize);
  FillerSender sender(transport, addresses, payload_size, window_size);
  sender.measure_rate(Seconds::zero(), stop);
  double total_bytes = 0;
  double total_seconds = 0;
  for (std::size_t count = 0; count < kCheckIntervalCount; ++count) {
    const Stopwatch stopwatch;
    const std::uint64_t first_byte_count = transport.get_link_usage().bytes_sent;
    sender.measure_rate(kCheckInterval, stop, interval_bytes);
    const auto bytes = static_cast<double>(transport.get_link_usage().bytes_sent - first_byte_count);
    const double seconds = stopwatch.get_seconds();
    if (bytes >= sufficient_rate * seconds) return std::max(sufficient_rate, bytes / seconds);
    total_bytes += bytes;
    total_seconds += seconds;
  }
  return total_bytes / total_seconds;
}

double measure_uplink_share(Transport& transport, std::span<const std::string> addresses,
                            std::chrono::milliseconds duration, const std::stop_token& stop) {
  if (addresses.empty()) return 0;
  FillerSender sender(transport, addresses, kUplinkPayloadSize);
  // On a slow uplink no call may end within `duration`, so this counts the bytes that the transport sends meanwhile.
  ThreadGroup threads(stop);
  threads.spawn("filler",
                [&](const std::stop_token& thread_stop) { sender.measure_rate(Seconds::max(), thread_stop); });
  const auto send_for = [&](Seconds time) {
    if (sleep_unless_stopped(time, threads.get_stop_token())) return transport.get_link_usage().bytes_sent;
    threads.join();
    throw CancelledError("the measurement of the uplink was cancelled");
  };
  const std::uint64_t first_byte_count = send_for(duration / 3);
  const Stopwatch stopwatch;
  const std::uint64_t byte_count = send_for(duration / 2) - first_byte_count;
  const double rate = static_cast<double>(byte_count) / stopwatch.get_seconds();
  send_for(duration / 6);
  return rate;
}

}  // namespace pipesort::net
