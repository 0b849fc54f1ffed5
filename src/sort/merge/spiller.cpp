#include "sort/merge/spiller.h"

#include "sort/merge/merge_plan.h"
#include "util/wait.h"

namespace pipesort::sort {
namespace {

// Limits the pages held back for decompression to a fraction of the pool, and with it the fan-in of a spill.
std::size_t get_max_decode_page_count(const SortContext& context) {
  return std::max(context.pool->get_buffer_count() / 32, 2 * kMaxBlockExpansion);
}

}  // namespace

void Spiller::Monitor::end_write(std::size_t page_count, const std::exception_ptr& write_error) {
  if (write_error) fail(write_error);
  const std::lock_guard lock(mutex);
  writing_page_count -= page_count;
  spiller_wakeup.notify_one();
  sorter_wakeup.notify_one();
}

void Spiller::Monitor::fail(const std::exception_ptr& new_error) {
  const std::lock_guard lock(mutex);
  if (!error) error = new_error;
  spiller_wakeup.notify_one();
  sorter_wakeup.notify_all();
}

void Spiller::Monitor::rethrow_error() const {
  if (error) std::rethrow_exception(error);
}

Spiller::Spiller(const SortContext& context)
    : context_(context),
      scratch_(context.disks, context.layout.page_size, std::bind_front(&Monitor::end_write, monitor_)) {
  threads_.spawn("spill", [this](const std::stop_token& stop) {
    try {
      spill_on_demand(stop);
    } catch (...) {
      monitor_->fail(std::current_exception());
    }
  });
}

std::vector<Buffer> Spiller::acquire_pages(std::size_t page_count, const std::stop_token& stop) {
  std::unique_lock lock(monitor_->mutex);
  // All pages are taken at once, so that no two callers can each hold a part of what they need.
  std::vector<Buffer> pages;
  const auto try_acquire = [&] {
    if (pages.empty()) pages = context_.pool->try_acquire_many(page_count, count_reserved_pages());
    return !pages.empty() || monitor_->error;
  };
  if (!try_acquire()) {
    ++waiting_thread_count_;
    notify_runnable_threads();
    monitor_->sorter_wakeup.wait(lock, stop, try_acquire);
    --waiting_thread_count_;
  }
  raw_page_count_ += pages.size();
  notify_runnable_threads();
  throw_if_cancelled(stop);
  monitor_->rethrow_error();
  return pages;
}

void Spiller::add_run(MemoryRun run) {
  const std::lock_guard lock(monitor_->mutex);
  decode_page_count_ += run.decode_page_count;
  stored_page_count_ += run.blocks.size();
  memory_runs_.push_back(std::move(run));
  notify_runnable_threads();
}

void Spiller::add_pages(std::size_t page_count, const std::stop_token& stop) {
  context_.pool->grow(page_count, stop);
  const std::lock_guard lock(monitor_->mutex);
  notify_runnable_threads();
}

void Spiller::set_expected_record_count(std::uint64_t record_count) {
  const std::lock_guard lock(monitor_->mutex);
  expected_page_count_ = static_cast<double>(record_count) / static_cast<double>(context_.layout.records_per_page);
  notify_runnable_threads();
}

RunSet Spiller::finish(const std::stop_token& stop) {
  const std::stop_callback forward_stop(stop, [this] { stop_source_.request_stop(); });
  std::unique_lock lock(monitor_->mutex);
  is_finishing_ = true;
  monitor_->spiller_wakeup.notify_one();
  lock.unlock();
  threads_.join();
  if (merger_) end_run();
  declared_writes_ = {};
  wait_for_writes(/*max_page_count=*/0, stop);

  const std::size_t max_fan_in = get_max_fan_in(context_);
  while (disk_runs_.size() > max_fan_in) {
    merge_disk_runs(std::min(max_fan_in, disk_runs_.size() - max_fan_in + 1), stop);
  }
  RunSet runs{.disk_runs = std::move(disk_runs_)};
  std::ranges::move(memory_runs_, std::back_inserter(runs.memory_runs));
  return runs;
}

void Spiller::spill_on_demand(const std::stop_token& stop) {
  while (true) {
    std::unique_lock lock(monitor_->mutex);
    notify_runnable_threads();
    bool should_spill = false;
    // The available pages are exact only between writes, because a write frees its pages before it reports its end.
    wait_until(monitor_->spiller_wakeup, lock, stop, [&] {
      should_spill = has_spillable_records() && is_short_of_pages();
      return monitor_->error || should_spill || (is_finishing_ && monitor_->writing_page_count == 0);
    });
    if (monitor_->error || !should_spill) return;
    lock.unlock();
    spill_slice(stop);
  }
}

// While any thread waits, the spill frees the pages of a whole batch. The thread that takes them wakes the next one.
void Spiller::notify_runnable_threads() {
  if (is_short_of_pages()) monitor_->spiller_wakeup.notify_one();
  if (context_.pool->get_free_count() >= count_reserved_pages() + context_.batch_page_count) {
    monitor_->sorter_wakeup.notify_one();
  }
}

std::size_t Spiller::count_reserved_pages() const {
  return context_.get_spill_reserve() + std::min(decode_page_count_, get_max_decode_page_count(context_));
}

std::size_t Spiller::count_available_pages() const {
  return context_.pool->get_free_count() + monitor_->writing_page_count;
}

std::size_t Spiller::count_required_pages() const {
  if (is_finishing_) {
    const std::size_t run_count = disk_runs_.size() + (merger_ ? 1 : 0);
    if (run_count > get_max_fan_in(context_)) return SIZE_MAX;
    return context_.get_merge_reserve() + decode_page_count_ +
           choose_prefetch_page_count(context_, run_count, scratch_.get_written_page_count());
  }
  // Writes are queued ahead of demand, but not for more input than is still expected.
  std::size_t demand = context_.batch_page_count + context_.spill_queue_page_count;
  const double overrun = static_cast<double>(raw_page_count_) - expected_page_count_;
  if (overrun < static_cast<double>(demand)) demand = std::min(demand, estimate_remaining_pages());
  return count_reserved_pages() + std::max(demand, waiting_thread_count_ > 0 ? context_.batch_page_count : 0);
}

// Returns the pages that the rest of the expected input will fill.
std::size_t Spiller::estimate_remaining_pages() const {
  const double raw_count = std::max(expected_page_count_ - static_cast<double>(raw_page_count_), 0.0);
  return static_cast<std::size_t>(raw_count * static_cast<double>(stored_page_count_ + 1) /
                                  static_cast<double>(raw_page_count_ + 1));
}

// Takes the oldest runs that can be decompressed together. The spill reserve covers the first one.
std::vector<MemoryRun> Spiller::select_runs() {
  const std::size_t free_count = context_.pool->get_free_count();
  const std::size_t spare_count = free_count - std::min(free_count, context_.get_spill_reserve());
  const std::size_t limit = std::min(spare_count, get_max_decode_page_count(context_)) + kMaxBlockExpansion;
  std::vector<MemoryRun> runs;
  merger_decode_page_count_ = 0;
  while (!memory_runs_.empty() && merger_decode_page_count_ + memory_runs_.front().decode_page_count <= limit) {
    merger_decode_page_count_ += memory_runs_.front().decode_page_count;
    runs.push_back(std::move(memory_runs_.front()));
    memory_runs_.pop_front();
  }
  return runs;
}

void Spiller::spill_slice(const std::stop_token& stop) {
  const Stopwatch stopwatch;
  if (!merger_) {
    std::unique_lock lock(monitor_->mutex);
    std::vector<MemoryRun> runs = select_runs();
    declared_writes_ = context_.disks.declare_writes(estimate_remaining_pages() * context_.layout.page_size);
    lock.unlock();
    merger_.emplace(context_, std::move(runs), nullptr, stop);
    begin_run(stop);
  }
  writer_->append(merger_->merge_slice());
  merger_->release_slice();
  if (merger_->is_finished()) end_run();
  statistics_.busy_seconds += stopwatch.get_seconds();
}

void Spiller::begin_run(const std::stop_token& stop) {
  writer_.emplace(context_, std::bind_front(&Spiller::write_extent, this), statistics_.run_count++, stop);
}

// Ends the run that is being written. What the merger has not reached stays in memory.
void Spiller::end_run() {
  disk_runs_.push_back(writer_->finish());
  writer_.reset();
  statistics_.duplicate_record_count += merger_->take_duplicate_count();
  std::vector<MemoryRun> remaining_runs = merger_->take_remaining_runs();
  merger_.reset();
  const std::lock_guard lock(monitor_->mutex);
  decode_page_count_ -= std::exchange(merger_decode_page_count_, 0) - sum_decode_pages(remaining_runs);
  std::ranges::move(remaining_runs, std::back_inserter(memory_runs_));
}

ScratchExtent Spiller::write_extent(std::vector<Block> blocks) {
  std::unique_lock lock(monitor_->mutex);
  monitor_->rethrow_error();
  monitor_->writing_page_count += blocks.size();
  lock.unlock();
  declared_writes_.subtract(blocks.size() * context_.layout.page_size);
  return scratch_.write(std::move(blocks));
}

// Waits until the pending writes hold at most `max_page_count` pages.
void Spiller::wait_for_writes(std::size_t max_page_count, const std::stop_token& stop) {
  std::unique_lock lock(monitor_->mutex);
  wait_until(monitor_->spiller_wakeup, lock, stop,
             [&] { return monitor_->error || monitor_->writing_page_count <= max_page_count; });
  monitor_->rethrow_error();
}

// Replaces the `run_count` shortest runs by one. No runs may be in memory.
void Spiller::merge_disk_runs(std::size_t run_count, const std::stop_token& stop) {
  const Stopwatch stopwatch;
  std::ranges::sort(disk_runs_, std::greater(), [](const DiskRun& run) { return run.index.get_block_count(); });
  std::vector<DiskRun> inputs;
  for (; inputs.size() < run_count; disk_runs_.pop_back()) inputs.push_back(std::move(disk_runs_.back()));
  const std::size_t reserved_page_count =
      context_.get_spill_reserve() + context_.spill_queue_page_count + sum_decode_pages(inputs);
  Prefetcher prefetcher(context_, scratch_, std::move(inputs), reserved_page_count, stop);
  merger_.emplace(context_, std::vector<MemoryRun>(), &prefetcher, stop);
  begin_run(stop);
  while (!merger_->is_finished()) {
    writer_->append(merger_->merge_slice());
    // A longer queue would take the pages of the prefetcher, and make its reads small.
    wait_for_writes(context_.spill_queue_page_count, stop);
  }
  end_run();
  wait_for_writes(/*max_page_count=*/0, stop);
  statistics_.busy_seconds += stopwatch.get_seconds() - prefetcher.get_wait_seconds();
}

}  // namespace pipesort::sort
