#pragma once

#include <optional>
#include <span>
#include <vector>

#include "plan/sort_shape.h"
#include "proto/common.pb.h"
#include "proto/sort_round.pb.h"

namespace pipesort::coordinator {

// From the latest report of a member.
struct MemberActivity {
  pb::RoundProgress progress;
  pb::NodeUsage usage;
};

// Returns the limits that all members can keep, or nothing if one of them cannot defer.
std::optional<pb::DeferralLimits> combine_deferral_limits(std::span<const MemberActivity> members);

// Recognizes an exchange that the network limits: senders wait for pages while all receivers wait for records, every
// member makes progress, and the disks would finish much sooner. A slow disk keeps some receiver busy, and a dead
// member stops all progress. This is measured rather than predicted, because calibration sees neither an oversubscribed
// network nor the processor time that the network costs.
class DeferralTrigger {
 public:
  // `summaries` has the capacity of each member.
  DeferralTrigger(const plan::SortShape& shape, std::span<const pb::SampleSummary> summaries);

  // Takes all members, always in the same order. Returns the seconds that deferred runs would save, or zero.
  double estimate_gain(std::span<const MemberActivity> members);

 private:
  bool has_stalled(std::span<const MemberActivity> members) const;
  bool is_waiting_for_network(std::span<const MemberActivity> members) const;
  double estimate_disk_seconds(std::span<const MemberActivity> members, double unread_bytes) const;
  double estimate_window_gain(std::span<const MemberActivity> members) const;

  const plan::SortShape shape_;
  // Sums over the members.
  double disk_rate_ = 0;
  double retained_bytes_ = 0;
  // At the start of the current window, and at the previous call.
  std::vector<MemberActivity> first_;
  std::vector<MemberActivity> previous_;
};

}  // namespace pipesort::coordinator
