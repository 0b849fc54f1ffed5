#include "worker/tasks/task_run.h"

#include <algorithm>

#include "plan/pipeline_settings.h"
#include "storage/files/file_store.h"
#include "storage/parity/sources.h"
#include "util/utf8.h"

namespace pipesort::worker {

std::size_t TaskRun::get_stream_memory_bytes(std::size_t stream_count, std::size_t max_bytes) const {
  // The rest of the arena serves peers, clients and an encoding by the same job.
  const std::size_t task_bytes =
      context_.reserve_bytes > 0 ? context_.reserve_bytes : plan::get_arena_bytes(context_.hardware.memory_bytes());
  return std::min(subtract_saturating(task_bytes, context_.bucket_store_bytes) / 2 / stream_count, max_bytes);
}

storage::PartitionReader::Options TaskRun::get_reader_options(std::size_t stream_count,
                                                              const pb::Manifest& parity_sources,
                                                              const storage::SkippedColumns& skipped_columns) const {
  // The largest requests for the columns of two rows.
  constexpr std::size_t kMaxRebuildMemoryBytes = 128 * kMiB;
  const auto parity =
      storage::create_parity_sources(context_.storage, parity_sources, spec_.worker_addresses(), skipped_columns);
  return {.dataset_id = spec_.dataset_id(),
          .record_size = spec_.record_size(),
          .memory_bytes = parity ? get_stream_memory_bytes(stream_count, kMaxRebuildMemoryBytes)
                                 : get_stream_memory_bytes(stream_count),
          .parity = parity,
          // A bad local replica must reach the coordinator, which then sends all groups of its file.
          .can_fail_over_to_parity = false};
}

void TaskRun::run_scrub_check(storage::ScrubLog::Check check, std::uint64_t subject_id,
                              const std::function<bool()>& is_intact) const {
  storage::ScrubLog& log = context_.storage.store->get_scrub_log();
  if (!log.has_passed(spec_.scrub_id(), check, subject_id) && is_intact())
    log.mark_passed(spec_.scrub_id(), check, subject_id);
}

void TaskRun::add_result(const pb::DatasetTaskResult& result) {
  const MutexLock lock(mutex_);
  result_.MergeFrom(result);
}

void TaskRun::add_file_failure(std::uint64_t file_id, const Error& error) {
  const MutexLock lock(mutex_);
  pb::FileResult& file = *result_.add_files();
  file.set_file_id(file_id);
  file.set_failure(replace_invalid_utf8(error.what()));
  file.set_is_source_unavailable(error.get_code() == ErrorCode::kUnavailable);
  const auto* replica_error = dynamic_cast<const storage::BadReplicaError*>(&error);
  file.set_is_damaged(replica_error != nullptr && replica_error->is_damaged());
}

pb::DatasetTaskResult TaskRun::get_result() const {
  const MutexLock lock(mutex_);
  return result_;
}

}  // namespace pipesort::worker
