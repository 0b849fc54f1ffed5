#pragma once

#include <atomic>
#include <list>

#include "exchange/exchange.h"
#include "sort/partition/partitioner.h"
#include "util/concurrency/buffer_pool.h"
#include "util/concurrency/mutex.h"
#include "worker/round/chunk_loader.h"

namespace pipesort::worker {

// The threads and buffers of a member's SendMachine: reads chunks, partitions their records, and passes the pages and
// markers to the exchange.
class Scanner {
 public:
  // Waits for the memory of the scan. The arguments must outlive the scanner.
  Scanner(Round& round, exchange::Exchange& exchange, const std::stop_token& stop);

  // Scans, and then releases the buffers. Reading starts at once, and sending when the ranges have arrived. Throws
  // CancelledError if `stop` is requested, and the faults of replicas.
  void run(const std::stop_token& stop);
  // Makes run() return without finishing the scan. Thread-safe.
  void end_scan() { scan_stop_.request_stop(); }

  // Adds the stages "read" and "partition". Thread-safe.
  void add_stage_times(pb::RoundResult& result) const;

 private:
  // The open pages of one thread. The mutex lets the thread that sends markers flush them.
  struct PartitionLane {
    Mutex mutex;
    std::optional<sort::Partitioner> partitioner GUARDED_BY(mutex);
  };

  void scan(const std::stop_token& stop);
  void partition_chunks(PartitionLane& lane, const std::stop_token& stop);
  void partition_chunk(const LoadedChunk& chunk, const sort::RangeTable& table, PartitionLane& lane,
                       ChunkOutcome& outcome) const;
  void send_markers(std::span<PartitionLane> lanes, const std::stop_token& stop);
  Buffer acquire_page(const std::stop_token& stop);

  Round& round_;
  exchange::Exchange& exchange_;
  std::stop_source scan_stop_;
  ChunkLoader loader_;
  std::shared_ptr<BufferPool> page_pool_;

  // Includes page_wait_seconds_.
  std::atomic<double> partition_seconds_ = 0;
  std::atomic<double> chunk_wait_seconds_ = 0;
  std::atomic<double> page_wait_seconds_ = 0;
};

}  // namespace pipesort::worker
