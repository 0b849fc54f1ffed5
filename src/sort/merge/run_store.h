#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <stop_token>
#include <vector>

#include "proto/sort_round.pb.h"
#include "record/sort_key.h"
#include "sort/merge/output_sink.h"
#include "sort/merge/run_source.h"
#include "sort/runs/run_settings.h"
#include "util/memory_arena.h"

namespace pipesort::io {
class DiskSet;
}

namespace pipesort::sort {

struct MergeResult {
  OutputSummary output;
  std::uint64_t duplicate_record_count = 0;
  // Runs written to disk, and their stored bytes. Both include intermediate merges.
  std::uint32_t run_count = 0;
  std::uint64_t spilled_bytes = 0;
  // Stages "sort", "spill", "merge" and "check".
  std::vector<pb::StageTime> stage_times;
};

// Returns the heap bytes, outside the arena, that one thread uses inside add_batch(). Budget this once for each thread
// that calls add_batch(), and once more for the thread that spills and merges.
std::size_t get_sort_heap_bytes(const record::SortKeyFormat& format, std::size_t batch_bytes);

// An external sort of tagged records by sort key. Batches are sorted on arrival and stay in memory; a background thread
// merges them into runs on disk only as fast as new batches need their pages. Runs are anonymous files.
class RunStore {
 public:
  // Waits until `arena` has settings.memory_bytes free. `disks` must outlive the store.
  // Throws RefusedError if memory_bytes is below the minimum.
  RunStore(const record::SortKeyFormat& format, std::shared_ptr<MemoryArena> arena, io::DiskSet& disks,
           const RunStoreSettings& settings, const std::stop_token& stop = {});
  ~RunStore();

  // Sorts and copies the records on the calling thread. Each page holds whole tagged records, and is not used after the
  // call. Blocks only for memory. Thread-safe. Throws CancelledError, or the IoError of a failed spill.
  void add_batch(std::span<const Bytes> pages, const std::stop_token& stop);

  // Takes `bytes` more from the arena for runs, waiting until they are free. Thread-safe.
  void add_memory(std::size_t bytes, const std::stop_token& stop);

  // Writes all records, and those of `sources`, to `sink` in order, without their ordinals. Call it once, after all
  // add_batch() calls have returned. It first takes `extra_memory_bytes` more from the arena, and one page for each
  // source, waiting until they are free. A repeated sort key is dropped. Throws ProofError if its payload differs or
  // the output is out of order, CorruptionError if a run fails its checksum, IoError, and CancelledError.
  MergeResult merge(OutputSink& sink, std::size_t extra_memory_bytes, const std::stop_token& stop,
                    std::vector<RunSource*> sources = {});

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace pipesort::sort
