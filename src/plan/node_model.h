#pragma once

#include <algorithm>
#include <vector>

#include "plan/cost_model.h"
#include "plan/pipeline_settings.h"
#include "proto/sort_round.pb.h"
#include "sort/partition/reread_schedule.h"

namespace pipesort::plan {

// Seconds for which a phase needs each resource of a node. The stages overlap, so the largest is the phase's time.
struct ResourceSeconds {
  double disk = 0;
  double link = 0;
  double cpu = 0;
  // Of input, runs, output and its parity. Rebuilding and intermediate merges do not count.
  double disk_bytes = 0;

  double get_seconds() const { return std::max({disk, link, cpu}); }
  void raise_to(const ResourceSeconds& other) {
    *this = {std::max(disk, other.disk), std::max(link, other.link), std::max(cpu, other.cpu), disk_bytes};
  }
};

// What a node writes to runs and reads back.
struct SpillEstimate {
  double spilled_bytes = 0;
  double run_count = 0;
  double merge_read_bytes = 0;
  // Bytes that intermediate merges read and write again.
  double remerged_bytes = 0;
};

// What a node scans.
struct NodeInput {
  double bytes = 0;
  // The time that its most loaded disk needs. Zero if peers that hold replicas can take over chunks.
  double slowest_disk_seconds = 0;
};

// Returns the disks of `hardware` that have rates, or else all with kUnmeasuredBytesPerSecond. Throws InvalidInputError
// if it has none.
std::vector<pb::DiskRates> select_disks(const pb::NodeHardware& hardware);

// Returns the sum of the sequential rates of select_disks().
double get_nominal_rate(const pb::NodeHardware& hardware);

// Returns the shape of the first member of a round on `nodes`.
RoundShape make_round_shape(std::span<const pb::NodeHardware> nodes, const SortShape& shape,
                            const SortScenario& scenario, pb::ExchangeRoute route);

// The cost model: every prediction and every decision of the planner takes its times from here. The cost of one round
// on one node, with the settings that the node would choose. Immutable.
class NodeModel {
 public:
  // `round_shape` is that of the first member.
  // Throws as choose_pipeline_settings() does, and InvalidInputError if there is no disk.
  NodeModel(const pb::NodeHardware& hardware, const SortShape& shape, const SortScenario& scenario,
            const RoundShape& round_shape);

  // Returns the bytes of records that stay in memory.
  double get_retained_bytes() const { return retained_bytes_ * compression_ratio_; }

  // `disk_bytes` has the input of each disk.
  NodeInput make_input(std::span<const double> disk_bytes) const;
  NodeInput make_even_input(double bytes) const;

  SpillEstimate estimate_spill(double range_bytes) const;

  // Returns how the node would withhold records if all nodes were like it, and had `link_rate`, or no limit if that is
  // zero.
  sort::RereadSchedule choose_schedule(double range_bytes, double link_rate) const;

  // Returns the part of a range that arrives from presorted inputs during the merge.
  double get_streamed_fraction(double range_bytes) const;

  ResourceSeconds predict_sample(double scan_bytes) const;
  // The node receives `range_bytes`. It sends the `sent_fraction` of what it scans.
  ResourceSeconds predict_exchange(const NodeInput& input, double sent_fraction, double range_bytes) const;
  // Adds the rebuilding of shape.rebuilt_fraction to such a prediction. `scan_bytes` include the node's share of it.
  void add_rebuilding(double scan_bytes, ResourceSeconds& exchange) const;
  // The node writes `range_bytes` of its own output and `replica_bytes` for its peers.
  // Meanwhile it reads a part of its `scan_bytes` again, and `streamed_fraction` of them for the first time.
  ResourceSeconds predict_merge(double range_bytes, double replica_bytes, double scan_bytes,
                                const sort::RereadSchedule& schedule, double streamed_fraction = 0) const;
  ResourceSeconds predict_commit() const;

  // Returns the total rate of the disks for reads of input chunks.
  double get_scan_rate() const { return get_read_rate(get_extent_bytes()); }

 private:
  bool has_presorted_input() const;
  double get_read_rate(double request_bytes) const;
  double get_write_rate(std::size_t request_bytes) const;
  double get_extent_bytes() const { return static_cast<double>(settings_.chunks_per_extent * settings_.chunk_bytes); }
  double combine_disk_seconds(double read_seconds, double write_seconds) const;
  double get_tagged_factor() const { return 1 + static_cast<double>(record::kOrdinalSize) / shape_.record_size; }
  double get_run_bytes_per_byte(double compression_ratio) const;
  // `nanoseconds_per_byte` applies to `bytes`, and `nanoseconds_per_record` to the records in them.
  double get_cpu_seconds(double bytes, double nanoseconds_per_byte, double nanoseconds_per_record) const;
  double get_parallel_speedup() const;
  double get_network_nanoseconds_per_byte() const;

  SortShape shape_;
  std::vector<pb::DiskRates> disks_;
  RoundShape round_shape_;
  PipelineSettings settings_;
  // Of incompressible records.
  double retained_bytes_;
  double nominal_rate_;
  double mean_seek_seconds_ = 0;
  double link_rate_;
  double thread_count_;
  // The mean number of times that a record crosses a link in the exchange.
  double hop_count_;
  // Of runs in memory, which all sort threads compress, and of runs on disk, which one thread compresses. 1 if off.
  double compression_ratio_ = 1;
  double spill_compression_ratio_ = 1;
  bool uses_tls_;
  bool has_duplex_disks_;
};

}  // namespace pipesort::plan
