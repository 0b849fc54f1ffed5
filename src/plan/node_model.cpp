#include "plan/node_model.h"

#include <cmath>
#include <limits>

#include "io/rate_estimator.h"
#include "plan/calibration_noise.h"
#include "plan/exchange_route.h"
#include "plan/parity_settings.h"
#include "plan/presorted_input.h"
#include "plan/rebuild_load.h"
#include "plan/reread_plan.h"
#include "plan/splitters.h"
#include "record/sort_key.h"
#include "sort/runs/compression_policy.h"
#include "storage/manifest_layout.h"
#include "util/error.h"

namespace pipesort::plan {
namespace {

// CPU costs in nanoseconds on one core; journal/cpu-limits.md compares them with measurements.
constexpr double kScanPerRecord = 15;
constexpr double kScanPerByte = 0.35;
constexpr double kSortPerRecord = 36;
constexpr double kSortPerByte = 0.29;
constexpr double kMergePerRecord = 22;
constexpr double kMergePerByte = 0.38;
constexpr double kDiskPerByte = 0.1;
constexpr double kNetworkPerByte = 0.8;
// Both ends, without AVX-512, which halves it.
constexpr double kTlsPerByte = 0.6;
constexpr double kCompressPerByte = 0.5;
constexpr double kDecompressPerByte = 0.25;
// Threads share caches, memory bandwidth and often physical cores, so N of them do the work of N^exponent.
constexpr double kParallelSpeedupExponent = 0.6;

constexpr std::uint32_t kAssumedKeySize = 10;
constexpr double kSampleBlockBytes = 76 * kKiB;
constexpr double kMinMergeBytesPerRun = 64 * kKiB;
// Each disk syncs an output file, its checksums and their directory.
constexpr double kSyncsPerDisk = 3;

double get_effective_rate(double bytes_per_second, double seek_seconds, double request_bytes) {
  return request_bytes / (request_bytes / bytes_per_second + seek_seconds);
}

double get_remote_fraction(std::size_t member_count) { return 1 - 1 / static_cast<double>(member_count); }

// The leading bytes of all ordinals are zero, so runs of short records compress even if the records do not.
double estimate_run_compression_ratio(const SortShape& shape, double record_ratio) {
  const double ordinal_bytes = std::log2(static_cast<double>(shape.record_count) + 1) / 8;
  return static_cast<double>(shape.record_size + record::kOrdinalSize) /
         (shape.record_size / record_ratio + ordinal_bytes);
}

// Returns how many cores' worth of socket and TLS work a node does at most, with the transport's threads.
double get_network_parallelism(double thread_count) {
  return thread_count < 3 ? 1 : 0.55 * std::min(thread_count, 4.0);
}

bool has_rates(const pb::DiskRates& disk) {
  return disk.read_bytes_per_second() > 0 && disk.write_bytes_per_second() > 0;
}

// Returns the shape of the first node. Nodes on one host are grouped like nodes on separate ones.
exchange::RelayShape predict_relay_shape(std::vector<std::string> hosts, std::size_t node_count) {
  hosts.resize(node_count);
  return exchange::RelayTopology(assign_relay_groups(hosts)).get_shape(0);
}

}  // namespace

std::vector<pb::DiskRates> select_disks(const pb::NodeHardware& hardware) {
  if (hardware.disks().empty()) throw InvalidInputError("a node has disk_count=0");
  std::vector<pb::DiskRates> disks;
  std::ranges::copy_if(hardware.disks(), std::back_inserter(disks), has_rates);
  if (!disks.empty()) return disks;
  pb::DiskRates assumed_rates;
  assumed_rates.set_read_bytes_per_second(io::kUnmeasuredBytesPerSecond);
  assumed_rates.set_write_bytes_per_second(io::kUnmeasuredBytesPerSecond);
  disks.assign(hardware.disks_size(), assumed_rates);
  return disks;
}

double get_nominal_rate(const pb::NodeHardware& hardware) {
  double rate = 0;
  for (const pb::DiskRates& disk : select_disks(hardware))
    rate += (disk.read_bytes_per_second() + disk.write_bytes_per_second()) / 2;
  return rate;
}

RoundShape make_round_shape(std::span<const pb::NodeHardware> nodes, const SortShape& shape,
                            const SortScenario& scenario, pb::ExchangeRoute route) {
  RoundShape round{.record_size = shape.record_size,
                   .member_count = nodes.size(),
                   .bytes_per_member = static_cast<std::uint64_t>(shape.get_bytes()) / nodes.size(),
                   .output_replica_count = shape.output_replica_count,
                   .input_unit_bytes = shape.input_unit_bytes,
                   .has_rebuilt_input = shape.rebuilt_fraction > 0,
                   .min_memory_bytes = std::ranges::min(nodes, {}, &pb::NodeHardware::memory_bytes).memory_bytes(),
                   .may_reread = route == pb::ExchangeRoute::deferred};
  if (route == pb::ExchangeRoute::two_hop) round.relay = predict_relay_shape(scenario.hosts, nodes.size());
  if (shape.has_output_parity) {
    round.parity_unit_bytes =
        choose_parity_unit_record_count(nodes, shape.record_count, shape.record_size) * shape.record_size;
  }
  return round;
}

NodeModel::NodeModel(const pb::NodeHardware& hardware, const SortShape& shape, const SortScenario& scenario,
                     const RoundShape& round_shape)
    : shape_(shape),
      disks_(select_disks(hardware)),
      round_shape_(round_shape),
      settings_(choose_pipeline_settings(hardware, round_shape_)),
      retained_bytes_(static_cast<double>(estimate_retained_bytes(
          record::SortKeyFormat(shape.record_size,
                                {{.offset = 0, .length = std::min(shape.record_size, kAssumedKeySize)}}),
          settings_, round_shape_))),
      nominal_rate_(get_nominal_rate(hardware)),
      link_rate_(hardware.link_bytes_per_second() > 0
                     ? hardware.link_bytes_per_second() / scenario.network_oversubscription
                     : std::numeric_limits<double>::infinity()),
      thread_count_(std::max(1U, hardware.thread_count())),
      hop_count_(round_shape.relay ? get_remote_fraction(round_shape.relay->group_count) +
                                         get_remote_fraction(round_shape.relay->group_size)
                                   : get_remote_fraction(round_shape.member_count)),
      uses_tls_(scenario.uses_tls || hardware.uses_tls()),
      has_duplex_disks_(has_duplex_disks(hardware)) {
  for (const pb::DiskRates& disk : disks_) {
    mean_seek_seconds_ += disk.seek_seconds() / static_cast<double>(disks_.size());
  }
  const auto get_compression_ratio = [&](std::size_t compressing_thread_count) {
    const double cost = kCompressPerByte * 1e-9 * nominal_rate_ / static_cast<double>(compressing_thread_count);
    const double ratio = estimate_run_compression_ratio(shape, scenario.compression_ratio);
    return cost <= sort::CompressionPolicy::kMaxRelativeCost && ratio >= sort::CompressionPolicy::kMinRatio ? ratio : 1;
  };
  compression_ratio_ = get_compression_ratio(settings_.sort_thread_count);
  spill_compression_ratio_ = get_compression_ratio(1);
}

NodeInput NodeModel::make_input(std::span<const double> disk_bytes) const {
  NodeInput input;
  for (std::size_t index = 0; index < disk_bytes.size(); ++index) {
    const pb::DiskRates& disk = disks_[std::min(index, disks_.size() - 1)];
    const double rate = get_effective_rate(disk.read_bytes_per_second(), disk.seek_seconds(), get_extent_bytes());
    input.bytes += disk_bytes[index];
    input.slowest_disk_seconds = std::max(input.slowest_disk_seconds, disk_bytes[index] / rate);
  }
  return input;
}

NodeInput NodeModel::make_even_input(double bytes) const {
  return make_input(std::vector(disks_.size(), bytes / static_cast<double>(disks_.size())));
}

// Follows the sort engine: runs are as large as its memory, and at the barrier it trades retained records for prefetch
// buffers until one more byte of buffer saves as much time in seeks as it costs in writing and reading.
SpillEstimate NodeModel::estimate_spill(double range_bytes) const {
  const auto memory_bytes = static_cast<double>(settings_.run_memory_bytes);
  const auto extra_bytes = static_cast<double>(settings_.merge_extra_bytes);
  const double overflow_bytes = (range_bytes - get_retained_bytes()) * get_run_bytes_per_byte(compression_ratio_);
  if (overflow_bytes <= 0) return {};
  const double seek_bytes = mean_seek_seconds_ * nominal_rate_ / static_cast<double>(disks_.size());
  const double max_fan_in = std::max(2.0, memory_bytes / std::max(kMinMergeBytesPerRun, seek_bytes / 4));
  const double run_count = std::ceil(overflow_bytes / memory_bytes);
  const double fan_in = std::min(run_count, max_fan_in);
  const double prefetch_bytes = std::min(
      memory_bytes + extra_bytes,
      std::max({extra_bytes, fan_in * kMinMergeBytesPerRun, std::sqrt(overflow_bytes * fan_in * seek_bytes / 4)}));
  const double spilled_bytes = (overflow_bytes + prefetch_bytes - extra_bytes) *
                               get_run_bytes_per_byte(spill_compression_ratio_) /
                               get_run_bytes_per_byte(compression_ratio_);
  return {.spilled_bytes = spilled_bytes,
          .run_count = run_count,
          .merge_read_bytes = std::min(2 * prefetch_bytes / fan_in, static_cast<double>(settings_.request_bytes)),
          .remerged_bytes = spilled_bytes * (1 - fan_in / run_count)};
}

sort::RereadSchedule NodeModel::choose_schedule(double range_bytes, double link_rate) const {
  if (!round_shape_.may_reread) return {};
  pb::MemberCapacity capacity;
  capacity.set_disk_bytes_per_second(get_scan_rate());
  capacity.set_link_bytes_per_second(link_rate);
  capacity.set_has_duplex_disks(has_duplex_disks_);
  capacity.set_retained_bytes(static_cast<std::uint64_t>(get_retained_bytes()));
  sort::RereadConditions conditions = make_reread_conditions(capacity, range_bytes, shape_, round_shape_.member_count);
  conditions.compression_ratio = spill_compression_ratio_;
  return choose_reread_schedule(conditions);
}

double NodeModel::get_streamed_fraction(double range_bytes) const {
  if (!has_presorted_input()) return 0;
  const double fraction = shape_.presorted_fraction;
  const double retained_fraction = get_retained_bytes() / (range_bytes + 1);
  const double window_fraction = choose_merge_window(fraction, retained_fraction).get_range_fraction(fraction);
  // What a window has beyond the memory is spilled.
  return std::max(0.0, fraction - window_fraction) * std::min(1.0, retained_fraction / window_fraction);
}

bool NodeModel::has_presorted_input() const {
  return round_shape_.may_reread && shape_.presorted_fraction > 0 && shape_.sorted_fraction >= kMinRereadSortedFraction;
}

ResourceSeconds NodeModel::predict_sample(double scan_bytes) const {
  const double sample_bytes = std::min(
      scan_bytes, std::min<double>(kFirstStageBlockCount, 1 + scan_bytes / kMinStratumBytes) * kSampleBlockBytes);
  const std::uint32_t input_count = shape_.presorted_input_count;
  const std::uint64_t probe_count =
      has_presorted_input()
          ? input_count * choose_probe_count(shape_.presorted_fraction * scan_bytes / input_count, input_count)
          : 0;
  const double probe_seconds =
      static_cast<double>(probe_count * storage::kChecksumBlockSize) / get_read_rate(storage::kChecksumBlockSize);
  return {.disk = sample_bytes / get_read_rate(kSampleBlockBytes) + probe_seconds,
          .cpu = get_cpu_seconds(sample_bytes, 0, 200)};
}

ResourceSeconds NodeModel::predict_exchange(const NodeInput& input, double sent_fraction, double range_bytes) const {
  const double scan_bytes = input.bytes;
  const double spilled_bytes = estimate_spill(range_bytes).spilled_bytes;
  const double link_bytes = std::max(scan_bytes * sent_fraction, range_bytes) * get_tagged_factor() * hop_count_;
  const double spilled_raw_bytes = spilled_bytes / get_run_bytes_per_byte(spill_compression_ratio_);
  const double compression_seconds = get_cpu_seconds(range_bytes, kCompressPerByte, 0) +
                                     get_cpu_seconds(spilled_raw_bytes, kDecompressPerByte + kCompressPerByte, 0);
  const double sort_seconds = get_cpu_seconds(range_bytes, kSortPerByte, kSortPerRecord);
  const double spill_seconds = get_cpu_seconds(spilled_raw_bytes, kMergePerByte, kMergePerRecord);
  const double scan_seconds = get_cpu_seconds(scan_bytes, kScanPerByte, kScanPerRecord);
  const double network_seconds = get_cpu_seconds(link_bytes, get_network_nanoseconds_per_byte(), 0);
  const double io_cpu_seconds = get_cpu_seconds(scan_bytes + spilled_bytes, kDiskPerByte, 0);
  const double cpu_seconds = io_cpu_seconds + scan_seconds + network_seconds + sort_seconds + spill_seconds +
                             (compression_ratio_ > 1 && spilled_bytes > 0 ? compression_seconds : 0);
  return {.disk = std::max(input.slowest_disk_seconds,
                           combine_disk_seconds(scan_bytes / get_scan_rate(),
                                                spilled_bytes / get_write_rate(settings_.request_bytes))),
          .link = link_bytes / link_rate_,
          .cpu = std::max({cpu_seconds / get_parallel_speedup(),
                           network_seconds / get_network_parallelism(thread_count_), spill_seconds}),
          .disk_bytes = scan_bytes + spilled_bytes};
}

// The members rebuild first, and then scan what they have not served meanwhile.
void NodeModel::add_rebuilding(double scan_bytes, ResourceSeconds& exchange) const {
  const RebuildLoad load = estimate_rebuild_load(shape_, shape_.rebuilt_fraction, round_shape_.member_count);
  if (load.max_reads == 0) return;
  const double stored_bytes = scan_bytes * (1 - shape_.rebuilt_fraction);
  // There is one share for each disk, and its next piece waits for the slowest column, so half of the columns are in
  // flight. In a closed queueing network, disks with q requests each are busy for q / (q + 1) of the time.
  const double request_count = (shape_.input_column_count + 1) / 2.0 * load.max_reads / load.mean_reads;
  const double read_rate =
      request_count / (request_count + 1) * get_read_rate(static_cast<double>(settings_.rebuild.piece_bytes));
  const double saved_bytes = scan_bytes - stored_bytes * (1 - load.shared_fraction);
  exchange.disk += load.max_reads * stored_bytes / std::min(read_rate, link_rate_) - saved_bytes / get_scan_rate();
  exchange.link += load.max_reads * stored_bytes / link_rate_;
  exchange.cpu +=
      get_cpu_seconds(load.mean_reads * stored_bytes, get_network_nanoseconds_per_byte(), 0) / get_parallel_speedup();
}

ResourceSeconds NodeModel::predict_merge(double range_bytes, double replica_bytes, double scan_bytes,
                                         const sort::RereadSchedule& schedule, double streamed_fraction) const {
  const double unsorted_fraction = 1 - shape_.presorted_fraction;
  const double withheld_bytes =
      range_bytes * (streamed_fraction + unsorted_fraction * schedule.get_withheld_fraction());
  const double reread_bytes = scan_bytes * (streamed_fraction + unsorted_fraction * schedule.get_reread_fraction());
  const double open_fraction = streamed_fraction > 0 ? 1 : schedule.merged_fraction;
  const double resent_bytes = withheld_bytes * get_tagged_factor() * hop_count_;
  const SpillEstimate spill = estimate_spill(range_bytes - withheld_bytes);
  const double read_bytes = spill.spilled_bytes + spill.remerged_bytes;
  const double read_seconds = read_bytes > 0 ? read_bytes / get_read_rate(spill.merge_read_bytes) : 0;
  const double parity_bytes = range_bytes * shape_.output_parity_fraction;
  const double link_bytes = std::max(replica_bytes, range_bytes * shape_.get_output_link_factor()) + resent_bytes;
  const double resend_seconds = get_cpu_seconds(reread_bytes, kScanPerByte + kDiskPerByte, kScanPerRecord) +
                                get_cpu_seconds(withheld_bytes, kSortPerByte, kSortPerRecord);
  const double merge_seconds =
      get_cpu_seconds(range_bytes + spill.remerged_bytes,
                      kMergePerByte + (compression_ratio_ > 1 ? kDecompressPerByte : 0), kMergePerRecord);
  const double proof_seconds = get_cpu_seconds(range_bytes, kScanPerByte, 0);
  const double network_seconds = get_cpu_seconds(link_bytes, get_network_nanoseconds_per_byte(), 0);
  const double write_bytes = spill.remerged_bytes + range_bytes + replica_bytes;
  const double io_cpu_seconds = get_cpu_seconds(read_bytes + write_bytes, kDiskPerByte, 0);
  const double write_seconds = write_bytes / get_write_rate(settings_.request_bytes) +
                               (parity_bytes > 0 ? parity_bytes / get_write_rate(round_shape_.parity_unit_bytes) : 0);
  const double output_seconds = combine_disk_seconds(read_seconds, write_seconds);
  // With full memory, second reads wait for the merge to free pages, and the merge waits for their step.
  const double step_wait_seconds =
      streamed_fraction > 0 ? 0 : resend_seconds / static_cast<double>(settings_.partition_thread_count);
  // The link has to deliver the second reads before the last part of the merge.
  const double last_part_seconds =
      withheld_bytes > 0
          ? (1 - open_fraction) * std::max(output_seconds - (link_bytes - resent_bytes) / link_rate_, 0.0)
          : 0;
  return {
      .disk = (1 - open_fraction) * output_seconds +
              combine_disk_seconds(open_fraction * read_seconds + reread_bytes / get_scan_rate(),
                                   open_fraction * write_seconds),
      .link = link_bytes / link_rate_ + last_part_seconds,
      .cpu = std::max(
          {(io_cpu_seconds + merge_seconds + proof_seconds + network_seconds + resend_seconds) / get_parallel_speedup(),
           (merge_seconds + proof_seconds) / static_cast<double>(settings_.merge_thread_count) + step_wait_seconds,
           network_seconds / get_network_parallelism(thread_count_)}),
      .disk_bytes = reread_bytes + spill.spilled_bytes + range_bytes + replica_bytes + parity_bytes};
}

ResourceSeconds NodeModel::predict_commit() const {
  return {.disk = kSyncsPerDisk * shape_.output_replica_count * mean_seek_seconds_};
}

double NodeModel::get_read_rate(double request_bytes) const {
  double rate = 0;
  for (const pb::DiskRates& disk : disks_) {
    rate += get_effective_rate(disk.read_bytes_per_second(), disk.seek_seconds(), request_bytes);
  }
  return rate;
}

double NodeModel::get_write_rate(std::size_t request_bytes) const {
  double rate = 0;
  for (const pb::DiskRates& disk : disks_) {
    rate += get_effective_rate(disk.write_bytes_per_second(), disk.seek_seconds(), static_cast<double>(request_bytes));
  }
  return rate;
}

double NodeModel::combine_disk_seconds(double read_seconds, double write_seconds) const {
  return has_duplex_disks_ ? std::max(read_seconds, write_seconds) : read_seconds + write_seconds;
}

double NodeModel::get_run_bytes_per_byte(double compression_ratio) const {
  return (1 + static_cast<double>(record::kOrdinalSize) / shape_.record_size) / compression_ratio;
}

double NodeModel::get_cpu_seconds(double bytes, double nanoseconds_per_byte, double nanoseconds_per_record) const {
  return bytes * (nanoseconds_per_byte + nanoseconds_per_record / shape_.record_size) * 1e-9;
}

double NodeModel::get_parallel_speedup() const { return std::pow(thread_count_, kParallelSpeedupExponent); }

double NodeModel::get_network_nanoseconds_per_byte() const { return kNetworkPerByte + (uses_tls_ ? kTlsPerByte : 0); }

}  // namespace pipesort::plan
