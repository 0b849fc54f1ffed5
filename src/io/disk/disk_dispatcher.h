#pragma once

#include <array>
#include <list>
#include <string>

#include "io/disk/fair_queue.h"
#include "io/disk/rate_estimator.h"
#include "io/disk/stall_detector.h"
#include "util/concurrency/memory_quarantine.h"
#include "util/concurrency/mutex.h"

namespace pipesort::io {

// The deadline is counted in calls of enforce_deadline(), so the time for which a process is paused does not count.
inline constexpr int kChecksPerIoTimeout = 8;

// A disk that misses the deadline this often stays failed, because each time costs a job io_timeout.
inline constexpr int kMaxTimeoutCount = 3;

// A disk on which a request or a call has run for longer has only the rate of that request.
inline constexpr double kMaxLatencySeconds = 1;

// Whether a dispatcher serves the file system of its disk directory, or another one such as an NFS mount.
enum class FileSystemRole : std::uint8_t { kOwn, kExternal };

// One request queue of a Disk. Threads start on demand, one at a time, up to the queue depth, and exit when idle.
// Each holds a reference to the dispatcher, so one that hangs in the kernel can outlive the Disk. Thread-safe.
class DiskDispatcher : public std::enable_shared_from_this<DiskDispatcher> {
 public:
  struct Statistics {
    pb::DiskRates calibrated_rates;
    pb::DiskUsage usage;
    double bytes_per_second = 0;
    std::array<double, 2> recent_rates{};
    // Of queued and running requests, indexed by IoDirection.
    std::array<std::uint64_t, 2> queued_bytes{};
  };

  DiskDispatcher(std::filesystem::path directory, Seconds io_timeout, std::shared_ptr<Device> device,
                 FileSystemRole role, std::size_t max_queue_depth = SIZE_MAX, bool uses_huge_pages = false);

  void submit(DiskOperation operation);
  // Cancels queued operations, and waits for the running ones and their callbacks, at most until the I/O deadline.
  void shut_down();

  void mark_failed(const std::string& reason);
  // Takes the DiskFailedError of a request or call. Blocks.
  void handle_device_error(IoDirection direction, const std::string& message);
  void enforce_deadline();
  // Takes a missed deadline of the disk's CallQueue.
  void mark_timed_out(const std::string& reason);
  // Returns whether the failure was a missed deadline, and the device has answered since.
  bool has_resumed() const;
  // Clears the failure. Returns false, and changes nothing, while a request from before it is still running.
  bool try_recover();
  // Empty while the disk is usable.
  std::string get_failure() const;
  // Empty unless a write has failed.
  std::string get_write_failure() const;
  // Throws the error that a request would get.
  void check_usable() const;

  // Completes the queued operations that have been cancelled, so that a slow disk does not keep their buffers.
  void remove_cancelled_operations();
  DiskBacklog get_backlog() const;
  // Redundant operations fail while `is_stalled` is true.
  void set_stalled(bool is_stalled);
  bool is_stalled() const;
  std::exception_ptr make_stall_error() const;

  void set_rates(const pb::DiskRates& rates);
  Statistics get_statistics() const;

 private:
  void add_huge_pages_ahead(const DiskOperation& operation);
  struct RunningOperation {
    // Its callback is empty if the failure of the disk has already been reported to it.
    DiskOperation operation;
    bool needs_seek;
    Clock::time_point start_time;
    int deadline_check_count = 0;
    // Replaces the memory_owner once the disk has failed.
    std::unique_ptr<MemoryQuarantine> quarantine = nullptr;
  };

  // Returns the std::system_error if the process cannot start a thread.
  std::exception_ptr add_thread() REQUIRES(mutex_);
  // Wakes or starts a thread, if an operation is queued.
  void request_thread() REQUIRES(mutex_);
  void run_thread();
  void run_next_operation(MutexLock& lock) REQUIRES(mutex_);
  DiskResult execute(const DiskOperation& operation, bool preallocates, const std::stop_token& failure_stop);
  // Blocks. Extends the file beyond a write that would otherwise extend it.
  void preallocate_ahead(const DiskOperation& operation);
  DiskResult classify_device_error(const DiskOperation& operation, const DiskFailedError& error);
  // Blocks. Returns whether the disk marker can be read from the device.
  bool probe_device() const;
  void clear_failure() REQUIRES(mutex_);
  void mark_failed(MutexLock& lock, const std::string& reason) REQUIRES(mutex_);
  void mark_timed_out(MutexLock& lock, const std::string& reason) REQUIRES(mutex_);
  void record_completion(const RunningOperation& running, const DiskResult& result) REQUIRES(mutex_);
  // Takes the callbacks of all queued operations, and of running ones if `includes_running`, and fails them.
  void fail_operations(MutexLock& lock, const std::exception_ptr& error, bool includes_running) REQUIRES(mutex_);
  std::list<DiskOperation> take_queued_operations(const OperationPredicate& predicate) REQUIRES(mutex_);
  void complete_operations(MutexLock& lock, std::list<DiskOperation> operations, const std::exception_ptr& error)
      REQUIRES(mutex_);
  std::exception_ptr make_failure_error() const REQUIRES(mutex_);
  double get_current_rate() const REQUIRES(mutex_);
  std::size_t get_queue_depth() const REQUIRES(mutex_);
  bool can_start_operation() REQUIRES(mutex_);
  std::uint64_t& get_queued_bytes(const DiskOperation& operation) REQUIRES(mutex_);

  const std::filesystem::path directory_;
  const Seconds io_timeout_;
  const std::shared_ptr<Device> device_;
  const FileSystemRole role_;
  const std::size_t max_queue_depth_;
  // See DiskOptions.
  const bool uses_huge_pages_;
  // Held by the one request that allocates them.
  std::mutex huge_page_mutex_;
  std::stop_source shutdown_source_;

  mutable Mutex mutex_;
  // Requested on failure and shutdown, and replaced on recovery.
  std::stop_source stop_source_ GUARDED_BY(mutex_);
  std::condition_variable work_available_;
  std::condition_variable operation_finished_;
  FairQueue queue_ GUARDED_BY(mutex_);
  std::list<RunningOperation> running_ GUARDED_BY(mutex_);
  std::size_t thread_count_ GUARDED_BY(mutex_) = 0;
  // Threads that are in the device or in a callback.
  std::size_t busy_thread_count_ GUARDED_BY(mutex_) = 0;
  std::size_t active_callback_count_ GUARDED_BY(mutex_) = 0;
  std::string failure_ GUARDED_BY(mutex_);
  std::string write_failure_ GUARDED_BY(mutex_);
  int timeout_count_ GUARDED_BY(mutex_) = 0;
  // The failure is a missed deadline, and a request from before it is still running.
  bool is_hung_ GUARDED_BY(mutex_) = false;
  bool has_resumed_ GUARDED_BY(mutex_) = false;
  bool is_stalled_ GUARDED_BY(mutex_) = false;
  RateEstimator rate_estimator_ GUARDED_BY(mutex_);
  Statistics statistics_ GUARDED_BY(mutex_);
  // While operations run: the time up to which statistics_ includes their busy time.
  Clock::time_point accounted_time_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::io
