#include <set>

#include "storage/files/file_store.h"
#include "util/concurrency/wait.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {

void run_discard_task(TaskRun& run, const std::stop_token& stop) {
  storage::FileStore& store = *run.get_context().storage.store;
  const std::uint64_t dataset_id = run.get_spec().dataset_id();
  const auto& file_ids = run.get_spec().discard().file_ids();
  const std::set<std::uint64_t> discarded_ids(file_ids.begin(), file_ids.end());
  const Clock::time_point start_time = Clock::now();
  pb::DatasetTaskResult result;
  for (const pb::StoredDataset& stored : store.list_datasets()) {
    if (stored.dataset_id() != dataset_id) continue;
    storage::ManagedDirectory& directory = store.get_directory(stored.disk_index());
    if (!directory.get_disk().is_usable()) continue;
    for (const std::uint64_t file_id : stored.file_ids()) {
      throw_if_cancelled(stop);
      if (!discarded_ids.contains(file_id)) {
        result.add_files()->set_file_id(file_id);
      } else if (!store.is_published(dataset_id)) {
        directory.discard_files(dataset_id, {file_id}, start_time);
      }
    }
  }
  run.add_result(result);
}

}  // namespace pipesort::worker
