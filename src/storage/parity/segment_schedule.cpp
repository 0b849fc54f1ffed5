#include "storage/parity/segment_schedule.h"

#include <algorithm>
#include <numeric>

#include "util/median.h"
#include "util/numeric.h"

namespace pipesort::storage {

pb::PositionWindow SenderPositions::add_position(std::uint64_t position) {
  if (position > 0) recent_positions_.push_back(position);
  if (recent_positions_.empty()) return {};
  if (recent_positions_.size() > column_count_) recent_positions_.pop_front();
  // Each sender comes once in column_count of its units, so it has advanced by half as many since.
  const std::uint64_t typical_position =
      find_median(std::vector(recent_positions_.begin(), recent_positions_.end())) + column_count_ / 2;
  // Senders in lockstep need two rows.
  const std::uint64_t tolerance = std::max<std::size_t>(2, subtract_saturating(open_row_count_, 2)) * column_count_ / 2;
  pb::PositionWindow window;
  window.set_start(subtract_saturating(typical_position, tolerance));
  window.set_end(typical_position + tolerance);
  return window;
}

SegmentSchedule::SegmentSchedule(const pb::ParityPlan& plan, std::uint64_t stripe_record_count)
    : segment_count_(plan.segment_count()),
      layout_count_(plan.layout_count()),
      segment_record_count_(plan.segment_record_count()),
      stripe_record_count_(stripe_record_count),
      units_per_stripe_(stripe_record_count / plan.unit_record_count()) {}

bool SegmentSchedule::add_stripe(const pb::PositionWindow& window) {
  const std::uint64_t end_position = count_units_before(segment_index_ + 1);
  bool is_due = get_position() >= end_position;
  if (layout_count_ > 1 && window.end() > 0) {
    is_due = (is_due && end_position <= window.end()) || end_position < window.start();
  }
  is_due &= !is_last_segment();
  if (is_due) {
    ++segment_index_;
    segment_unit_count_ = 0;
  }
  segment_unit_count_ += units_per_stripe_;
  return is_due;
}

std::uint32_t SegmentSchedule::find_layout_index(const pb::PositionWindow& window) const {
  const std::uint64_t position = std::midpoint(window.start(), window.end());
  std::uint32_t index = 0;
  while (index + 1 < segment_count_ && count_units_before(index + 1) < position) ++index;
  return index % layout_count_;
}

std::uint64_t SegmentSchedule::get_position() const {
  return std::min(count_units_before(segment_index_) + segment_unit_count_, count_units_before(segment_index_ + 1));
}

std::uint64_t SegmentSchedule::count_layout_units() const {
  if (layout_count_ < segment_count_ || is_last_segment()) return 0;
  return count_units_before(segment_index_ + 1) - count_units_before(segment_index_);
}

std::uint64_t SegmentSchedule::count_units_before(std::uint64_t segment_index) const {
  return divide_rounding_up(segment_index * segment_record_count_, stripe_record_count_) * units_per_stripe_;
}

}  // namespace pipesort::storage
