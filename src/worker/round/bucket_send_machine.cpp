#include "worker/round/bucket_send_machine.h"

#include <algorithm>

#include "sort/partition/reread_schedule.h"

namespace pipesort::worker {

BucketSendMachine::BucketSendMachine(std::vector<BucketRead> reads, std::size_t disk_count,
                                     std::size_t buffers_per_disk, std::uint32_t last_step)
    : reads_(std::move(reads)),
      disks_(disk_count, {.free_buffer_count = buffers_per_disk}),
      unfinished_counts_(last_step + 1) {
  for (std::size_t index = 0; index < reads_.size(); ++index) {
    const BucketRead& read = reads_[index];
    ++unfinished_counts_.at(read.step);
    if (read.disk_index) {
      disks_.at(*read.disk_index).queued_indexes.push_back(index);
      disks_.at(*read.disk_index).unread_bytes += read.bytes;
    } else {
      loaded_reads_.emplace(read.step, true, index);
    }
  }
}

std::vector<std::size_t> BucketSendMachine::take_disk_reads() {
  std::vector<std::size_t> indexes;
  for (DiskState& disk : disks_) {
    for (; disk.free_buffer_count > 0 && !disk.queued_indexes.empty(); disk.queued_indexes.pop_front()) {
      --disk.free_buffer_count;
      indexes.push_back(disk.queued_indexes.front());
    }
  }
  return indexes;
}

void BucketSendMachine::end_disk_read(std::size_t index) {
  disks_[reads_[index].disk_index.value()].unread_bytes -= reads_[index].bytes;
  loaded_reads_.emplace(reads_[index].step, false, index);
}

bool BucketSendMachine::has_sendable_read(std::uint32_t completed_step_count) const {
  return !loaded_reads_.empty() &&
         std::get<0>(*loaded_reads_.begin()) < completed_step_count + sort::kLookaheadStepCount;
}

std::size_t BucketSendMachine::take_sendable_read() {
  return std::get<2>(loaded_reads_.extract(loaded_reads_.begin()).value());
}

void BucketSendMachine::finish_read(std::size_t index) {
  const BucketRead& read = reads_[index];
  --unfinished_counts_[read.step];
  if (read.disk_index) ++disks_[*read.disk_index].free_buffer_count;
}

std::uint64_t BucketSendMachine::get_upcoming_bytes(std::size_t disk_index) const {
  std::uint64_t bytes = 0;
  for (const std::size_t index : disks_[disk_index].queued_indexes) {
    if (reads_[index].step > marker_ + sort::kLookaheadStepCount) break;
    bytes += reads_[index].bytes;
  }
  return bytes;
}

exchange::Marker BucketSendMachine::find_marker() const {
  std::size_t step = marker_;
  while (step < unfinished_counts_.size() && unfinished_counts_[step] == 0) ++step;
  return step < unfinished_counts_.size() ? step : exchange::kAllSteps;
}

}  // namespace pipesort::worker
