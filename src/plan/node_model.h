#pragma once

#include <vector>

#include "plan/cost_model.h"
#include "plan/load/read_balance.h"
#include "plan/pipeline_settings.h"
#include "plan/time_model.h"

namespace pipesort::plan {

// What a node writes to runs and reads back.
struct SpillEstimate {
  double spilled_bytes = 0;
  double run_count = 0;
  double merge_read_bytes = 0;
  // The part of the runs that intermediate merges read and write again.
  double remerged_fraction = 0;
};

// What the rest of the cluster means for one node.
struct NodeConditions {
  // What the node scans.
  double input_bytes = 0;
  // Until all disks of the cluster have read their input once; see predict_read_seconds().
  double cluster_read_seconds = 0;
  // The time of its rack's uplink if each node of the rack sends one byte to a random node.
  double uplink_seconds_per_byte = 0;
};

// The input on each disk of one node.
using NodeInput = std::vector<DiskLoad>;

// Returns the disks of `hardware` that have rates, or else all with kUnmeasuredBytesPerSecond. Throws InvalidInputError
// if it has none.
std::vector<pb::DiskRates> select_disks(const pb::NodeHardware& hardware);

// Returns the sum of the sequential rates of select_disks().
double get_nominal_rate(const pb::NodeHardware& hardware);

// Returns the shape of the first member of a round on `nodes`.
RoundShape make_round_shape(std::span<const pb::NodeHardware> nodes, const SortShape& shape, pb::ExchangeRoute route);

// Derives the costs of the time model for one node, with the settings that the node would choose. Immutable.
class NodeModel {
 public:
  // `round_shape` is that of the first member.
  // Throws as choose_pipeline_settings() does, and InvalidInputError if there is no disk.
  NodeModel(const pb::NodeHardware& hardware, const SortShape& shape, const SortScenario& scenario,
            const RoundShape& round_shape, const NodeConditions& conditions);

  pb::RoundCosts get_costs(double range_bytes) const;
  // For a round of merge groups of `kind`. `spill` is the writing of all its buckets, and `second_read` their reading.
  pb::RoundCosts get_group_costs(double range_bytes, pb::RoundKind kind, bool compresses_buckets) const;
  // Of buckets, and of runs in memory, while they exceed the memory. 1 if the node would not compress them.
  double get_compression_ratio() const { return compression_ratio_; }
  RangeComposition describe_range(double range_bytes) const;
  // `record_bytes` do not stay in memory.
  SpillEstimate estimate_spill(double record_bytes) const;

  WorkTime predict_sample() const;
  WorkTime predict_commit() const;

 private:
  pb::ResourceUse get_first_read_use() const;
  pb::ResourceUse get_rebuild_use() const;
  pb::ResourceUse get_second_read_use() const;
  // `is_precompressed` means that the sender has compressed pages at hand.
  pb::ResourceUse get_exchange_use(double range_bytes, bool crosses_racks, bool is_precompressed = false) const;
  pb::ResourceUse get_spill_use(double range_bytes) const;
  pb::ResourceUse get_run_read_use(double range_bytes, const SpillEstimate& spill) const;
  pb::ResourceUse get_output_use(double range_bytes) const;
  void add_scan(pb::ResourceUse& use) const;

  void add_reads(double bytes, double request_bytes, pb::ResourceUse& use) const;
  void add_writes(double bytes, std::size_t request_bytes, pb::ResourceUse& use) const;
  // The node sends and receives `link_bytes`. `spread_bytes` are sent to random nodes, and so may leave its rack.
  void add_traffic(double link_bytes, double spread_bytes, pb::ResourceUse& use) const;
  void add_core_seconds(double seconds, pb::ResourceUse& use) const;
  // Adds the time to compress and to decompress these bytes of records.
  void add_codec_seconds(double compressed_bytes, double decompressed_bytes, pb::ResourceUse& use) const;

  bool has_presorted_input() const { return round_shape_.may_reread && shape_.presorted_fraction > 0; }
  double get_read_rate(double request_bytes) const;
  double get_scan_request_bytes() const { return std::min(get_extent_bytes(), shape_.mean_input_file_bytes); }
  double get_extent_bytes() const { return static_cast<double>(settings_.chunks_per_extent * settings_.chunk_bytes); }
  double get_tagged_factor() const { return 1 + static_cast<double>(record::kOrdinalSize) / shape_.record_size; }
  // `nanoseconds_per_byte` applies to `bytes`, and `nanoseconds_per_record` to the records in them.
  double get_cpu_seconds(double bytes, double nanoseconds_per_byte, double nanoseconds_per_record = 0) const;

  SortShape shape_;
  std::vector<pb::DiskRates> disks_;
  RoundShape round_shape_;
  NodeConditions conditions_;
  PipelineSettings settings_;
  // Of incompressible records.
  double retained_bytes_;
  double link_rate_;
  double thread_count_;
  double parallel_speedup_;
  // Of the records, and of records with their ordinals, wherever they are compressed.
  double record_ratio_;
  double tagged_ratio_;
  // The part of the records that crosses a link in the exchange.
  double remote_fraction_;
  // Of runs in memory, which all sort threads compress, and of runs on disk, which the spill threads compress. 1 if
  // off.
  double compression_ratio_ = 1;
  double spill_compression_ratio_ = 1;
  bool uses_tls_;
  bool has_duplex_disks_;
};

// Returns the models of the members of a round. `inputs` has one element for each of `nodes`.
std::vector<NodeModel> make_node_models(std::span<const pb::NodeHardware> nodes, std::span<const NodeInput> inputs,
                                        const SortShape& shape, const SortScenario& scenario, pb::ExchangeRoute route);

}  // namespace pipesort::plan
