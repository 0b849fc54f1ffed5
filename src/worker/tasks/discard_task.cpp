#include <set>
#include <thread>

#include "storage/files/buffers.h"
#include "storage/files/file_store.h"
#include "storage/replica_reader.h"
#include "util/concurrency/wait.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {
namespace {

// A third of the time for which a job waits for the space of the discarded files.
constexpr Seconds kMaxCheckTime{10};
// The task has no memory budget.
constexpr std::size_t kCheckReadSize = 256 * kKiB;

// The leader learns the size of a stream's last file only at the commit. Throws IoError.
std::uint64_t read_file_size(TaskRun& run, std::uint32_t disk_index, std::uint64_t file_id,
                             const std::stop_token& stop) {
  io::Disk& disk = run.get_context().storage.store->get_directory(disk_index).get_disk();
  const std::filesystem::path path =
      storage::get_managed_path(disk.get_directory(), run.get_spec().dataset_id(), file_id);
  const std::uint64_t size = disk.run_call({path, stop, io::IoDirection::kRead},
                                           [path] { return io::File::open_for_reading(path)->get_status().size; });
  if (size == 0) throw IoError("{} is empty", path.string());
  return size;
}

// Finds the missing files first, because that takes no reads.
void check_disk_files(TaskRun& run, const std::vector<pb::DataFile>& files, const std::stop_token& stop) {
  std::vector<std::pair<const pb::DataFile*, std::uint64_t>> sizes;
  for (const pb::DataFile& file : files) {
    try {
      sizes.emplace_back(&file, read_file_size(run, file.replicas(0).disk_index(), file.id(), stop));
    } catch (const IoError& error) {
      run.add_file_failure(file.id(), error);
    }
  }
  for (const auto& [file, size] : sizes) {
    try {
      const storage::ReplicaReader reader(
          *run.get_context().storage.store,
          {.dataset_id = run.get_spec().dataset_id(), .file_id = file->id(), .stored_size = size}, file->replicas(0));
      for (std::uint64_t offset = 0; offset < size; offset += kCheckReadSize) {
        Buffer buffer = storage::allocate_heap_buffer(storage::get_read_capacity(kCheckReadSize));
        reader.read_bytes({offset, std::min<std::uint64_t>(kCheckReadSize, size - offset)}, std::move(buffer))
            .wait(stop);
      }
    } catch (const storage::BadReplicaError& error) {
      run.add_file_failure(file->id(), error);
    }
  }
}

void check_files(TaskRun& run, const DiskQueues<pb::DataFile>& queues, const std::stop_token& stop) {
  if (queues.empty()) return;
  std::stop_source check_stop;
  const std::stop_callback forward_stop(stop, [&] { check_stop.request_stop(); });
  const std::jthread timer([&](const std::stop_token& timer_stop) {
    if (sleep_unless_stopped(kMaxCheckTime, timer_stop)) check_stop.request_stop();
  });
  try {
    process_disk_queues(queues, check_stop.get_token(), std::bind_front(check_disk_files, std::ref(run)));
  } catch (const CancelledError&) {
    throw_if_cancelled(stop);
  }
}

}  // namespace

void run_discard_task(TaskRun& run, const std::stop_token& stop) {
  storage::FileStore& store = *run.get_context().storage.store;
  const std::uint64_t dataset_id = run.get_spec().dataset_id();
  const auto& file_ids = run.get_spec().discard().file_ids();
  const std::set<std::uint64_t> discarded_ids(file_ids.begin(), file_ids.end());
  const std::set<std::uint64_t> checked_ids(run.get_spec().discard().checked_file_ids().begin(),
                                            run.get_spec().discard().checked_file_ids().end());
  DiskQueues<pb::DataFile> check_queues;
  const Clock::time_point start_time = Clock::now();
  pb::DatasetTaskResult result;
  for (const pb::StoredDataset& stored : store.list_datasets()) {
    if (stored.dataset_id() != dataset_id) continue;
    storage::ManagedDirectory& directory = store.get_directory(stored.disk_index());
    if (!directory.get_disk().is_usable()) continue;
    for (const std::uint64_t file_id : stored.file_ids()) {
      throw_if_cancelled(stop);
      if (checked_ids.contains(file_id)) {
        pb::DataFile& file = check_queues[stored.disk_index()].emplace_back();
        file.set_id(file_id);
        file.add_replicas()->set_worker(store.get_worker_name());
        file.mutable_replicas(0)->set_disk_index(stored.disk_index());
      }
      if (!discarded_ids.contains(file_id)) {
        result.add_files()->set_file_id(file_id);
      } else if (!store.is_published(dataset_id)) {
        directory.discard_files(dataset_id, {file_id}, start_time);
      }
    }
  }
  check_files(run, check_queues, stop);
  run.add_result(result);
}

}  // namespace pipesort::worker
