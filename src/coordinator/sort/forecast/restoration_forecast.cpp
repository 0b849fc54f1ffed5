#include "coordinator/sort/forecast/restoration_forecast.h"

#include <algorithm>
#include <cmath>

#include "coordinator/health/slow_parts.h"
#include "coordinator/tasks/file_replicas.h"
#include "plan/node_model.h"
#include "plan/parity_settings.h"
#include "storage/files/manifest_layout.h"
#include "storage/parity/codec.h"

namespace pipesort::coordinator {
namespace {

// The last tasks of a stage run alone, so only its recent rate counts.
constexpr double kStageWindowSeconds = 10;

}  // namespace

double count_missing_bytes(const pb::DataFile& file, const plan::SortShape& shape, const WorkerMap& workers) {
  return static_cast<double>(
      storage::get_stored_size(file, shape.record_size) *
      subtract_saturating(shape.output_replica_count, list_usable_replicas(workers, file).size()));
}

RestorationSeconds predict_restoration(const RestorationDemand& demand, const plan::SortShape& shape,
                                       const WorkerMap& workers) {
  const std::vector<const WorkerInfo*> writable_workers = list_writable_workers(workers);
  const double uplink_limit = shape.is_protection_inside_racks ? HUGE_VAL : find_uplink_limit(writable_workers);
  double disk_rate = 0;
  double network_rate = 0;
  for (const WorkerInfo* worker : writable_workers) {
    if (!worker->hardware.disks().empty()) disk_rate += plan::get_nominal_rate(worker->hardware);
    const double link_rate = worker->hardware.link_bytes_per_second();
    network_rate += link_rate > 0 ? std::min(link_rate, uplink_limit) : uplink_limit;
  }
  if (disk_rate == 0) return {};
  const auto predict_seconds = [&](double disk_bytes, double network_bytes) {
    return std::max(disk_bytes / disk_rate, network_bytes / network_rate);
  };
  if (!shape.has_output_parity) return {.copy = predict_seconds(2 * demand.missing_bytes, demand.missing_bytes)};

  const auto worker_count =
      static_cast<double>(writable_workers.size() + demand.abandoning_worker_count + demand.finished_worker_count);
  const double parity_fraction = plan::estimate_parity_fraction(std::llround(worker_count));
  const double column_count = storage::kMaxParityCount / parity_fraction;
  // A row stays intact if none of those workers has a unit in it.
  const auto get_intact_fraction = [&](double unit_count, std::size_t faulty_count) {
    return std::pow(std::max(0.0, 1 - unit_count / worker_count), faulty_count);
  };
  const double encoded_bytes =
      demand.exposed_bytes *
      (1 - get_intact_fraction(column_count + storage::kMaxParityCount, demand.abandoning_worker_count) *
               get_intact_fraction(storage::kMaxParityCount, demand.finished_worker_count));
  return {
      .copy = predict_seconds((column_count + 1) * demand.missing_bytes, column_count * demand.missing_bytes),
      .encoding = predict_seconds((1 + parity_fraction) * encoded_bytes, (1 + parity_fraction / 2) * encoded_bytes)};
}

double RestorationForecast::estimate_seconds(const RestorationSeconds& predicted, bool is_copying, double progress,
                                             double now_seconds) {
  if (!pace_ || is_copying != is_copying_ || progress < progress_) {
    pace_.emplace(kStageWindowSeconds);
    start_seconds_ = now_seconds;
  }
  is_copying_ = is_copying;
  progress_ = progress;
  pace_->add_counters({now_seconds, progress});
  const double stage_seconds = is_copying ? predicted.copy : predicted.encoding;
  // Buffers make the first progress faster than the hardware allows, and a small stage may report none until its end.
  const double min_seconds =
      progress > 0 ? (1 - progress) * stage_seconds : std::max(0.0, stage_seconds - (now_seconds - start_seconds_));
  return std::max(min_seconds, pace_->estimate_seconds(1 - progress)) + (is_copying ? predicted.encoding : 0);
}

}  // namespace pipesort::coordinator
