#include "coordinator/health/slowdown_log.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace pipesort::coordinator {
namespace {

// A shorter interruption, such as an idle period or a failover, does not end a slowdown.
constexpr double kMaxGapSeconds = 20;

pb::Slowdown* find_recent_slowdown(const std::string& resource, double elapsed_seconds, pb::JobStatus& status) {
  auto& slowdowns = *status.mutable_slowdowns();
  const auto entry = std::ranges::find_if(slowdowns, [&](const pb::Slowdown& slowdown) {
    return slowdown.resource() == resource && elapsed_seconds - slowdown.end_seconds() <= kMaxGapSeconds;
  });
  return entry == slowdowns.end() ? nullptr : &*entry;
}

void extend_slowdown(pb::Slowdown& slowdown, double bytes_per_second, double end_seconds) {
  const double weight = (end_seconds - slowdown.end_seconds()) / (end_seconds - slowdown.start_seconds());
  slowdown.set_mean_bytes_per_second(std::lerp(slowdown.mean_bytes_per_second(), bytes_per_second, weight));
  slowdown.set_end_seconds(end_seconds);
}

}  // namespace

std::vector<std::string> SlowdownLog::update_status(std::vector<SlowResource> resources, double elapsed_seconds,
                                                    pb::JobStatus& status) {
  for (SlowResource& resource : std::exchange(confirmed_resources_, {})) {
    std::erase_if(resources, [&](const SlowResource& other) { return other.name == resource.name; });
    resource.is_confirmed = true;
    resources.insert(resources.begin(), std::move(resource));
  }
  const std::map<std::string, double> previous_start_seconds = std::exchange(start_seconds_, {});
  std::vector<std::string> added_descriptions;
  status.clear_stragglers();
  for (const SlowResource& resource : resources) {
    const auto previous = previous_start_seconds.find(resource.name);
    const double start_seconds = previous == previous_start_seconds.end() ? elapsed_seconds : previous->second;
    if (resource.is_busy) start_seconds_[resource.name] = start_seconds;
    pb::Slowdown* slowdown = find_recent_slowdown(resource.name, elapsed_seconds, status);
    if (slowdown == nullptr && !resource.is_confirmed &&
        (elapsed_seconds - start_seconds) * resource.evidence_weight < kRateWindowSeconds)
      continue;
    if (slowdown != nullptr) extend_slowdown(*slowdown, resource.bytes_per_second, elapsed_seconds);
    if (status.stragglers_size() == kMaxStragglerCount) continue;
    status.add_stragglers(resource.name + ": " + resource.description);
    if (slowdown != nullptr || status.slowdowns_size() == kMaxSlowdownCount) continue;
    slowdown = status.add_slowdowns();
    slowdown->set_resource(resource.name);
    slowdown->set_description(resource.description);
    slowdown->set_start_seconds(start_seconds);
    slowdown->set_end_seconds(elapsed_seconds);
    slowdown->set_mean_bytes_per_second(resource.bytes_per_second);
    added_descriptions.push_back(*status.stragglers().rbegin());
  }
  return added_descriptions;
}

}  // namespace pipesort::coordinator
