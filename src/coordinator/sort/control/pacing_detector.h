#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "util/slowness.h"

namespace pipesort::coordinator {

struct PacedMember {
  std::uint32_t member_index = 0;
  std::uint32_t group_index = 0;
  // The recent mean, including the time in which its threads have waited for a core.
  double cpu_busy_fraction = 0;
  // The recent mean of its runnable threads. Unlike the busy fraction, it has no upper bound.
  double cpu_queue_length = 0;
  // The recent mean over its disks.
  double disk_busy_fraction = 0;
  // Of this round.
  double output_record_count = 0;
  double planned_record_count = 0;
};

// The members of a merge group advance through its steps together, so one whose processor is saturated sets the pace
// of all. This finds the members whose group would end sooner if they had no range, which halves their load. It does
// no I/O. Not thread-safe.
class PacingDetector {
 public:
  // Call it on each tick of a merge round, at the time `seconds`. `planned_seconds` is the round's predicted time.
  void add_members(std::span<const PacedMember> members, double seconds, double planned_seconds);

  // Returns nothing unless the gain justifies a change of rounds that costs `change_seconds`, and otherwise the member
  // of each group that has delayed it the most. The indexes ascend.
  std::vector<std::uint32_t> find_pacing_members(double change_seconds) const;

 private:
  struct Group {
    double member_count = 0;
    double output_record_count = 0;
    double planned_record_count = 0;
    // Of the median member.
    double disk_busy_fraction = 0;
    // The members without a range.
    double idle_count = 0;
    // Of the output, for each member.
    RateMeter rate;
  };

  struct Member {
    std::uint32_t group_index = 0;

    // What its group has lost while it was saturated, less what the other members would need for its range, since that
    // difference was last zero.
    double lost_seconds = 0;
    double observed_seconds = 0;
  };

  void update_groups(std::span<const PacedMember> members, double elapsed_seconds);
  double get_reference_rate(double planned_seconds) const;
  // Returns the ascending indexes of those `indexes` that have the largest lost_seconds of their groups.
  std::vector<std::uint32_t> select_slowest_members(std::span<const std::uint32_t> indexes) const;

  std::map<std::uint32_t, Group> groups_;
  // By member index.
  std::map<std::uint32_t, Member> members_;
  double start_seconds_ = 0;
  double check_seconds_ = 0;
};

}  // namespace pipesort::coordinator
