#include "storage/files/manifest_layout.h"
#include "storage/parity/piece_rebuild.h"
#include "storage/partition/extent_reader.h"
#include "storage/peer_client.h"
#include "worker/tasks/replica_write_queue.h"

namespace pipesort::worker {
namespace {

// For a file of the mean size.
constexpr double kRowsInFlight = 2;
constexpr std::size_t kMinRebuildBytes = 8 * kMiB;

using CopiedFiles = std::vector<const pb::CopyTask::File*>;

// Removes unreachable sources from `addresses`, so that each further file does not wait for them.
void copy_bytes(TaskRun& run, const storage::PartitionReader::Options& options, const pb::CopyTask::File& file,
                storage::WorkerAddresses& addresses, storage::FileWriter& writer, const std::stop_token& stop) {
  const storage::StorageContext& storage = run.get_context().storage;
  const storage::StoredRange range{file.part().offset(), file.has_part() ? file.part().size() : UINT64_MAX};
  storage::ExtentReader reader(storage, options, file.source(), range, addresses, stop);
  try {
    while (Buffer buffer = reader.read_next(stop)) {
      run.add_processed_bytes(buffer.size());
      writer.append(std::move(buffer));
    }
  } catch (const UnavailableError&) {
    for (const auto& [worker, address] : run.get_spec().worker_addresses()) {
      if (storage.peers->is_unreachable(address)) addresses.erase(worker);
    }
    throw;
  }
}

void copy_files(TaskRun& run, const storage::PartitionReader::Options& options, const CopiedFiles& files,
                const std::stop_token& stop) {
  storage::WorkerAddresses addresses = run.get_spec().worker_addresses();
  ReplicaWriteQueue writes(run, stop);
  for (const pb::CopyTask::File* file : files) {
    writes.write_file(
        run.get_file_info(file->source()), file->target_worker(), file->disk_index(),
        [&](storage::FileWriter& writer, pb::FileResult&) { copy_bytes(run, options, *file, addresses, writer, stop); },
        file->part());
  }
  writes.finish();
}

// A rebuild gets a share of the disks in proportion to its requests in flight. Those are therefore proportional to the
// size of `files`, so that the files of all workers finish together.
std::size_t choose_rebuild_bytes(const storage::ParityIndex& index, const CopiedFiles& files) {
  const pb::Manifest& sources = index.get_manifest();
  double size = 0;
  for (const pb::CopyTask::File* file : files)
    size += static_cast<double>(storage::get_stored_size(file->source(), sources.header().record_size()));
  const double mean_size =
      static_cast<double>(storage::sum_stored_sizes(sources)) / std::max(1, sources.partitions(0).files_size());
  const double row_count = std::max(1.0, kRowsInFlight * size / std::max(1.0, mean_size));
  const auto row_bytes = static_cast<double>(storage::get_useful_rebuild_bytes(index.get_unit_size()));
  return std::max(static_cast<std::size_t>(row_count * row_bytes), kMinRebuildBytes);
}

}  // namespace

void run_copy_task(TaskRun& run, const std::stop_token& stop) {
  const pb::CopyTask& task = run.get_spec().copy();
  DiskQueues<const pb::CopyTask::File*> queues;
  for (const pb::CopyTask::File& file : task.files()) queues[file.disk_index()].push_back(&file);
  process_disk_queues(queues, stop, [&](const CopiedFiles& files, const std::stop_token& queue_stop) {
    // A file's last buffers are still being written when the next file's reader starts. In the reserve, they have
    // the half of the arena that otherwise serves peers and clients.
    const std::size_t stream_count = (run.get_context().reserve_bytes > 0 ? 1 : 2) * queues.size();
    auto options = run.get_reader_options(stream_count, task.parity_sources(), task.skipped_columns());
    if (options.parity) {
      options.memory_bytes = std::min(options.memory_bytes, choose_rebuild_bytes(options.parity->get_index(), files));
    }
    copy_files(run, options, files, queue_stop);
  });
}

}  // namespace pipesort::worker
