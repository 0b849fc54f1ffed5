#pragma once

#include <functional>
#include <optional>
#include <stop_token>

#include "record/tally.h"
#include "storage/files/storage_context.h"
#include "storage/peer_client.h"
#include "util/concurrency/mutex.h"

namespace pipesort::client {

// The memory for the records of an upload or download. Pages that are never used are never touched.
inline constexpr std::size_t kTransferMemoryBytes = 512 * kMiB;

// What an upload and a download share: connections to workers, memory, the tally and progress. Thread-safe.
class Transfer {
 public:
  using ProgressCallback = std::function<void(std::uint64_t done_bytes, std::uint64_t total_bytes)>;

  Transfer(net::Transport& transport, std::size_t record_size, ProgressCallback on_progress);
  // For a caller that needs the context to learn the record size. It must call start() before it shares the object.
  explicit Transfer(net::Transport& transport) : Transfer(transport, /*record_size=*/0, /*on_progress=*/nullptr) {}
  void start(std::size_t record_size, ProgressCallback on_progress);

  const storage::StorageContext& get_context() const { return context_; }

  void set_total_bytes(std::uint64_t total_bytes);

  // Adds whole records to the tally and the progress, and returns their own tally.
  record::Tally add_records(Bytes records);
  record::Tally get_tally() const;

 private:
  std::size_t record_size_;
  ProgressCallback on_progress_;
  storage::PeerClient peers_;
  const storage::StorageContext context_;
  mutable Mutex mutex_;
  std::uint64_t total_bytes_ GUARDED_BY(mutex_) = 0;
  record::Tally tally_ GUARDED_BY(mutex_);
};

using StoppableFunction = std::function<void(const std::stop_token& stop)>;

// Runs `work`, and `keep_alive` once per `interval` beside it. An exception from either stops both, and is rethrown.
void run_with_keep_alive(const StoppableFunction& work, Seconds interval, const StoppableFunction& keep_alive,
                         const std::stop_token& stop);

}  // namespace pipesort::client
