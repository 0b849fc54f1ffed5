#include "plan/time_model.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace pipesort::plan {
namespace {

using pb::ResourceUse;
using pb::RoundCosts;

constexpr double kMaxForcedRetainedFraction = 0.6;

struct Resource {
  double (ResourceUse::*get_seconds)() const;
  void (ResourceUse::*set_seconds)(double);
  std::string_view name;
};

// A tie goes to the first.
constexpr Resource kResources[] = {{&ResourceUse::disks, &ResourceUse::set_disks, "disk"},
                                   {&ResourceUse::duplex_writes, &ResourceUse::set_duplex_writes, "disk"},
                                   {&ResourceUse::slowest_disk, &ResourceUse::set_slowest_disk, "disk"},
                                   {&ResourceUse::link, &ResourceUse::set_link, "link"},
                                   {&ResourceUse::slow_sender, &ResourceUse::set_slow_sender, "link"},
                                   {&ResourceUse::uplink, &ResourceUse::set_uplink, "uplink"},
                                   {&ResourceUse::cores, &ResourceUse::set_cores, "cpu"},
                                   {&ResourceUse::network_threads, &ResourceUse::set_network_threads, "cpu"},
                                   {&ResourceUse::merge_threads, &ResourceUse::set_merge_threads, "cpu"}};

struct Activity {
  double Work::*amount;
  const ResourceUse& (RoundCosts::*get_use)() const;
  ResourceUse* (RoundCosts::*get_mutable_use)();
};

constexpr Activity kActivities[] = {{&Work::first_read, &RoundCosts::first_read, &RoundCosts::mutable_first_read},
                                    {&Work::rebuild, &RoundCosts::rebuild, &RoundCosts::mutable_rebuild},
                                    {&Work::second_read, &RoundCosts::second_read, &RoundCosts::mutable_second_read},
                                    {&Work::exchange, &RoundCosts::exchange, &RoundCosts::mutable_exchange},
                                    {&Work::spill, &RoundCosts::spill, &RoundCosts::mutable_spill},
                                    {&Work::run_read, &RoundCosts::run_read, &RoundCosts::mutable_run_read},
                                    {&Work::output, &RoundCosts::output, &RoundCosts::mutable_output}};

}  // namespace

WorkTime predict_time(const RoundCosts& costs, const Work& work, double disk_time_factor) {
  WorkTime time;
  std::array<double, std::size(kResources)> seconds{};
  for (const Activity& activity : kActivities) {
    const double amount = work.*activity.amount;
    if (amount == 0) continue;
    const ResourceUse& use = (costs.*activity.get_use)();
    for (std::size_t index = 0; index < seconds.size(); ++index) {
      // With the subscript inside the call, GCC 12's -fsanitize=bounds checks an uninitialized index.
      const Resource& resource = kResources[index];
      seconds[index] += amount * (use.*resource.get_seconds)();
    }
    time.disk_bytes += amount * use.disk_bytes();
  }
  for (std::size_t index = 0; index < seconds.size(); ++index) {
    if (kResources[index].name == "disk") seconds[index] *= disk_time_factor;
    if (seconds[index] > time.seconds) time = {seconds[index], kResources[index].name, time.disk_bytes};
  }
  return time;
}

WorkTime predict_time(const RoundCosts& costs, std::span<const Work> parts, double disk_time_factor) {
  WorkTime total;
  // The latest parts that have the same bottleneck.
  WorkTime latest;
  double longest_seconds = 0;
  for (const Work& part : parts) {
    const WorkTime time = predict_time(costs, part, disk_time_factor);
    total.seconds += time.seconds;
    total.disk_bytes += time.disk_bytes;
    latest = {time.seconds + (time.bottleneck == latest.bottleneck ? latest.seconds : 0), time.bottleneck};
    if (latest.seconds > longest_seconds) total.bottleneck = latest.bottleneck;
    longest_seconds = std::max(longest_seconds, latest.seconds);
  }
  return total;
}

