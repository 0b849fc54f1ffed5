#include "coordinator/health/slow_parts.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <optional>

#include "coordinator/health/racks.h"

namespace pipesort::coordinator {
namespace {

using Workers = std::span<const WorkerInfo* const>;

// Queues of equal parts differ more than their rates.
constexpr double kCongestionFactor = kSlowFactor * kSlowFactor;
// Late transfers with a single peer say as much about that peer. A link is blamed for no fewer than half of the peers
// within these bounds, of which the upper one exceeds the connections between two workers.
constexpr double kMinLinkQueueLength = 1.5;
constexpr double kSufficientLinkQueueLength = 4;
// The waits of several threads overlap, so a processor seems busy earlier than other parts.
constexpr double kSaturatedCpuFraction = 0.9;
// A sort with protected output sends and receives about this much for each byte that its disks move.
constexpr double kLinkBytesPerDiskByte = 0.7;
// The median of a smaller rack can be that of one slow worker.
constexpr std::size_t kMinRackSize = 3;
constexpr double kUnlimited = std::numeric_limits<double>::infinity();

using PartArray = std::array<PartMeans, WorkerLoad::kPartCount>;

template <typename Function>
double find_median_of(Workers workers, const Function& get_value) {
  std::vector<double> values;
  for (const WorkerInfo* worker : workers) values.push_back(get_value(*worker));
  return find_median(std::move(values));
}

PartArray get_parts(const WorkerLoad& load) {
  return {load.get_means(WorkerLoad::kCpu), load.get_means(WorkerLoad::kSend), load.get_means(WorkerLoad::kReceive)};
}

PartArray find_typical_parts(Workers workers) {
  PartArray parts;
  for (const WorkerLoad::Part part : {WorkerLoad::kCpu, WorkerLoad::kSend, WorkerLoad::kReceive}) {
    for (const auto field : {&PartMeans::bytes_per_second, &PartMeans::busy_fraction, &PartMeans::queue_length,
                             &PartMeans::bytes_per_busy_second}) {
      parts[part].*field =
          find_median_of(workers, [&](const WorkerInfo& worker) { return worker.load.get_means(part).*field; });
    }
  }
  return parts;
}

double get_link_capacity(const WorkerInfo& worker) {
  return worker.hardware.link_bytes_per_second() > 0 ? worker.hardware.link_bytes_per_second() : kUnlimited;
}

// A link counts with its bytes, because it is also busy while it waits for one slow peer.
double get_utilization(const WorkerInfo& worker) {
  const WorkerLoad& load = worker.load;
  return std::max({load.get_disk_busy_fraction(), load.get_means(WorkerLoad::kCpu).busy_fraction,
                   load.get_means(WorkerLoad::kSend).bytes_per_second / get_link_capacity(worker)});
}

// By Little's law, a part that moves fewer bytes with the same queue takes longer for each.
bool is_congested(const PartMeans& part, const PartMeans& typical) {
  return part.queue_length > kCongestionFactor * typical.queue_length ||
         part.queue_length * typical.bytes_per_second >
             kCongestionFactor * typical.queue_length * part.bytes_per_second;
}

// Compares parts with those of the typical worker.
class PartJudge {
 public:
  PartJudge(Workers workers, double uplink_limit)
      : typical_(find_typical_parts(workers)),
        min_link_queue_length_(
            std::clamp((static_cast<double>(workers.size()) - 1) / 2, kMinLinkQueueLength, kSufficientLinkQueueLength)),
        utilization_(find_typical_utilization(workers, uplink_limit)),
        link_capacity_(std::min(find_median_of(workers, get_link_capacity), uplink_limit)),
        used_core_count_(find_median_of(workers, [](const auto& worker) { return worker.load.get_used_core_count(); })),
        disk_rate_(find_median_of(workers, [](const WorkerInfo& worker) {
          double rate = 0;
          for (const pb::DiskRates& disk : worker.hardware.disks()) rate += disk.read_bytes_per_second();
          return rate;
        })) {}

  const PartArray& get_typical_parts() const { return typical_; }

  // A link must also be congested against `rack_parts`. A starved processor makes transfers late too, so it goes first.
  std::optional<pb::Slowness> find_slow_part(const PartArray& parts, const PartArray& rack_parts) const {
    if (std::optional<pb::Slowness> slowness = judge_cpu(parts[WorkerLoad::kCpu])) return slowness;
    for (const WorkerLoad::Part part : {WorkerLoad::kSend, WorkerLoad::kReceive}) {
      if (parts[part].queue_length < min_link_queue_length_ || !is_congested(parts[part], rack_parts[part])) continue;
      const double max_rate = std::min(link_capacity_, kLinkBytesPerDiskByte * disk_rate_);
      if (std::optional<pb::Slowness> slowness = judge_part(parts[part], typical_[part], max_rate)) return slowness;
    }
    return std::nullopt;
  }

