#include <deque>

#include "plan/parity_settings.h"
#include "storage/parity/accumulator.h"
#include "storage/parity/sender.h"
#include "storage/parity/service.h"
#include "storage/replica_reader.h"
#include "util/concurrency/buffer_pool.h"
#include "util/concurrency/wait.h"
#include "util/numeric.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {
namespace {

// The accumulator and the readers each take this part of the arena.
constexpr std::size_t kArenaShareDivisor = 4;
constexpr std::size_t kMaxReadBytes = 4 * kMiB;
// Of each disk's buffers, two are being read and the others are being sent.
constexpr std::size_t kBuffersPerDisk = 4;
constexpr std::size_t kMaxPendingReadCount = 2;

using EncodedFiles = std::vector<const pb::SendParityTask::File*>;

std::size_t get_task_arena_bytes(const WorkerContext& context) {
  return subtract_saturating(context.storage.arena->get_capacity(), context.bucket_store_bytes);
}

std::uint64_t count_units(const EncodedFiles& files) {
  std::uint64_t count = 0;
  for (const pb::SendParityTask::File* file : files) count += file->unit_indexes().size();
  return count;
}

// Returns the layout of unit `position` of a disk's `unit_count` units.
std::uint32_t choose_layout(const pb::ParityPlan& plan, std::uint64_t position, std::uint64_t unit_count) {
  return position * plan.layout_count() / unit_count;
}

// Reads the units of the files of one disk in order, and gives each layout an equal part of them. All disks thus use a
// layout at about the same time, which fills its rows.
class UnitReader {
 public:
  // `layout_unit_counts` covers all disks, and must outlive the object.
  UnitReader(TaskRun& run, storage::ParitySender& sender, std::span<const std::uint64_t> layout_unit_counts,
             std::size_t memory_bytes, const std::stop_token& stop)
      : run_(run),
        sender_(sender),
        layout_unit_counts_(layout_unit_counts),
        stop_(stop),
        unit_bytes_(sender.get_plan().unit_record_count() * run.get_spec().record_size()),
        max_unit_count_(
            std::max<std::size_t>(1, std::min(kMaxReadBytes, memory_bytes / kBuffersPerDisk) / unit_bytes_)),
        pool_(std::make_shared<BufferPool>(
            run.get_context().storage.arena, storage::get_read_capacity(max_unit_count_ * unit_bytes_),
            std::clamp<std::size_t>(memory_bytes / unit_bytes_, 1, kBuffersPerDisk), stop)) {}

  void send_files(const EncodedFiles& files) {
    total_unit_count_ = count_units(files);
    for (const pb::SendParityTask::File* file : files) {
      try {
        send_file(*file);
      } catch (const Error& error) {
        throw_if_cancelled(stop_);
        run_.add_file_failure(file->file().id(), error);
      }
    }
  }

 private:
  void send_file(const pb::SendParityTask::File& entry) {
    const pb::DataFile& file = entry.file();
    const storage::DataFileInfo info = run_.get_file_info(file);
    const storage::ReplicaReader reader(*run_.get_context().storage.store, info, file.replicas().at(0));
    // With the index of their first unit.
    std::deque<std::pair<std::uint32_t, storage::PendingRead>> reads;
    std::span<const std::uint32_t> unit_indexes(entry.unit_indexes().data(), entry.unit_indexes_size());
    while (!unit_indexes.empty() || !reads.empty()) {
      if (unit_indexes.empty() || reads.size() == std::min(kMaxPendingReadCount, pool_->get_buffer_count())) {
        send_units(file.id(), reads.front().first, reads.front().second.wait(stop_));
        reads.pop_front();
        continue;
      }
      std::size_t count = 1;
      while (count < std::min(max_unit_count_, unit_indexes.size()) && unit_indexes[count] == unit_indexes[0] + count) {
        ++count;
      }
      const std::uint64_t offset = unit_indexes[0] * unit_bytes_;
      const std::uint64_t size = std::min(count * unit_bytes_, info.get_stored_size() - offset);
      reads.emplace_back(unit_indexes[0], reader.read_bytes({offset, size}, pool_->acquire(stop_)));
      unit_indexes = unit_indexes.subspan(count);
    }
  }

