#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "io/io_error.h"
#include "proto/sort_round.pb.h"
#include "record/sort_key.h"
#include "sort/merge/output_sink.h"
#include "sort/runs/run_settings.h"
#include "util/concurrency/memory_arena.h"

namespace pipesort::io {
class DiskSet;
}

namespace pipesort::sort {

struct MergeOptions {
  pb::UniqueMode unique = pb::keep_all;
  // At least one. They ascend, and contain all records. Each starts a new stripe.
  std::vector<pb::KeyRange> ranges{1};
  // Gets the error if a run cannot be read because its disk has failed. Unless it throws, the merge then ends as after
  // RunStore::interrupt_merge().
  std::function<void(const io::DiskFailedError&)> on_disk_failure = [](const io::DiskFailedError& error) {
    throw error;
  };
  // As in UniqueOptions.
  const record::Aggregation* aggregation = nullptr;
};

struct MergeResult {
  // One for each range, up to the one in which the merge has ended.
  std::vector<OutputSummary> outputs;
  // Present if the merge has ended early. The outputs then cover exactly the records below this sort key.
  std::optional<std::string> cut;
  // Runs written to disk, and their stored bytes. Both include intermediate merges.
  std::uint32_t run_count = 0;
  std::uint64_t spilled_bytes = 0;
  // Stages "sort", "spill", "merge" and "check".
  std::vector<pb::StageTime> stage_times;
};

// Returns the heap bytes, outside the arena, that one thread uses inside add_batch().
std::size_t get_sort_heap_bytes(const record::SortKeyFormat& format, std::size_t batch_bytes,
                                CompressionMode compression = CompressionMode::kAuto);

// Returns the heap bytes that all merge threads, or all spills, use in a store of at most settings.memory_bytes.
std::size_t get_merge_heap_bytes(const record::SortKeyFormat& format, const RunStoreSettings& settings);

// Returns how many incompressible records with uniform keys a store holds without spilling, if they arrive in
// batches of settings.batch_bytes. All reserves are deducted. If settings.expected_bytes exceeds that, so are the pages
// that the merge of the whole range needs while later batches arrive. Throws RefusedError as
// RunStore's constructor does.
std::uint64_t estimate_record_capacity(const record::SortKeyFormat& format, const RunStoreSettings& settings);

// An external sort of tagged records by sort key, whose merge can run while batches still arrive. Batches are sorted on
// arrival and stay in memory. Background threads write them to anonymous files only as fast as new batches need their
// pages, unless an early spill is requested, and once the merge has started, only while that waits at its limit.
// Records that fit in memory may be held in ResidentBuckets instead of runs. Thread-safe.
class RunStore {
 public:
  // Waits until `arena` has settings.memory_bytes free. `disks` must outlive the store.
  // Throws RefusedError if memory_bytes is below the minimum.
  RunStore(const record::SortKeyFormat& format, const std::shared_ptr<MemoryArena>& arena, io::DiskSet& disks,
           const RunStoreSettings& settings, const std::stop_token& stop = {});
  ~RunStore();

  // Sorts and copies the records on the calling thread. Each page holds whole tagged records, and is not used after the
  // call. Blocks only for memory. Throws CancelledError, ProofError for a record that is repeated or below the merge
  // limit, or the error of a failed spill or merge.
  void add_batch(std::span<const Bytes> pages, const std::stop_token& stop);

  // Like add_batch() for one page of any size, if the store is filling buckets and that needs no wait. Otherwise
  // returns false. The records must not be below the merge limit.
  bool try_add_to_buckets(Bytes page);

  // Returns the size that the next batch should have, at most settings.batch_bytes. Buckets need no long runs, and a
  // small batch is still in the CPU cache.
  std::size_t get_preferred_batch_bytes() const;

  // Replaces the estimate of all records that are added before merge() starts, those already added included. It is
  // initially that of settings.expected_bytes. An error costs time only. The store spills `early_spill_record_count` of
  // them ahead of demand, in proportion to the records added so far, and takes those with the highest keys.
  void set_expected_record_count(std::uint64_t record_count, std::uint64_t early_spill_record_count = 0);

  // Declares that an add_batch() call has returned for every record whose sort key is below `sort_key`, which may be
  // truncated. The limit is initially the empty string, and never falls. Does not block.
  void raise_merge_limit(std::string sort_key);

  // Declares that an add_batch() call has returned for every record, and so removes the limit. Does not block.
  void finish_input();

  // Makes merge() end at the current limit, and discards all other records. Does not block. Of this function and
  // finish_input(), only the first call has an effect.
  void abandon_input();

  // Makes merge() end after the records that it has already read, without waiting for a run on disk, and discards all
  // others. Does not block. It also works after finish_input() and abandon_input().
  void interrupt_merge();

  // Writes the records to `sink` in order, without their ordinals. It waits at the merge limit, and returns after
  // finish_input(), abandon_input() or interrupt_merge(). Call it once. It first takes `extra_memory_bytes` more from
  // the arena, waiting until they are free. Throws ProofError if a sort key is repeated or the output is out of order,
  // CorruptionError if a run fails its checksum, IoError, and CancelledError.
  MergeResult merge(OutputSink& sink, std::size_t extra_memory_bytes, const std::stop_token& stop,
                    const MergeOptions& options = {});

  // Like the free function, but for records that are as dense in memory as those added so far.
  std::uint64_t estimate_record_capacity() const;

  // Returns the bytes written by spills and intermediate merges so far.
  std::uint64_t get_progress_bytes() const;
  // Returns the bytes of the runs on a disk that have not been merged yet.
  std::uint64_t get_run_bytes(std::size_t disk_index) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace pipesort::sort
