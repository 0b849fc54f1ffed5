#pragma once

#include <cstdint>
#include <functional>

namespace pipesort::sort {

// A sender sends step k once its own receiver has completed step k - kLookaheadStepCount.
inline constexpr std::uint32_t kLookaheadStepCount = 2;

// Returns the part of every range that lies below the cut of `step`. When a merge waits there, it has freed the memory
// for all steps that senders may have sent.
inline double get_cut_fraction(std::uint32_t step, double step_fraction) {
  return (step + kLookaheadStepCount - 1) * step_fraction;
}

struct RereadLimits {
  // The distance between two cuts, as a part of a range.
  double step_fraction = 1.0 / 64;
  // The part of its range that a receiver's memory holds.
  double retained_fraction = 1;
  // Limits RereadSchedule::merged_fraction.
  double max_merged_fraction = 0.9;
};

// How much a sender withholds in its first read, and when it sends that. Amounts are parts of its input.
struct RereadSchedule {
  double step_fraction = 0;
  // The second reads end when the merges have output this much. Until then they send `resend_ratio` bytes for each.
  double merged_fraction = 0;
  double resend_ratio = 0;
  // What a receiver spills nevertheless.
  double spilled_fraction = 0;
  // At least kLookaheadStepCount, and more if memory has space for further steps.
  std::uint32_t lookahead_step_count = kLookaheadStepCount;

  double get_withheld_fraction() const { return merged_fraction * resend_ratio; }
  // Returns the part of the input that is read twice.
  double get_reread_fraction() const;
  std::uint32_t get_step_count() const;
  // Returns the step of a chunk after which `tail_fraction` of its disk's input is unread, or zero to withhold nothing.
  // The last chunks get the first steps, so that a sender knows the compression ratio before it withholds anything.
  std::uint32_t choose_step(double tail_fraction) const;
};

// Returns the schedule with the lowest cost among those that fit in memory. It withholds nothing if that costs no more.
RereadSchedule choose_reread_schedule(const RereadLimits& limits,
                                      const std::function<double(const RereadSchedule&)>& get_cost);

// The same with the fewest disk bytes.
RereadSchedule choose_reread_schedule(const RereadLimits& limits);

}  // namespace pipesort::sort
