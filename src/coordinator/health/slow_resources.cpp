#include "coordinator/health/slow_resources.h"

#include <fmt/format.h>

#include <algorithm>

#include "coordinator/health/slow_parts.h"
#include "io/disk/disk_limits.h"

namespace pipesort::coordinator {
namespace {

// Several times the seconds of writes that a drive's cache holds.
constexpr double kHardDiskWindowSeconds = 10;

// Returns the lowest rate that a healthy disk of `worker` has where others have `rate`: that of its inner tracks.
double get_expected_rate(const WorkerInfo& worker, double rate) {
  const bool has_hard_disks = std::ranges::any_of(worker.hardware.disks(), &pb::DiskRates::is_hard_disk);
  return has_hard_disks ? rate * kSlowFactor / io::kZoneRateFactor : rate;
}

SlowResource describe_disk(std::string name, double rate, std::string_view reference, double reference_rate) {
  return {std::move(name), fmt::format("{:.1f} MB/s, {} {:.1f} MB/s", rate / 1e6, reference, reference_rate / 1e6),
          rate, rate / reference_rate};
}

SlowResource describe_part(std::string name, const pb::Slowness& slowness) {
  return {.name = std::move(name),
          .description = describe_pace(slowness),
          .bytes_per_second = slowness.bytes_per_second(),
          .relative_rate = get_pace(slowness),
          .evidence_weight = get_evidence_weight(slowness)};
}

void add_slow_disks(const WorkerDisks& measured, double typical_rate, std::vector<SlowResource>& resources) {
  const WorkerInfo& worker = *measured.worker;
  std::vector<SlowResource> slow_disks;
  for (std::size_t index = 0; index < measured.disks.size(); ++index) {
    const auto& [rate, busy_fraction] = measured.disks[index];
    const auto make_name = [&] { return fmt::format("{} disk {}", worker.name, index); };
    if (worker.is_disk_usable(index) && worker.disks[index].is_unresponsive()) {
      resources.push_back({make_name(), "completes no request"});
    } else if (rate && is_slow(*rate, get_expected_rate(worker, typical_rate))) {
      slow_disks.push_back(describe_disk(make_name(), *rate, "cluster median", typical_rate));
      slow_disks.back().is_busy = busy_fraction >= kBusyFraction;
    }
  }
  if (slow_disks.size() > 1 && slow_disks.size() == measured.disks.size()) {
    SlowResource& all_disks = resources.emplace_back(std::ranges::max(slow_disks, {}, &SlowResource::relative_rate));
    all_disks.name = worker.name + " all disks";
    all_disks.is_busy = std::ranges::any_of(slow_disks, &SlowResource::is_busy);
  } else {
    std::ranges::move(slow_disks, std::back_inserter(resources));
  }
}

std::vector<SlowResource> find_slow_disks(std::span<const WorkerDisks> workers) {
  std::vector<double> rates;
  std::vector<double> calibrated_rates;
  std::vector<double> busy_fractions;
  for (const auto& [worker, disks] : workers) {
    for (const WorkerDisks::Disk& disk : disks) {
      rates.push_back(disk.bytes_per_second.value_or(0));
      busy_fractions.push_back(disk.busy_fraction);
    }
    for (const pb::DiskRates& disk : worker->hardware.disks()) {
      calibrated_rates.push_back(
          get_expected_rate(*worker, std::min(disk.read_bytes_per_second(), disk.write_bytes_per_second())));
    }
  }
  const double typical_rate = find_typical_rate(std::move(rates));
  const double calibrated_rate = find_typical_rate(std::move(calibrated_rates));
  std::vector<SlowResource> resources;
  if (typical_rate > 0 && is_slow(typical_rate, calibrated_rate)) {
    resources.push_back(describe_disk("most disks", typical_rate, "calibrated", calibrated_rate));
    resources.back().relative_rate = 1;
    resources.back().is_busy = find_median(std::move(busy_fractions)) >= kBusyFraction;
  }
  for (const WorkerDisks& measured : workers) add_slow_disks(measured, typical_rate, resources);
  return resources;
}

}  // namespace

// The worker's estimate leaves out seeks. But on a hard disk it is too high while the drive's cache takes writes, and
// too low for the reads that follow.
void DiskRateMeter::add_interval(const pb::DiskUsage& start, const pb::DiskUsage& end, const pb::DiskStatus& status,
                                 const pb::DiskRates& calibration) {
  if (!meter_) meter_.emplace(calibration.is_hard_disk() ? kHardDiskWindowSeconds : kRateWindowSeconds);
  const double seconds = end.busy_seconds() - start.busy_seconds();
  const auto bytes =
      static_cast<double>(end.bytes_read() + end.bytes_written() - start.bytes_read() - start.bytes_written());
  meter_->add_sample(calibration.is_hard_disk() ? bytes : seconds * status.current_bytes_per_second(), seconds);
  max_rate_ = calibration.is_hard_disk() ? calibration.read_bytes_per_second() : meter_->get_rate();
}

std::optional<double> DiskRateMeter::get_rate() const {
  return meter_ && meter_->has_evidence() ? std::optional(std::min(max_rate_, meter_->get_rate())) : std::nullopt;
}

SlowResource describe_slow_worker(const std::string& worker, const pb::Slowness& slowness) {
  return describe_part(worker + " " + pb::Slowness::Part_Name(slowness.part()), slowness);
}

std::vector<SlowResource> find_slow_resources(std::span<const WorkerDisks> workers) {
  std::vector<SlowResource> resources = find_slow_disks(workers);
  std::vector<const WorkerInfo*> infos;
  for (const WorkerDisks& measured : workers) infos.push_back(measured.worker);
  const SlowParts parts = find_slow_parts(infos);
  for (const auto& [name, slowness] : parts.workers) {
    resources.push_back(describe_slow_worker(name, slowness));
  }
  for (const auto& [rack, slowness] : parts.uplinks) resources.push_back(describe_part(rack + " uplink", slowness));
  std::ranges::stable_sort(resources, {}, &SlowResource::relative_rate);
  return resources;
}

}  // namespace pipesort::coordinator
