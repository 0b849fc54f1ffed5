#include "coordinator/sort/deferral_trigger.h"

#include <algorithm>

#include "plan/deferral_settings.h"

namespace pipesort::coordinator {
namespace {

constexpr double kMinWindowSeconds = 1.5;
// Reports that are closer together may show no progress although the member makes some.
constexpr double kMinStallSeconds = 0.5;
constexpr double kMinSendWaitFraction = 0.5;
// A receiver that limits the exchange hardly waits at all.
constexpr double kMinReceiveWaitFraction = 0.2;

double get_interval_seconds(const MemberActivity& earlier, const MemberActivity& later) {
  return later.progress.elapsed_seconds() - earlier.progress.elapsed_seconds();
}

}  // namespace

std::optional<pb::DeferralLimits> combine_deferral_limits(std::span<const MemberActivity> members) {
  pb::DeferralLimits limits = members.front().progress.deferral_offer();
  for (const MemberActivity& member : members) {
    limits.set_piece_bytes(std::min(limits.piece_bytes(), member.progress.deferral_offer().piece_bytes()));
    limits.set_run_count(std::min(limits.run_count(), member.progress.deferral_offer().run_count()));
  }
  return limits.run_count() > 0 ? std::optional(limits) : std::nullopt;
}

DeferralTrigger::DeferralTrigger(const plan::SortShape& shape, std::span<const pb::SampleSummary> summaries)
    : shape_(shape) {
  for (const pb::SampleSummary& summary : summaries) {
    disk_rate_ += summary.capacity().disk_bytes_per_second();
    retained_bytes_ += static_cast<double>(summary.capacity().retained_bytes());
  }
}

double DeferralTrigger::estimate_gain(std::span<const MemberActivity> members) {
  double gain_seconds = 0;
  bool is_window_over = first_.empty() || has_stalled(members);
  if (!is_window_over) {
    is_window_over = std::ranges::equal(first_, members, [](const MemberActivity& first, const MemberActivity& latest) {
      return get_interval_seconds(first, latest) >= kMinWindowSeconds;
    });
    if (is_window_over && is_waiting_for_network(members)) gain_seconds = estimate_window_gain(members);
  }
  if (is_window_over) first_.assign(members.begin(), members.end());
  previous_.assign(members.begin(), members.end());
  return gain_seconds;
}

bool DeferralTrigger::has_stalled(std::span<const MemberActivity> members) const {
  return !std::ranges::equal(previous_, members, [](const MemberActivity& previous, const MemberActivity& latest) {
    return get_interval_seconds(previous, latest) < kMinStallSeconds ||
           latest.progress.scanned_record_count() > previous.progress.scanned_record_count() ||
           latest.progress.received_record_count() > previous.progress.received_record_count();
  });
}

bool DeferralTrigger::is_waiting_for_network(std::span<const MemberActivity> members) const {
  std::size_t blocked_sender_count = 0;
  for (std::size_t index = 0; index < members.size(); ++index) {
    const pb::RoundProgress& first = first_[index].progress;
    const pb::RoundProgress& latest = members[index].progress;
    const double seconds = get_interval_seconds(first_[index], members[index]);
    const bool has_received = latest.received_record_count() > first.received_record_count();
    if (has_received &&
        latest.receive_wait_seconds() - first.receive_wait_seconds() < kMinReceiveWaitFraction * seconds)
      return false;
    if (latest.send_wait_seconds() - first.send_wait_seconds() >= kMinSendWaitFraction * seconds)
      ++blocked_sender_count;
  }
  return 2 * blocked_sender_count >= members.size();
}

// Returns the time that the disks need for the rest of the pass, at the window's cost per byte. That includes the runs:
// a network that limits the exchange only while memory fills is no reason to defer.
double DeferralTrigger::estimate_disk_seconds(std::span<const MemberActivity> members, double unread_bytes) const {
  double busy_seconds = 0;
  double transferred_bytes = 1;
  double unwritten_bytes = shape_.get_bytes() - retained_bytes_;
  for (std::size_t index = 0; index < members.size(); ++index) {
    const pb::NodeUsage& first_usage = first_[index].usage;
    double max_busy_seconds = 0;
    for (int disk_index = 0; disk_index < std::min(first_usage.disks_size(), members[index].usage.disks_size());
         ++disk_index) {
      const pb::DiskUsage& first = first_usage.disks(disk_index);
      const pb::DiskUsage& latest = members[index].usage.disks(disk_index);
      max_busy_seconds = std::max(max_busy_seconds, latest.busy_seconds() - first.busy_seconds());
      transferred_bytes += static_cast<double>(latest.bytes_read() - first.bytes_read() + latest.bytes_written() -
                                               first.bytes_written());
      unwritten_bytes -= static_cast<double>(latest.bytes_written());
    }
    busy_seconds += max_busy_seconds / static_cast<double>(members.size());
  }
  // A disk with a burst allowance is faster while it is partly idle than it can sustain.
  return std::max(busy_seconds / transferred_bytes * (unread_bytes + std::max(0.0, unwritten_bytes)),
                  unread_bytes / disk_rate_);
}

double DeferralTrigger::estimate_window_gain(std::span<const MemberActivity> members) const {
  double scan_rate = 0;
  double unread_bytes = shape_.get_bytes();
  for (std::size_t index = 0; index < members.size(); ++index) {
    const std::uint64_t scanned_count = members[index].progress.scanned_record_count();
    scan_rate +=
        static_cast<double>((scanned_count - first_[index].progress.scanned_record_count()) * shape_.record_size) /
        get_interval_seconds(first_[index], members[index]);
    unread_bytes -= static_cast<double>(scanned_count * shape_.record_size);
  }
  if (scan_rate == 0) return 0;
  return plan::estimate_deferral_gain(
      {.network_seconds = unread_bytes / scan_rate,
       .scan_seconds = estimate_disk_seconds(members, unread_bytes),
       .merge_seconds = shape_.get_bytes() / disk_rate_ * shape_.output_replica_count,
       .replica_seconds = shape_.get_bytes() / scan_rate * (shape_.output_replica_count - 1)});
}

}  // namespace pipesort::coordinator
