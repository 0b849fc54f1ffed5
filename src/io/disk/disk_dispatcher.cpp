#include "io/disk/disk_dispatcher.h"

#include <pthread.h>

#include <algorithm>
#include <thread>

#include "io/disk/disk_marker.h"
#include "io/disk/request_pieces.h"
#include "io/huge_pages.h"
#include "util/concurrency/wait.h"
#include "util/logging.h"
#include "util/numeric.h"

namespace pipesort::io {
namespace {

// Starting a thread takes about a thousandth of this, and idle threads count toward the system's limits.
constexpr Seconds kThreadIdleTimeout{0.02};
// A request is overdue if it takes this much longer than its transfer should.
constexpr double kOverdueSeconds = 0.05;
// A disk with slower seeks has a head. Concurrent requests would make the kernel interleave streams on it.
constexpr double kRotationalSeekSeconds = 0.002;
constexpr std::size_t kRotationalQueueDepth = 2;
// The kernel splits a larger request, and alternates between its parts and those of another.
constexpr std::size_t kMaxUnsplitBytes = kMiB;

// A file is extended by its size, or by a few requests if that is more. Until it is truncated, that space is missing
// for other files, so it is limited to a small part of the free space.
constexpr std::uint64_t kMinPreallocatedRequestCount = 8;
constexpr std::uint64_t kMaxPreallocatedBytes = 256 * kMiB;
constexpr std::uint64_t kFreeBytesPerPreallocatedByte = 64;
// The other requests write into these while one allocates the next. A shorter file would leave most of them unused.
constexpr std::uint64_t kHugePageLookaheadBytes = 4 * kHugePageExtentBytes;

// Releases the operation's file and memory first, so that a caller who sees the result can reuse them.
void complete_operation(DiskOperation operation, const DiskResult& result) {
  operation.request = {};
  if (operation.callback) operation.callback(result);
}

}  // namespace

DiskDispatcher::DiskDispatcher(std::filesystem::path directory, Seconds io_timeout, std::shared_ptr<Device> device,
                               FileSystemRole role, std::size_t max_queue_depth, bool uses_huge_pages)
    : directory_(std::move(directory)),
      io_timeout_(io_timeout),
      device_(std::move(device)),
      role_(role),
      max_queue_depth_(max_queue_depth),
      uses_huge_pages_(uses_huge_pages) {
  set_rates({});
}

void DiskDispatcher::submit(DiskOperation operation) {
  operation.size = operation.request.get_size();
  operation.submit_time = Clock::now();
  MutexLock lock(mutex_);
  const bool is_closed = !failure_.empty() || stop_source_.stop_requested();
  std::exception_ptr error;
  if (is_closed || (is_stalled_ && operation.is_redundant())) {
    error = is_closed ? make_failure_error() : make_stall_error();
  } else if (thread_count_ == 0) {
    error = add_thread();
  }
  if (error) {
    lock.unlock();
    complete_operation(std::move(operation), {.error = error});
    return;
  }
  std::vector<DiskOperation> pieces = split_operation(std::move(operation), rate_estimator_.get_bytes_per_second());
  for (DiskOperation& piece : pieces) {
    get_queued_bytes(piece) += piece.size;
    queue_.push(std::move(piece));
  }
  request_thread();
}

// The thread that takes an operation requests the next thread, so a burst of short operations needs few.
void DiskDispatcher::request_thread() {
  if (queue_.get_size() == 0) return;
  // If no thread can be started, the busy ones serve the queue.
  if (thread_count_ == busy_thread_count_ && thread_count_ < get_queue_depth()) add_thread();
  work_available_.notify_one();
}

std::exception_ptr DiskDispatcher::add_thread() {
  try {
    std::thread([self = shared_from_this()] { self->run_thread(); }).detach();
  } catch (const std::system_error&) {
    return std::current_exception();
  }
  ++thread_count_;
  return nullptr;
}

void DiskDispatcher::run_thread() {
  ::pthread_setname_np(::pthread_self(), "disk");
  MutexLock lock(mutex_);
  while (true) {
    work_available_.wait_for(lock, kThreadIdleTimeout,
                             [&]() REQUIRES(mutex_) { return can_start_operation() || stop_source_.stop_requested(); });
    if (queue_.get_size() == 0) break;
    if (can_start_operation()) run_next_operation(lock);
  }
  --thread_count_;
}

void DiskDispatcher::run_next_operation(MutexLock& lock) {
  const Clock::time_point now = Clock::now();
  if (running_.empty()) accounted_time_ = now;
  FairQueue::Selection selection = queue_.pop(now, rate_estimator_.get_bytes_per_second());
  const auto running = running_.insert(running_.end(), {std::move(selection.operation), selection.needs_seek, now});
  ++busy_thread_count_;
  request_thread();
  const bool preallocates = running->operation.request.may_preallocate && statistics_.calibrated_rates.is_hard_disk();
  const std::stop_token failure_stop = stop_source_.get_token();
  const DiskResult result = run_unlocked(lock, [&] { return execute(running->operation, preallocates, failure_stop); });
  record_completion(*running, result);
  DiskOperation operation = std::move(running->operation);
  running_.erase(running);
  const bool has_hang_ended = running_.empty() && std::exchange(is_hung_, false);
  if (has_hang_ended && role_ == FileSystemRole::kExternal) clear_failure();
  ++active_callback_count_;
  run_unlocked(lock, [&] { complete_operation(std::move(operation), result); });
  --active_callback_count_;
  --busy_thread_count_;
  operation_finished_.notify_all();
  if (!has_hang_ended || role_ == FileSystemRole::kExternal) return;
  const bool has_answered = run_unlocked(lock, [&] { return probe_device(); });
  has_resumed_ = has_answered && !failure_.empty();
}

void DiskDispatcher::add_huge_pages_ahead(const DiskOperation& operation) {
  const std::unique_lock lock(huge_page_mutex_, std::try_to_lock);
  const std::uint64_t end = operation.request.offset + operation.size;
  if (lock) operation.request.file->try_add_huge_pages(end, end + std::min(end, kHugePageLookaheadBytes));
}

DiskResult DiskDispatcher::execute(const DiskOperation& operation, bool preallocates,
                                   const std::stop_token& failure_stop) {
  try {
    throw_if_cancelled(operation.request.stop);
    if (preallocates) preallocate_ahead(operation);
    if (uses_huge_pages_ && operation.request.may_preallocate) add_huge_pages_ahead(operation);
    return {.transferred_bytes = device_->execute(operation, failure_stop)};
  } catch (const DiskFailedError& error) {
    return classify_device_error(operation, error);
  } catch (...) {
    return {.error = std::current_exception()};
  }
}

void DiskDispatcher::preallocate_ahead(const DiskOperation& operation) {
  const DiskRequest& request = operation.request;
  const std::uint64_t end = request.offset + operation.size;
  if (end <= request.file->get_status().size) return;
  const std::uint64_t extra_bytes =
      std::min({std::max(end, kMinPreallocatedRequestCount * operation.piece_count * operation.size),
                kMaxPreallocatedBytes, device_->get_available_bytes(directory_) / kFreeBytesPerPreallocatedByte});
  try {
    request.file->preallocate(request.offset, operation.size + round_down(extra_bytes, kIoAlignment));
  } catch (const NoSpaceError&) {
    // The write itself may still fit, and otherwise reports the error.
  }
}

DiskResult DiskDispatcher::classify_device_error(const DiskOperation& operation, const DiskFailedError& error) {
  if (role_ == FileSystemRole::kExternal) return {.error = std::make_exception_ptr(IoError("{}", error.what()))};
  const IoDirection direction = operation.is_sync ? IoDirection::kWrite : operation.request.direction;
  handle_device_error(direction, error.what());
  const bool is_bad_sector = direction == IoDirection::kRead && get_failure().empty();
  return {.error = is_bad_sector ? std::make_exception_ptr(CorruptionError("{}", error.what()))
                                 : std::make_exception_ptr(error)};
}

void DiskDispatcher::handle_device_error(IoDirection direction, const std::string& message) {
  if (!get_failure().empty()) return;
  if (!probe_device()) return mark_failed(message);
  const bool is_read = direction == IoDirection::kRead;
  const MutexLock lock(mutex_);
  if (!is_read && !write_failure_.empty()) return;
  if (!is_read) write_failure_ = message;
  spdlog::error("{} directory={} reason={}", is_read ? "disk_read_failed" : "disk_read_only",
                quote_log_value(directory_.string()), quote_log_value(message));
}

bool DiskDispatcher::probe_device() const {
  alignas(kIoAlignment) std::array<std::byte, kIoAlignment> block;
  try {
    const DiskOperation probe{
        .request = {.file = File::open_for_reading(get_disk_marker_path(directory_)), .spans = {MutableBytes(block)}},
        .size = block.size(),
        .submit_time = Clock::now()};
    return device_->execute(probe, shutdown_source_.get_token()) > 0;
  } catch (const Error&) {
    return false;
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
  rate_estimator_.add_request(result.transferred_bytes, busy_seconds, running.needs_seek,
                              !running.operation.has_next_piece);
}

void DiskDispatcher::fail_operations(MutexLock& lock, const std::exception_ptr& error, bool includes_running) {
  std::list<DiskOperation> operations = take_queued_operations([](const DiskOperation&) { return true; });
  if (includes_running) {
    // The kernel may never return, and one buffer would keep its whole pool out of the arena.
    for (RunningOperation& running : running_) {
      DiskRequest& request = running.operation.request;
      if (request.memory_owner) running.quarantine = std::make_unique<MemoryQuarantine>(request.spans);
      DiskOperation& failed = operations.emplace_front();
      failed.callback = std::exchange(running.operation.callback, nullptr);
      failed.request.memory_owner = std::move(request.memory_owner);
    }
  }
  stop_source_.request_stop();
  work_available_.notify_all();
  complete_operations(lock, std::move(operations), error);
}

std::list<DiskOperation> DiskDispatcher::take_queued_operations(const OperationPredicate& predicate) {
  std::list<DiskOperation> operations = queue_.take_if(predicate);
  for (const DiskOperation& operation : operations) get_queued_bytes(operation) -= operation.size;
  return operations;
}

void DiskDispatcher::complete_operations(MutexLock& lock, std::list<DiskOperation> operations,
                                         const std::exception_ptr& error) {
  ++active_callback_count_;
  run_unlocked(lock, [&] {
    for (DiskOperation& operation : operations) complete_operation(std::move(operation), {.error = error});
  });
  --active_callback_count_;
  operation_finished_.notify_all();
}

void DiskDispatcher::shut_down() {
  shutdown_source_.request_stop();
  MutexLock lock(mutex_);
  fail_operations(lock, make_failure_error(), /*includes_running=*/false);
  const bool is_idle = operation_finished_.wait_for(
      lock, io_timeout_, [&]() REQUIRES(mutex_) { return running_.empty() || !failure_.empty(); });
  if (!is_idle) fail_operations(lock, make_failure_error(), /*includes_running=*/true);
  operation_finished_.wait(lock, [&]() REQUIRES(mutex_) { return active_callback_count_ == 0; });
}

void DiskDispatcher::mark_failed(const std::string& reason) {
  MutexLock lock(mutex_);
  mark_failed(lock, reason);
}

void DiskDispatcher::mark_failed(MutexLock& lock, const std::string& reason) {
  if (!failure_.empty()) return;
  failure_ = reason.empty() ? "unspecified failure" : reason;
  if (role_ == FileSystemRole::kExternal) {
    spdlog::error("file_system_hung reason={}", quote_log_value(failure_));
  } else {
    spdlog::error("disk_failed directory={} reason={}", quote_log_value(directory_.string()),
                  quote_log_value(failure_));
  }
  fail_operations(lock, make_failure_error(), /*includes_running=*/true);
}

void DiskDispatcher::enforce_deadline() {
  MutexLock lock(mutex_);
  if (!failure_.empty()) return;
  for (RunningOperation& running : running_) ++running.deadline_check_count;
  if (running_.empty() || running_.front().deadline_check_count <= kChecksPerIoTimeout) return;
  const DiskOperation& operation = running_.front().operation;
  const std::string reason = fmt::format("request for {} with offset={} and size={} exceeded io_timeout={} s",
                                         operation.request.file->get_path().string(), operation.request.offset,
                                         operation.size, io_timeout_.count());
  mark_timed_out(lock, reason);
}

void DiskDispatcher::mark_timed_out(const std::string& reason) {
  MutexLock lock(mutex_);
  if (failure_.empty()) mark_timed_out(lock, reason);
}

void DiskDispatcher::mark_timed_out(MutexLock& lock, const std::string& reason) {
  const bool may_resume = role_ == FileSystemRole::kExternal || ++timeout_count_ < kMaxTimeoutCount;
  is_hung_ = may_resume && !running_.empty();
  has_resumed_ = may_resume && running_.empty();
  mark_failed(lock, reason);
}

bool DiskDispatcher::has_resumed() const {
  const MutexLock lock(mutex_);
  return has_resumed_;
}

bool DiskDispatcher::try_recover() {
  const MutexLock lock(mutex_);
  if (!running_.empty()) return false;
  clear_failure();
  return true;
}

void DiskDispatcher::clear_failure() {
  if (shutdown_source_.stop_requested()) return;
  failure_.clear();
  write_failure_.clear();
  has_resumed_ = false;
  is_stalled_ = false;
  stop_source_ = {};
  // The time for which the device hung says nothing about its rate.
  rate_estimator_.reset(statistics_.calibrated_rates);
}

std::string DiskDispatcher::get_write_failure() const {
  const MutexLock lock(mutex_);
  return write_failure_;
}

std::string DiskDispatcher::get_failure() const {
  const MutexLock lock(mutex_);
  return failure_;
}

void DiskDispatcher::check_usable() const {
  const MutexLock lock(mutex_);
  if (!failure_.empty()) std::rethrow_exception(make_failure_error());
}

std::exception_ptr DiskDispatcher::make_failure_error() const {
  if (failure_.empty()) return std::make_exception_ptr(CancelledError("disk {} is closing", directory_.string()));
  if (role_ == FileSystemRole::kExternal) return std::make_exception_ptr(IoError("{}", failure_));
  return std::make_exception_ptr(DiskFailedError("disk {} has failed: {}", directory_.string(), failure_));
}

std::exception_ptr DiskDispatcher::make_stall_error() const {
  return std::make_exception_ptr(
      IoError("disk {} is stalled: it hangs, or is far slower than the other disks", directory_.string()));
}

void DiskDispatcher::remove_cancelled_operations() {
  MutexLock lock(mutex_);
  std::list<DiskOperation> operations =
      take_queued_operations([](const DiskOperation& operation) { return operation.request.stop.stop_requested(); });
  if (operations.empty()) return;
  complete_operations(lock, std::move(operations),
                      std::make_exception_ptr(CancelledError("the request was cancelled")));
}

DiskBacklog DiskDispatcher::get_backlog() const {
  const MutexLock lock(mutex_);
  const Clock::time_point now = Clock::now();
  DiskBacklog backlog{.bytes_per_second = get_current_rate()};
  const auto add_operation = [&](const DiskOperation& operation) {
    if (!operation.is_redundant() || !operation.callback) return;
    backlog.redundant_wait_seconds =
        std::max(backlog.redundant_wait_seconds, Seconds(now - operation.submit_time).count());
    backlog.redundant_bytes += operation.size;
    backlog.redundant_file_bytes = std::max(backlog.redundant_file_bytes, operation.request.offset + operation.size);
  };
  queue_.visit_operations(add_operation);
  for (const RunningOperation& running : running_) add_operation(running.operation);
  if (!running_.empty()) backlog.running_seconds = Seconds(now - running_.front().start_time).count();
  return backlog;
}

double DiskDispatcher::get_current_rate() const {
  const double rate = rate_estimator_.get_bytes_per_second();
  if (running_.empty()) return rate;
  double bytes = kIoAlignment;
  for (const RunningOperation& running : running_) bytes += static_cast<double>(running.operation.size);
  const double due_seconds = kOverdueSeconds + bytes / rate;
  const double seconds = std::max(due_seconds, Seconds(Clock::now() - running_.front().start_time).count());
  // The allowance for latency would keep a fast disk that hangs above its slower neighbors for a long time.
  return (seconds > kMaxLatencySeconds ? bytes : rate * due_seconds) / seconds;
}

void DiskDispatcher::set_stalled(bool is_stalled) {
  MutexLock lock(mutex_);
  if (std::exchange(is_stalled_, is_stalled) == is_stalled) return;
  spdlog::warn("{} directory={}", is_stalled ? "disk_stalled" : "disk_stall_ended",
               quote_log_value(directory_.string()));
  if (!is_stalled) return;
  std::list<DiskOperation> operations = take_queued_operations(&DiskOperation::is_redundant);
  for (RunningOperation& running : running_) {
    if (!running.operation.is_redundant()) continue;
    DiskOperation& failed = operations.emplace_front();
    failed.callback = std::exchange(running.operation.callback, nullptr);
    if (running.operation.request.stall_policy != StallPolicy::kFailAndRelease) continue;
    failed.request.memory_owner = std::move(running.operation.request.memory_owner);
  }
  complete_operations(lock, std::move(operations), make_stall_error());
}

bool DiskDispatcher::is_stalled() const {
  const MutexLock lock(mutex_);
  return is_stalled_;
}

void DiskDispatcher::set_rates(const pb::DiskRates& rates) {
  const MutexLock lock(mutex_);
  statistics_.calibrated_rates = rates;
  rate_estimator_.reset(rates);
  queue_.set_seek_seconds(rates.seek_seconds());
}

DiskDispatcher::Statistics DiskDispatcher::get_statistics() const {
  const MutexLock lock(mutex_);
  Statistics statistics = statistics_;
  statistics.bytes_per_second = get_current_rate();
  statistics.recent_rates = rate_estimator_.get_recent_rates();
  if (!running_.empty() && failure_.empty()) {
    statistics.usage.set_busy_seconds(statistics.usage.busy_seconds() +
                                      Seconds(Clock::now() - accounted_time_).count());
  }
  return statistics;
}

std::size_t DiskDispatcher::get_queue_depth() const {
  const std::size_t depth = std::min(max_queue_depth_, device_->get_queue_depth());
  const bool is_rotational = statistics_.calibrated_rates.seek_seconds() >= kRotationalSeekSeconds;
  return is_rotational ? std::min(depth, kRotationalQueueDepth) : depth;
}

bool DiskDispatcher::can_start_operation() {
  if (queue_.get_size() == 0 || running_.size() >= get_queue_depth()) return false;
  const bool is_head_taken = statistics_.calibrated_rates.is_hard_disk() && !running_.empty() &&
                             running_.back().operation.size > kMaxUnsplitBytes;
  return !is_head_taken || queue_.continues_stream(Clock::now());
}

std::uint64_t& DiskDispatcher::get_queued_bytes(const DiskOperation& operation) {
  return statistics_.queued_bytes.at(static_cast<std::size_t>(operation.request.direction));
}

}  // namespace pipesort::io
