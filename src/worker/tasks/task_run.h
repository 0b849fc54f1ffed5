#pragma once

#include <atomic>
#include <map>
#include <vector>

#include "storage/files/scrub_log.h"
#include "storage/parity/sources.h"
#include "storage/partition/partition_reader.h"
#include "util/concurrency/mutex.h"
#include "util/concurrency/thread_group.h"
#include "worker/task.h"

namespace pipesort::worker {

// The inputs, progress and result of one dataset task. Thread-safe.
class TaskRun {
 public:
  TaskRun(WorkerContext context, pb::DatasetTaskSpec spec)
      : context_(std::move(context)), shared_spec_(std::make_shared<pb::DatasetTaskSpec>(std::move(spec))) {}

  const WorkerContext& get_context() const { return context_; }
  const pb::DatasetTaskSpec& get_spec() const { return spec_; }
  // For a call that may outlive the task.
  const std::shared_ptr<const pb::DatasetTaskSpec>& share_spec() const { return shared_spec_; }

  storage::DataFileInfo get_file_info(std::uint64_t file_id, std::uint64_t record_count) const {
    return {spec_.dataset_id(), file_id, spec_.record_size(), record_count};
  }
  storage::DataFileInfo get_file_info(const pb::DataFile& file) const {
    return storage::make_file_info(spec_.dataset_id(), file.id(), spec_.record_size(), file);
  }

  // Returns the buffer memory for each of `stream_count` concurrent readers or writers.
  std::size_t get_stream_memory_bytes(std::size_t stream_count, std::size_t max_bytes = 32 * kMiB) const;

  // Returns options for one of `stream_count` concurrent readers of the task's dataset. They can rebuild the files that
  // have a group in `parity_sources`.
  storage::PartitionReader::Options get_reader_options(std::size_t stream_count,
                                                       const pb::Manifest& parity_sources = {},
                                                       const storage::SkippedColumns& skipped_columns = {}) const;

  // Calls `is_intact`, unless that has returned true earlier in the task's scrub.
  void run_scrub_check(storage::ScrubLog::Check check, std::uint64_t subject_id,
                       const std::function<bool()>& is_intact) const;

  void add_processed_bytes(std::uint64_t byte_count) { processed_bytes_ += byte_count; }
  std::uint64_t get_processed_bytes() const { return processed_bytes_; }

  // Appends to the repeated fields of the result.
  void add_result(const pb::DatasetTaskResult& result);
  void add_file_failure(std::uint64_t file_id, const Error& error);
  pb::DatasetTaskResult get_result() const;

 private:
  const WorkerContext context_;
  const std::shared_ptr<const pb::DatasetTaskSpec> shared_spec_;
  const pb::DatasetTaskSpec& spec_ = *shared_spec_;
  std::atomic<std::uint64_t> processed_bytes_ = 0;
  mutable Mutex mutex_;
  pb::DatasetTaskResult result_ GUARDED_BY(mutex_);
};

// Work items by the index of the disk that limits them.
template <typename Item>
using DiskQueues = std::map<std::uint32_t, std::vector<Item>>;

// Calls process(items, stop) for each queue on a thread of its own, so that every disk is busy with one sequential
// stream. Rethrows the first exception.
template <typename Item, typename Function>
void process_disk_queues(const DiskQueues<Item>& queues, const std::stop_token& stop, Function process) {
  ThreadGroup threads(stop);
  for (const auto& entry : queues) {
    threads.spawn("dataset_task", [&](const std::stop_token& thread_stop) { process(entry.second, thread_stop); });
  }
  threads.join();
}

// Each of these carries out the corresponding field of run.get_spec().
void run_generate_task(TaskRun& run, const std::stop_token& stop);
void run_ingest_task(TaskRun& run, const std::stop_token& stop);
void run_key_index_task(TaskRun& run, const std::stop_token& stop);
void run_join_search_task(TaskRun& run, const std::stop_token& stop);
void run_join_task(TaskRun& run, const std::stop_token& stop);
void run_copy_task(TaskRun& run, const std::stop_token& stop);
void run_confirm_task(TaskRun& run, const std::stop_token& stop);
void run_discard_task(TaskRun& run, const std::stop_token& stop);
void run_open_parity_task(TaskRun& run, const std::stop_token& stop);
void run_send_parity_task(TaskRun& run, const std::stop_token& stop);
void run_finish_parity_task(TaskRun& run, const std::stop_token& stop);
void run_parity_scrub_task(TaskRun& run, const std::stop_token& stop);
void run_list_task(TaskRun& run, const std::stop_token& stop);
void run_scan_task(TaskRun& run, const std::stop_token& stop);
void run_export_task(TaskRun& run, const std::stop_token& stop);
void run_probe_task(TaskRun& run, const std::stop_token& stop);
void run_calibrate_task(TaskRun& run, const std::stop_token& stop);

}  // namespace pipesort::worker
