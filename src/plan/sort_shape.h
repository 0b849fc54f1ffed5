#pragma once

#include <cmath>
#include <cstdint>

#include "proto/common.pb.h"

namespace pipesort::plan {

inline constexpr double kMaxCompressionRatio = 1e6;

// What the planner needs to know about a sort job.
struct SortShape {
  // Of the records that pass the exchange. With a filter, the count is an estimate.
  std::uint64_t record_count = 0;
  std::uint32_t record_size = 100;
  // Only with a filter: of the records that it reads, and its memory on each node.
  std::uint64_t input_record_count = 0;
  std::uint32_t input_record_size = 0;
  std::size_t filter_bytes = 0;
  std::uint32_t input_replica_count = 1;
  // Each input file costs a seek.
  double mean_input_file_bytes = HUGE_VAL;
  // The size of the input's records divided by their stored size. At least 1.
  double input_compression_ratio = 1;
  bool compresses_output = false;
  // Of the input's parity groups. Not positive if it has none.
  std::uint32_t input_column_count = 0;
  std::uint64_t input_unit_bytes = 0;
  // The part of the input that has no usable replica, and is rebuilt from parity.
  double rebuilt_fraction = 0;
  std::uint32_t output_replica_count = 1;
  bool has_output_parity = false;
  // Parity bytes per output byte on the node that stores the most, which depends on the failure domains.
  double output_parity_fraction = 0;
  // The output's replicas or parity groups stay inside the racks, and so do not load the uplinks.
  bool is_protection_inside_racks = false;
  // As in pb::DatasetHeader: of the output, and of some input.
  bool keeps_rack_protection = false;
  bool input_keeps_rack_protection = false;
  pb::ExchangeRoute exchange_route = pb::ExchangeRoute::automatic;
  // If false, the planner does not choose merge groups.
  bool may_use_groups = true;
  // The time that is left until the job's deadline. Zero if it has none, or has missed it.
  double deadline_seconds = 0;
  // Faults come so often that direct rounds make no progress.
  bool has_stalled = false;
  // With merge groups, the part of the records that still needs disk space in buckets.
  double bucket_fraction = 0;
  // The sort has buckets, so its ranges follow from their counts, and need no margin for the sample.
  bool has_buckets = false;
  // A recovery round scans all records, but sorts only this part of them.
  double sorted_fraction = 1;
  // The part of the records that is in inputs which are sorted by the job's key already, and the number of these.
  double presorted_fraction = 0;
  std::uint32_t presorted_input_count = 1;
  // The lost nodes for whose recovery the sort reserves space. Zero once it has been admitted.
  std::uint32_t covered_loss_count = 0;
  // Unless zero, one range may not be divided, and has this multiple of the mean size.
  double largest_range_factor = 0;
  // The range of a lost node goes to one other node as a whole.
  bool has_prescribed_ranges = false;

  // Size of one replica of the output.
  double get_bytes() const { return static_cast<double>(record_count) * record_size; }

  std::uint64_t get_input_record_count() const { return input_record_size > 0 ? input_record_count : record_count; }
  std::uint32_t get_input_record_size() const { return input_record_size > 0 ? input_record_size : record_size; }
  double get_input_bytes() const { return static_cast<double>(get_input_record_count()) * get_input_record_size(); }
  // The sorted bytes for each byte of the input.
  double get_kept_fraction() const {
    return input_record_size > 0 && input_record_count > 0 ? get_bytes() / get_input_bytes() : 1;
  }

  bool has_protected_input() const { return input_replica_count > 1 || input_column_count > 0; }

  // The bytes that other disks read to provide one byte of a slow disk's input. Infinite if they cannot.
  double get_reads_per_moved_byte() const {
    if (!has_protected_input()) return HUGE_VAL;
    return input_replica_count > 1 ? 1 : input_column_count;
  }

  // The bytes that are written to disks for each byte of the output.
  double get_output_disk_factor() const { return output_replica_count + output_parity_fraction; }

  // The bytes that a node sends for each byte of its output. A parity accumulator forwards one of a row's two parity
  // units.
  double get_output_link_factor() const {
    return output_replica_count - 1 + (has_output_parity ? 1 + output_parity_fraction / 2 : 0);
  }

  // Throws InvalidInputError if a field is out of range.
  void validate() const;
};

// Returns the replica count with which an output survives the loss of a machine, and is as safe as its input.
std::uint32_t choose_default_replica_count(std::uint32_t input_replica_count, std::size_t failure_domain_count);

}  // namespace pipesort::plan
