#include <set>

#include "io/disk/disk_marker.h"
#include "storage/files/buffers.h"
#include "storage/files/file_store.h"
#include "storage/files/manifest_layout.h"
#include "storage/partition/extent_reader.h"
#include "util/concurrency/wait.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {
namespace {

using ConfirmedFiles = std::vector<const pb::DataFile*>;

bool has_recorded_damage(TaskRun& run, const pb::DataFile& file) {
  return run.get_context()
      .storage.store->get_directory(file.replicas(0).disk_index())
      .get_damage_log()
      .has_file(file.id());
}

// Records a failure of the replica. Returns whether it is there, damaged or not.
bool confirm_file(TaskRun& run, const pb::DataFile& file, bool reports_damage, const std::stop_token& stop) {
  try {
    run.get_context().storage.store->confirm_replica(run.get_file_info(file), file.replicas(0), stop);
    return true;
  } catch (const storage::BadReplicaError& error) {
    if (reports_damage || !error.is_damaged()) run.add_file_failure(file.id(), error);
    return error.is_damaged();
  }
}

// Reads on after a bad block, so that the DamageLog learns of all of them. A file without any leaves the log.
// Returns whether it is intact.
bool scrub_file(TaskRun& run, const storage::PartitionReader::Options& options, const pb::DataFile& file,
                const std::stop_token& stop) {
  const storage::StorageContext& context = run.get_context().storage;
  storage::ManagedDirectory& directory = context.store->get_directory(file.replicas(0).disk_index());
  bool is_intact = true;
  for (std::uint64_t offset = 0; offset < storage::get_stored_size(file, options.record_size);) {
    try {
      storage::ExtentReader reader(context, options, file, {offset, UINT64_MAX}, {}, stop);
      while (const Buffer buffer = reader.read_next(stop)) {
        run.add_processed_bytes(buffer.size());
        offset += buffer.size();
      }
    } catch (const storage::BadReplicaError& error) {
      if (!error.is_damaged()) throw;
      // An imported file is damaged as a whole.
      offset = directory.get_damage_log().find_range_end(file.id(), offset);
      is_intact = false;
    }
  }
  if (is_intact) directory.clear_damage(options.dataset_id, file.id());
  return is_intact;
}

void scrub_files(TaskRun& run, const storage::PartitionReader::Options& options, const ConfirmedFiles& files,
                 const std::stop_token& stop) {
  for (const pb::DataFile* file : files) {
    try {
      const auto read_file = [&] { return scrub_file(run, options, *file, stop); };
      if (has_recorded_damage(run, *file)) {
        read_file();
      } else {
        run.run_scrub_check(storage::ScrubLog::Check::kBlocks, file->id(), read_file);
      }
      confirm_file(run, *file, /*reports_damage=*/true, stop);
    } catch (const storage::BadReplicaError& error) {
      run.add_file_failure(file->id(), error);
    }
  }
}

// The kernel may answer an open() from its caches after the device has gone. Throws IoError or CorruptionError.
void probe_disks(TaskRun& run, const std::stop_token& stop) {
  std::set<std::uint32_t> disk_indexes;
  for (const pb::DataFile& file : run.get_spec().confirm().files()) {
    if (!file.replicas(0).imported().is_external()) disk_indexes.insert(file.replicas(0).disk_index());
  }
  for (const std::uint32_t index : disk_indexes) {
    io::Disk& disk = run.get_context().storage.store->get_directory(index).get_disk();
    const io::CallOptions options{io::get_disk_marker_path(disk.get_directory()), stop, io::IoDirection::kRead};
    disk.read(disk.open_file(options, io::File::open_for_reading), /*offset=*/0,
              storage::allocate_heap_buffer(kIoAlignment), stop, /*is_urgent=*/true);
  }
}

}  // namespace

void run_confirm_task(TaskRun& run, const std::stop_token& stop) {
  const pb::ConfirmTask& task = run.get_spec().confirm();
  DiskQueues<const pb::DataFile*> scrub_queues;
  for (const pb::DataFile& file : task.files()) {
    const pb::Replica& replica = file.replicas(0);
    throw_if_cancelled(stop);
    // Imported files have no checksums, so reading one can only show that a sector has become readable again.
    const bool needs_scrub = task.scrub() && (!replica.has_imported() || has_recorded_damage(run, file));
    if (confirm_file(run, file, /*reports_damage=*/!needs_scrub, stop) && needs_scrub) {
      scrub_queues[replica.disk_index()].push_back(&file);
    }
  }
  if (task.probes_disks() && run.get_result().files().empty()) probe_disks(run, stop);
  process_disk_queues(scrub_queues, stop, [&](const ConfirmedFiles& files, const std::stop_token& queue_stop) {
    scrub_files(run, run.get_reader_options(scrub_queues.size()), files, queue_stop);
  });
}

}  // namespace pipesort::worker
