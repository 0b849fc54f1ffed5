#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "coordinator/sort/groups/piece_table.h"
#include "coordinator/sort/sort_admission.h"
#include "proto/catalog.pb.h"

namespace pipesort::coordinator {

// Plans one round of a sort with merge groups: a distribution round while pieces are missing, and else a merge round.
// It does no I/O. Once the round has its ranges, the plan has all that a new leader needs.
class GroupedRound {
 public:
  // Sets the kind and the groups of `plan`, which becomes progress.round(). A merge round keeps only the members that
  // are holders, and requires that the pieces agree with all earlier scans; otherwise ProofError is thrown. The first
  // two arguments must outlive the object.
  GroupedRound(const SortParameters& parameters, pb::SortProgress& progress, PieceTable pieces,
               double split_read_fraction, pb::RoundPlan& plan);

  bool needs_sample() const { return progress_.buckets().ranges().empty(); }
  // Sets the fields that all members share, after the others.
  void fill_common_spec(std::size_t min_memory_bytes, pb::RoundSpec& spec) const;
  // Sets the fields of spec.member_index(), after its input files.
  void fill_member_spec(pb::RoundSpec& spec) const;

  // For a round that needs a sample: returns the relative sizes of the holders' ranges for `record_count` records.
  std::vector<double> choose_range_sizes(std::span<const pb::SampleSummary> summaries, double record_count) const;
  // Then divides the resulting `ranges` into buckets. Call select_ranges() next.
  void create_buckets(std::span<const pb::SampleSummary> summaries, std::span<const pb::KeyRange> ranges);
  // Completes the round's plan.
  void select_ranges(std::span<const pb::SampleSummary> summaries);
  // Returns those of the summaries that select_ranges() has got.
  const std::vector<pb::MemberCapacity>& get_capacities() const { return capacities_; }

 private:
  void plan_distribution(std::span<const pb::MemberCapacity> capacities);
  // Returns the tagged bytes of the group's records in `unfinished_ranges`, according to the sample.
  double estimate_group_bytes(std::uint32_t group_index, std::span<const pb::KeyRange> unfinished_ranges) const;
  double get_tagged_size() const;

  const SortParameters& parameters_;
  pb::SortProgress& progress_;
  const PieceTable pieces_;
  // As from plan::estimate_split_read_fraction().
  const double split_read_fraction_;
  // By group and slice, as in pb::GroupSpec::holder_points.
  std::vector<std::vector<std::uint16_t>> holder_points_;
  std::vector<pb::MemberCapacity> capacities_;
};

// Returns the update that has the ranges of progress.round() for the members of one group, or of none.
pb::RoundUpdate make_group_update(const pb::SortProgress& progress, std::optional<std::uint32_t> group_index);

}  // namespace pipesort::coordinator
