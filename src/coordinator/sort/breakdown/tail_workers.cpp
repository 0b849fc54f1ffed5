#include "coordinator/sort/breakdown/tail_workers.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "coordinator/health/slow_parts.h"
#include "util/units.h"

namespace pipesort::coordinator {
namespace {

// A worker is late if it ends a phase after the median worker by more than both of these.
constexpr double kMinLateSeconds = 2;
constexpr double kMinLateFraction = 0.05;
// A cause must account for this part of the delay.
constexpr double kMinExplainedFraction = 0.3;
// The rate of a disk that is less busy is that of a few requests.
constexpr double kMinMeasuredShare = 0.1;
// Sampling errors make ranges differ by less.
constexpr double kMinWorkFactor = 1.1;
// If the workers wait less, none of them holds up the others.
constexpr double kMinWaitingShare = 0.2;
// The busiest resource of a worker that does is busier than that of the median worker by at least this share.
constexpr double kMinPeakShareGap = 0.2;

std::string format_lag(double seconds) { return format_duration(Seconds(seconds)); }

double get_disk_rate(const DiskActivity& disk) { return disk.busy_seconds > 0 ? disk.bytes / disk.busy_seconds : 0; }

double get_cpu_rate(const Activity& activity) {
  return activity.runnable_seconds > 0 ? (activity.get_disk_bytes() + activity.link_bytes) / activity.runnable_seconds
                                       : 0;
}

// Between one and two times the calibrated rate, depending on the traffic in the less busy direction.
double get_link_rate(const Activity& activity) {
  return activity.link_seconds > 0 ? activity.link_bytes / activity.link_seconds : 0;
}

// Counts single disks, because one of them can hold up a worker.
double get_peak_share(const Activity& activity) {
  double seconds = std::max(activity.link_seconds, activity.runnable_seconds);
  for (const DiskActivity& disk : activity.disks) seconds = std::max(seconds, disk.busy_seconds);
  return activity.get_share(seconds);
}

bool waits_for_workers(const pb::TimeShares& shares) {
  double share = 0;
  for (const auto& [cause, cause_share] : shares.waiting_for()) {
    if (cause == kWaitCauseNames[kWaitForInput] || cause == kWaitCauseNames[kWaitForOthers]) share += cause_share;
  }
  return share > shares.waiting() / 2;
}

bool set_cause(pb::TailWorker::Cause cause, std::string evidence, pb::TailWorker& tail_worker) {
  tail_worker.set_cause(cause);
  tail_worker.set_evidence(std::move(evidence));
  return true;
}

// Compares single workers with the median worker of one phase. Each attribute_to_ method returns whether it has set the
// cause.
class CauseFinder {
 public:
  CauseFinder(std::span<const WorkerPhase> records, std::span<const Activity> round_activities, bool has_senders)
      : records_(records), has_senders_(has_senders) {
    std::vector<double> disk_rates;
    std::vector<double> cpu_rates;
    std::vector<double> link_rates;
    for (const Activity& activity : round_activities) {
      for (const DiskActivity& disk : activity.disks) disk_rates.push_back(get_disk_rate(disk));
      cpu_rates.push_back(get_cpu_rate(activity));
      link_rates.push_back(get_link_rate(activity));
    }
    cpu_rate_ = find_typical_rate(std::move(cpu_rates));
    link_rate_ = find_typical_rate(std::move(link_rates));
    disk_rate_ = find_typical_rate(std::move(disk_rates));
  }

  template <typename Function>
  double find_typical(const Function& get_value) const {
    std::vector<double> values;
    for (const WorkerPhase& record : records_) {
      if (!record.departure) values.push_back(get_value(record));
    }
    return find_median(std::move(values));
  }

