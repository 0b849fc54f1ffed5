#include "io/disk_dispatcher.h"

#include <pthread.h>

#include <algorithm>
#include <thread>

#include "util/logging.h"
#include "util/wait.h"

namespace pipesort::io {
namespace {

constexpr Seconds kThreadIdleTimeout{2};
// A disk with slower seeks has a head. Concurrent requests would make the kernel interleave streams on it.
constexpr double kRotationalSeekSeconds = 0.002;
constexpr std::size_t kRotationalQueueDepth = 2;

// Seeks between slices then take about 3% of the time.
Seconds choose_time_slice(double seek_seconds) { return Seconds(std::clamp(32 * seek_seconds, 0.005, 0.5)); }

// Releases the operation's file and memory first, so that a caller who sees the result can reuse them.
void complete_operation(DiskOperation operation, const DiskResult& result) {
  operation.request = {};
  if (operation.callback) operation.callback(result);
}

}  // namespace

DiskDispatcher::DiskDispatcher(std::filesystem::path directory, Seconds io_timeout, std::unique_ptr<Device> device)
    : directory_(std::move(directory)), io_timeout_(io_timeout), device_(std::move(device)) {
  set_rates({});
  try {
    file_system_id_ = File::open_directory(directory_)->get_file_system_id();
  } catch (const IoError& error) {
    mark_failed(error.what());
  }
}

void DiskDispatcher::submit(DiskOperation operation) {
  operation.size = operation.request.get_size();
  operation.submit_time = Clock::now();
  std::unique_lock lock(mutex_);
  if (!failure_.empty() || stop_source_.stop_requested()) {
    const DiskResult result{.error = make_failure_error()};
    lock.unlock();
    complete_operation(std::move(operation), result);
    return;
  }
  if (thread_count_ < std::min(get_queue_depth(), busy_thread_count_ + queue_.get_size() + 1)) {
    std::thread([self = shared_from_this()] { self->run_thread(); }).detach();
    ++thread_count_;
  }
  get_queued_bytes(operation) += operation.size;
  queue_.push(std::move(operation));
  work_available_.notify_one();
}

void DiskDispatcher::run_thread() {
  ::pthread_setname_np(::pthread_self(), "disk");
  std::unique_lock lock(mutex_);
  while (true) {
    work_available_.wait_for(lock, kThreadIdleTimeout,
                             [&] { return can_start_operation() || stop_source_.stop_requested(); });
    // If operations are queued, the queue depth is exhausted, and the threads that exhaust it will serve them.
    if (!can_start_operation()) break;
    run_next_operation(lock);
  }
  --thread_count_;
}

void DiskDispatcher::run_next_operation(std::unique_lock<std::mutex>& lock) {
  const Clock::time_point now = Clock::now();
  if (running_.empty()) accounted_time_ = now;
  RequestQueue::Selection selection = queue_.pop(now);
  const auto running = running_.insert(running_.end(), {std::move(selection.operation), selection.needs_seek});
  ++busy_thread_count_;
  lock.unlock();
  const DiskResult result = execute(running->operation);
  lock.lock();
  record_completion(*running, result);
  DiskOperation operation = std::move(running->operation);
  running_.erase(running);
  ++active_callback_count_;
  lock.unlock();
  complete_operation(std::move(operation), result);
  lock.lock();
  --active_callback_count_;
  --busy_thread_count_;
  operation_finished_.notify_all();
}

DiskResult DiskDispatcher::execute(const DiskOperation& operation) {
  try {
    throw_if_cancelled(operation.request.stop);
    return {.transferred_bytes = device_->execute(operation, stop_source_.get_token())};
  } catch (const DiskFailedError& error) {
    // An imported file on another file system says nothing about this disk.
    if (operation.request.file->get_file_system_id() == file_system_id_) mark_failed(error.what());
    return {.error = std::current_exception()};
  } catch (...) {
    return {.error = std::current_exception()};
  }
}

void DiskDispatcher::record_completion(const RunningOperation& running, const DiskResult& result) {
  const Clock::time_point now = Clock::now();
  const double busy_seconds = Seconds(now - std::exchange(accounted_time_, now)).count();
  get_queued_bytes(running.operation) -= running.operation.size;
  pb::DiskUsage& usage = statistics_.usage;
  usage.set_busy_seconds(usage.busy_seconds() + busy_seconds);
  if (result.error) return;
  if (running.needs_seek) usage.set_seek_count(usage.seek_count() + 1);
  if (running.operation.request.direction == IoDirection::kRead) {
    usage.set_bytes_read(usage.bytes_read() + result.transferred_bytes);
  } else {
    usage.set_bytes_written(usage.bytes_written() + result.transferred_bytes);
  }
  rate_estimator_.add_request(result.transferred_bytes, busy_seconds, running.needs_seek);
}

void DiskDispatcher::fail_operations(std::unique_lock<std::mutex>& lock, const std::exception_ptr& error,
                                     bool includes_running) {
  std::list<DiskOperation> operations = queue_.take_all();
  for (const DiskOperation& operation : operations) get_queued_bytes(operation) -= operation.size;
  if (includes_running) {
    // The running operations keep their memory until the kernel returns.
    for (RunningOperation& running : running_) {
      operations.push_front({.callback = std::exchange(running.operation.callback, nullptr)});
    }
  }
  stop_source_.request_stop();
  work_available_.notify_all();
  ++active_callback_count_;
  lock.unlock();
  for (DiskOperation& operation : operations) complete_operation(std::move(operation), {.error = error});
  lock.lock();
  --active_callback_count_;
  operation_finished_.notify_all();
}

void DiskDispatcher::shut_down() {
  std::unique_lock lock(mutex_);
  fail_operations(lock, make_failure_error(), /*includes_running=*/false);
  const bool is_idle =
      operation_finished_.wait_for(lock, io_timeout_, [&] { return running_.empty() || !failure_.empty(); });
  if (!is_idle) fail_operations(lock, make_failure_error(), /*includes_running=*/true);
  operation_finished_.wait(lock, [&] { return active_callback_count_ == 0; });
}

void DiskDispatcher::mark_failed(const std::string& reason) {
  std::unique_lock lock(mutex_);
  if (!failure_.empty()) return;
  failure_ = reason.empty() ? "unspecified failure" : reason;
  spdlog::error("disk_failed directory={} reason={}", quote_log_value(directory_.string()), quote_log_value(failure_));
  fail_operations(lock, make_failure_error(), /*includes_running=*/true);
}

void DiskDispatcher::enforce_deadline() {
  std::unique_lock lock(mutex_);
  for (RunningOperation& running : running_) ++running.deadline_check_count;
  if (running_.empty() || running_.front().deadline_check_count <= kChecksPerIoTimeout) return;
  const DiskOperation& operation = running_.front().operation;
  const std::string reason = fmt::format("request for {} with offset={} and size={} exceeded io_timeout={} s",
                                         operation.request.file->get_path().string(), operation.request.offset,
                                         operation.size, io_timeout_.count());
  lock.unlock();
  mark_failed(reason);
}

std::string DiskDispatcher::get_failure() const {
  const std::lock_guard lock(mutex_);
  return failure_;
}

void DiskDispatcher::check_usable() const {
  const std::lock_guard lock(mutex_);
  if (!failure_.empty()) std::rethrow_exception(make_failure_error());
}

std::exception_ptr DiskDispatcher::make_failure_error() const {
  if (failure_.empty()) return std::make_exception_ptr(CancelledError("disk {} is closing", directory_.string()));
  return std::make_exception_ptr(DiskFailedError("disk {} has failed: {}", directory_.string(), failure_));
}

void DiskDispatcher::set_rates(const pb::DiskRates& rates) {
  const std::lock_guard lock(mutex_);
  statistics_.calibrated_rates = rates;
  rate_estimator_.reset(rates);
  queue_.set_time_slice(choose_time_slice(rates.seek_seconds()));
}

DiskDispatcher::Statistics DiskDispatcher::get_statistics() const {
  const std::lock_guard lock(mutex_);
  Statistics statistics = statistics_;
  statistics.bytes_per_second = rate_estimator_.get_bytes_per_second();
  if (!running_.empty() && failure_.empty()) {
    statistics.usage.set_busy_seconds(statistics.usage.busy_seconds() +
                                      Seconds(Clock::now() - accounted_time_).count());
  }
  return statistics;
}

std::size_t DiskDispatcher::get_queue_depth() const {
  const std::size_t depth = device_->get_queue_depth();
  const bool is_rotational = statistics_.calibrated_rates.seek_seconds() >= kRotationalSeekSeconds;
  return is_rotational ? std::min(depth, kRotationalQueueDepth) : depth;
}

std::uint64_t& DiskDispatcher::get_queued_bytes(const DiskOperation& operation) {
  return statistics_.queued_bytes.at(static_cast<std::size_t>(operation.request.direction));
}

}  // namespace pipesort::io
