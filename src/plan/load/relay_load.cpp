#include "plan/load/relay_load.h"

#include <algorithm>
#include <numeric>

#include "sort/partition/key_range.h"
#include "util/slowness.h"

namespace pipesort::plan {
namespace {

// For sampling again and connecting all pairs. It took about 25 s at 1,000 members on separate machines.
constexpr double kRestartSecondsPerMember = 0.025;

// Returns the estimated number of records that pass through each member as a relay.
std::vector<double> estimate_relayed_records(const exchange::RelayTopology& topology,
                                             std::span<const pb::SampleSummary> summaries,
                                             std::span<const pb::KeyRange> ranges) {
  std::vector<double> record_counts(summaries.size());
  for (std::uint32_t sender = 0; sender < summaries.size(); ++sender) {
    const pb::SampleSummary& summary = summaries[sender];
    std::string_view keys = summary.quantiles();
    for (const pb::KeyRange& range : ranges) {
      double record_count = 0;
      while (!keys.empty() && sort::is_below_upper_bound(keys.substr(0, summary.quantile_size()), range)) {
        record_count += summary.quantile_weight();
        keys.remove_prefix(summary.quantile_size());
      }
      record_counts[topology.find_relay(sender, range.member_index())] += record_count;
    }
  }
  return record_counts;
}

}  // namespace

bool has_overloaded_relay(const exchange::RelayTopology& topology, std::span<const pb::SampleSummary> summaries,
                          std::span<const pb::KeyRange> ranges, std::size_t record_size, double exchange_seconds) {
  const std::vector<double> record_counts = estimate_relayed_records(topology, summaries, ranges);
  const auto member_count = static_cast<double>(summaries.size());
  const auto bytes_per_record = static_cast<double>(record_size);
  const double mean_bytes = std::reduce(record_counts.begin(), record_counts.end()) * bytes_per_record / member_count;
  for (std::size_t index = 0; index < summaries.size(); ++index) {
    const pb::MemberCapacity& capacity = summaries[index].capacity();
    const double relayed_bytes = record_counts[index] * bytes_per_record;
    // A relay near the mean load is slow for another reason, such as a wrong link measurement.
    if (relayed_bytes <= kSlowFactor * mean_bytes || capacity.link_bytes_per_second() == 0) continue;
    const double relay_seconds = (mean_bytes + relayed_bytes) / capacity.link_bytes_per_second();
    if (relay_seconds > exchange_seconds + kRestartSecondsPerMember * member_count) return true;
  }
  return false;
}

}  // namespace pipesort::plan
