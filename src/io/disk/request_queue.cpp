#include "io/disk/request_queue.h"

#include <algorithm>

namespace pipesort::io {

DiskOperation RequestQueue::pop(Clock::time_point now) {
  const auto selected = select(now);
  DiskOperation operation = std::move(*selected);
  operations_.erase(selected);
  if (!operation.continues(head_position_)) slice_start_time_ = now;
  head_position_ = operation.get_end();
  has_next_piece_ = operation.has_next_piece;
  return operation;
}

std::list<DiskOperation> RequestQueue::take_if(const OperationPredicate& predicate) {
  std::list<DiskOperation> taken;
  for (auto next = operations_.begin(); next != operations_.end();) {
    if (const auto entry = next++; predicate(*entry)) taken.splice(taken.end(), operations_, entry);
  }
  return taken;
}

RequestQueue::Iterator RequestQueue::select(Clock::time_point now) {
  const auto urgent =
      std::ranges::find_if(operations_, [](const DiskOperation& entry) { return entry.request.is_urgent; });
  if (has_next_piece_ || now - slice_start_time_ < time_slice_) {
    const auto next =
        std::ranges::find_if(operations_, [&](const DiskOperation& entry) { return entry.continues(head_position_); });
    const bool has_urgent = urgent != operations_.end() && !has_next_piece_;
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
