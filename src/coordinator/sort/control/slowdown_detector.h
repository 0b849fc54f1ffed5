#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

namespace pipesort::coordinator {

// What a round of merge groups has planned for a member's disks.
struct PlannedDiskWork {
  // Reads that other members take over from a slow disk, and the bytes that only this member can read or write.
  double fetchable_bytes = 0;
  double own_bytes = 0;
  // The sum of the disks' rates on which the plan is based.
  double bytes_per_second = 0;
};

struct DiskWorkState {
  std::uint32_t member_index = 0;
  double bytes_per_second = 0;
  // One of its disks is slow compared with the typical disk.
  bool has_slow_disk = false;
  // Of its planned work.
  double remaining_fraction = 1;
  // The recent mean over its disks.
  double busy_fraction = 1;
  // What its own disks still have to transfer, without the queued writes, whose size is unknown.
  double remaining_bytes = 0;
  // It has only those left.
  bool is_syncing = false;
  // What the job would lose without the member, besides a change of rounds.
  double removal_seconds = 0;
};

struct DiskSlowdown {
  std::uint32_t member_index = 0;
  // Its rate as a part of the median member's.
  double relative_rate = 0;
  // Even its share of the parity and its queued writes would delay the job, so less work cannot help, and the delay
  // exceeds the cost of removing it.
  bool is_severe = false;
  // None of its disks counts as slow, but together they have been saturated and below the planned rate for long.
  bool is_mild = false;
};

// Finds a member whose disks have slowed down so much since its round was planned that another round, which is planned
// for the present rates, ends sooner. Disks that were slow already count only if that is severe, so a slowdown ends at
// most two rounds.
class SlowdownDetector {
 public:
  // `work` has an element for each member, or none if only severe slowdowns count. `round_seconds` is the predicted
  // time of the round, and `change_seconds` what it costs to end it early.
  SlowdownDetector(std::vector<PlannedDiskWork> work, double round_seconds, double change_seconds);

  // Call it on each tick, at the time `seconds`, with the members that have no result yet. A truncated round ends
  // anyway, so only a severe slowdown counts there.
  std::optional<DiskSlowdown> find_slowdown(std::span<const DiskWorkState> members, double seconds, bool is_truncated);

  // Declares that the job needs the member, so that no slowdown of it counts as severe.
  void keep_member(std::uint32_t member_index) { kept_indexes_.insert(member_index); }

 private:
  // Of a member that has been below its planned rate.
  struct Deficit {
    // The time for which that has lasted, and the integral of its pace over that time.
    double seconds = 0;
    double paced_seconds = 0;
  };

  std::optional<DiskSlowdown> find_mild_slowdown(std::span<const DiskWorkState> members, double elapsed_seconds,
                                                 double typical_pace, double typical_rate);
  double get_pace(const DiskWorkState& member) const;
  double estimate_delay_seconds(const DiskWorkState& member, double typical_pace) const;
  bool is_removal_faster(const DiskWorkState& member, double waited_seconds) const;

  std::vector<PlannedDiskWork> work_;
  double round_seconds_;
  double min_delay_seconds_;
  std::set<std::uint32_t> kept_indexes_;
  // By member index: the latest state of every member, and since when a member has caused a delay.
  std::map<std::uint32_t, DiskWorkState> states_;
  std::map<std::uint32_t, double> delay_start_seconds_;
  // Since when it has only had queued writes left.
  std::map<std::uint32_t, double> sync_start_seconds_;
  std::map<std::uint32_t, Deficit> deficits_;
  std::optional<double> check_seconds_;
};

}  // namespace pipesort::coordinator