  void explain_lag(const WorkerPhase& record, pb::TailWorker& tail_worker) const {
    const double min_seconds = kMinExplainedFraction * tail_worker.lag_seconds();
    const Activity& activity = record.late_activity.seconds > 0 ? record.late_activity : record.activity;
    // A starved CPU prolongs the requests of disks and links too, so it goes first.
    if (attribute_to_fault(record, min_seconds, tail_worker) || attribute_to_cpu(activity, tail_worker) ||
        attribute_to_disks(activity, tail_worker) || attribute_to_part(record.slow_part, min_seconds, tail_worker) ||
        attribute_to_disks(record.activity, tail_worker) ||
        attribute_to_work(record, min_seconds, /*is_sender=*/has_senders_, tail_worker) ||
        attribute_to_link(activity, tail_worker) || attribute_to_waits(record, min_seconds, tail_worker)) {
      return;
    }
    set_cause(pb::TailWorker::unknown, describe_load(activity), tail_worker);
  }

  // Returns false if nothing distinguishes the worker from those that wait. `has_idle_peers` says that they mostly wait
  // for other workers.
  bool explain_holdup(const WorkerPhase& record, double typical_peak_share, bool has_idle_peers,
                      pb::TailWorker& tail_worker) const {
    const Activity& activity = record.window_activity;
    const double min_seconds = kMinExplainedFraction * activity.seconds;
    if (attribute_to_fault(record, min_seconds, tail_worker) ||
        attribute_to_part(record.window_slow_part, min_seconds, tail_worker))
      return true;
    // Workers that wait for grants or their output may well do so because of the uplinks.
    if (has_idle_peers && (attribute_to_cpu(activity, tail_worker) || attribute_to_disks(activity, tail_worker)))
      return true;
    const double peak_share = get_peak_share(activity);
    if (peak_share < std::max(kBusyFraction, typical_peak_share + kMinPeakShareGap)) return false;
    return attribute_to_cpu(activity, tail_worker) || attribute_to_disks(activity, tail_worker) ||
           attribute_to_work(record, min_seconds, /*is_sender=*/false, tail_worker) ||
           (has_senders_ && attribute_to_work(record, min_seconds, /*is_sender=*/true, tail_worker)) ||
           attribute_to_link(activity, tail_worker);
  }

  // Returns those that have also been busy.
  std::vector<std::size_t> list_slow_disks(const Activity& activity) const {
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < activity.disks.size(); ++index) {
      const DiskActivity& disk = activity.disks[index];
      // A worker waits for a slow disk although it leaves it idle at times, to read its chunks from other sources.
      const double needed_seconds = disk.busy_seconds + activity.wait_seconds[kWaitForDisks];
      if (activity.get_share(disk.busy_seconds) < kMinMeasuredShare ||
          activity.get_share(needed_seconds) < kBusyFraction || !is_slow(get_disk_rate(disk), disk_rate_)) {
        continue;
      }
      indexes.push_back(index);
    }
    return indexes;
  }

 private:
  static std::string describe_load(const Activity& activity) {
    return fmt::format("its disks were {:.0f}% busy, its link {:.0f}% and its CPU {:.0f}%",
                       100 * activity.get_share(activity.disk_seconds), 100 * activity.get_share(activity.link_seconds),
                       100 * activity.get_share(activity.cpu_seconds));
  }

  static bool attribute_to_fault(const WorkerPhase& record, double min_seconds, pb::TailWorker& tail_worker) {
    if (record.silent_seconds > min_seconds)
      return set_cause(pb::TailWorker::fault, "it sent no heartbeat for " + format_lag(record.silent_seconds),
                       tail_worker);
    return record.hung_disk_index &&
           set_cause(pb::TailWorker::fault, fmt::format("disk {} completed no request", *record.hung_disk_index),
                     tail_worker);
  }

  static bool attribute_to_part(const SlowPartEvidence& evidence, double min_seconds, pb::TailWorker& tail_worker) {
    if (evidence.seconds <= std::max(min_seconds, kMinLateSeconds)) return false;
    attribute_to_slow_part(evidence, tail_worker);
    return true;
  }

  bool attribute_to_disks(const Activity& activity, pb::TailWorker& tail_worker) const {
    const std::vector<std::size_t> indexes = list_slow_disks(activity);
    double max_rate = 0;
    for (const std::size_t index : indexes) max_rate = std::max(max_rate, get_disk_rate(activity.disks[index]));
    return !indexes.empty() &&
           set_cause(pb::TailWorker::slow_disk,
                     fmt::format("disk{} {} moved {}, the median disk {}", indexes.size() > 1 ? "s" : "",
                                 fmt::join(indexes, ", "), format_rate(max_rate), format_rate(disk_rate_)),
                     tail_worker);
  }

