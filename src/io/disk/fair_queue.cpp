#include "io/disk/fair_queue.h"

#include <algorithm>

namespace pipesort::io {
namespace {

constexpr double kLookupWeight = 4;
// Relative to the heaviest active job: repair gets three sevenths of a disk that it shares with one.
constexpr double kRepairWeightFactor = 0.75;

}  // namespace

void FairQueue::set_seek_seconds(double seek_seconds) {
  seek_seconds_ = seek_seconds;
  time_slice_ = Seconds(std::clamp(kSeeksPerTimeSlice * seek_seconds, 0.005, 0.5));
  for (Entry& entry : entries_) entry.queue.set_time_slice(time_slice_);
}

std::size_t FairQueue::get_size() const {
  std::size_t size = 0;
  for (const Entry& entry : entries_) size += entry.queue.get_size();
  return size;
}

void FairQueue::push(DiskOperation operation) {
  auto entry = std::ranges::find(entries_, operation.request.work_class, &Entry::work_class);
  if (entry == entries_.end()) {
    entry = entries_.insert(entry, {.work_class = operation.request.work_class});
    entry->queue.set_time_slice(time_slice_);
  }
  if (entry->queue.get_size() == 0) {
    entry->virtual_seconds = std::max(entry->virtual_seconds, virtual_seconds_);
    entry->is_new = true;
  }
  entry->queue.push(std::move(operation));
}

bool FairQueue::continues_stream(Clock::time_point now) {
  return select_class(now).queue.peek(now).continues(head_position_);
}

FairQueue::Selection FairQueue::pop(Clock::time_point now, double bytes_per_second) {
  Entry& selected = select_class(now);
  if (std::exchange(current_, &selected) != &selected) slice_start_time_ = now;
  virtual_seconds_ = selected.virtual_seconds;
  for (const Entry& entry : entries_) {
    if (entry.queue.get_size() > 0) virtual_seconds_ = std::min(virtual_seconds_, entry.virtual_seconds);
  }

  Selection selection{.operation = selected.queue.pop(now)};
  selection.needs_seek = !selection.operation.continues(head_position_);
  head_position_ = selection.operation.get_end();
  const double seconds =
      static_cast<double>(selection.operation.size) / bytes_per_second + (selection.needs_seek ? seek_seconds_ : 0);
  selected.virtual_seconds += seconds / get_weight(selected.work_class);
  selected.is_new = false;

  const bool is_idle = get_size() == 0;
  entries_.remove_if([&](const Entry& entry) {
    return &entry != current_ && entry.queue.get_size() == 0 && (is_idle || entry.virtual_seconds <= virtual_seconds_);
  });
  return selection;
}

std::list<DiskOperation> FairQueue::take_if(const OperationPredicate& predicate) {
  std::list<DiskOperation> operations;
  for (Entry& entry : entries_) operations.splice(operations.end(), entry.queue.take_if(predicate));
  return operations;
}

void FairQueue::visit_operations(const std::function<void(const DiskOperation&)>& visit) const {
  for (const Entry& entry : entries_) std::ranges::for_each(entry.queue.get_operations(), visit);
}

FairQueue::Entry& FairQueue::select_class(Clock::time_point now) {
  const bool is_slice_running =
      current_ != nullptr && current_->queue.get_size() > 0 && now - slice_start_time_ < time_slice_;
  return *std::ranges::min_element(entries_, {}, [&](const Entry& entry) {
    const bool has_to_wait = entry.queue.get_size() == 0 || (is_slice_running && &entry != current_ && !entry.is_new);
    return std::tuple(has_to_wait, entry.virtual_seconds, entry.work_class.kind != WorkClass::Kind::kLookup,
                      !entry.is_new);
  });
}

double FairQueue::get_weight(const WorkClass& work_class) const {
  if (work_class.kind == WorkClass::Kind::kJob) return get_job_weight(work_class.priority);
  if (work_class.kind == WorkClass::Kind::kLookup) return kLookupWeight;
  std::optional<int> priority;
  for (const Entry& entry : entries_) {
    if (entry.work_class.kind != WorkClass::Kind::kJob || entry.queue.get_size() == 0) continue;
    priority = std::max<std::optional<int>>(priority, entry.work_class.priority);
  }
  return kRepairWeightFactor * get_job_weight(priority.value_or(0));
}

}  // namespace pipesort::io
