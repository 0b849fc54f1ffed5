#include "storage/parity/row_window.h"

#include <algorithm>

namespace pipesort::storage {

RowWindow::RowWindow(const std::vector<std::size_t>& column_counts, std::size_t max_open_row_count, Seconds max_wait)
    : max_open_row_count_(max_open_row_count), max_wait_(max_wait) {
  for (const std::size_t column_count : column_counts) unit_times_.emplace_back(column_count);
}

std::optional<RowWindow::RowId> RowWindow::assign_unit(std::size_t layout_index, std::size_t column_index,
                                                       bool can_open_row, Clock::time_point now) {
  start_time_ = start_time_.value_or(now);
  unit_times_.at(layout_index).at(column_index) = now;
  auto row = std::ranges::find_if(open_rows_, [&](const Row& candidate) {
    return candidate.layout_index == layout_index && !candidate.has_unit[column_index];
  });
  if (row == open_rows_.end()) {
    if (open_rows_.size() == max_open_row_count_) {
      if (is_worth_waiting_for(open_rows_.front(), now)) return std::nullopt;
      close_row(open_rows_.begin());
    }
    if (!can_open_row) return std::nullopt;
    row = open_rows_.insert(open_rows_.end(),
                            {next_row_id_++, layout_index, now, std::vector<bool>(unit_times_[layout_index].size())});
  }
  const RowId row_id = row->id;
  row->has_unit[column_index] = true;
  if (std::find(row->has_unit.begin(), row->has_unit.end(), false) == row->has_unit.end()) close_row(row);
  return row_id;
}

void RowWindow::end_column(std::size_t layout_index, std::size_t column_index, Clock::time_point now) {
  unit_times_.at(layout_index).at(column_index) = now - std::chrono::ceil<Clock::duration>(max_wait_);
}

bool RowWindow::is_worth_waiting_for(const Row& row, Clock::time_point now) const {
  for (std::size_t index = 0; index < row.has_unit.size(); ++index) {
    const Clock::time_point unit_time =
        unit_times_[row.layout_index][index].value_or(start_time_.value_or(row.open_time));
    const Clock::time_point wait_start = ignores_row_age_ ? unit_time : std::min(row.open_time, unit_time);
    if (!row.has_unit[index] && now - wait_start < max_wait_) return true;
  }
  return false;
}

void RowWindow::close_row(const std::deque<Row>::iterator& row) {
  closed_row_ids_.push_back(row->id);
  open_rows_.erase(row);
}

}  // namespace pipesort::storage
