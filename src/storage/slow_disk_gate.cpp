#include "storage/slow_disk_gate.h"

#include "storage/transfer_memory.h"

namespace pipesort::storage {

void SlowDiskGate::submit_read(std::function<void()> start) {
  MutexLock lock(mutex_);
  check_waiting_count(waiting_reads_.size());
  waiting_reads_.push_back(std::move(start));
  start_reads(lock);
}

void SlowDiskGate::finish_read() {
  MutexLock lock(mutex_);
  --running_count_;
  start_reads(lock);
}

void SlowDiskGate::clear() {
  std::deque<std::function<void()>> reads;
  const MutexLock lock(mutex_);
  reads.swap(waiting_reads_);
}

void SlowDiskGate::start_reads(MutexLock& lock) {
  if (std::exchange(is_starting_, true)) return;
  while (!waiting_reads_.empty() && (running_count_ == 0 || !disks_.is_disk_slow(disk_index_))) {
    std::function<void()> start = std::move(waiting_reads_.front());
    waiting_reads_.pop_front();
    ++running_count_;
    run_unlocked(lock, [&] { std::exchange(start, nullptr)(); });
  }
  is_starting_ = false;
}

}  // namespace pipesort::storage
