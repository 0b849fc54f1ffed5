#include "sort/merge/spiller.h"

#include "util/concurrency/blocked_time.h"
#include "util/concurrency/wait.h"

namespace pipesort::sort {
namespace {

// A write of this many seek times spends a ninth of its time on the seek.
constexpr double kMinSeeksPerExtent = 8;

// Divides a small spill among the disks.
std::size_t choose_extent_page_count(const SortContext& context, std::size_t page_count) {
  const auto min_page_count = static_cast<std::size_t>(kMinSeeksPerExtent * context.seek_page_count) + 1;
  return std::min(context.extent_page_count, std::max(page_count / context.disks.get_disk_count(), min_page_count));
}

}  // namespace

void Spiller::Monitor::end_write(std::size_t page_count, const std::exception_ptr& write_error) {
  if (write_error) fail(write_error);
  const MutexLock lock(mutex);
  state.writing_page_count -= page_count;
  spiller_wakeup.notify_one();
  sorter_wakeup.notify_one();
  write_ended.notify_one();
}

void Spiller::Monitor::fail(const std::exception_ptr& new_error) {
  const MutexLock lock(mutex);
  if (!error) error = new_error;
  spiller_wakeup.notify_all();
  write_ended.notify_one();
  sorter_wakeup.notify_all();
  merge_wakeup.notify_one();
}

void Spiller::Monitor::rethrow_error() const {
  if (error) std::rethrow_exception(error);
}

Spiller::Spiller(const SortContext& context)
    : context_(context),
      scratch_(context.disks, context.layout.page_size, std::bind_front(&Monitor::end_write, monitor_)),
      spills_(context.spill_thread_count) {
  state_.expected_record_count = context.expected_record_count;
  for (std::size_t slot = spills_.size(); slot-- > 0;) free_spill_slots_.push_back(slot);
  for (std::size_t count = 0; count < context.spill_thread_count; ++count) {
    threads_->spawn("spill", [this](const std::stop_token& stop) {
      try {
        run_actions(stop);
      } catch (...) {
        if (!stop.stop_requested()) monitor_->fail(std::current_exception());
      }
    });
  }
}

Spiller::~Spiller() { finish(); }

std::vector<Buffer> Spiller::acquire_pages(std::size_t record_count, BatchOrigin origin, const std::stop_token& stop) {
  const std::size_t page_count = divide_rounding_up(record_count, context_.layout.records_per_page);
  MutexLock lock(monitor_->mutex);
  throw_if_cancelled(stop);
  // All pages are taken at once, so that no two callers can each hold a part of what they need.
  std::vector<Buffer> pages;
  const auto try_acquire = [&]() REQUIRES(monitor_->mutex) {
    if (monitor_->error || is_finished_ || (is_input_closed_ && origin == BatchOrigin::kInput)) return true;
    pages = context_.pool->try_acquire_many(page_count, make_policy().count_reserved_pages());
    return !pages.empty();
  };
  if (!try_acquire()) {
    const auto request = state_.waiting_page_counts.insert(page_count);
    notify_runnable_threads();
    const ScopedBlock block(Blocker::kMemory);
    monitor_->sorter_wakeup.wait(lock, stop, try_acquire);
    state_.waiting_page_counts.erase(request);
  }
  if (!pages.empty()) {
    state_.admitted_record_count += record_count;
    ++state_.building_batch_count;
  }
  notify_runnable_threads();
  if (pages.empty()) throw_if_cancelled(stop);
  monitor_->rethrow_error();
  return pages;
}

void Spiller::add_run(MemoryRun run, std::size_t record_count) {
  const MutexLock lock(monitor_->mutex);
  --state_.building_batch_count;
  if (record_count > 0 && !is_finished_) {
    state_.decode_page_count += run.decode_page_count;
    state_.stored_record_count += record_count;
    state_.stored_page_count += run.blocks.size();
    state_.stored_decode_page_count += run.decode_page_count;
    ++state_.stored_run_count;
    state_.runs.memory_runs.push_back(std::move(run));
  }
  notify_runnable_threads();
}

void Spiller::close_input() {
  const MutexLock lock(monitor_->mutex);
  is_input_closed_ = true;
  monitor_->sorter_wakeup.notify_all();
}

void Spiller::set_expected_record_count(std::uint64_t record_count, std::uint64_t early_spill_record_count) {
  const MutexLock lock(monitor_->mutex);
  state_.expected_record_count = record_count;
  state_.early_spill_record_count = early_spill_record_count;
  notify_runnable_threads();
}

RunDensity Spiller::measure_density() const {
  const MutexLock lock(monitor_->mutex);
  return make_policy().measure_density();
}

void Spiller::report_merge_waiting(bool is_waiting) {
  const MutexLock lock(monitor_->mutex);
  state_.merge_state = is_waiting ? MergeState::kIdle : MergeState::kRunning;
  mark_merge_started();
  notify_runnable_threads();
}

BorrowedRuns Spiller::borrow_runs(const MergeLimit& limit, const std::stop_token& stop) {
  MutexLock lock(monitor_->mutex);
  limit_ = limit;
  state_.runs.append(std::exchange(later_runs_, {}));
  later_runs_ = state_.runs.take_runs_beyond(limit_);
  state_.merge_state = MergeState::kPreparing;
  state_.expected_record_count = state_.admitted_record_count;
  monitor_->spiller_wakeup.notify_one();
  wait_until(monitor_->merge_wakeup, lock, stop,
             [&]() REQUIRES(monitor_->mutex) { return monitor_->error || lent_runs_; });
  monitor_->rethrow_error();
  return *std::exchange(lent_runs_, std::nullopt);
}

void Spiller::report_merge_progress(std::size_t prefetched_page_count) {
  const MutexLock lock(monitor_->mutex);
  state_.merge_reserve =
      lent_budget_.reserved_page_count + subtract_saturating(lent_budget_.max_page_count, prefetched_page_count);
  notify_runnable_threads();
}

void Spiller::return_runs(RunSet runs) {
  const MutexLock lock(monitor_->mutex);
  take_back_runs(std::move(runs));
}

SpillStatistics Spiller::finish() {
  threads_.reset();
  spills_.clear();
  const MutexLock lock(monitor_->mutex);
  declared_writes_ = {};
  is_finished_ = true;
  state_.runs = {};
  return statistics_;
}

// While any batch waits, the spill frees the pages of the largest. The thread that takes pages wakes the next one.
void Spiller::notify_runnable_threads() {
  const SpillPolicy policy = make_policy();
  if (policy.choose_action() != SpillAction::kNone) monitor_->spiller_wakeup.notify_one();
  if (policy.can_admit_batch()) monitor_->sorter_wakeup.notify_one();
}

void Spiller::mark_merge_started() {
  if (!std::exchange(state_.has_merge_started, true)) state_.spilled_page_count = 0;
}

void Spiller::run_actions(const std::stop_token& stop) {
  MutexLock lock(monitor_->mutex);
  while (true) {
    if (make_policy().can_admit_batch()) monitor_->sorter_wakeup.notify_one();
    SpillAction action = SpillAction::kNone;
    wait_until(monitor_->spiller_wakeup, lock, stop, [&]() REQUIRES(monitor_->mutex) {
      action = make_policy().choose_action();
      return monitor_->error || action != SpillAction::kNone;
    });
    monitor_->rethrow_error();
    const Stopwatch stopwatch;
    ++state_.busy_thread_count;
    if (action == SpillAction::kBeginSpill) begin_spill(lock, stop);
    if (action == SpillAction::kWriteSlice) continue_spill(lock, take_idle_spill());
    if (action == SpillAction::kEndSpill) end_spill(lock, take_idle_spill());
    if (action == SpillAction::kUnloadDiskRuns) unload_disk_runs(lock, stop);
    if (action == SpillAction::kMergeDiskRuns) merge_disk_runs(lock, stop);
    if (action == SpillAction::kLendRuns) lend_runs();
    --state_.busy_thread_count;
    statistics_.busy_seconds += stopwatch.get_seconds();
  }
}

void Spiller::lend_runs() {
  lent_budget_ = make_policy().choose_prefetch_budget();
  lent_runs_ = {std::exchange(state_.runs, {}), lent_budget_};
  if (is_input_closed_) lent_runs_->budget.max_page_count = SIZE_MAX;
  state_.merge_state = MergeState::kRunning;
  state_.merge_reserve = context_.pool->get_buffer_count();
  mark_merge_started();
  monitor_->merge_wakeup.notify_one();
}

void Spiller::begin_spill(MutexLock& lock, const std::stop_token& stop) {
  const SpillPolicy policy = make_policy();
  const SpillSelection selection = policy.select_spill();
  declared_writes_ = context_.disks.declare_writes(policy.estimate_future_write_pages() * context_.layout.page_size);
  const auto take_runs = selection.takes_oldest_runs ? &RunSet::take_oldest_runs : &RunSet::take_highest_blocks;
  RunSet inputs{.memory_runs = (state_.runs.*take_runs)(selection.page_count, selection.max_decode_page_count)};
  const std::size_t slot =
      open_spill(lock, std::move(inputs), choose_extent_page_count(context_, selection.page_count), stop);
  if (selection.takes_oldest_runs) return continue_spill(lock, slot);
  while (write_slice(lock, slot)) continue;
}

// Returns the slot of the new spill.
std::size_t Spiller::open_spill(MutexLock& lock, RunSet inputs, std::size_t extent_page_count,
                                const std::stop_token& stop) {
  const std::size_t slot = free_spill_slots_.back();
  free_spill_slots_.pop_back();
  ++state_.open_spill_count;
  state_.open_spill_decode_page_count += sum_decode_pages(inputs.memory_runs);
  state_.decode_page_count = sum_decode_pages(state_.runs.memory_runs) + state_.open_spill_decode_page_count;
  Spill::Options options{std::bind_front(&Spiller::write_extent, this), extent_page_count, statistics_.run_count++,
                         slot};
  run_unlocked(lock, [&] { spills_[slot].emplace(context_, scratch_, std::move(inputs), std::move(options), stop); });
  return slot;
}

std::size_t Spiller::take_idle_spill() {
  const std::size_t slot = state_.idle_spill_slots.front();
  state_.idle_spill_slots.pop_front();
  return slot;
}

void Spiller::continue_spill(MutexLock& lock, std::size_t slot) {
  if (write_slice(lock, slot)) state_.idle_spill_slots.push_back(slot);
}

// Returns whether the spill is still open.
bool Spiller::write_slice(MutexLock& lock, std::size_t slot) {
  notify_runnable_threads();
  Spill& spill = spills_[slot].value();
  run_unlocked(lock, [&] { spill.write_slice(); });
  if (!spill.is_finished()) return true;
  end_spill(lock, slot);
  return false;
}

// What the spill has not reached stays in memory.
void Spiller::end_spill(MutexLock& lock, std::size_t slot) {
  Spill& spill = spills_[slot].value();
  RunSet runs = run_unlocked(lock, [&] { return spill.finish(); });
  statistics_.busy_seconds -= spill.get_read_wait_seconds();
  state_.open_spill_page_count -= runs.disk_runs.back().count_unread_pages();
  state_.open_spill_decode_page_count -= spill.get_decode_page_count();
  spills_[slot].reset();
  free_spill_slots_.push_back(slot);
  if (--state_.open_spill_count == 0) declared_writes_ = {};
  take_back_runs(std::move(runs));
}

// `runs` are older than the others.
void Spiller::take_back_runs(RunSet runs) {
  RunSet newer_runs = std::exchange(state_.runs, {});
  state_.runs.append(std::move(runs));
  state_.runs.append(std::move(newer_runs));
  later_runs_.append(state_.runs.take_runs_beyond(limit_));
  state_.decode_page_count = sum_decode_pages(state_.runs.memory_runs) + state_.open_spill_decode_page_count;
}

void Spiller::unload_disk_runs(MutexLock& lock, const std::stop_token& stop) {
  RunSet runs{.disk_runs = std::exchange(state_.runs.disk_runs, {})};
  run_unlocked(lock, [&] {
    for (DiskRun& run : runs.disk_runs) {
      while (!run.reads.empty()) run.load_block(scratch_, stop);
      MemoryRun& loaded_run = runs.memory_runs.emplace_back();
      loaded_run.blocks.swap(run.blocks);
      loaded_run.decode_page_count = run.decode_page_count;
    }
  });
  take_back_runs(std::move(runs));
}

// Replaces the shortest runs by one. No blocks may be in memory.
void Spiller::merge_disk_runs(MutexLock& lock, const std::stop_token& stop) {
  const std::size_t run_count = make_policy().choose_intermediate_fan_in();
  std::vector<DiskRun>& runs = state_.runs.disk_runs;
  std::ranges::sort(runs, std::greater(), &DiskRun::count_unread_pages);
  RunSet inputs;
  for (; inputs.disk_runs.size() < run_count; runs.pop_back()) inputs.disk_runs.push_back(std::move(runs.back()));
  const std::size_t slot = open_spill(lock, std::move(inputs), context_.extent_page_count, stop);
  while (write_slice(lock, slot)) {
    // A longer queue would take the pages of the prefetcher, and make its reads small.
    wait_until(monitor_->write_ended, lock, stop, [&]() REQUIRES(monitor_->mutex) {
      return monitor_->error || state_.writing_page_count <= context_.spill_queue_page_count;
    });
    monitor_->rethrow_error();
  }
}

ScratchExtent Spiller::write_extent(std::vector<Block> blocks) {
  MutexLock lock(monitor_->mutex);
  monitor_->rethrow_error();
  state_.writing_page_count += blocks.size();
  state_.open_spill_page_count += blocks.size();
  state_.spilled_page_count += blocks.size();
  // The merge waits for a batch that waits for these pages.
  const bool is_urgent = state_.has_merge_started && !state_.waiting_page_counts.empty();
  declared_writes_.subtract(blocks.size() * context_.layout.page_size);
  lock.unlock();
  const MutexLock write_lock(write_mutex_);
  return scratch_.write(std::move(blocks), is_urgent);
}

}  // namespace pipesort::sort
