#include "net/transport/link_monitor.h"

#include "net/transport/transport_core.h"
#include "util/numeric.h"
#include "util/overload.h"

namespace pipesort::net {
namespace {

constexpr std::chrono::milliseconds kSampleInterval{100};
// A thousand idle workers may share one machine.
constexpr std::chrono::milliseconds kIdleSampleInterval{500};
constexpr std::uint64_t kMaxIdleSampleBytes = 16 * kKiB;
// Timeouts last at least this many times as long as the longest recent stall that ended. One to a dead peer never ends.
constexpr double kStallsPerTimeout = 10;

void add_sample(pb::PartLoad& load, std::uint64_t total_bytes, int transfer_count, double seconds) {
  load.set_bytes(total_bytes);
  load.set_busy_seconds(load.busy_seconds() + (transfer_count > 0 ? seconds : 0));
  load.set_queue_seconds(load.queue_seconds() + transfer_count * seconds);
}

}  // namespace

LinkMonitor::LinkMonitor(Transport& transport) : transport_(transport) {
  EventLoop& loop = transport.get_core().loop;
  loop.run_and_wait([&] {
    timer_.emplace(loop);
    take_sample();
  });
}

LinkMonitor::~LinkMonitor() {
  transport_.get_core().loop.run_and_wait([this] { timer_.reset(); });
}

void LinkMonitor::fill_load(pb::NodeLoad& load) const {
  const MutexLock lock(mutex_);
  load.MergeFrom(load_);
}

void LinkMonitor::take_sample() {
  const Clock::time_point now = Clock::now();
  int send_count = 0;
  int receive_count = 0;
  Seconds max_stall{0};
  for (const std::shared_ptr<Connection>& connection : transport_.get_core().context.connections) {
    const TransferSample sample = connection->sample_transfers(now);
    send_count += sample.is_sending ? 1 : 0;
    receive_count += sample.is_receiving ? 1 : 0;
    max_stall = std::max(max_stall, sample.ended_stall);
  }
  transport_.get_delay_monitor().record_local_delay(max_stall * kStallsPerTimeout / kDelaysPerTimeout);
  const LinkUsage usage = transport_.get_link_usage();
  const std::uint64_t previous_count = std::exchange(byte_count_, usage.bytes_sent + usage.bytes_received);
  const bool is_idle = send_count + receive_count == 0 && byte_count_ - previous_count <= kMaxIdleSampleBytes;
  timer_.value().start(now + (is_idle ? kIdleSampleInterval : kSampleInterval), [this] { take_sample(); });

  const double seconds = stopwatch_.restart();
  const MutexLock lock(mutex_);
  add_sample(*load_.mutable_send(), usage.bytes_sent, send_count, seconds);
  add_sample(*load_.mutable_receive(), usage.bytes_received, receive_count, seconds);
}

}  // namespace pipesort::net
