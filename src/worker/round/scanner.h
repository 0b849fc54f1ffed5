#pragma once

#include <atomic>

#include "exchange/exchange.h"
#include "record/tally.h"
#include "util/blocking_queue.h"
#include "util/buffer_pool.h"
#include "worker/round/chunk_queue.h"
#include "worker/round/round.h"

namespace pipesort::worker {

// The sending half of a round: reads chunks, partitions their records and passes the pages to the exchange.
class Scanner {
 public:
  // Waits for the memory of the first scan. The arguments must outlive the scanner.
  Scanner(Round& round, ChunkQueue& queue, exchange::Exchange& exchange, const std::stop_token& stop);

  // Scans the queue and sends the end marker, and does so again in each later epoch. Reading starts at once, and
  // sending when the ranges have arrived. Ends only by an exception: CancelledError, or a fault of a replica.
  void run(const std::stop_token& stop);

  // Thread-safe.
  std::uint64_t get_scanned_record_count() const { return scanned_record_count_; }
  // The time for which the average partition thread has waited for pages. Thread-safe.
  double get_send_wait_seconds() const {
    return send_wait_seconds_ / static_cast<double>(round_.settings.partition_thread_count);
  }

 private:
  struct LoadedChunk {
    // Its checksums are verified by the thread that partitions it.
    storage::PendingRead read;
    std::uint64_t first_ordinal;
  };
  using LoadedChunks = BlockingQueue<LoadedChunk>;

  void allocate_buffers(const std::stop_token& stop);
  void scan_queue(const std::stop_token& stop);
  void read_disk(std::size_t disk_index, LoadedChunks& chunks, const std::stop_token& stop);
  bool steal_chunk(std::uint32_t owner_index, pb::StealRequest& request, const std::stop_token& stop);
  Buffer acquire_page(const std::stop_token& stop);
  void partition_chunks(LoadedChunks& chunks, const std::stop_token& stop);

  Round& round_;
  ChunkQueue& queue_;
  exchange::Exchange& exchange_;
  const RoundService::Endpoint steal_endpoint_;
  // One pool per disk, so that a slow disk never waits for the buffers of faster ones. Empty between scans.
  std::vector<std::shared_ptr<BufferPool>> chunk_pools_;
  std::shared_ptr<BufferPool> page_pool_;
  std::atomic<std::uint64_t> scanned_record_count_ = 0;
  std::atomic<double> send_wait_seconds_ = 0;

  std::mutex totals_mutex_;
  record::Tally tally_;
  std::uint64_t coverage_ = 0;
  std::uint64_t stolen_chunk_count_ = 0;
  pb::StageTime read_time_;
  // Its busy time includes send_wait_seconds_.
  pb::StageTime partition_time_;
};

}  // namespace pipesort::worker
