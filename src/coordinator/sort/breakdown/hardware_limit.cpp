#include "coordinator/sort/breakdown/hardware_limit.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "coordinator/health/racks.h"
#include "plan/pipeline_settings.h"

namespace pipesort::coordinator {
namespace {

// Returns the further disk bytes for each sorted byte if memory holds `memory_fraction` of them. Rereading takes
// ln(1/m) while it is cheaper than spilling, which takes 2 for each byte; see docs/architecture.md.
double get_overflow_factor(double memory_fraction) {
  if (memory_fraction >= 1) return 0;
  return memory_fraction > 1 / std::numbers::e ? -std::log(memory_fraction) : 2 - std::numbers::e * memory_fraction;
}

pb::ResourceLimit& add_limit(const char* resource, double bytes_per_second, double input_bytes, double output_bytes,
                             pb::SortBreakdown& breakdown) {
  pb::ResourceLimit& limit = *breakdown.add_limits();
  limit.set_resource(resource);
  limit.set_bytes_per_second(bytes_per_second);
  limit.set_input_bytes(std::llround(input_bytes));
  limit.set_output_bytes(std::llround(output_bytes));
  return limit;
}

void add_disk_limit(const plan::SortShape& shape, const StoredFractions& stored,
                    std::span<const WorkerInfo* const> workers, pb::SortBreakdown& breakdown) {
  // A new leader does not know the hardware of a worker that has not registered with it.
  if (std::ranges::any_of(workers, [](const WorkerInfo* worker) { return worker->hardware.disks().empty(); })) return;
  // In bytes of records, which are compressed there as in the input.
  double memory_bytes = 0;
  for (const WorkerInfo* worker : workers)
    memory_bytes += static_cast<double>(plan::get_arena_bytes(worker->hardware.memory_bytes())) /
                    std::clamp(stored.input, 1 / plan::kMaxCompressionRatio, 1.0);
  const double unsorted_bytes = (1 - shape.presorted_fraction) * shape.get_bytes();
  const double overflow_bytes =
      unsorted_bytes > 0 ? stored.input * unsorted_bytes * get_overflow_factor(memory_bytes / unsorted_bytes) : 0;
  const double input_bytes = stored.input * shape.get_input_bytes();
  const double output_bytes = stored.output * shape.get_output_disk_factor() * shape.get_bytes();
  const double spilled_bytes = stored.input * std::max(0.0, unsorted_bytes - std::numbers::e * memory_bytes);
  const double write_fraction = (output_bytes + spilled_bytes) / (input_bytes + overflow_bytes + output_bytes);
  double rate = 0;
  for (const WorkerInfo* worker : workers) {
    for (int index = 0; index < worker->hardware.disks_size(); ++index) {
      const pb::DiskRates& disk = worker->hardware.disks(index);
      if (!worker->is_disk_usable(index)) continue;
      if (disk.read_bytes_per_second() == 0) return;
      // A full or read-only disk has no write rate, and can only take a part of the reads.
      const double read_seconds = (1 - write_fraction) / disk.read_bytes_per_second();
      const double write_seconds = write_fraction / (disk.write_bytes_per_second() > 0 ? disk.write_bytes_per_second()
                                                                                       : disk.read_bytes_per_second());
      rate += 1 / (disk.is_duplex() ? std::max(read_seconds, write_seconds) : read_seconds + write_seconds);
    }
  }
  if (rate > 0)
    add_limit("disks", rate, input_bytes, output_bytes, breakdown).set_overflow_bytes(std::llround(overflow_bytes));
}

// The least that protection sends for each byte of output: every further replica, or the data for its parity.
double get_protection_factor(const plan::SortShape& shape) {
  return shape.output_replica_count - 1 + (shape.has_output_parity ? 1 : 0);
}

void add_link_limit(const plan::SortShape& shape, const StoredFractions& stored,
                    std::span<const WorkerInfo* const> workers, pb::SortBreakdown& breakdown) {
  double rate = 0;
  for (const WorkerInfo* worker : workers) {
    if (worker->hardware.link_bytes_per_second() == 0) return;
    rate += worker->hardware.link_bytes_per_second();
  }
  if (workers.size() < 2) return;
  const double remote_fraction = 1 - 1 / static_cast<double>(workers.size());
  add_limit("links", rate, stored.input * remote_fraction * (1 - shape.presorted_fraction) * shape.get_bytes(),
            stored.output * get_protection_factor(shape) * shape.get_bytes(), breakdown);
}

void add_uplink_limit(const plan::SortShape& shape, const StoredFractions& stored,
                      std::span<const WorkerInfo* const> workers, pb::SortBreakdown& breakdown) {
  const std::map<std::string, double> uplink_rates = find_uplink_rates(workers);
  if (uplink_rates.size() < 2) return;
  double rate = 0;
  double remote_fraction = 1;
  for (const auto& [rack, uplink_rate] : uplink_rates) {
    if (uplink_rate == 0) return;
    rate += uplink_rate;
    remote_fraction -= std::pow(
        static_cast<double>(std::ranges::count(workers, rack, &WorkerInfo::rack)) / static_cast<double>(workers.size()),
        2);
  }
  // One copy outside the rack is enough to survive its loss.
  const double protection_factor = shape.is_protection_inside_racks ? 0 : std::min(1.0, get_protection_factor(shape));
  add_limit("uplinks", rate, stored.input * remote_fraction * (1 - shape.presorted_fraction) * shape.get_bytes(),
            stored.output * protection_factor * shape.get_bytes(), breakdown);
}

}  // namespace

void add_resource_limits(const plan::SortShape& shape, const StoredFractions& stored,
                         std::span<const WorkerInfo* const> workers, pb::SortBreakdown& breakdown) {
  if (shape.record_count == 0) return;
  add_disk_limit(shape, stored, workers, breakdown);
  add_link_limit(shape, stored, workers, breakdown);
  add_uplink_limit(shape, stored, workers, breakdown);
}

void evaluate_resource_limits(double kept_fraction, pb::SortBreakdown& breakdown) {
  for (pb::ResourceLimit& limit : *breakdown.mutable_limits()) {
    limit.set_output_bytes(std::llround(kept_fraction * static_cast<double>(limit.output_bytes())));
    limit.set_seconds(static_cast<double>(limit.input_bytes() + limit.overflow_bytes() + limit.output_bytes()) /
                      limit.bytes_per_second());
  }
  // The network alone would give a limit that no disks come near.
  if (std::ranges::count(breakdown.limits(), "disks", &pb::ResourceLimit::resource) > 0)
    breakdown.set_limit_seconds(std::ranges::max(breakdown.limits(), {}, &pb::ResourceLimit::seconds).seconds());
}

}  // namespace pipesort::coordinator
