#include "storage/file_store.h"
#include "util/wait.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {
namespace {

using FileList = std::vector<const pb::DataFile*>;

// Calls `check`, and records an error as a failure of the file. Returns whether it passed.
template <typename Check>
bool check_file(TaskRun& run, const pb::DataFile& file, const std::stop_token& stop, Check check) {
  throw_if_cancelled(stop);
  try {
    check();
    return true;
  } catch (const storage::BadReplicaError& error) {
    run.add_file_failure(file.id(), error);
  }
  return false;
}

void scrub_files(TaskRun& run, const storage::PartitionReader::Options& options, const FileList& files,
                 const std::stop_token& stop) {
  for (const pb::DataFile* file : files) {
    check_file(run, *file, stop, [&] {
      storage::PartitionReader reader(run.get_context().storage, options, storage::make_single_file_partition(*file),
                                      {}, stop);
      while (const Buffer buffer = reader.read_next(stop)) run.add_processed_bytes(buffer.size());
    });
  }
}

}  // namespace

void run_confirm_task(TaskRun& run, const std::stop_token& stop) {
  const pb::ConfirmTask& task = run.get_spec().confirm();
  DiskQueues<const pb::DataFile*> scrub_queues;
  for (const pb::DataFile& file : task.files()) {
    const pb::Replica& replica = file.replicas(0);
    const bool is_present = check_file(run, file, stop, [&] {
      run.get_context().storage.store->confirm_replica(run.get_file_info(file.id(), file.record_count()), replica);
    });
    // Imported files have no checksums.
    if (is_present && task.scrub() && !replica.has_imported()) scrub_queues[replica.disk_index()].push_back(&file);
  }
  process_disk_queues(scrub_queues, stop, [&](const FileList& files, const std::stop_token& queue_stop) {
    scrub_files(run, run.get_reader_options(scrub_queues.size()), files, queue_stop);
  });
}

}  // namespace pipesort::worker
