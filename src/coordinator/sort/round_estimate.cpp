#include "coordinator/sort/round_estimate.h"

#include <algorithm>

#include "coordinator/sort/sort_progress.h"

namespace pipesort::coordinator {
namespace {

double get_remaining_fraction(double done_count, double total_count) {
  return 1 - std::min(1.0, done_count / std::max(1.0, total_count));
}

}  // namespace

double predict_remaining_seconds(const pb::SortProgress& progress, const RoundMembers& members,
                                 std::uint64_t record_count) {
  // The work of the merge is the records that it outputs, and those that are read a second time.
  const double mean_range_count =
      static_cast<double>(record_count - count_finished_records(progress)) / members.get_count();
  double scanned_count = 0;
  double merged_count = 0;
  double total_merge_count = 0;
  for (std::uint32_t index = 0; index < members.get_count(); ++index) {
    if (!members.is_active(index)) continue;
    const pb::RoundProgress& member = members.get_progress(index);
    scanned_count += static_cast<double>(member.scanned_record_count());
    merged_count += static_cast<double>(member.output_record_count() + member.reread_record_count());
    total_merge_count +=
        mean_range_count + static_cast<double>(member.reread_record_count() + member.pending_reread_record_count());
  }
  const double scan_fraction = members.get_phase() < pb::RoundProgress::merge
                                   ? get_remaining_fraction(scanned_count, static_cast<double>(record_count))
                                   : 0;
  return scan_fraction * progress.round().predicted_scan_seconds() +
         get_remaining_fraction(merged_count, total_merge_count) * progress.round().predicted_merge_seconds();
}

}  // namespace pipesort::coordinator
