#pragma once

#include <atomic>
#include <list>

#include "exchange/exchange.h"
#include "sort/partition/holder_table.h"
#include "sort/partition/partitioner.h"
#include "util/concurrency/buffer_pool.h"
#include "util/concurrency/mutex.h"
#include "worker/round/chunk_loader.h"
#include "worker/round/partition_lanes.h"
#include "worker/round/record_sender.h"

namespace pipesort::worker {

// The threads and buffers of a member's SendMachine: reads chunks, partitions their records, and passes the pages and
// markers to the exchange. Reading starts at once, and sending when the ranges have arrived.
class Scanner final : public RecordSender {
 public:
  // Waits for the memory of the scan. The arguments must outlive the scanner.
  Scanner(Round& round, exchange::Exchange& exchange, const std::stop_token& stop);

  // Adds the stages "read" and "partition".
  void add_stage_times(pb::RoundResult& result) const override;

 private:
  void send(const std::stop_token& stop) override;
  void release_memory() override;
  void partition_chunks(PartitionLane& lane, const std::stop_token& stop);
  void partition_chunk(const LoadedChunk& chunk, PartitionLane& lane, ChunkOutcome& outcome) const;
  void send_markers(const std::stop_token& stop);

  Round& round_;
  exchange::Exchange& exchange_;
  ChunkLoader loader_;
  PartitionLanes lanes_;

  // Includes the wait for pages.
  std::atomic<double> partition_seconds_ = 0;
  std::atomic<double> chunk_wait_seconds_ = 0;
};

}  // namespace pipesort::worker
