#include <algorithm>
#include <cstring>

#include "record/tally.h"
#include "storage/files/file_store.h"
#include "storage/files/manifest_layout.h"
#include "storage/parity/sender.h"
#include "util/concurrency/buffer_pool.h"
#include "util/concurrency/wait.h"
#include "util/slowness.h"
#include "worker/tasks/replica_write_queue.h"
#include "worker/tasks/unit_file_writer.h"

namespace pipesort::worker {
namespace {

constexpr std::size_t kBufferCount = 8;
// For the reads of one disk, and as much for its writes: several time slices of a fast disk.
constexpr std::size_t kMaxStreamBytes = 256 * kMiB;
// A paced disk leads by this part of the time, so that the last writes and syncs of the others overlap the
// bottleneck's.
constexpr double kPaceLeadFraction = 0.05;
// A slow disk that needs less time for its remaining files keeps them, which keeps the dataset even.
constexpr double kMinFallbackSeconds = 2;

// The files that are planned for one disk. Any thread may take the next one.
struct IngestQueue {
  std::vector<const pb::IngestTask::File*> files;
  // The bytes before each file, and then the total.
  std::vector<std::uint64_t> offsets = {0};
  std::atomic<std::size_t> next_index = 0;
  // The disk is slow, and would delay the job.
  std::atomic<bool> needs_fallback = false;
};

// By disk index.
using IngestQueues = std::map<std::uint32_t, IngestQueue>;

// What the disks of one task share.
struct ParityOutput {
  ParityOutput(const storage::StorageContext& context, const pb::IngestTask& task)
      : sender(context, task.parity()), layout_unit_counts(task.parity().layout_count()) {
    // The units of compressed files are not known in advance.
    if (task.compresses()) return;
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
  DiskIngest(TaskRun& run, IngestQueues& queues, std::uint32_t disk_index, ParityOutput* parity,
             const std::stop_token& stop)
      : run_(run),
        task_(run.get_spec().ingest()),
        queues_(queues),
        disk_index_(disk_index),
        parity_(parity),
        stop_(stop),
        record_size_(run.get_spec().record_size()),
        stream_bytes_(run.get_stream_memory_bytes(2 * queues.size(), kMaxStreamBytes)),
        unit_bytes_(record_size_ * std::max<std::uint64_t>(1, task_.parity().unit_record_count())),
        buffer_bytes_(std::max<std::size_t>(unit_bytes_, round_down(stream_bytes_ / kBufferCount, unit_bytes_))),
        pool_(std::make_shared<BufferPool>(run.get_context().storage.arena, buffer_bytes_,
                                           std::max<std::size_t>(2, stream_bytes_ / buffer_bytes_), stop)) {}

  // Writes the files of its own disk, and then those that slow disks have not started: a single stream would be too
  // slow for them, because it shares each fallback target with that disk's own stream.
  void write_files() {
    while (write_next_file(queues_.at(disk_index_))) {
    }
    for (auto& [disk_index, queue] : queues_) {
      while (queue.needs_fallback && write_next_file(queue)) {
      }
    }
    writes_.finish();
  }

 private:
  // Returns false if `queue` is empty.
  bool write_next_file(IngestQueue& queue) {
    const std::size_t index = queue.next_index++;
    if (index >= queue.files.size()) return false;
    writes_.write_file(queue.files[index]->file_id(),
                       [&](pb::FileResult& result) { return copy_records(queue, index, result); });
    return true;
  }

  std::unique_ptr<storage::FileWriter> copy_records(const IngestQueue& queue, std::size_t index,
                                                    pb::FileResult& result) {
    const pb::IngestTask::File& file = *queue.files[index];
    storage::PartitionReader reader(
        run_.get_context().storage,
        {.dataset_id = run_.get_spec().dataset_id(), .record_size = record_size_, .memory_bytes = stream_bytes_},
        file.source(), run_.get_spec().worker_addresses(), stop_);
    const std::uint64_t file_bytes = queue.offsets[index + 1] - queue.offsets[index];
    std::unique_ptr<storage::FileWriter> writer;
    std::optional<UnitFileWriter> units;
    record::Tally tally;
    Buffer input;
    Bytes unread;
    for (std::uint64_t offset = 0; offset < file_bytes; offset += buffer_bytes_) {
      wait_for_pace(static_cast<double>(queue.offsets[index] + offset) / static_cast<double>(queue.offsets.back()));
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
      run_.add_processed_bytes(output.size());
      update_fallback_need();
      // Only after the first read, which reveals whether a disk that was idle is slow.
      if (!writer) {
        writer = create_writer(queue, file, result);
        units.emplace(make_file_options(file, result), *writer);
      }
      units->append(std::move(output), stop_);
    }
    if (const auto frames = units ? units->append_rest(stop_) : std::nullopt) *result.mutable_frames() = *frames;
    *result.mutable_tally() = tally.to_message();
    return writer;
  }

  std::unique_ptr<storage::FileWriter> create_writer(const IngestQueue& queue, const pb::IngestTask::File& file,
                                                     pb::FileResult& result) const {
    const storage::DataFileInfo info =
        run_.get_file_info(file.file_id(), task_.compresses() ? 0 : storage::count_records(file.source()));
    if (!queue.needs_fallback || !file.has_fallback_target())
      return writes_.create_writer(info, /*worker=*/"", file.disk_index());
    const pb::Replica& target = *result.mutable_fallback_target() = file.fallback_target();
    return writes_.create_writer(info, target.worker(), target.disk_index());
  }

  // A disk's current rate follows its last few requests, so it must also have been slow for most of the recent time.
  void update_fallback_need() {
    const io::DiskSet& disks = run_.get_context().storage.store->get_disks();
    const bool is_slow_now = disks.is_disk_slow(disk_index_);
    const double seconds = stopwatch_.get_seconds();
    const double interval_seconds = seconds - std::exchange(update_seconds_, seconds);
    slow_time_fraction_.add_sample(is_slow_now ? interval_seconds : 0, interval_seconds);
    IngestQueue& queue = queues_.at(disk_index_);
    const std::size_t current_index = std::min<std::size_t>(queue.next_index, queue.files.size()) - 1;
    // Each byte is read and written.
    const double remaining_seconds = 2 * static_cast<double>(queue.offsets.back() - queue.offsets[current_index]) /
                                     disks.get_disk(disk_index_).get_bytes_per_second();
    queue.needs_fallback = is_slow_now && slow_time_fraction_.get_rate() > 0.5 &&
                           remaining_seconds > std::max(kMinFallbackSeconds, task_.pace_seconds() - seconds);
  }

  // Parity rows close incomplete if some workers run far ahead of the others.
  void wait_for_pace(double copied_fraction) const {
    const double seconds = (copied_fraction - kPaceLeadFraction) * task_.pace_seconds() - stopwatch_.get_seconds();
    if (seconds > 0) sleep_unless_stopped(Seconds(seconds), stop_);
  }

  UnitFileWriter::Options make_file_options(const pb::IngestTask::File& file, const pb::FileResult& result) const {
    UnitFileWriter::Options options{.record_size = record_size_, .compresses = task_.compresses(), .pool = pool_};
    if (parity_ == nullptr) return options;
    const std::string& name = run_.get_context().name;
    const std::string& holder = result.has_fallback_target() ? result.fallback_target().worker() : name;
    options.parity = &parity_->sender;
    options.parity_source = {file.file_id(), holder, file.layout_index(),
                             holder == name ? parity_->layout_unit_counts[file.layout_index()] : 0};
    return options;
  }

  TaskRun& run_;
  const pb::IngestTask& task_;
  IngestQueues& queues_;
  const std::uint32_t disk_index_;
  ParityOutput* const parity_;
  const std::stop_token stop_;
  const std::size_t record_size_;
  const std::size_t stream_bytes_;
  const std::size_t unit_bytes_;
  const std::size_t buffer_bytes_;
  const std::shared_ptr<BufferPool> pool_;
  const Stopwatch stopwatch_;
  ReplicaWriteQueue writes_{run_, stop_};
  RateMeter slow_time_fraction_;
  double update_seconds_ = 0;
};

}  // namespace

void run_ingest_task(TaskRun& run, const std::stop_token& stop) {
  const pb::IngestTask& task = run.get_spec().ingest();
  IngestQueues queues;
  for (const pb::IngestTask::File& file : task.files()) {
    IngestQueue& queue = queues[file.disk_index()];
    queue.files.push_back(&file);
    queue.offsets.push_back(queue.offsets.back() +
                            storage::count_records(file.source()) * run.get_spec().record_size());
  }
  const auto parity = task.has_parity() ? std::make_unique<ParityOutput>(run.get_context().storage, task) : nullptr;
  ThreadGroup threads(stop);
  for (const auto& entry : queues) {
    threads.spawn("dataset_task", [&](const std::stop_token& thread_stop) {
      DiskIngest(run, queues, entry.first, parity.get(), thread_stop).write_files();
    });
  }
  threads.join();
  if (parity) parity->sender.wait_until_sent(stop);
}

}  // namespace pipesort::worker
