#include <algorithm>

#include "record/generator.h"
#include "record/tally.h"
#include "storage/files/manifest_layout.h"
#include "util/concurrency/buffer_pool.h"
#include "worker/tasks/replica_write_queue.h"

namespace pipesort::worker {
namespace {

constexpr std::size_t kGenerateBufferCount = 4;
// The disk sees one sequential stream, so larger buffers would only delay the first write.
constexpr std::size_t kMaxBufferSize = 4 * kMiB;

using GeneratedFiles = std::vector<const pb::GenerateTask::File*>;

void generate_files(TaskRun& run, const record::RecordGenerator& generator, const GeneratedFiles& files,
                    std::size_t memory_bytes, const std::stop_token& stop) {
  const std::size_t record_size = run.get_spec().record_size();
  const std::uint64_t buffer_record_count =
      storage::choose_aligned_record_count(record_size, std::min(memory_bytes / kGenerateBufferCount, kMaxBufferSize));
  const auto pool = std::make_shared<BufferPool>(run.get_context().storage.arena, buffer_record_count * record_size,
                                                 kGenerateBufferCount, stop);
  const bool compresses = run.get_spec().generate().compresses();
  ReplicaWriteQueue writes(run, stop);
  for (const pb::GenerateTask::File* file : files) {
    const auto produce = [&](storage::FileWriter& writer, pb::FileResult& result) {
      if (compresses) writer.enable_compression();
      record::Tally tally;
      while (tally.record_count < file->record_count()) {
        Buffer buffer = pool->acquire(stop);
        buffer.resize(std::min(buffer_record_count, file->record_count() - tally.record_count) * record_size);
        generator.generate(file->first_ordinal() + tally.record_count, buffer.get_bytes());
        tally.add_without_ordinals(buffer.get_bytes(), record_size);
        run.add_processed_bytes(buffer.size());
        writer.append(std::move(buffer));
      }
      *result.mutable_tally() = tally.to_message();
    };
    writes.write_file(run.get_file_info(file->file_id(), compresses ? 0 : file->record_count()), /*worker=*/"",
                      file->disk_index(), produce);
  }
  writes.finish();
}

}  // namespace

void run_generate_task(TaskRun& run, const std::stop_token& stop) {
  const pb::GenerateTask& task = run.get_spec().generate();
  const record::RecordGenerator generator({.distribution = task.distribution(),
                                           .record_size = run.get_spec().record_size(),
                                           .record_count = task.dataset_record_count(),
                                           .seed = task.seed()});
  DiskQueues<const pb::GenerateTask::File*> queues;
  for (const pb::GenerateTask::File& file : task.files()) queues[file.disk_index()].push_back(&file);
  process_disk_queues(queues, stop, [&](const GeneratedFiles& files, const std::stop_token& queue_stop) {
    generate_files(run, generator, files, run.get_stream_memory_bytes(queues.size()), queue_stop);
  });
}

}  // namespace pipesort::worker
