#include "coordinator/health/uplink_rate_corrector.h"

#include <algorithm>
#include <utility>

#include "util/numeric.h"
#include "util/slowness.h"

namespace pipesort::coordinator {

void UplinkRateCorrector::raise_rates(WorkerMap& workers, double now) {
  if (now - window_start_seconds_ < kRateWindowSeconds) return;
  std::map<std::string, double> rack_rates = finish_window(workers, now);
  for (auto& [name, worker] : workers) {
    const double rate = worker.hardware.uplink_bytes_per_second();
    if (rate > 0) worker.hardware.set_uplink_bytes_per_second(std::max(rate, rack_rates[worker.rack]));
  }
}

std::map<std::string, double> UplinkRateCorrector::finish_window(const WorkerMap& workers, double now) {
  struct RackTraffic {
    std::uint64_t bytes_sent = 0;
    std::uint64_t bytes_received = 0;
    double seconds = kRateWindowSeconds;
  };
  window_start_seconds_ = now;
  const std::map<std::string, Counters> previous_counters = std::exchange(start_counters_, {});
  std::map<std::string, RackTraffic> racks;
  for (const auto& [name, worker] : workers) {
    if (!worker.is_live || worker.load.get_report_seconds() == 0) continue;
    const Counters& end = start_counters_[name] = {.incarnation = worker.incarnation,
                                                   .bytes_sent = worker.usage.uplink_bytes_sent(),
                                                   .bytes_received = worker.usage.uplink_bytes_received(),
                                                   .coordinator_seconds = worker.usage_seconds,
                                                   .worker_seconds = worker.load.get_report_seconds()};
    const auto entry = previous_counters.find(name);
    if (entry == previous_counters.end() || entry->second.incarnation != end.incarnation) continue;
    const Counters& start = entry->second;
    RackTraffic& traffic = racks[worker.rack];
    traffic.bytes_sent += subtract_saturating(end.bytes_sent, start.bytes_sent);
    traffic.bytes_received += subtract_saturating(end.bytes_received, start.bytes_received);
    // The duration covers the intervals of all workers. Only a worker's clock shows that its first report was delayed.
    traffic.seconds =
        std::max({traffic.seconds, now - start.coordinator_seconds, end.worker_seconds - start.worker_seconds});
  }
  std::map<std::string, double> rates;
  for (const auto& [rack, traffic] : racks) {
    // The counters include clients inside the rack, whose reads or writes inflate one direction. A sort loads both.
    rates[rack] = static_cast<double>(std::min(traffic.bytes_sent, traffic.bytes_received)) / traffic.seconds;
  }
  return rates;
}

}  // namespace pipesort::coordinator