  bool attribute_to_work(const WorkerPhase& record, double min_seconds, bool is_sender,
                         pb::TailWorker& tail_worker) const {
    const auto field = is_sender ? &WorkerPhase::scanned_bytes : &WorkerPhase::received_bytes;
    const double bytes = record.*field;
    const double typical_bytes = find_typical(std::mem_fn(field));
    const double seconds = std::max(record.activity.seconds, record.window_activity.seconds);
    return bytes > kMinWorkFactor * typical_bytes && seconds * (1 - typical_bytes / bytes) >= min_seconds &&
           set_cause(pb::TailWorker::more_work,
                     fmt::format("it {} {}, the median worker {}", is_sender ? "scanned" : "received",
                                 format_size(std::llround(bytes)), format_size(std::llround(typical_bytes))),
                     tail_worker);
  }

  bool attribute_to_cpu(const Activity& activity, pb::TailWorker& tail_worker) const {
    if (activity.get_share(activity.runnable_seconds) < kBusyFraction) return false;
    return is_slow(get_cpu_rate(activity), cpu_rate_) &&
           set_cause(
               pb::TailWorker::slow_cpu,
               fmt::format("its CPU worked at {:.0f}% of the median's speed", 100 * get_cpu_rate(activity) / cpu_rate_),
               tail_worker);
  }

  // The link is full at its calibrated rate, so that rate is low, or the worker has more to transfer.
  bool attribute_to_link(const Activity& activity, pb::TailWorker& tail_worker) const {
    if (activity.get_share(activity.link_seconds) < kBusyFraction) return false;
    const bool has_slow_link = is_slow(2 * get_link_rate(activity), link_rate_);
    return set_cause(has_slow_link ? pb::TailWorker::slow_link : pb::TailWorker::more_work, describe_load(activity),
                     tail_worker);
  }

  bool attribute_to_waits(const WorkerPhase& record, double min_seconds, pb::TailWorker& tail_worker) const {
    std::array<double, kWaitForUnknown> excess_seconds{};
    for (std::size_t cause = 0; cause < excess_seconds.size(); ++cause) {
      excess_seconds[cause] = record.activity.wait_seconds[cause] - find_typical([&](const WorkerPhase& other) {
                                return other.activity.wait_seconds[cause];
                              });
    }
    const auto* longest = std::ranges::max_element(excess_seconds);
    return *longest > min_seconds &&
           set_cause(pb::TailWorker::waiting,
                     fmt::format("it waited {} longer for {} than the median worker{}", format_lag(*longest),
                                 kWaitCauseNames[longest - excess_seconds.begin()],
                                 record.has_rebuilt_input ? ", and rebuilt lost input" : ""),
                     tail_worker);
  }

  std::span<const WorkerPhase> records_;
  bool has_senders_;
  double disk_rate_;
  double cpu_rate_;
  double link_rate_;
};

// Returns the lag and the index of each late worker, the latest first. An earlier phase explains those that started
// late.
std::vector<std::pair<double, std::size_t>> list_late_workers(std::span<const WorkerPhase> records,
                                                              const CauseFinder& finder, double now_seconds,
                                                              const pb::PhaseBreakdown& phase) {
  std::vector<std::pair<double, std::size_t>> lags;
  if (!phase.has_half_seconds()) return lags;
  const double typical_start =
      finder.find_typical([&](const WorkerPhase& record) { return record.start_seconds.value_or(now_seconds); });
  const double min_lag = std::max(kMinLateSeconds, kMinLateFraction * (phase.half_seconds() - phase.start_seconds()));
  for (std::size_t index = 0; index < records.size(); ++index) {
    const WorkerPhase& record = records[index];
    if (record.departure || !record.start_seconds) continue;
    const double lag = record.end_seconds.value_or(now_seconds) - phase.half_seconds();
    const double start_lag =
        typical_start == kUnknownSeconds ? 0 : std::max(0.0, *record.start_seconds - typical_start);
    if (lag - start_lag > std::max(min_lag, kMinLateFraction * lag)) lags.emplace_back(lag, index);
  }
  std::ranges::sort(lags, std::greater());
  return lags;
}

}  // namespace