 private:
  // Processors of one cluster may differ by a factor of two, and so may the costs of a byte in different phases.
  std::optional<pb::Slowness> judge_cpu(const PartMeans& cpu) const {
    const PartMeans& typical = typical_[WorkerLoad::kCpu];
    if (cpu.busy_fraction < kSaturatedCpuFraction) return std::nullopt;
    if (kCongestionFactor * cpu.bytes_per_busy_second >= typical.bytes_per_busy_second) return std::nullopt;
    // A congested link lowers the processor's rate too, because it delivers single packets.
    if (cpu.queue_length <= kCongestionFactor * typical.queue_length) return std::nullopt;
    const double max_rate = std::min(typical.bytes_per_busy_second, (1 + 2 * kLinkBytesPerDiskByte) * disk_rate_);
    std::optional<pb::Slowness> slowness = judge_part(cpu, typical, max_rate);
    if (!slowness) return std::nullopt;
    slowness->set_part(pb::Slowness::cpu);
    const double cores_while_busy = typical.busy_fraction > 0 ? used_core_count_ / typical.busy_fraction : 1;
    slowness->set_needed_core_count(cores_while_busy * slowness->needed_bytes_per_second() /
                                    typical.bytes_per_busy_second);
    return slowness;
  }

  // A part keeps up if the typical worker's busiest part has no idle time.
  std::optional<pb::Slowness> judge_part(const PartMeans& part, const PartMeans& typical, double max_rate) const {
    if (part.busy_fraction < kBusyFraction || !is_congested(part, typical)) return std::nullopt;
    const double rate = part.bytes_per_second / part.busy_fraction;
    const double current_rate = std::max(part.bytes_per_second, typical.bytes_per_second);
    const double needed_rate = current_rate < utilization_ * max_rate ? current_rate / utilization_ : max_rate;
    if (!is_slow(rate, needed_rate)) return std::nullopt;
    pb::Slowness slowness;
    slowness.set_bytes_per_second(rate);
    slowness.set_needed_bytes_per_second(needed_rate);
    return slowness;
  }

  const PartArray typical_;
  const double min_link_queue_length_;
  const double utilization_;
  const double link_capacity_;
  const double used_core_count_;
  const double disk_rate_;
};

// The peers of a slow link have longer queues than the typical worker if that one is idle, or in another parity group.
void remove_waiting_links(Workers workers, std::map<std::string, pb::Slowness>& slow_workers) {
  std::map<std::string, double> queue_lengths;
  double max_length = 0;
  for (const WorkerInfo* worker : workers) {
    if (!slow_workers.contains(worker->name)) continue;
    const double length = queue_lengths[worker->name] = worker->load.get_means(WorkerLoad::kSend).queue_length +
                                                        worker->load.get_means(WorkerLoad::kReceive).queue_length;
    max_length = std::max(max_length, length);
  }
  std::erase_if(slow_workers, [&](const auto& entry) {
    return entry.second.part() == pb::Slowness::link && kCongestionFactor * queue_lengths.at(entry.first) < max_length;
  });
}

}  // namespace

// Behind a saturated uplink, idle disks do not mean that the workers wait for one of them.
double find_typical_utilization(Workers workers, double uplink_limit) {
  const double send_rate = find_median_of(
      workers, [](const WorkerInfo& worker) { return worker.load.get_means(WorkerLoad::kSend).bytes_per_second; });
  return std::max(find_median_of(workers, get_utilization), std::min(1.0, send_rate / uplink_limit));
}

double find_uplink_limit(Workers workers, double crossing_fraction) {
  if (crossing_fraction == 0) return kUnlimited;
  double limit = kUnlimited;
  for (const auto& [rack, rate] : find_uplink_rates(workers)) {
    const auto rack_size = static_cast<double>(std::ranges::count(workers, rack, &WorkerInfo::rack));
    const double sender_count = rack_size * (1 - rack_size / static_cast<double>(workers.size()));
    if (rate > 0 && sender_count > 0) limit = std::min(limit, rate / sender_count);
  }
  return limit / crossing_fraction;
}

SlowParts find_slow_parts(Workers workers, double crossing_fraction) {
  const PartJudge judge(workers, find_uplink_limit(workers, crossing_fraction));
  std::map<std::string, std::vector<const WorkerInfo*>> racks;
  for (const WorkerInfo* worker : workers) racks[worker->rack].push_back(worker);
  SlowParts slow_parts;
  for (const auto& [rack, rack_workers] : racks) {
    const bool has_uplink = !rack.empty() && rack_workers.size() >= kMinRackSize;
    const PartArray rack_parts = has_uplink ? find_typical_parts(rack_workers) : judge.get_typical_parts();
    const std::optional<pb::Slowness> uplink = judge.find_slow_part(rack_parts, judge.get_typical_parts());
    if (uplink && uplink->part() == pb::Slowness::link) slow_parts.uplinks[rack] = *uplink;
    for (const WorkerInfo* worker : rack_workers) {
      const std::optional<pb::Slowness> slowness = judge.find_slow_part(get_parts(worker->load), rack_parts);
      // TCP divides a congested uplink unfairly.
      if (slowness && (slowness->part() == pb::Slowness::cpu || !slow_parts.uplinks.contains(rack))) {
        slow_parts.workers[worker->name] = *slowness;
      }
    }
  }
  remove_waiting_links(workers, slow_parts.workers);
  return slow_parts;
}

double get_evidence_weight(const pb::Slowness& slowness) {
  return 1 / std::clamp(kSlowFactor * get_pace(slowness), 0.5, 1.0) - 1;
}

std::string describe_pace(const pb::Slowness& slowness) {
  if (slowness.part() == pb::Slowness::cpu) {
    return fmt::format("{:.0f}% of the speed that it needs", 100 * get_pace(slowness));
  }
  return fmt::format("{:.1f} MB/s, needs {:.1f} MB/s", slowness.bytes_per_second() / 1e6,
                     slowness.needed_bytes_per_second() / 1e6);
}

}  // namespace pipesort::coordinator
