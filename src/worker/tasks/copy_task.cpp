#include "storage/files/manifest_layout.h"
#include "storage/parity/piece_rebuild.h"
#include "storage/peer_client.h"
#include "worker/tasks/replica_write_queue.h"

namespace pipesort::worker {
namespace {

// For a file of the mean size.
constexpr double kRowsInFlight = 2;
constexpr std::size_t kMinRebuildBytes = 8 * kMiB;

using CopiedFiles = std::vector<const pb::CopyTask::File*>;

// Removes unreachable sources from `addresses`, so that each further file does not wait for them.
void copy_records(TaskRun& run, storage::PartitionReader::Options options, pb::DataFile file,
                  storage::WorkerAddresses& addresses, storage::FileWriter& writer, const std::stop_token& stop) {
  const storage::StorageContext& storage = run.get_context().storage;
  // A record may touch a bad block in each replica, so those are read as files of single bytes.
  if (!options.parity && file.replicas_size() > 1 &&
      std::ranges::none_of(file.replicas(), &pb::Replica::has_imported)) {
    const std::uint64_t record_size = std::exchange(options.record_size, 1);
    options.first_record *= record_size;
    options.record_count = std::min(options.record_count, file.record_count()) * record_size;
    file.set_record_count(file.record_count() * record_size);
  }
  storage::PartitionReader reader(storage, options, storage::make_single_file_partition(file), addresses, stop);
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
    const pb::DataFile& source = file->source();
    storage::PartitionReader::Options range = options;
    if (file->has_part()) {
      range.first_record = file->part().offset() / options.record_size;
      range.record_count = file->part().size() / options.record_size;
    }
    writes.write_file(
        run.get_file_info(source.id(), source.record_count()), file->target_worker(), file->disk_index(),
        [&](storage::FileWriter& writer, pb::FileResult&) {
          copy_records(run, range, source, addresses, writer, stop);
        },
        file->part());
  }
  writes.finish();
}

// A rebuild gets a share of the disks in proportion to its requests in flight. Those are therefore proportional to the
// size of `files`, so that the files of all workers finish together.
std::size_t choose_rebuild_bytes(const storage::ParityIndex& index, const CopiedFiles& files) {
  double record_count = 0;
  for (const pb::CopyTask::File* file : files) record_count += static_cast<double>(file->source().record_count());
  const pb::Partition& sources = index.get_manifest().partitions(0);
  const double mean_count = static_cast<double>(storage::count_records(sources)) / std::max(1, sources.files_size());
  const double row_count = std::max(1.0, kRowsInFlight * record_count / std::max(1.0, mean_count));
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
