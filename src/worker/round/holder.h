#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proto/control.pb.h"
#include "sort/buckets/bucket_writer.h"
#include "util/concurrency/mutex.h"
#include "worker/round/disk_scan.h"
#include "worker/task.h"

namespace pipesort::worker {

// The buckets that one worker holds for one sort. Its task owns it, and the sort's rounds borrow it. Thread-safe.
class Holder {
 public:
  // Does not block. `notify` is that of the task, and is not called after close().
  Holder(const pb::HolderSpec& spec, io::DiskSet& disks, std::function<void()> notify);

  sort::BucketStore& get_store() const { return *store_; }
  // Of the arena.
  std::size_t get_memory_bytes() const { return memory_bytes_; }
  // The rounds keep them up to date.
  MeanDiskRates& get_disk_rates() { return disk_rates_; }

  // Only the first call has an effect. The result lives as long as the holder.
  const sort::BucketLayout& set_buckets(const std::vector<sort::Bucket>& buckets);
  // Returns null before set_buckets().
  const sort::BucketLayout* find_layout() const;

  void add_round(pb::HeldPieces pieces, sort::BucketContents contents);
  // Deletes what other rounds than these have stored, and returns what these have. Throws CorruptionError if one of
  // them is unknown.
  std::vector<std::shared_ptr<const sort::BucketContents>> keep_rounds(
      const google::protobuf::RepeatedField<std::uint64_t>& round_ids);

  // Like Task::fill_report().
  void fill_report(pb::TaskReport& report, bool is_first_report);
  // Deletes all buckets.
  void close();

 private:
  struct StoredRound {
    pb::HeldPieces pieces;
    std::shared_ptr<const sort::BucketContents> contents;
  };

  const std::shared_ptr<sort::BucketStore> store_;
  const std::size_t memory_bytes_;
  MeanDiskRates disk_rates_;

  mutable Mutex mutex_;
  std::function<void()> notify_ GUARDED_BY(mutex_);
  std::optional<sort::BucketLayout> layout_ GUARDED_BY(mutex_);
  // By round ID.
  std::map<std::uint64_t, StoredRound> rounds_ GUARDED_BY(mutex_);
  bool is_reported_ GUARDED_BY(mutex_) = false;
};

// Creates the tasks of a worker's holders, and finds those for its rounds. For the control thread only.
class HolderTable {
 public:
  // The task succeeds at once, and runs until it is released. It fails when its store does.
  std::unique_ptr<Task> create_task(const WorkerContext& context, const pb::TaskSpec& spec);
  // Returns null for a `store_id` of zero. Throws UnavailableError if the task has ended.
  std::shared_ptr<Holder> find_holder(std::uint64_t store_id) const;
  // Returns the arena memory of the holders that stay while `task` runs: those of its job, or all for a repair, which
  // borrows a sort's budget.
  std::size_t sum_memory_bytes(const pb::TaskSpec& task) const;

 private:
  struct Entry {
    std::string job_id;
    std::weak_ptr<Holder> holder;
  };

  // By store ID.
  std::map<std::uint64_t, Entry> holders_;
};

}  // namespace pipesort::worker
