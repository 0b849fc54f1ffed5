#include "coordinator/sort/forecast/grouped_round_forecast.h"

#include <algorithm>
#include <utility>

namespace pipesort::coordinator {
namespace {

// The prediction counts as much as a measurement of this part of the round, and of at least this time.
constexpr double kPriorFraction = 0.1;
constexpr double kMinPriorSeconds = 2;

}  // namespace

double GroupedRoundForecast::get_done_fraction() const {
  const bool is_merge = plan_.kind() == pb::merge_round;
  double done_count = 0;
  for (std::uint32_t index = 0; index < members_.get_count(); ++index) {
    const pb::RoundProgress& progress = members_.get_progress(index);
    done_count += static_cast<double>(is_merge ? progress.output_record_count() : progress.scanned_record_count());
  }
  double record_count = plan_.scanned_fraction() * static_cast<double>(parameters_.shape.get_input_record_count());
  for (const pb::RangeCuts& cuts : plan_.reread().ranges()) record_count += static_cast<double>(cuts.record_count());
  return std::min(1.0, done_count / (record_count + 1));
}

std::vector<MemberWork> GroupedRoundForecast::describe_members() const {
  const auto get_bytes = [this](std::uint64_t count) {
    return static_cast<double>(count) * parameters_.shape.record_size;
  };
  std::vector<MemberWork> work;
  for (std::uint32_t index = 0; index < members_.get_count(); ++index) {
    if (!members_.is_active(index)) continue;
    const pb::RoundProgress& progress = members_.get_progress(index);
    MemberWork& member =
        work.emplace_back(MemberWork{.member_index = index,
                                     .rebuild_bytes = static_cast<double>(progress.pending_rebuild_record_count() *
                                                                          parameters_.shape.get_input_record_size())});
    if (plan_.kind() == pb::distribution_round) {
      for (const pb::DiskBacklog& backlog : progress.backlogs())
        member.disks.push_back({.first_read_bytes = static_cast<double>(backlog.first_read_bytes())});
    } else if (progress.phase() <= pb::RoundProgress::merge && !members_.get_result(index) &&
               std::cmp_less(index, plan_.reread().ranges_size())) {
      const std::uint64_t range_count = plan_.reread().ranges(static_cast<int>(index)).record_count();
      member.output_bytes = get_bytes(subtract_saturating(range_count, progress.output_record_count()));
    }
  }
  return work;
}

double GroupedRoundForecast::update_estimate() {
  const bool is_merge = plan_.kind() == pb::merge_round;
  const double round_seconds = is_merge ? plan_.predicted_merge_seconds() + encoding_seconds_
                                        : plan_.scanned_fraction() * plan_.predicted_scan_seconds();
  const double done_fraction = get_done_fraction();
  // The members of a truncated round leave the rest of their work to the next one.
  const PassSeconds stragglers =
      plan_.ranges().empty() || plan_.is_truncated()
          ? PassSeconds()
          : stragglers_.update_estimate(describe_members(), /*output_factor=*/1, round_seconds);
  const double straggler_seconds = std::max(stragglers.scan, stragglers.merge);
  // The wait for a straggler says nothing about later work.
  if (!plan_.ranges().empty() &&
      straggler_seconds <= kSlowFactor * time_factor_ * (1 - done_fraction) * round_seconds) {
    const double seconds = context_.get_seconds();
    const auto [start_seconds, start_fraction] = start_ ? *start_ : start_.emplace(seconds, done_fraction);
    const double prior_seconds = std::max(kMinPriorSeconds, kPriorFraction * round_seconds);
    time_factor_ = (seconds - start_seconds + prior_seconds) /
                   (std::max(0.0, done_fraction - start_fraction) * round_seconds + prior_seconds);
  }
  // The pieces and the range of a lost member are done again.
  const double lost_fraction = static_cast<double>(plan_.lost_member_indexes_size()) / members_.get_count();
  const double later_seconds = (is_merge ? 0 : plan_.predicted_merge_seconds()) +
                               lost_fraction * (plan_.predicted_scan_seconds() + plan_.predicted_merge_seconds());
  return std::max(time_factor_ * (1 - done_fraction) * round_seconds, straggler_seconds) + time_factor_ * later_seconds;
}

}  // namespace pipesort::coordinator
