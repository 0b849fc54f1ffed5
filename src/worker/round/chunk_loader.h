#pragma once

#include <atomic>
#include <list>
#include <map>

#include "io/disk/declared_bytes.h"
#include "storage/files/read_observers.h"
#include "worker/round/chunk_buffers.h"
#include "worker/round/round.h"

namespace pipesort::worker {

struct LoadedChunk {
  ChunkRead read;
  // Those of a local read are verified by the thread that partitions them.
  storage::PendingRead records;
};

// The threads that bring the chunks of a member's SendMachine into memory, from its disks or from other sources.
class ChunkLoader {
 public:
  // Waits for the memory of the disks' buffers. `round` must outlive the loader.
  ChunkLoader(Round& round, const std::stop_token& stop);

  // Ends only by an exception: CancelledError, or the fault of a replica whose other sources fail too.
  void run(const std::stop_token& stop);
  // Call it after run() has ended.
  void release_memory();

  // Call these two with the round's state locked. take_sendable_chunk() requires that there is one.
  bool has_sendable_chunk(const RoundState& state) const { return find_sendable_chunk(state) != loaded_chunks_.end(); }
  LoadedChunk take_sendable_chunk(const RoundState& state);

  // Returns the stage "read". Thread-safe.
  pb::StageTime get_stage_time() const;

 private:
  std::list<LoadedChunk>::const_iterator find_sendable_chunk(const RoundState& state) const;
  void read_disk(std::size_t disk_index, const std::stop_token& stop);
  void read_chunk(const ChunkRead& read, Buffer buffer, std::stop_source cancellation, const std::stop_token& stop);
  void run_fetch_threads(const std::stop_token& stop);
  void fetch_chunks(const std::stop_token& stop);
  void scan_served_bytes(const storage::ServedBytes& served);
  void declare_reads(const RoundState& state);

  Round& round_;
  std::optional<ChunkBuffers> buffers_;

  // Guarded by the round's state.
  std::list<LoadedChunk> loaded_chunks_;
  // By ChunkRead::id: cancels a pending local read.
  std::map<std::uint64_t, std::stop_source> cancellations_;
  std::vector<io::DeclaredBytes> declared_reads_;
  std::size_t idle_fetch_thread_count_ = 0;

  std::atomic<double> read_seconds_ = 0;
  std::atomic<double> buffer_wait_seconds_ = 0;

  const storage::ReadObservers::Registration read_observer_;
};

}  // namespace pipesort::worker
