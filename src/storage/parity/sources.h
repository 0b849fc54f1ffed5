#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <set>

#include "storage/parity/index.h"
#include "storage/piece_read.h"
#include "storage/slow_disks.h"
#include "util/concurrency/mutex.h"

namespace pipesort::storage {

// Bytes of a data file or a parity file.
struct FileRange {
  // Null for a file of an abandoned range.
  const pb::DataFile* file = nullptr;
  std::uint64_t offset = 0;
  std::size_t size = 0;
};

// The columns that rebuilds read only if another one fails, as in CopyTask.skipped_columns.
using SkippedColumns = google::protobuf::Map<std::uint64_t, std::string>;

// Reads the files of a dataset's parity groups, wherever they are. Thread-safe.
class ParitySources {
 public:
  // Replicas on workers that are neither local nor in `addresses` are skipped. Throws like ParityIndex.
  ParitySources(StorageContext context, std::shared_ptr<const pb::Manifest> manifest, WorkerAddresses addresses,
                SkippedColumns skipped_columns = {});

  const ParityIndex& get_index() const { return index_; }

  // A client hands out records before it has the tally of their partition, if it ever has.
  bool can_use_group(const pb::ParityGroup& group) const { return !group.is_unverified() || context_.store != nullptr; }

  // Returns what a column has of the `size` bytes at `offset` in a row; `offset` is a multiple of kCellSize. For a
  // parity file, whose column index follows those of the data, that is whole parity cells. An empty result counts as
  // zeros.
  FileRange locate(const pb::ParityGroup& group, int column_index, int row_index, std::uint64_t offset,
                   std::size_t size) const;

  // Returns the replicas on live workers, suspect ones last. `file` may be null.
  std::vector<const pb::Replica*> list_replicas(const pb::DataFile* file) const;

  bool is_skipped(std::uint64_t file_id, std::uint64_t unit_index, int column_index) const;

  // Returns whether the latest call of the replica's worker has failed.
  bool is_unreachable(const pb::Replica& replica) const;
  // Returns whether that holds, or the latest read of the replica has failed.
  bool is_suspect(const pb::Replica& replica) const;
  void set_suspect(const pb::Replica& replica, bool is_suspect);

  // Rebuilds skip the slowest columns that they can.
  void set_slow_disks(const SlowDisks& disks);
  int get_slowness_rank(const pb::Replica& replica) const;

  // Applies to the reads that start from now on. Urgent ones have ReadMode::kSubstitute.
  void set_urgent(bool is_urgent) { read_mode_ = is_urgent ? ReadMode::kSubstitute : ReadMode::kVerified; }
  bool is_urgent() const { return read_mode_ == ReadMode::kSubstitute; }

  // `replica` is from list_replicas(), and `buffer` needs get_read_capacity(range.size). A retry is never urgent, so it
  // waits for a stalled disk.
  std::unique_ptr<PieceRead> start_read(const FileRange& range, const pb::Replica& replica, Buffer buffer,
                                        bool is_retry = false);
  // Passes the result of such a read to the observers of this worker's files, if the replica is one of them.
  void share_read(const FileRange& range, const pb::Replica& replica, Buffer bytes) const;

 private:
  const StorageContext context_;
  const ParityIndex index_;
  const WorkerAddresses addresses_;
  const SkippedColumns skipped_columns_;
  std::atomic<ReadMode> read_mode_ = ReadMode::kVerified;
  mutable Mutex mutex_;
  SlowDisks slow_disks_ GUARDED_BY(mutex_);
  std::set<const pb::Replica*> suspect_replicas_ GUARDED_BY(mutex_);
  std::map<const pb::Replica*, ReplicaReader> local_readers_ GUARDED_BY(mutex_);
};

// Returns null if `manifest` has no parity group.
std::shared_ptr<ParitySources> create_parity_sources(const StorageContext& context, const pb::Manifest& manifest,
                                                     const WorkerAddresses& addresses,
                                                     const SkippedColumns& skipped_columns = {});

}  // namespace pipesort::storage
