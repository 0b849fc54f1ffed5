#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

namespace pipesort::coordinator {

// A member that still works while most others have finished.
struct TailMember {
  std::uint32_t member_index = 0;
  double done_record_count = 0;
  double remaining_record_count = 0;
  // What the other members would need for its remaining records in another round.
  double takeover_seconds = 0;
  // They need the same disks and links for the records of all such members, so those times add up.
  bool is_takeover_shared = false;
};

// Parity can replace any two senders, and in a large cluster most sets of this size.
inline constexpr std::size_t kMaxSharedTakeoverCount = 4;

// Decides from progress alone, whatever has caused the lag, whether another round ends sooner than the last members of
// this one. It does no I/O. Not thread-safe.
class TailDetector {
 public:
  // `change_seconds` is what another round costs besides its work.
  explicit TailDetector(double change_seconds);

  // Call it on each tick, at the time `seconds`, with no `members` unless the round is in its tail. `typical_rate` is
  // the records per second of the members that have finished. Returns the indexes of the members to relieve, of which
  // at most kMaxSharedTakeoverCount share their takeover.
  std::vector<std::uint32_t> find_late_members(std::span<const TailMember> members, double typical_rate,
                                               double seconds);

 private:
  struct Observation {
    double seconds = 0;
    double done_record_count = 0;
  };

  double min_gain_seconds_;
  // By member index: the start of the window over which its rate is measured.
  std::map<std::uint32_t, Observation> starts_;
};

// Returns the time that ending a round early has to gain, if another round costs `change_seconds` besides its work.
double get_min_gain_seconds(double change_seconds);

}  // namespace pipesort::coordinator
