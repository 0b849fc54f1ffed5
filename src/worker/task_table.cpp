#include "worker/task_table.h"

#include <pthread.h>

#include <atomic>
#include <condition_variable>
#include <optional>
#include <thread>

#include "plan/memory_reserve.h"
#include "record/key_values.h"
#include "util/concurrency/mutex.h"
#include "util/concurrency/thread_limit.h"
#include "util/concurrency/work_class.h"
#include "util/logging.h"
#include "util/random_id.h"
#include "util/utf8.h"
#include "worker/heap_allowance.h"
#include "worker/node_usage.h"
#include "worker/reserve_resources.h"

namespace pipesort::worker {
namespace {

pb::TaskFailure::Cause get_cause(const Error& error) {
  if (const auto* task_error = dynamic_cast<const TaskError*>(&error)) return task_error->get_cause();
  if (dynamic_cast<const storage::BadReplicaError*>(&error) != nullptr) return pb::TaskFailure::bad_replica;
  const bool is_transient = dynamic_cast<const IoError*>(&error) != nullptr ||
                            dynamic_cast<const CorruptionError*>(&error) != nullptr ||
                            error.get_code() == ErrorCode::kUnavailable || error.get_code() == ErrorCode::kCancelled;
  return is_transient ? pb::TaskFailure::transient : pb::TaskFailure::permanent;
}

// The process cannot get another thread or more memory, which says nothing about the other workers.
bool is_resource_exhaustion(const std::exception& error) {
  return dynamic_cast<const std::bad_alloc*>(&error) != nullptr ||
         dynamic_cast<const MappingError*>(&error) != nullptr || is_thread_limit_error(error);
}

pb::TaskFailure describe_failure(const std::exception_ptr& exception, bool is_in_reserve) {
  pb::TaskFailure failure;
  ErrorCode code = ErrorCode::kFailed;
  try {
    std::rethrow_exception(exception);
  } catch (const std::exception& error) {
    failure.mutable_error()->set_message(replace_invalid_utf8(describe_exception(error)));
    if (const auto* coded_error = dynamic_cast<const Error*>(&error)) {
      failure.set_cause(get_cause(*coded_error));
      code = coded_error->get_code();
    }
    if (is_resource_exhaustion(error)) failure.set_cause(pb::TaskFailure::transient);
    if (is_in_reserve && dynamic_cast<const InsufficientMemoryError*>(&error) != nullptr) {
      failure.set_cause(pb::TaskFailure::needs_main_pool);
    }
    failure.set_is_proof_failure(dynamic_cast<const ProofError*>(&error) != nullptr);
    if (const auto* replica_error = dynamic_cast<const storage::BadReplicaError*>(&error)) {
      failure.set_file_id(replica_error->get_file_id());
    }
    if (const auto* key_error = dynamic_cast<const record::InvalidKeyError*>(&error)) {
      failure.set_invalid_key_ordinal(key_error->get_ordinal());
    }
  }
  failure.mutable_error()->set_code(static_cast<std::uint32_t>(code));
  return failure;
}

// The reserve keeps its size, although that of the smaller limit would be less.
std::size_t subtract_heap_share(std::size_t memory_bytes, std::size_t heap_bytes) {
  const std::size_t bytes = memory_bytes - plan::get_heap_memory_share(heap_bytes);
  return bytes - (plan::get_reserve_bytes(memory_bytes) - plan::get_reserve_bytes(bytes));
}

// The small jobs of one priority share a class, so that their number does not reduce the share of the large job. It has
// twice the weight, because their latency is mostly the wait after each of many short requests.
WorkClass choose_work_class(const pb::TaskSpec& spec) {
  constexpr std::uint64_t kSmallJobKey = 1;
  const std::uint64_t job_key = std::hash<std::string>()(spec.job_id());
  if (spec.is_repair()) return {WorkClass::Kind::kRepair, job_key, spec.priority()};
  if (spec.budget().pool() != pb::MemoryBudget::reserve) return {WorkClass::Kind::kJob, job_key, spec.priority()};
  return {WorkClass::Kind::kJob, kSmallJobKey,
          std::min(spec.priority(), kMaxWeightedPriority) + kPrioritiesPerDoubling};
}

void wait_for_stop(const std::stop_token& stop) {
  Mutex mutex;
  MutexLock lock(mutex);
  std::condition_variable_any().wait(lock, stop, [] { return false; });
}

}  // namespace

struct TaskTable::Entry {
  std::uint64_t task_id = 0;
  std::string job_id;
  WorkClass work_class;
  pb::NodeUsage usage;
  // The process's counters up to which some task has reported. Concurrent tasks of a job share them, so that their
  // usages add up to the job's.
  std::shared_ptr<pb::NodeUsage> reported_counters;
  std::optional<HeapAllowance> heap;
  // Null unless the job runs in the reserve. The control thread uses it until the release.
  std::shared_ptr<ReserveResources> reserve;
  // The main arena, if the worker has no reserve for that job.
  std::shared_ptr<MemoryArena> lending_arena;
  // The task has only been announced, and its heap memory is available.
  std::atomic<bool> needs_spec = false;
  // Null if its constructor threw. The control thread uses it until the release; then `thread` destroys it.
  std::unique_ptr<Task> task;
  std::atomic<bool> has_changed = true;
  std::atomic<bool> has_exited = false;
  Mutex mutex;
  pb::TaskReport::State state GUARDED_BY(mutex) = pb::TaskReport::running;
  std::optional<pb::TaskFailure> failure GUARDED_BY(mutex);
  // Stops run(). The stop token of `thread` signals the release.
  std::stop_source stop_source;
  std::jthread thread;
};

TaskTable::TaskTable(TaskFactory factory, std::function<pb::NodeUsage()> get_usage, std::function<void()> on_change)
    : factory_(std::move(factory)), get_usage_(std::move(get_usage)), on_change_(std::move(on_change)) {}

TaskTable::~TaskTable() {
  while (!entries_.empty()) release_task(entries_.begin()->first);
  released_entries_.clear();
}

void TaskTable::start_task(pb::TaskSpec spec, WorkerContext context) {
  const bool is_announcement = spec.heap_bytes() > 0 && spec.kind_case() == pb::TaskSpec::KIND_NOT_SET;
  std::unique_ptr<Entry>& slot = entries_[spec.task_id()];
  if (!slot) {
    spdlog::info("task_started task_id={} job_id={} heap_bytes={}", format_id(spec.task_id()),
                 quote_log_value(spec.job_id()), spec.heap_bytes());
    slot = create_entry(spec, context);
  } else if (is_announcement || !slot->needs_spec.exchange(false)) {
    return;
  }
  Entry& entry = *slot;
  context.heap = &*entry.heap;
  context.hardware.set_memory_bytes(subtract_heap_share(context.hardware.memory_bytes(), spec.heap_bytes()));
  if (entry.reserve) entry.reserve->apply_to(context);
  context.notify = [this, &entry] { mark_changed(entry); };
  context.report_success = [this, &entry] { set_outcome(entry, nullptr); };
  try {
    if (is_announcement) return announce_task(entry, spec.heap_bytes());
    // The thread of an announcement has nothing left to do but to exit.
    entry.thread = {};
    entry.has_exited = false;
    entry.task = factory_(context, std::move(spec));
    entry.thread = std::jthread([this, &entry](const std::stop_token& release) { run_task(entry, release); });
  } catch (const std::exception&) {
    set_outcome(entry, std::current_exception());
    entry.has_exited = true;
  }
}

std::unique_ptr<TaskTable::Entry> TaskTable::create_entry(const pb::TaskSpec& spec,
                                                          const WorkerContext& context) const {
  auto entry = std::make_unique<Entry>();
  entry->task_id = spec.task_id();
  entry->job_id = spec.job_id();
  entry->work_class = choose_work_class(spec);
  const pb::MemoryBudget::Pool pool = spec.budget().pool();
  entry->heap.emplace(pool == pb::MemoryBudget::main ? context.storage.arena : nullptr,
                      context.hardware.memory_bytes());
  for (const auto& [task_id, other] : entries_) {
    if (!other || other->job_id != spec.job_id()) continue;
    entry->reported_counters = other->reported_counters;
    if (other->reserve && pool == pb::MemoryBudget::reserve) entry->reserve = other->reserve;
  }
  if (!entry->reported_counters) entry->reported_counters = std::make_shared<pb::NodeUsage>(get_usage_());
  if (!entry->reserve && pool == pb::MemoryBudget::reserve) {
    entry->reserve = std::make_shared<ReserveResources>(*context.storage.transport, spec.budget().reserve_bytes());
  }
  if (entry->reserve && plan::get_reserve_bytes(context.hardware.memory_bytes()) == 0)
    entry->lending_arena = context.storage.arena;
  return entry;
}

void TaskTable::announce_task(Entry& entry, std::size_t heap_bytes) {
  entry.thread = std::jthread([this, &entry, heap_bytes] {
    try {
      entry.heap->add_bytes(heap_bytes, entry.stop_source.get_token());
      entry.needs_spec = true;
      mark_changed(entry);
    } catch (const std::exception&) {
      if (!entry.stop_source.stop_requested()) set_outcome(entry, std::current_exception());
    }
    entry.has_exited = true;
  });
}

void TaskTable::update_task(const pb::TaskUpdate& update) {
  const auto position = entries_.find(update.task_id());
  if (position == entries_.end() || !position->second->task) return;
  try {
    position->second->task->update(update);
  } catch (const std::exception&) {
    set_outcome(*position->second, std::current_exception());
    position->second->stop_source.request_stop();
  }
}

void TaskTable::release_task(std::uint64_t task_id) {
  auto node = entries_.extract(task_id);
  if (!node) return;
  node.mapped()->stop_source.request_stop();
  node.mapped()->thread.request_stop();
  released_entries_.push_back(std::move(node.mapped()));
}

void TaskTable::collect_reports(ReportScope scope, Reports& reports) {
  std::erase_if(released_entries_, [](const auto& entry) { return entry->has_exited.load(); });
  for (const auto& [task_id, entry] : entries_) {
    // The flag is cleared before the state is read, and the state is read before the result, so that no change is lost
    // and a succeeded task has its result.
    const bool has_changed = entry->has_changed.exchange(false);
    pb::TaskReport report;
    {
      const MutexLock lock(entry->mutex);
      report.set_state(entry->state);
      if (entry->failure) *report.mutable_failure() = *entry->failure;
    }
    const bool is_due = scope == ReportScope::kRunning && report.state() == pb::TaskReport::running;
    if (!has_changed && !is_due && scope != ReportScope::kAll) continue;
    report.set_task_id(task_id);
    report.set_needs_spec(entry->needs_spec);
    const pb::NodeUsage foreign_usage = subtract_usage(*entry->reported_counters, entry->usage);
    *entry->reported_counters = get_usage_();
    *report.mutable_usage() = entry->usage = subtract_usage(*entry->reported_counters, foreign_usage);
    if (entry->task) entry->task->fill_report(report, /*is_first_report=*/scope == ReportScope::kAll);
    *reports.Add() = std::move(report);
  }
}

void TaskTable::run_task(Entry& entry, const std::stop_token& release) {
  const std::stop_token stop = entry.stop_source.get_token();
  pthread_setname_np(pthread_self(), "task");
  const ScopedWorkClass scope(entry.work_class);
  try {
    if (entry.lending_arena) entry.reserve->withhold_budget(entry.lending_arena, stop);
    entry.task->run(stop);
    set_outcome(entry, nullptr);
  } catch (const std::exception&) {
    if (!stop.stop_requested()) set_outcome(entry, std::current_exception());
  }
  wait_for_stop(release);
  entry.task.reset();
  entry.heap.reset();
  entry.reserve.reset();
  entry.has_exited = true;
}

void TaskTable::set_outcome(Entry& entry, const std::exception_ptr& error) {
  {
    const MutexLock lock(entry.mutex);
    if (entry.state == pb::TaskReport::failed) return;
    entry.state = error ? pb::TaskReport::failed : pb::TaskReport::succeeded;
    if (error) {
      entry.failure = describe_failure(error, entry.reserve != nullptr);
      spdlog::warn("task_failed task_id={} cause={} error={}", format_id(entry.task_id),
                   pb::TaskFailure::Cause_Name(entry.failure->cause()),
                   quote_log_value(entry.failure->error().message()));
    }
  }
  mark_changed(entry);
}

void TaskTable::mark_changed(Entry& entry) {
  entry.has_changed = true;
  on_change_();
}

}  // namespace pipesort::worker
