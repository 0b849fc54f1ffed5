#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "util/clock.h"

namespace pipesort::storage {

// Decides which row each unit of an accumulator goes to, and when a row closes. A row has at most one unit of each
// column.
//
// A unit that fits no open row of a full window makes the oldest row close without its missing units, which costs
// space but no protection. That is postponed only while the row is younger than `max_wait` and one of the missing
// columns has sent a unit within that time, so a sender never waits longer than `max_wait` for another one.
// It does no I/O. Not thread-safe.
class RowWindow {
 public:
  using RowId = std::uint64_t;

  // `column_counts` has an entry for each layout.
  RowWindow(const std::vector<std::size_t>& column_counts, std::size_t max_open_row_count, Seconds max_wait);

  // Lets a row of any age wait for a column that keeps sending, so that all senders go at the pace of the slowest.
  void ignore_row_age() { ignores_row_age_ = true; }

  // Returns the row for a unit, or nothing if the unit has to wait. The row is new only if `can_open_row` is true.
  std::optional<RowId> assign_unit(std::size_t layout_index, std::size_t column_index, bool can_open_row,
                                   Clock::time_point now);

  // No row waits for this column until it offers another unit.
  void end_column(std::size_t layout_index, std::size_t column_index, Clock::time_point now);

  // Returns the rows that have closed since the previous call.
  std::vector<RowId> take_closed_rows() { return std::exchange(closed_row_ids_, {}); }

 private:
  struct Row {
    RowId id = 0;
    std::size_t layout_index = 0;
    Clock::time_point open_time;
    std::vector<bool> has_unit;
  };

  bool is_worth_waiting_for(const Row& row, Clock::time_point now) const;
  void close_row(const std::deque<Row>::iterator& row);

  const std::size_t max_open_row_count_;
  const Seconds max_wait_;
  bool ignores_row_age_ = false;
  // When each column of each layout has last offered a unit. One that never has counts from the first unit of any.
  std::vector<std::vector<std::optional<Clock::time_point>>> unit_times_;
  std::optional<Clock::time_point> start_time_;
  // The oldest first.
  std::deque<Row> open_rows_;
  std::vector<RowId> closed_row_ids_;
  RowId next_row_id_ = 0;
};

}  // namespace pipesort::storage
