#pragma once

#include <atomic>
#include <list>

#include "exchange/exchange.h"
#include "io/declared_bytes.h"
#include "sort/partition/partitioner.h"
#include "storage/read_observers.h"
#include "util/buffer_pool.h"
#include "util/mutex.h"
#include "worker/round/round.h"
#include "worker/round_service.h"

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
  struct LoadedChunk {
    ChunkRead read;
    // Its checksums are verified by the thread that partitions it.
    storage::PendingRead records;
  };

  // The open pages of one thread. The mutex lets the thread that sends markers flush them.
  struct PartitionLane {
    Mutex mutex;
    std::optional<sort::Partitioner> partitioner GUARDED_BY(mutex);
  };

  void scan(const std::stop_token& stop);
  Buffer acquire_chunk_buffer(std::size_t disk_index, const std::stop_token& stop);
  void measure_disk_rate(std::size_t disk_index, RoundState& state) const;
  void read_disk(std::size_t disk_index, const std::stop_token& stop);
  void partition_chunks(PartitionLane& lane, const std::stop_token& stop);
  ChunkOutcome partition_chunk(const LoadedChunk& chunk, const sort::RangeTable& table, PartitionLane& lane) const;
  void send_markers(std::span<PartitionLane> lanes, const std::stop_token& stop);
  Buffer acquire_page(const std::stop_token& stop);
  pb::StealResponse serve_steal(const pb::StealRequest& request);
  void scan_served_bytes(const storage::ServedBytes& served);
  void declare_reads(const RoundState& state);

  Round& round_;
  exchange::Exchange& exchange_;
  std::stop_source scan_stop_;
  // By disk, so that a slow disk never waits for the buffers of faster ones. Empty after the scan.
  std::vector<std::shared_ptr<BufferPool>> chunk_pools_;
  std::shared_ptr<BufferPool> page_pool_;

  // Guarded by the round's state.
  std::list<LoadedChunk> loaded_chunks_;
  // By disk. An early buffer is used once, and only before the ranges arrive.
  std::vector<std::vector<Buffer>> early_buffers_;
  std::vector<std::size_t> read_counts_;
  std::vector<io::DeclaredBytes> declared_reads_;

  std::atomic<double> read_seconds_ = 0;
  std::atomic<double> buffer_wait_seconds_ = 0;
  // Includes page_wait_seconds_.
  std::atomic<double> partition_seconds_ = 0;
  std::atomic<double> chunk_wait_seconds_ = 0;
  std::atomic<double> page_wait_seconds_ = 0;

  const RoundService::Endpoint steal_endpoint_;
  const storage::ReadObservers::Registration read_observer_;
};

}  // namespace pipesort::worker
