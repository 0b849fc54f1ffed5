#pragma once

#include <map>
#include <optional>
#include <span>

#include "coordinator/health/cluster_view.h"
#include "coordinator/sort/control/job_sample.h"
#include "coordinator/sort/finished_output.h"
#include "coordinator/sort/groups/grouped_round.h"
#include "coordinator/sort/sort_admission.h"
#include "proto/catalog.pb.h"

namespace pipesort::coordinator {

// Collects the sample summaries of a round's members, and chooses the ranges and their cuts from them.
class RangeSelector {
 public:
  enum class Outcome {
    // The members have to send the summaries of get_stage(), from get_block_count() blocks.
    kSampleExtended,
    // The progress has a new largest_range_factor, for which the round should be planned again.
    kLargeRangeFound,
    // The plan has its ranges.
    kSelected,
  };

  // The arguments must outlive the object.
  RangeSelector(const SortParameters& parameters, pb::SortProgress& progress, JobSample& sample)
      : parameters_(parameters),
        shape_(parameters.shape),
        control_(parameters.partition_control),
        progress_(progress),
        plan_(*progress.mutable_round()),
        sample_(sample) {}

  // Ignores a summary of an earlier stage.
  void add_summary(std::uint32_t member_index, const pb::SampleSummary& summary);
  bool has_all_summaries() const { return std::cmp_equal(summaries_.size(), plan_.members_size()); }
  const std::map<std::uint32_t, pb::SampleSummary>& get_summaries() const { return summaries_; }
  // Consumes the summaries, which must be complete. `groups` is null in a direct round. Throws as refuse_range() does.
  Outcome select_ranges(const pb::RoundSpec& spec, const WorkerMap& workers, GroupedRound* groups);

  // Throws InsufficientSpaceError for a range that exceeds max_output_record_count and that the request does not allow
  // to be divided. `record_count` is an estimate, or nothing if the member has found the limit exceeded.
  [[noreturn]] void refuse_range(std::uint32_t member_index, std::optional<std::uint64_t> record_count) const;

  std::uint32_t get_stage() const { return stage_; }
  std::uint32_t get_block_count() const { return block_count_; }

 private:
  std::vector<pb::KeyRange> choose_ranges(std::span<const pb::SampleSummary> summaries, const pb::RoundSpec& spec,
                                          const WorkerMap& workers, const GroupedRound* groups) const;
  // Returns the unfinished ranges, and the workers that should keep them.
  UnfinishedRanges find_kept_ranges(const pb::RoundSpec& spec) const;
  std::map<std::size_t, std::uint32_t> find_continuing_members(const UnfinishedRanges& unfinished) const;
  std::vector<double> choose_sizes(std::span<const pb::SampleSummary> summaries, const pb::RoundSpec& spec,
                                   const WorkerMap& workers, double record_count) const;

  const SortParameters& parameters_;
  const plan::SortShape& shape_;
  const PartitionControl& control_;
  pb::SortProgress& progress_;
  pb::RoundPlan& plan_;
  JobSample& sample_;
  std::map<std::uint32_t, pb::SampleSummary> summaries_;
  std::uint32_t stage_ = 0;
  std::uint32_t block_count_ = 0;
};

}  // namespace pipesort::coordinator
