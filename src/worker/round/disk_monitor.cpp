#include "worker/round/disk_monitor.h"

#include "io/disk/disk_set.h"
#include "util/slowness.h"

namespace pipesort::worker {
namespace {

constexpr Seconds kMonitorInterval{0.1};
// The disk's estimate needs this much work to forget an earlier job, which may have been far faster.
constexpr double kWarmUpSeconds = 0.7;
// After a correlated slowdown, the last disks need this long to drain their queues and to measure their rates again.
constexpr std::chrono::seconds kStallPostponement{2};

// Smooths the disk's own estimate, which excludes seeks, but follows single requests.
class DiskMeter {
 public:
  explicit DiskMeter(const io::Disk& disk)
      : disk_(disk), start_seconds_(disk.get_usage().busy_seconds()), busy_seconds_(start_seconds_) {}

  double measure_rate() {
    if (!disk_.is_usable()) return 0;
    const double rate = disk_.get_bytes_per_second();
    const double total_seconds = disk_.get_usage().busy_seconds();
    const double seconds = total_seconds - std::exchange(busy_seconds_, total_seconds);
    if (seconds > 0 && total_seconds > start_seconds_ + kWarmUpSeconds) meter_.add_sample(rate * seconds, seconds);
    return meter_.get_rate() > 0 ? meter_.get_rate() : rate;
  }

 private:
  const io::Disk& disk_;
  const double start_seconds_;
  double busy_seconds_;
  RateMeter meter_;
};

}  // namespace

void monitor_disks(Round& round, RecordSender& sender, const std::stop_token& stop) {
  std::vector<DiskMeter> meters;
  while (meters.size() < round.context.disks->get_disk_count())
    meters.emplace_back(round.context.disks->get_disk(meters.size()));
  std::vector<double> rates(meters.size());
  bool has_asked = false;
  io::CorrelatedSlowdownDetector slowdown_detector;
  for (Stopwatch stopwatch; !round.state.read([](const RoundState& state) { return state.result.has_value(); });
       sleep_for(kMonitorInterval, stop)) {
    std::ranges::transform(meters, rates.begin(), &DiskMeter::measure_rate);
    if (round.holder) round.holder->get_disk_rates().add_usage(*round.context.disks);
    const double seconds = stopwatch.restart();
    const double low_rate = round.state.read([](const RoundState& state) {
      return state.machine.get_sender().get_policy().get_advice().low_bytes_per_second();
    });
    if (slowdown_detector.detect_slowdown(low_rate, seconds)) round.context.disks->postpone_stalls(kStallPostponement);
    const bool needs_parity_groups = round.state.modify([&](RoundState& state) {
      state.machine.get_sender().advance_time(seconds, rates);
      return state.machine.get_sender().needs_parity_groups();
    });
    if (needs_parity_groups && !std::exchange(has_asked, true)) round.context.notify();
    sender.check_disks();
  }
}

}  // namespace pipesort::worker