void attribute_to_slow_part(const SlowPartEvidence& evidence, pb::TailWorker& tail_worker) {
  const bool is_cpu = evidence.slowness.part() == pb::Slowness::cpu;
  const char* part = is_cpu ? "CPU" : (evidence.is_uplink ? "rack's uplink" : "link");
  set_cause(is_cpu ? pb::TailWorker::slow_cpu : pb::TailWorker::slow_link,
            fmt::format("its {} had {}", part, describe_pace(evidence.slowness)), tail_worker);
}

void find_tail_workers(std::span<const std::string> workers, std::span<const WorkerPhase> records,
                       std::span<const Activity> round_activities, double now_seconds, pb::PhaseBreakdown& phase) {
  const CauseFinder finder(records, round_activities, /*has_senders=*/phase.name() == "scan");
  const auto add_tail_worker = [&](std::size_t index, pb::TailWorker tail_worker) {
    tail_worker.set_worker(workers[index]);
    if (phase.tail_workers_size() < kMaxTailWorkerCount &&
        std::ranges::count(phase.tail_workers(), workers[index], &pb::TailWorker::worker) == 0) {
      *phase.add_tail_workers() = std::move(tail_worker);
    }
  };
  for (std::size_t index = 0; index < records.size(); ++index) {
    if (records[index].departure) add_tail_worker(index, *records[index].departure);
  }

  const std::vector<std::pair<double, std::size_t>> lags = list_late_workers(records, finder, now_seconds, phase);
  phase.set_late_worker_count(lags.size());
  std::vector<std::pair<std::size_t, pb::TailWorker>> late_tail_workers;
  for (const auto& [lag, index] : std::span(lags).first(std::min<std::size_t>(lags.size(), kMaxTailWorkerCount))) {
    pb::TailWorker& tail_worker = late_tail_workers.emplace_back(index, pb::TailWorker()).second;
    tail_worker.set_lag_seconds(lag);
    finder.explain_lag(records[index], tail_worker);
  }

  // Steps and grants keep the workers together, so the one that holds up the others need not end later than they do.
  if (phase.shares().waiting() >= kMinWaitingShare && finder.find_typical([](const WorkerPhase& record) {
        return record.window_activity.seconds;
      }) > kRateWindowSeconds) {
    const double typical_share =
        finder.find_typical([](const WorkerPhase& record) { return get_peak_share(record.window_activity); });
    std::vector<std::size_t> suspects;
    for (std::size_t index = 0; index < records.size(); ++index) {
      if (!records[index].departure && records[index].window_activity.seconds > 0) suspects.push_back(index);
    }
    const auto get_suspicion = [&](std::size_t index) {
      const WorkerPhase& record = records[index];
      return get_peak_share(record.window_activity) + (finder.list_slow_disks(record.window_activity).empty() ? 0 : 1) +
             2 * record.window_activity.get_share(record.window_slow_part.seconds + record.silent_seconds);
    };
    std::ranges::stable_sort(suspects, std::greater(), get_suspicion);
    suspects.resize(std::min<std::size_t>(suspects.size(), kMaxTailWorkerCount / 2));
    for (const std::size_t index : suspects) {
      pb::TailWorker tail_worker;
      if (!finder.explain_holdup(records[index], typical_share, waits_for_workers(phase.shares()), tail_worker))
        continue;
      const auto late = std::ranges::find(lags, index, &std::pair<double, std::size_t>::second);
      if (late != lags.end()) tail_worker.set_lag_seconds(late->first);
      add_tail_worker(index, std::move(tail_worker));
    }
  }
  for (auto& [index, tail_worker] : late_tail_workers) add_tail_worker(index, std::move(tail_worker));
}

}  // namespace pipesort::coordinator
