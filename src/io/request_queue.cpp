#include "io/request_queue.h"

#include <algorithm>

namespace pipesort::io {

RequestQueue::Selection RequestQueue::pop(Clock::time_point now) {
  const auto selected = select(now);
  Selection selection{.operation = std::move(*selected)};
  operations_.erase(selected);
  selection.needs_seek = !selection.operation.continues(head_position_);
  if (selection.needs_seek) slice_start_time_ = now;
  head_position_ = selection.operation.get_end();
  return selection;
}

RequestQueue::Iterator RequestQueue::select(Clock::time_point now) {
  const auto urgent =
      std::ranges::find_if(operations_, [](const DiskOperation& entry) { return entry.request.is_urgent; });
  if (now - slice_start_time_ < time_slice_) {
    const auto next =
        std::ranges::find_if(operations_, [&](const DiskOperation& entry) { return entry.continues(head_position_); });
    const bool has_urgent = urgent != operations_.end();
    if (next != operations_.end() && (!has_urgent || next->request.direction == IoDirection::kWrite)) return next;
  }
  return urgent != operations_.end() ? urgent : find_stream_start(operations_.begin());
}

// Adjacent requests from several threads can arrive out of order. Starting at the lowest offset saves their seeks.
RequestQueue::Iterator RequestQueue::find_stream_start(Iterator operation) {
  while (true) {
    const auto previous = std::ranges::find_if(operations_, [&](const DiskOperation& entry) {
      return entry.size > 0 && operation->continues(entry.get_end());
    });
    if (previous == operations_.end()) return operation;
    operation = previous;
  }
}

}  // namespace pipesort::io
