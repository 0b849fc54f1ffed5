#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "storage/file_writer.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {

// Writes replicas one after another, and lets each sync while the next ones are written. Adds a FileResult per
// file to the task's result; one file's failure does not affect the others. Not thread-safe.
class ReplicaWriteQueue {
 public:
  // Appends all records of the file. It may set fields of the result.
  using Producer = std::function<void(storage::FileWriter&, pb::FileResult&)>;

  ReplicaWriteQueue(TaskRun& run, std::stop_token stop) : run_(run), stop_(std::move(stop)) {}

  // `worker` is empty for this one. Throws CancelledError.
  void write_file(const storage::DataFileInfo& file, const std::string& worker, std::uint32_t disk_index,
                  const Producer& produce, const pb::FilePart& part = {});

  // The same for a caller that chooses the disk late. `write` returns a result of create_writer() with all records.
  void write_file(std::uint64_t file_id,
                  const std::function<std::unique_ptr<storage::FileWriter>(pb::FileResult&)>& write);
  std::unique_ptr<storage::FileWriter> create_writer(const storage::DataFileInfo& file, const std::string& worker,
                                                     std::uint32_t disk_index, const pb::FilePart& part = {}) const;

  // Waits for all syncs. Throws CancelledError.
  void finish();

 private:
  struct SyncingFile {
    std::unique_ptr<storage::FileWriter> writer;
    pb::FileResult result;
  };

  void finish_oldest_file();

  TaskRun& run_;
  const std::stop_token stop_;
  std::deque<SyncingFile> syncing_files_;
};

}  // namespace pipesort::worker
