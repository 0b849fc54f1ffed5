#include "client/transfer.h"

#include "util/concurrency/thread_group.h"
#include "util/concurrency/wait.h"

namespace pipesort::client {

Transfer::Transfer(net::Transport& transport, std::size_t record_size, ProgressCallback on_progress)
    : record_size_(record_size),
      on_progress_(std::move(on_progress)),
      peers_(transport),
      context_{
          .arena = std::make_shared<MemoryArena>(kTransferMemoryBytes), .transport = &transport, .peers = &peers_} {}

void Transfer::start(std::size_t record_size, ProgressCallback on_progress) {
  record_size_ = record_size;
  on_progress_ = std::move(on_progress);
}

void Transfer::set_total_bytes(std::uint64_t total_bytes) {
  const MutexLock lock(mutex_);
  total_bytes_ = total_bytes;
}

record::Tally Transfer::add_records(Bytes records) {
  record::Tally tally;
  tally.add_without_ordinals(records, record_size_);
  const MutexLock lock(mutex_);
  tally_ += tally;
  if (on_progress_) on_progress_(tally_.record_count * record_size_, total_bytes_);
  return tally;
}

record::Tally Transfer::get_tally() const {
  const MutexLock lock(mutex_);
  return tally_;
}

void run_with_keep_alive(const StoppableFunction& work, Seconds interval, const StoppableFunction& keep_alive,
                         const std::stop_token& stop) {
  std::stop_source work_finished;
  ThreadGroup threads(stop);
  threads.spawn("keep-alive", [&](const std::stop_token& group_stop) {
    // It must outlast a failure of the next spawn(), after which the group's destructor stops this thread.
    const std::stop_callback on_stop(group_stop, [&] { work_finished.request_stop(); });
    try {
      while (sleep_unless_stopped(interval, work_finished.get_token())) keep_alive(work_finished.get_token());
    } catch (const Error&) {
      if (!work_finished.stop_requested()) throw;
    }
  });
  threads.spawn("transfer", [&](const std::stop_token& group_stop) {
    work(group_stop);
    work_finished.request_stop();
  });
  threads.join();
}

}  // namespace pipesort::client
