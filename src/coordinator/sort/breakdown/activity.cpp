#include "coordinator/sort/breakdown/activity.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "util/concurrency/blocked_time.h"
#include "util/numeric.h"

namespace pipesort::coordinator {
namespace {

using WaitSeconds = std::array<double, kWaitCauseCount>;

// Returns for how long the threads that matter in `role` were blocked on each cause.
WaitSeconds measure_blocked_seconds(const pb::NodeUsage& start, const pb::NodeUsage& end, WorkerRole role,
                                    double seconds) {
  const auto get_growth = [&](Blocker blocker) {
    const auto index = static_cast<int>(blocker);
    if (index >= std::min(start.blocked_seconds_size(), end.blocked_seconds_size())) return 0.0;
    return std::clamp(end.blocked_seconds(index) - start.blocked_seconds(index), 0.0, seconds);
  };
  WaitSeconds blocked{};
  switch (role) {
    case WorkerRole::kSampling:
      blocked[kWaitForDisks] = seconds;
      break;
    case WorkerRole::kSending:
      blocked[kWaitForGrants] = get_growth(Blocker::kGrants);
      blocked[kWaitForDisks] = get_growth(Blocker::kChunks);
      blocked[kWaitForMemory] = get_growth(Blocker::kMemory);
      break;
    case WorkerRole::kReceiving:
      blocked[kWaitForMemory] = get_growth(Blocker::kMemory);
      blocked[kWaitForInput] = seconds - blocked[kWaitForMemory];
      break;
    // Its sender and its receiver are then meant to be blocked, because the merge paces them.
    case WorkerRole::kMerging:
      blocked[kWaitForDisks] = get_growth(Blocker::kRuns);
      blocked[kWaitForInput] = get_growth(Blocker::kInput);
      blocked[kWaitForOutput] = get_growth(Blocker::kOutput);
      break;
    case WorkerRole::kSyncing:
      blocked[kWaitForOutput] = seconds;
      break;
    case WorkerRole::kIdle:
      blocked[kWaitForOthers] = seconds;
      break;
  }
  return blocked;
}

// Divides `idle_seconds` in proportion to `blocked`, but gives no cause more than its blocked time.
WaitSeconds attribute_idle_time(double idle_seconds, WaitSeconds blocked) {
  const double blocked_seconds = std::reduce(blocked.begin(), blocked.end());
  if (blocked_seconds <= idle_seconds) {
    blocked[kWaitForUnknown] = idle_seconds - blocked_seconds;
  } else {
    for (double& seconds : blocked) seconds *= idle_seconds / blocked_seconds;
  }
  return blocked;
}

void measure_disks(const pb::NodeUsage& start, const WorkerInfo& worker, Activity& activity) {
  int usable_count = 0;
  for (int index = 0; index < std::min(start.disks_size(), worker.usage.disks_size()); ++index) {
    const pb::DiskUsage& first = start.disks(index);
    const pb::DiskUsage& last = worker.usage.disks(index);
    const DiskActivity& disk = activity.disks.emplace_back(
        DiskActivity{std::max(0.0, last.busy_seconds() - first.busy_seconds()),
                     static_cast<double>(subtract_saturating(last.bytes_read() + last.bytes_written(),
                                                             first.bytes_read() + first.bytes_written()))});
    if (!worker.is_disk_usable(index)) continue;
    activity.disk_seconds += disk.busy_seconds;
    ++usable_count;
  }
  activity.disk_seconds /= std::max(1, usable_count);
}

void measure_network(const pb::NodeUsage& start, const WorkerInfo& worker, double uplink_share, Activity& activity) {
  const auto get_growth = [&](std::uint64_t (pb::NodeUsage::*get_counter)() const) {
    return static_cast<double>(subtract_saturating((worker.usage.*get_counter)(), (start.*get_counter)()));
  };
  const double sent_bytes = get_growth(&pb::NodeUsage::link_bytes_sent);
  const double received_bytes = get_growth(&pb::NodeUsage::link_bytes_received);
  activity.link_bytes = sent_bytes + received_bytes;
  activity.uplink_sent_bytes = get_growth(&pb::NodeUsage::uplink_bytes_sent);
  if (const double rate = worker.hardware.link_bytes_per_second(); rate > 0) {
    activity.link_seconds = std::max(sent_bytes, received_bytes) / rate;
    activity.calibrated_link_seconds = activity.seconds;
  }
  if (uplink_share > 0) {
    activity.uplink_seconds = activity.uplink_sent_bytes / uplink_share;
    activity.calibrated_uplink_seconds = activity.seconds;
  }
}

}  // namespace

Activity& Activity::operator+=(const Activity& other) {
  for (const auto field :
       {&Activity::seconds, &Activity::cpu_seconds, &Activity::runnable_seconds, &Activity::disk_seconds,
        &Activity::link_seconds, &Activity::calibrated_link_seconds, &Activity::uplink_seconds,
        &Activity::calibrated_uplink_seconds, &Activity::link_bytes, &Activity::uplink_sent_bytes}) {
    this->*field += other.*field;
  }
  std::ranges::transform(wait_seconds, other.wait_seconds, wait_seconds.begin(), std::plus());
  disks.resize(std::max(disks.size(), other.disks.size()));
  for (std::size_t index = 0; index < other.disks.size(); ++index) {
    disks[index].busy_seconds += other.disks[index].busy_seconds;
    disks[index].bytes += other.disks[index].bytes;
  }
  return *this;
}

double Activity::get_share(double part_seconds) const {
  return seconds > 0 ? std::clamp(part_seconds / seconds, 0.0, 1.0) : 0;
}

double Activity::get_wait_seconds() const { return std::reduce(wait_seconds.begin(), wait_seconds.end()); }

double Activity::get_disk_bytes() const {
  double bytes = 0;
  for (const DiskActivity& disk : disks) bytes += disk.bytes;
  return bytes;
}

pb::TimeShares make_time_shares(const Activity& activity) {
  pb::TimeShares shares;
  shares.set_cpu(activity.get_share(activity.cpu_seconds));
  shares.set_disks(activity.get_share(activity.disk_seconds));
  if (activity.calibrated_link_seconds > 0)
    shares.set_links(std::min(1.0, activity.link_seconds / activity.calibrated_link_seconds));
  if (activity.calibrated_uplink_seconds > 0)
    shares.set_uplinks(std::min(1.0, activity.uplink_seconds / activity.calibrated_uplink_seconds));
  shares.set_waiting(activity.get_share(activity.get_wait_seconds()));
  for (std::size_t cause = 0; cause < kWaitCauseCount; ++cause) {
    const double share = activity.get_share(activity.wait_seconds[cause]);
    if (share > 0) (*shares.mutable_waiting_for())[std::string(kWaitCauseNames[cause])] = share;
  }
  return shares;
}

ActivityMeter::ActivityMeter(const WorkerInfo& worker, double start_seconds, double uplink_share)
    : incarnation_(worker.incarnation),
      usage_(worker.usage),
      start_seconds_(start_seconds),
      uplink_share_(uplink_share) {}

std::optional<Activity> ActivityMeter::take_interval(const WorkerInfo& worker, WorkerRole role, double min_seconds) {
  const double seconds = worker.usage_seconds - start_seconds_;
  const bool has_baseline = worker.incarnation == incarnation_ && !usage_.disks().empty();
  if (seconds <= (has_baseline ? min_seconds : 0)) return std::nullopt;
  const pb::NodeUsage start = std::exchange(usage_, worker.usage);
  incarnation_ = worker.incarnation;
  start_seconds_ = worker.usage_seconds;
  if (!has_baseline) return std::nullopt;

  Activity activity{.seconds = seconds,
                    .cpu_seconds = std::max(0.0, usage_.cpu_seconds() - start.cpu_seconds()) /
                                   std::max(1U, worker.hardware.thread_count()),
                    .runnable_seconds = seconds * worker.load.get_means(WorkerLoad::kCpu).busy_fraction};
  measure_disks(start, worker, activity);
  measure_network(start, worker, uplink_share_, activity);
  const double busy_seconds = std::max({activity.cpu_seconds, activity.disk_seconds, activity.link_seconds});
  activity.wait_seconds =
      attribute_idle_time(std::max(0.0, seconds - busy_seconds), measure_blocked_seconds(start, usage_, role, seconds));
  return activity;
}

}  // namespace pipesort::coordinator
