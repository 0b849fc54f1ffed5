#include "storage/slow_disk_gate.h"

#include "storage/transfer_memory.h"

namespace pipesort::storage {

void SlowDiskGate::submit_read(std::size_t size, std::function<void()> start) {
  MutexLock lock(mutex_);
  check_waiting_count(waiting_reads_.size());
  waiting_reads_.push_back({size, std::move(start)});
  start_reads(lock);
}

void SlowDiskGate::finish_read(std::size_t size) {
  MutexLock lock(mutex_);
  running_bytes_ -= size;
  start_reads(lock);
}

void SlowDiskGate::clear() {
  std::deque<Read> reads;
  const MutexLock lock(mutex_);
  reads.swap(waiting_reads_);
}

bool SlowDiskGate::can_start_read() const {
  if (waiting_reads_.empty()) return false;
  return running_bytes_ == 0 ||
         (running_bytes_ + waiting_reads_.front().size <= max_running_bytes_ && !disks_.is_disk_slow(disk_index_));
}

void SlowDiskGate::start_reads(MutexLock& lock) {
  if (std::exchange(is_starting_, true)) return;
  while (can_start_read()) {
    Read read = std::move(waiting_reads_.front());
    waiting_reads_.pop_front();
    running_bytes_ += read.size;
    run_unlocked(lock, [&] { std::exchange(read.start, nullptr)(); });
  }
  is_starting_ = false;
}

}  // namespace pipesort::storage