RoundWork::RoundWork(const RangeComposition& range, const sort::RereadSchedule& schedule) {
  const double scheduled_fraction = (1 - range.presorted_fraction) * (1 - range.rebuilt_fraction);
  const double streamed_fraction = range.streamed_fraction;
  const double early_fraction = 1 - streamed_fraction - scheduled_fraction * schedule.get_withheld_fraction();
  exchange = {.first_read = 1 - streamed_fraction,
              .rebuild = 1 - streamed_fraction,
              .exchange = early_fraction,
              .spill = std::max(0.0, early_fraction - range.retained_fraction)};

  // The steps up to the end of the previous part.
  sort::RereadSchedule done = schedule;
  done.merged_fraction = 0;
  double reread_fraction = 0;
  for (Work& part : merge) {
    const bool has_steps = &part != &merge.back();
    const double length = has_steps ? schedule.merged_fraction / (kMergePartCount - 1) : 1 - schedule.merged_fraction;
    part = {.first_read = streamed_fraction * length,
            .rebuild = streamed_fraction * length,
            .exchange = streamed_fraction * length,
            .run_read = exchange.spill * length,
            .output = length};
    if (!has_steps) break;
    done.merged_fraction += length;
    const double previous_fraction = std::exchange(reread_fraction, done.get_reread_fraction());
    part.second_read = scheduled_fraction * (reread_fraction - previous_fraction);
    part.exchange += scheduled_fraction * schedule.resend_ratio * length;
  }
}

double find_merged_fraction(const RoundCosts& costs, const RoundWork& work, double seconds) {
  double fraction = 0;
  for (const Work& part : work.merge) {
    const double part_seconds = predict_time(costs, part).seconds;
    if (seconds < part_seconds) return seconds > 0 ? fraction + part.output * seconds / part_seconds : fraction;
    fraction += part.output;
    seconds -= part_seconds;
  }
  return 1;
}

sort::RereadSchedule choose_fastest_schedule(const RoundCosts& costs, sort::RereadLimits limits, bool is_forced) {
  if (is_forced) limits.retained_fraction = std::min(limits.retained_fraction, kMaxForcedRetainedFraction);
  const sort::RereadSchedule fastest = sort::choose_reread_schedule(limits, [&](const sort::RereadSchedule& schedule) {
    const RoundWork work({.retained_fraction = limits.retained_fraction}, schedule);
    return predict_time(costs, work.exchange).seconds + predict_time(costs, work.merge).seconds;
  });
  if (!is_forced) return fastest;
  return std::ranges::max(fastest, sort::choose_reread_schedule(limits), {},
                          &sort::RereadSchedule::get_withheld_fraction);
}

RoundCosts find_limiting_costs(std::span<const RoundCosts> members, double ignored_fraction) {
  std::vector<double> values(members.size());
  const auto limit =
      values.begin() + static_cast<std::ptrdiff_t>(ignored_fraction * static_cast<double>(values.size()));
  RoundCosts costs;
  for (const Activity& activity : kActivities) {
    const auto find_limit = [&](double (ResourceUse::*get_value)() const) {
      std::ranges::transform(members, values.begin(), get_value, activity.get_use);
      std::ranges::nth_element(values, limit, std::greater());
      return *limit;
    };
    ResourceUse& use = *(costs.*activity.get_mutable_use)();
    for (const Resource& resource : kResources) (use.*resource.set_seconds)(find_limit(resource.get_seconds));
    use.set_disk_bytes(find_limit(&ResourceUse::disk_bytes));
  }
  std::ranges::transform(members, values.begin(), &RoundCosts::run_compression_ratio);
  std::ranges::nth_element(values, limit);
  costs.set_run_compression_ratio(*limit);
  return costs;
}

RoundCosts compress_runs(RoundCosts costs, double compression_ratio) {
  const double factor = std::max(1.0, costs.run_compression_ratio()) / compression_ratio;
  costs.set_run_compression_ratio(compression_ratio);
  for (ResourceUse* use : {costs.mutable_spill(), costs.mutable_run_read()}) {
    use->set_disks(use->disks() * factor);
    use->set_duplex_writes(use->duplex_writes() * factor);
    use->set_disk_bytes(use->disk_bytes() * factor);
  }
  return costs;
}

RoundCosts scale_uplink_rate(RoundCosts costs, double rate_factor) {
  for (const Activity& activity : kActivities) {
    ResourceUse& use = *(costs.*activity.get_mutable_use)();
    use.set_uplink(use.uplink() / rate_factor);
  }
  return costs;
}

}  // namespace pipesort::plan
