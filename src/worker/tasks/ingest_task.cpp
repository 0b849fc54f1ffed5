#include <algorithm>
#include <cstring>

#include "record/tally.h"
#include "storage/files/buffers.h"
#include "storage/files/manifest_layout.h"
#include "storage/parity/sender.h"
#include "util/concurrency/buffer_pool.h"
#include "util/concurrency/wait.h"
#include "worker/tasks/replica_write_queue.h"

namespace pipesort::worker {
namespace {

constexpr std::size_t kBufferCount = 8;
// For the reads of one disk, and as much for its writes: several time slices of a fast disk.
constexpr std::size_t kMaxStreamBytes = 256 * kMiB;
// A paced disk leads by this part of the time, so that the last writes and syncs of the others overlap the
// bottleneck's.
constexpr double kPaceLeadFraction = 0.05;

using IngestedFiles = std::vector<const pb::IngestTask::File*>;

// What the disks of one task share.
struct ParityOutput {
  ParityOutput(const storage::StorageContext& context, const pb::IngestTask& task)
      : sender(context, task.parity()), layout_unit_counts(task.parity().layout_count()) {
    for (const pb::IngestTask::File& file : task.files()) {
      layout_unit_counts.at(file.layout_index()) +=
          divide_rounding_up(storage::count_records(file.source()), task.parity().unit_record_count());
    }
  }

  storage::ParitySender sender;
  std::vector<std::uint64_t> layout_unit_counts;
};

// Writes the files of one disk. The user's files may have any size, so their bytes are gathered into whole units.
class DiskIngest {
 public:
  // `parity` may be null.
  DiskIngest(TaskRun& run, ParityOutput* parity, std::size_t disk_count, const std::stop_token& stop)
      : run_(run),
        task_(run.get_spec().ingest()),
        parity_(parity),
        stop_(stop),
        record_size_(run.get_spec().record_size()),
        stream_bytes_(run.get_stream_memory_bytes(2 * disk_count, kMaxStreamBytes)),
        unit_bytes_(record_size_ * std::max<std::uint64_t>(1, task_.parity().unit_record_count())),
        buffer_bytes_(std::max<std::size_t>(unit_bytes_, round_down(stream_bytes_ / kBufferCount, unit_bytes_))),
        pool_(std::make_shared<BufferPool>(run.get_context().storage.arena, buffer_bytes_,
                                           std::max<std::size_t>(2, stream_bytes_ / buffer_bytes_), stop)) {}

  void write_files(const IngestedFiles& files) {
    for (const pb::IngestTask::File* file : files)
      total_bytes_ += storage::count_records(file->source()) * record_size_;
    ReplicaWriteQueue writes(run_, stop_);
    for (const pb::IngestTask::File* file : files) {
      writes.write_file(run_.get_file_info(file->file_id(), storage::count_records(file->source())), /*worker=*/"",
                        file->disk_index(), [&](storage::FileWriter& writer, pb::FileResult& result) {
                          *result.mutable_tally() = copy_records(*file, writer).to_message();
                        });
    }
    writes.finish();
  }

 private:
  record::Tally copy_records(const pb::IngestTask::File& file, storage::FileWriter& writer) {
    storage::PartitionReader reader(
        run_.get_context().storage,
        {.dataset_id = run_.get_spec().dataset_id(), .record_size = record_size_, .memory_bytes = stream_bytes_},
        file.source(), run_.get_spec().worker_addresses(), stop_);
    const std::uint64_t file_bytes = storage::count_records(file.source()) * record_size_;
    record::Tally tally;
    Buffer input;
    Bytes unread;
    for (std::uint64_t offset = 0; offset < file_bytes; offset += buffer_bytes_) {
      wait_for_pace();
      Buffer output = pool_->acquire(stop_);
      output.resize(std::min<std::uint64_t>(buffer_bytes_, file_bytes - offset));
      for (MutableBytes unfilled = output.get_bytes(); !unfilled.empty();) {
        if (unread.empty()) {
          input = {};
          input = reader.read_next(stop_);
          unread = input.get_bytes();
        }
        const std::size_t size = std::min(unread.size(), unfilled.size());
        std::memcpy(unfilled.data(), unread.data(), size);
        tally.add_without_ordinals(unread.first(size), record_size_);
        unread = unread.subspan(size);
        unfilled = unfilled.subspan(size);
      }
      copied_bytes_ += output.size();
      run_.add_processed_bytes(output.size());
      writer.append(parity_ != nullptr ? send_units(file, offset, std::move(output)) : std::move(output));
    }
    return tally;
  }

  // Parity rows close incomplete if some workers run far ahead of the others.
  void wait_for_pace() const {
    const double fraction = static_cast<double>(copied_bytes_) / static_cast<double>(total_bytes_) - kPaceLeadFraction;
    const double seconds = fraction * task_.pace_seconds() - stopwatch_.get_seconds();
    if (seconds > 0) sleep_unless_stopped(Seconds(seconds), stop_);
  }

  // Returns the same bytes for the file.
  Buffer send_units(const pb::IngestTask::File& file, std::uint64_t offset, Buffer units) {
    const auto owner = std::make_shared<const Buffer>(std::move(units));
    parity_->sender.send_units({.file_id = file.file_id(),
                                .worker = run_.get_context().name,
                                .layout_index = file.layout_index(),
                                .expected_unit_count = parity_->layout_unit_counts[file.layout_index()]},
                               offset / unit_bytes_, owner, owner->get_bytes());
    // FileWriter moves unaligned bytes within their buffer, so it needs its own.
    const bool is_aligned = offset % kIoAlignment == 0;
    Buffer bytes =
        is_aligned ? storage::slice_buffer(owner, {owner->data(), owner->capacity()}) : pool_->acquire(stop_);
    bytes.resize(owner->size());
    if (!is_aligned) std::ranges::copy(owner->get_bytes(), bytes.data());
    return bytes;
  }

  TaskRun& run_;
  const pb::IngestTask& task_;
  ParityOutput* const parity_;
  const std::stop_token stop_;
  const std::size_t record_size_;
  const std::size_t stream_bytes_;
  const std::size_t unit_bytes_;
  const std::size_t buffer_bytes_;
  const std::shared_ptr<BufferPool> pool_;
  const Stopwatch stopwatch_;
  std::uint64_t total_bytes_ = 0;
  std::uint64_t copied_bytes_ = 0;
};

}  // namespace

void run_ingest_task(TaskRun& run, const std::stop_token& stop) {
  const pb::IngestTask& task = run.get_spec().ingest();
  DiskQueues<const pb::IngestTask::File*> queues;
  for (const pb::IngestTask::File& file : task.files()) queues[file.disk_index()].push_back(&file);
  const auto parity = task.has_parity() ? std::make_unique<ParityOutput>(run.get_context().storage, task) : nullptr;
  process_disk_queues(queues, stop, [&](const IngestedFiles& files, const std::stop_token& queue_stop) {
    DiskIngest(run, parity.get(), queues.size(), queue_stop).write_files(files);
  });
  if (parity) parity->sender.wait_until_sent(stop);
}

}  // namespace pipesort::worker