  void send_units(std::uint64_t file_id, std::uint32_t first_unit_index, storage::RecordBlock block) {
    const auto buffer = std::make_shared<const Buffer>(std::move(block.buffer));
    for (std::size_t offset = 0; offset < block.records.size(); offset += unit_bytes_) {
      const std::uint32_t layout_index = choose_layout(sender_.get_plan(), sent_unit_count_++, total_unit_count_);
      sender_.send_units({.file_id = file_id,
                          .worker = run_.get_context().name,
                          .layout_index = layout_index,
                          .expected_unit_count = layout_unit_counts_[layout_index]},
                         first_unit_index + offset / unit_bytes_, buffer,
                         block.records.subspan(offset, std::min(unit_bytes_, block.records.size() - offset)));
    }
    run_.add_processed_bytes(block.records.size());
  }

  TaskRun& run_;
  storage::ParitySender& sender_;
  const std::span<const std::uint64_t> layout_unit_counts_;
  const std::stop_token stop_;
  const std::size_t unit_bytes_;
  // In one read.
  const std::size_t max_unit_count_;
  const std::shared_ptr<BufferPool> pool_;
  std::uint64_t total_unit_count_ = 0;
  std::uint64_t sent_unit_count_ = 0;
};

}  // namespace

void run_open_parity_task(TaskRun& run, const std::stop_token& stop) {
  const WorkerContext& context = run.get_context();
  const pb::ParityPlan& plan = run.get_spec().open_parity().plan();
  const std::size_t arena_bytes = get_task_arena_bytes(context);
  const storage::ParityAccumulator accumulator(
      context.storage, *context.parity_service, plan,
      plan::choose_accumulator_row_count(plan.unit_record_count() * plan.record_size(), arena_bytes,
                                         arena_bytes / kArenaShareDivisor),
      stop);
  context.report_success();
  while (sleep_unless_stopped(std::chrono::hours(1), stop)) {
  }
}

void run_send_parity_task(TaskRun& run, const std::stop_token& stop) {
  const pb::SendParityTask& task = run.get_spec().send_parity();
  const storage::StorageContext& storage = run.get_context().storage;
  DiskQueues<const pb::SendParityTask::File*> queues;
  for (const pb::SendParityTask::File& file : task.files()) {
    queues[file.file().replicas().at(0).disk_index()].push_back(&file);
  }
  std::vector<std::uint64_t> layout_unit_counts(task.plan().layout_count());
  for (const auto& [disk_index, files] : queues) {
    const std::uint64_t unit_count = count_units(files);
    for (std::uint64_t position = 0; position < unit_count; ++position) {
      ++layout_unit_counts.at(choose_layout(task.plan(), position, unit_count));
    }
  }
  storage::ParitySender sender(storage, task.plan());
  process_disk_queues(queues, stop, [&](const EncodedFiles& files, const std::stop_token& queue_stop) {
    const std::size_t memory_bytes = get_task_arena_bytes(run.get_context()) / kArenaShareDivisor / queues.size();
    UnitReader(run, sender, layout_unit_counts, memory_bytes, queue_stop).send_files(files);
  });
  sender.wait_until_sent(stop);
}

void run_finish_parity_task(TaskRun& run, const std::stop_token& stop) {
  const pb::FinishParityTask& task = run.get_spec().finish_parity();
  pb::DatasetTaskResult result;
  for (pb::ParityGroup& group : run.get_context().parity_service->finish_accumulator(
           task.encoding_id(), {task.lost_workers().begin(), task.lost_workers().end()}, stop)) {
    *result.add_parity_groups() = std::move(group);
  }
  run.add_result(result);
}

}  // namespace pipesort::worker
