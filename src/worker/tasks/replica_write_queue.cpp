#include "worker/tasks/replica_write_queue.h"

#include "record/input_validation.h"
#include "util/concurrency/wait.h"

namespace pipesort::worker {
namespace {

// Each holds descriptors.
constexpr std::size_t kMaxSyncingFileCount = 4;

}  // namespace

void ReplicaWriteQueue::write_file(const storage::DataFileInfo& file, const std::string& worker,
                                   std::uint32_t disk_index, const Producer& produce, const pb::FilePart& part) {
  write_file(file.file_id, [&](pb::FileResult& result) {
    std::unique_ptr<storage::FileWriter> writer = create_writer(file, worker, disk_index, part);
    produce(*writer, result);
    return writer;
  });
}

void ReplicaWriteQueue::write_file(std::uint64_t file_id,
                                   const std::function<std::unique_ptr<storage::FileWriter>(pb::FileResult&)>& write) {
  if (syncing_files_.size() == kMaxSyncingFileCount) finish_oldest_file();
  try {
    SyncingFile entry;
    entry.result.set_file_id(file_id);
    entry.writer = write(entry.result);
    entry.writer->start_finish();
    syncing_files_.push_back(std::move(entry));
  } catch (const record::InvalidRecordError&) {
    throw;
  } catch (const Error& error) {
    throw_if_cancelled(stop_);
    run_.add_file_failure(file_id, error);
  }
}

std::unique_ptr<storage::FileWriter> ReplicaWriteQueue::create_writer(const storage::DataFileInfo& file,
                                                                      const std::string& worker,
                                                                      std::uint32_t disk_index,
                                                                      const pb::FilePart& part) const {
  const WorkerContext& context = run_.get_context();
  const std::vector<storage::ReplicaTarget> targets = {
      worker.empty() ? storage::ReplicaTarget{.worker = context.name, .disk_index = disk_index}
                     : storage::ReplicaTarget{worker, run_.get_spec().worker_addresses().at(worker), disk_index}};
  return std::make_unique<storage::FileWriter>(context.storage, file, targets, storage::Redundancy::kNone, part);
}

void ReplicaWriteQueue::finish() {
  while (!syncing_files_.empty()) finish_oldest_file();
}

void ReplicaWriteQueue::finish_oldest_file() {
  const SyncingFile entry = std::move(syncing_files_.front());
  syncing_files_.pop_front();
  try {
    const pb::DataFile file = entry.writer->finish(stop_);
    pb::DatasetTaskResult result;
    pb::FileResult& file_result = *result.add_files() = entry.result;
    if (const storage::FileCompressor* compressor = entry.writer->get_compressor()) {
      *file_result.mutable_frames() = file.frames();
      file_result.set_stored_crc(compressor->get_stored_crc());
    }
    run_.add_result(result);
  } catch (const Error& error) {
    throw_if_cancelled(stop_);
    run_.add_file_failure(entry.result.file_id(), error);
  }
}

}  // namespace pipesort::worker
