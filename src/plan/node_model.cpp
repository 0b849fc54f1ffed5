#include "plan/node_model.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>

#include "io/disk/rate_estimator.h"
#include "plan/calibration_noise.h"
#include "plan/parity_settings.h"
#include "plan/ranges/presorted_input.h"
#include "plan/ranges/splitters.h"
#include "plan/rebuild_load.h"
#include "plan/reread_plan.h"
#include "record/frames/page_compression.h"
#include "record/sort_key.h"
#include "sort/runs/compression_policy.h"
#include "sort/runs/store_geometry.h"
#include "storage/files/manifest_layout.h"
#include "util/error.h"

namespace pipesort::plan {
namespace {

// CPU costs in nanoseconds on one core; journal/cpu-limits.md compares them with measurements.
constexpr double kSamplePerRecord = 200;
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
// Of packed columns, with the choice of the encoding. See journal/compressed-datasets.md.
constexpr double kCompressPerByte = 0.4;
constexpr double kDecompressPerByte = 0.22;
// Threads share caches, memory bandwidth and often physical cores, so N of them do the work of N^exponent.
constexpr double kParallelSpeedupExponent = 0.6;
// A frame stays in the cache of one core.
constexpr double kCodecSpeedupExponent = 0.9;

// A pass that saturates the uplinks leaves them partly idle at its start, and while its last senders finish. See
// journal/racks.md.
constexpr double kUplinkEfficiency = 0.9;

constexpr std::uint32_t kAssumedKeySize = 10;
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

// Returns NodeConditions::uplink_seconds_per_byte for each node.
std::vector<double> list_uplink_costs(std::span<const Uplink> uplinks, std::size_t node_count) {
  std::map<std::string_view, double> rack_sizes;
  for (const Uplink& uplink : uplinks) ++rack_sizes[uplink.rack];
  std::vector<double> costs;
  for (const Uplink& uplink : uplinks) {
    const double rack_size = rack_sizes[uplink.rack];
    const double leaving_bytes = rack_size * (1 - rack_size / static_cast<double>(uplinks.size()));
    costs.push_back(uplink.bytes_per_second > 0 ? leaving_bytes / (kUplinkEfficiency * uplink.bytes_per_second) : 0);
  }
  costs.resize(node_count);
  return costs;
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

RoundShape make_round_shape(std::span<const pb::NodeHardware> nodes, const SortShape& shape, pb::ExchangeRoute route) {
  RoundShape round{.record_size = shape.record_size,
                   .input_record_size = shape.input_record_size,
                   .filter_bytes = shape.filter_bytes,
                   .member_count = nodes.size(),
                   .bytes_per_member = static_cast<std::uint64_t>(shape.get_input_bytes()) / nodes.size(),
                   .range_fraction = shape.sorted_fraction * shape.get_kept_fraction(),
                   .output_replica_count = shape.output_replica_count,
                   .input_unit_bytes = shape.input_unit_bytes,
                   .has_rebuilt_input = shape.rebuilt_fraction > 0,
                   .has_input_replicas = shape.input_replica_count > 1,
                   .compression_ratio = shape.input_compression_ratio,
                   .may_reread = route == pb::ExchangeRoute::deferred};
  round.largest_range_factor = shape.largest_range_factor;
  round.page_bytes =
      choose_page_bytes(round, std::ranges::min_element(nodes, {}, &pb::NodeHardware::memory_bytes)->memory_bytes());
  if (shape.has_output_parity) {
    round.parity_unit_bytes =
        choose_parity_unit_record_count(nodes, shape.record_count, shape.record_size) * shape.record_size;
  }
  return round;
}

NodeModel::NodeModel(const pb::NodeHardware& hardware, const SortShape& shape, const SortScenario& scenario,
                     const RoundShape& round_shape, const NodeConditions& conditions)
    : shape_(shape),
      disks_(select_disks(hardware)),
      round_shape_(round_shape),
      conditions_(conditions),
      settings_(choose_pipeline_settings(hardware, round_shape_)),
      retained_bytes_(static_cast<double>(estimate_retained_bytes(
          record::SortKeyFormat(shape.record_size,
                                {{.offset = 0, .length = std::min(shape.record_size, kAssumedKeySize)}}),
          settings_, round_shape_))),
      link_rate_(hardware.link_bytes_per_second() > 0
                     ? hardware.link_bytes_per_second() / scenario.network_oversubscription
                     : std::numeric_limits<double>::infinity()),
      thread_count_(std::max(1U, hardware.thread_count())),
      parallel_speedup_(std::pow(thread_count_, kParallelSpeedupExponent)),
      record_ratio_(std::max(scenario.compression_ratio, shape.input_compression_ratio)),
      tagged_ratio_(estimate_run_compression_ratio(shape, record_ratio_)),
      remote_fraction_(get_remote_fraction(round_shape.member_count)),
      uses_tls_(scenario.uses_tls || hardware.uses_tls()),
      has_duplex_disks_(has_duplex_disks(hardware)) {
  const double nominal_rate = get_nominal_rate(hardware);
  const auto choose_ratio = [&](std::size_t compressing_thread_count) {
    const double cost = kCompressPerByte * 1e-9 * nominal_rate / static_cast<double>(compressing_thread_count);
    return cost <= sort::CompressionPolicy::kMaxRelativeCost && tagged_ratio_ >= sort::CompressionPolicy::kMinRatio
               ? tagged_ratio_
               : 1;
  };
  compression_ratio_ = choose_ratio(settings_.sort_thread_count);
  spill_compression_ratio_ = choose_ratio(sort::get_max_spill_thread_count(settings_.merge_thread_count));
}

pb::RoundCosts NodeModel::get_costs(double range_bytes) const {
  const SpillEstimate spill = estimate_spill(range_bytes - retained_bytes_ * compression_ratio_);
  pb::RoundCosts costs;
  *costs.mutable_first_read() = get_first_read_use();
  *costs.mutable_rebuild() = get_rebuild_use();
  *costs.mutable_second_read() = get_second_read_use();
  *costs.mutable_exchange() = get_exchange_use(range_bytes, /*crosses_racks=*/true);
  *costs.mutable_spill() = get_spill_use(range_bytes);
  *costs.mutable_run_read() = get_run_read_use(range_bytes, spill);
  *costs.mutable_output() = get_output_use(range_bytes);
  costs.set_run_compression_ratio(spill_compression_ratio_);
  if (compression_ratio_ > 1 && range_bytes > retained_bytes_) {
    add_codec_seconds(range_bytes, 0, *costs.mutable_exchange());
    add_codec_seconds(0, range_bytes, *costs.mutable_output());
    pb::ResourceUse& output = *costs.mutable_output();
    output.set_merge_threads(output.merge_threads() + get_cpu_seconds(range_bytes, kDecompressPerByte) /
                                                          static_cast<double>(settings_.merge_thread_count));
  }
  return costs;
}

pb::RoundCosts NodeModel::get_group_costs(double range_bytes, pb::RoundKind kind, bool compresses_buckets) const {
  const bool is_merge = kind == pb::merge_round;
  const double bucket_bytes = range_bytes * get_tagged_factor() / (compresses_buckets ? compression_ratio_ : 1);
  pb::RoundCosts costs;
  *costs.mutable_first_read() = get_first_read_use();
  *costs.mutable_rebuild() = get_rebuild_use();
  *costs.mutable_exchange() = get_exchange_use(range_bytes, !is_merge, is_merge && compresses_buckets);
  if (compresses_buckets && !is_merge) add_codec_seconds(range_bytes, 0, *costs.mutable_exchange());
  add_writes(bucket_bytes, settings_.request_bytes, *costs.mutable_spill());
  add_reads(bucket_bytes, get_extent_bytes(), *costs.mutable_second_read());
  add_core_seconds(get_cpu_seconds(bucket_bytes, kScanPerByte, kScanPerRecord), *costs.mutable_second_read());
  *costs.mutable_run_read() = costs.second_read();
  *costs.mutable_output() = get_output_use(range_bytes);
  return costs;
}

RangeComposition NodeModel::describe_range(double range_bytes) const {
  const double retained_fraction = retained_bytes_ * compression_ratio_ / (range_bytes + 1);
  if (!has_presorted_input())
    return {.retained_fraction = retained_fraction, .rebuilt_fraction = shape_.rebuilt_fraction};
  const double fraction = shape_.presorted_fraction;
  const double window_fraction = choose_merge_window(fraction, retained_fraction).get_range_fraction(fraction);
  // What a window has beyond the memory is spilled.
  return {.retained_fraction = retained_fraction,
          .presorted_fraction = fraction,
          .streamed_fraction =
              std::max(0.0, fraction - window_fraction) * std::min(1.0, retained_fraction / window_fraction),
          .rebuilt_fraction = shape_.rebuilt_fraction};
}

// Follows the sort engine: runs are as large as its memory, and it trades retained records for prefetch buffers until
// one more byte of buffer saves as much time in seeks as it costs in writing and reading.
SpillEstimate NodeModel::estimate_spill(double record_bytes) const {
  const auto request_bytes = static_cast<double>(settings_.request_bytes);
  if (record_bytes <= 0) return {.merge_read_bytes = request_bytes};
  const auto memory_bytes = static_cast<double>(settings_.run_memory_bytes);
  const auto extra_bytes = static_cast<double>(settings_.merge_extra_bytes);
  const auto seek_bytes = static_cast<double>(settings_.seek_bytes);
  const double overflow_bytes = record_bytes * get_tagged_factor() / compression_ratio_;
  const double max_fan_in = std::max(2.0, memory_bytes / std::max(kMinMergeBytesPerRun, seek_bytes / 4));
  const double run_count = std::ceil(overflow_bytes / memory_bytes);
  const double fan_in = std::min(run_count, max_fan_in);
  const double prefetch_bytes = std::min(
      memory_bytes + extra_bytes,
      std::max({extra_bytes, fan_in * kMinMergeBytesPerRun, std::sqrt(overflow_bytes * fan_in * seek_bytes / 4)}));
  return {.spilled_bytes = record_bytes * get_tagged_factor() / spill_compression_ratio_,
          .run_count = run_count,
          .merge_read_bytes = std::min(2 * prefetch_bytes / fan_in, request_bytes),
          .remerged_fraction = 1 - fan_in / run_count};
}

WorkTime NodeModel::predict_sample() const {
  const auto scan_bytes = static_cast<double>(round_shape_.bytes_per_member);
  const std::size_t key_count = choose_sample_key_count(round_shape_.bytes_per_member / shape_.record_size);
  const auto block_bytes =
      static_cast<double>(std::min(key_count * shape_.record_size / kFirstStageBlockCount, kMaxSampleBlockBytes));
  const double sample_bytes =
      std::min(scan_bytes, std::min<double>(kFirstStageBlockCount, 1 + scan_bytes / kMinStratumBytes) * block_bytes);
  const std::uint32_t input_count = shape_.presorted_input_count;
  const std::uint64_t probe_count =
      has_presorted_input()
          ? input_count * choose_probe_count(shape_.presorted_fraction * scan_bytes / input_count, input_count)
          : 0;
  pb::RoundCosts costs;
  pb::ResourceUse& use = *costs.mutable_first_read();
  add_reads(sample_bytes, block_bytes, use);
  add_reads(static_cast<double>(probe_count * storage::kChecksumBlockSize), storage::kChecksumBlockSize, use);
  add_core_seconds(get_cpu_seconds(sample_bytes, 0, kSamplePerRecord), use);
  return predict_time(costs, Work{.first_read = 1});
}

WorkTime NodeModel::predict_commit() const {
  const double seek_seconds = std::ranges::max(disks_, {}, &pb::DiskRates::seek_seconds).seek_seconds();
  return {.seconds = kSyncsPerDisk * shape_.output_replica_count * seek_seconds};
}

pb::ResourceUse NodeModel::get_first_read_use() const {
  pb::ResourceUse use;
  add_scan(use);
  const double seek_factor =
      1 + static_cast<double>(settings_.seek_bytes) * shape_.input_compression_ratio / get_scan_request_bytes();
  use.set_slowest_disk(conditions_.cluster_read_seconds * seek_factor / shape_.input_compression_ratio);
  // The faster disks spend the rest of that time on the input of the slower ones.
  if (shape_.has_protected_input()) use.set_disks(use.slowest_disk());
  return use;
}

// The members rebuild first, and then scan what they have not served meanwhile.
pb::ResourceUse NodeModel::get_rebuild_use() const {
  const RebuildLoad load = estimate_rebuild_load(shape_, shape_.rebuilt_fraction, round_shape_.member_count);
  if (load.max_reads == 0) return {};
  const double input_bytes = conditions_.input_bytes / shape_.input_compression_ratio;
  const double stored_bytes = input_bytes * (1 - shape_.rebuilt_fraction);
  // There is one share for each disk, and its next piece waits for the slowest of k columns. With exponential response
  // times that takes 1 + 1/2 + ... + 1/k times the mean, which divides the k requests in flight.
  double harmonic_number = 0;
  for (std::uint32_t index = 1; index <= shape_.input_column_count; ++index) harmonic_number += 1.0 / index;
  // In a closed queueing network, disks with q requests each are busy for q / (q + 1) of the time.
  const double request_count = shape_.input_column_count / harmonic_number * load.max_reads / load.mean_reads;
  const double read_rate =
      request_count / (request_count + 1) * get_read_rate(static_cast<double>(settings_.rebuild.piece_bytes));
  const double saved_bytes = input_bytes - stored_bytes * (1 - load.shared_fraction);
  pb::ResourceUse use;
  use.set_disks(load.max_reads * stored_bytes / std::min(read_rate, link_rate_) -
                saved_bytes / get_read_rate(get_extent_bytes()));
  add_traffic(load.max_reads * stored_bytes, load.mean_reads * stored_bytes, use);
  return use;
}

pb::ResourceUse NodeModel::get_second_read_use() const {
  pb::ResourceUse use;
  add_scan(use);
  // With full memory, second reads wait for the merge to free pages, and the merge waits until they are sorted.
  const double sort_seconds =
      get_cpu_seconds(conditions_.input_bytes * shape_.sorted_fraction, kSortPerByte, kSortPerRecord);
  use.set_merge_threads((use.cores() * parallel_speedup_ + sort_seconds) /
                        static_cast<double>(settings_.partition_thread_count));
  return use;
}

pb::ResourceUse NodeModel::get_exchange_use(double range_bytes, bool crosses_racks, bool is_precompressed) const {
  const double record_bytes = std::max(conditions_.input_bytes * shape_.sorted_fraction, range_bytes);
  const auto get_use = [&](double ratio) {
    const double bytes = record_bytes * get_tagged_factor() / ratio;
    pb::ResourceUse use;
    add_traffic(bytes * remote_fraction_, crosses_racks ? bytes : 0, use);
    add_core_seconds(get_cpu_seconds(range_bytes, kSortPerByte, kSortPerRecord), use);
    if (ratio > 1) add_codec_seconds(is_precompressed ? 0 : record_bytes, range_bytes, use);
    return use;
  };
  const pb::ResourceUse plain = get_use(1);
  const pb::ResourceUse compressed = get_use(tagged_ratio_);
  // Senders compress only in time that they would spend waiting for the network.
  const bool does_compression_pay =
      tagged_ratio_ >= record::kMinPageRatio && compressed.cores() < std::max(plain.link(), plain.uplink());
  return is_precompressed || does_compression_pay ? compressed : plain;
}

pb::ResourceUse NodeModel::get_spill_use(double range_bytes) const {
  pb::ResourceUse use;
  add_writes(range_bytes * get_tagged_factor() / spill_compression_ratio_, settings_.request_bytes, use);
  const double merge_seconds = get_cpu_seconds(range_bytes, kMergePerByte, kMergePerRecord);
  const std::size_t spill_thread_count = sort::get_max_spill_thread_count(settings_.merge_thread_count);
  use.set_merge_threads(merge_seconds / static_cast<double>(spill_thread_count));
  add_core_seconds(merge_seconds, use);
  add_codec_seconds(spill_compression_ratio_ > 1 ? range_bytes : 0, compression_ratio_ > 1 ? range_bytes : 0, use);
  return use;
}

pb::ResourceUse NodeModel::get_run_read_use(double range_bytes, const SpillEstimate& spill) const {
  const double bytes = range_bytes * get_tagged_factor() / spill_compression_ratio_;
  const double remerged_bytes = bytes * spill.remerged_fraction;
  pb::ResourceUse use;
  add_reads(bytes + remerged_bytes, spill.merge_read_bytes, use);
  add_writes(remerged_bytes, settings_.request_bytes, use);
  const double merge_seconds = get_cpu_seconds(remerged_bytes, kMergePerByte, kMergePerRecord);
  use.set_merge_threads(merge_seconds / static_cast<double>(settings_.merge_thread_count));
  add_core_seconds(merge_seconds, use);
  return use;
}

pb::ResourceUse NodeModel::get_output_use(double range_bytes) const {
  pb::ResourceUse use;
  const double stored_bytes = range_bytes / (shape_.compresses_output ? record_ratio_ : 1);
  // Each frame is decoded again for the proof. Incompressible records pass the codec at little cost.
  if (stored_bytes < range_bytes) add_codec_seconds(range_bytes, range_bytes, use);
  add_writes(stored_bytes * shape_.output_replica_count, settings_.request_bytes, use);
  if (shape_.has_output_parity) {
    add_writes(stored_bytes * shape_.output_parity_fraction, round_shape_.parity_unit_bytes, use);
  }
  const double link_bytes = stored_bytes * shape_.get_output_link_factor();
  add_traffic(link_bytes, shape_.is_protection_inside_racks ? 0 : link_bytes, use);
  // The proof reads the output as the scan reads the input.
  const double merge_seconds = get_cpu_seconds(range_bytes, kMergePerByte + kScanPerByte, kMergePerRecord);
  use.set_merge_threads(merge_seconds / static_cast<double>(settings_.merge_thread_count));
  add_core_seconds(merge_seconds, use);
  return use;
}

void NodeModel::add_scan(pb::ResourceUse& use) const {
  const double ratio = shape_.input_compression_ratio;
  add_reads(conditions_.input_bytes / ratio, get_scan_request_bytes() / ratio, use);
  if (ratio > 1) add_codec_seconds(0, conditions_.input_bytes, use);
  add_core_seconds(get_cpu_seconds(conditions_.input_bytes, kScanPerByte, kScanPerRecord), use);
}

void NodeModel::add_reads(double bytes, double request_bytes, pb::ResourceUse& use) const {
  use.set_disks(use.disks() + bytes / get_read_rate(request_bytes));
  use.set_disk_bytes(use.disk_bytes() + bytes);
  add_core_seconds(get_cpu_seconds(bytes, kDiskPerByte), use);
}

void NodeModel::add_writes(double bytes, std::size_t request_bytes, pb::ResourceUse& use) const {
  double rate = 0;
  for (const pb::DiskRates& disk : disks_) {
    rate += get_effective_rate(disk.write_bytes_per_second(), disk.seek_seconds(), static_cast<double>(request_bytes));
  }
  if (has_duplex_disks_) {
    use.set_duplex_writes(use.duplex_writes() + bytes / rate);
  } else {
    use.set_disks(use.disks() + bytes / rate);
  }
  use.set_disk_bytes(use.disk_bytes() + bytes);
  add_core_seconds(get_cpu_seconds(bytes, kDiskPerByte), use);
}

void NodeModel::add_traffic(double link_bytes, double spread_bytes, pb::ResourceUse& use) const {
  use.set_link(use.link() + link_bytes / link_rate_);
  use.set_uplink(use.uplink() + spread_bytes * conditions_.uplink_seconds_per_byte);
  const double cpu_seconds = get_cpu_seconds(link_bytes, kNetworkPerByte + (uses_tls_ ? kTlsPerByte : 0));
  use.set_network_threads(use.network_threads() + cpu_seconds / get_network_parallelism(thread_count_));
  add_core_seconds(cpu_seconds, use);
}

void NodeModel::add_core_seconds(double seconds, pb::ResourceUse& use) const {
  use.set_cores(use.cores() + seconds / parallel_speedup_);
}

void NodeModel::add_codec_seconds(double compressed_bytes, double decompressed_bytes, pb::ResourceUse& use) const {
  const double seconds =
      get_cpu_seconds(compressed_bytes, kCompressPerByte) + get_cpu_seconds(decompressed_bytes, kDecompressPerByte);
  use.set_cores(use.cores() + seconds / std::pow(thread_count_, kCodecSpeedupExponent));
}

double NodeModel::get_read_rate(double request_bytes) const {
  double rate = 0;
  for (const pb::DiskRates& disk : disks_) {
    rate += get_effective_rate(disk.read_bytes_per_second(), disk.seek_seconds(), request_bytes);
  }
  return rate;
}

double NodeModel::get_cpu_seconds(double bytes, double nanoseconds_per_byte, double nanoseconds_per_record) const {
  return bytes * (nanoseconds_per_byte + nanoseconds_per_record / shape_.record_size) * 1e-9;
}

std::vector<NodeModel> make_node_models(std::span<const pb::NodeHardware> nodes, std::span<const NodeInput> inputs,
                                        const SortShape& shape, const SortScenario& scenario, pb::ExchangeRoute route) {
  const auto sum_loads = [](std::span<const DiskLoad> loads) {
    DiskLoad sum;
    for (const DiskLoad& load : loads) sum = {sum.bytes + load.bytes, sum.bytes_per_second + load.bytes_per_second};
    return sum;
  };
  std::vector<DiskLoad> disks;
  for (const NodeInput& input : inputs) disks.insert(disks.end(), input.begin(), input.end());
  const double read_seconds = predict_read_seconds(disks, shape.get_reads_per_moved_byte());
  const std::vector<double> uplink_costs = list_uplink_costs(scenario.uplinks, nodes.size());
  const RoundShape round_shape = make_round_shape(nodes, shape, route);
  std::vector<NodeModel> models;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const DiskLoad load = sum_loads(inputs[index]);
    const double input_bytes = shape.input_replica_count > 1 ? read_seconds * load.bytes_per_second : load.bytes;
    models.emplace_back(nodes[index], shape, scenario, round_shape,
                        NodeConditions{input_bytes, read_seconds, uplink_costs[index]});
  }
  return models;
}

}  // namespace pipesort::plan
