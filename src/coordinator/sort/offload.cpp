#include "coordinator/sort/offload.h"

#include <algorithm>

namespace pipesort::coordinator {
namespace {

// An offloaded partition depends on more machines, so a small gain is not worth it.
constexpr double kLateFactor = 1.12;
constexpr double kMinGainSeconds = 1;
constexpr double kMinGainFraction = 0.05;
// Rate estimates alone are too noisy. The member must also have written less of its range than the median member.
constexpr double kMinProgressLag = 0.04;
constexpr std::size_t kMaxHelperCount = 8;

double get_write_seconds(const MergeBacklog& backlog) { return backlog.output_bytes / backlog.disk_bytes_per_second; }

double get_unwritten_fraction(const MergeBacklog& backlog) {
  return backlog.output_bytes / std::max(1.0, backlog.range_bytes);
}

}  // namespace

std::map<std::uint32_t, std::vector<pb::OutputCandidate>> plan_offloads(std::vector<MergeBacklog> backlogs) {
  std::erase_if(backlogs, [](const MergeBacklog& backlog) {
    return backlog.candidates.empty() || !(backlog.disk_bytes_per_second > 0);
  });
  if (backlogs.empty()) return {};
  std::ranges::sort(backlogs, {}, get_write_seconds);
  const MergeBacklog& median = backlogs[(backlogs.size() - 1) / 2];
  const double late_seconds = kLateFactor * get_write_seconds(median) + kMinGainSeconds +
                              kMinGainFraction * median.range_bytes / median.disk_bytes_per_second;
  const std::size_t helper_count =
      std::ranges::upper_bound(backlogs, late_seconds, {}, get_write_seconds) - backlogs.begin();

  std::map<std::uint32_t, std::vector<pb::OutputCandidate>> offloads;
  std::size_t turn = 0;
  for (const MergeBacklog& late : std::span(backlogs).subspan(helper_count)) {
    if (get_unwritten_fraction(late) < get_unwritten_fraction(median) + kMinProgressLag) continue;
    for (std::size_t count = 0; count < std::min(helper_count, kMaxHelperCount); ++count, ++turn) {
      const std::span<const pb::OutputCandidate> candidates = backlogs[turn % helper_count].candidates;
      offloads[late.member_index].push_back(candidates[turn / helper_count % candidates.size()]);
    }
  }
  return offloads;
}

}  // namespace pipesort::coordinator
