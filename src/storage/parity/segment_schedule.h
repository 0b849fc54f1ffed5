#pragma once

#include <cstdint>
#include <deque>

#include "proto/parity.pb.h"

// Keeps the senders of a plan in the same layout at the same time. A row needs a unit of each column, so a sender that
// is alone in a layout gets a row, and two units of parity, for each of its units. See journal/last-seconds.md.
//
// A sender's position is the number of units that the plan puts before its segment, plus those that it has sent in it.
namespace pipesort::storage {

// Tells an accumulator's senders where the others are. It does no I/O. Not thread-safe.
class SenderPositions {
 public:
  // The accumulator has space for `open_row_count` incomplete rows.
  SenderPositions(std::size_t open_row_count, std::size_t column_count)
      : open_row_count_(open_row_count), column_count_(column_count) {}

  // Records the position of the sender of a unit, and returns the positions whose units the open rows can take. A
  // `position` of zero is not recorded. The result has no end before the first other one.
  pb::PositionWindow add_position(std::uint64_t position);

 private:
  std::size_t open_row_count_;
  std::size_t column_count_;
  std::deque<std::uint64_t> recent_positions_;
};

// Decides when a sender starts its next segment. Segments have their planned length while the sender stays inside the
// window. One that is ahead prolongs its segment, and one that is behind shortens it. It does no I/O. Not thread-safe.
class SegmentSchedule {
 public:
  // Stripes consist of whole units.
  SegmentSchedule(const pb::ParityPlan& plan, std::uint64_t stripe_record_count);

  // Counts the next stripe, and returns whether it starts a segment. A `window` without an end does not apply.
  bool add_stripe(const pb::PositionWindow& window);

  std::uint32_t get_layout_index() const { return segment_index_ % layout_count_; }
  // Returns the layout of the senders in the middle of `window`, for a sender that has no segments of its own.
  std::uint32_t find_layout_index(const pb::PositionWindow& window) const;
  std::uint64_t get_position() const;
  // Returns the planned units of the current layout, or 0 if it lasts until the end of the partition.
  std::uint64_t count_layout_units() const;

 private:
  std::uint64_t count_units_before(std::uint64_t segment_index) const;
  bool is_last_segment() const { return segment_index_ + 1 >= segment_count_; }

  std::uint32_t segment_count_;
  std::uint32_t layout_count_;
  std::uint64_t segment_record_count_;
  std::uint64_t stripe_record_count_;
  std::uint64_t units_per_stripe_;
  std::uint32_t segment_index_ = 0;
  std::uint64_t segment_unit_count_ = 0;
};

}  // namespace pipesort::storage
