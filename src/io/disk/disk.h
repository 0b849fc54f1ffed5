#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>

#include "io/disk/call_queue.h"
#include "io/disk/declared_bytes.h"
#include "io/disk/device.h"
#include "io/disk/directory_monitor.h"
#include "io/disk/disk_request.h"
#include "io/disk/stall_detector.h"
#include "proto/common.pb.h"
#include "util/clock.h"
#include "util/concurrency/mutex.h"

namespace pipesort::io {

class DiskDispatcher;

struct DiskOptions {
  std::filesystem::path directory;
  // Empty for a real disk. Otherwise the file that configures the emulation; see io/disk_emulation.h.
  std::filesystem::path emulation_file;
  // A request or system call that has not finished this long after its start marks the disk failed.
  Seconds io_timeout{60};
  // Limits the requests that run at a time, and so their threads, to fewer than the device could take.
  std::size_t max_queue_depth = SIZE_MAX;
  // Large files on tmpfs grow by huge pages, which adds up to kHugePageExtentBytes to the resident set. It gains for
  // one file that takes all writes, as in sort-file, but not for the many files of a worker; see
  // journal/buckets-in-memory.md.
  bool uses_huge_pages = false;
};

// One disk directory with its request queue. Requests complete in any order: the scheduler prefers the request that
// continues the previous one, within a time slice. Thread-safe.
//
// After a device error the disk reads its marker. If that works, a failed read was a bad sector and fails alone, and a
// failed write makes the disk read-only: it reports no available bytes. Otherwise, and after a missed deadline, the
// disk has failed: all pending and later requests fail with DiskFailedError until try_recover().
//
// Requests may name files on other file systems, such as imported ones on NFS. Each of those has its own queue, whose
// errors and hangs do not affect the disk. After a missed deadline its requests fail until the hung ones return.
class Disk {
 public:
  // A directory that cannot be opened within io_timeout gives a failed disk. Throws InvalidInputError for a bad
  // emulation file.
  explicit Disk(const DiskOptions& options);
  Disk(const DiskOptions& options, std::unique_ptr<Device> device);
  Disk(const Disk&) = delete;
  Disk& operator=(const Disk&) = delete;
  // Fails queued requests with CancelledError, and waits for running ones unless they have missed the deadline.
  ~Disk();

  // Queues `request` and returns at once. The queue is bounded only by the callers' buffers.
  void submit(DiskRequest request, DiskCallback callback);
  DiskFuture submit(DiskRequest request);

  // Queues File::sync() of a file or directory. It covers only the writes that have completed before this call.
  DiskFuture submit_sync(std::shared_ptr<File> file, StallPolicy stall_policy, SyncSite site = SyncSite::get_caller());

  // Blocking calls, which throw the request's error or CancelledError. Both transfer buffer.size() rounded up to
  // kIoAlignment, and return the buffer. read() shrinks it if the file ends earlier; write() pads with zeros.
  Buffer read(std::shared_ptr<File> file, std::uint64_t offset, Buffer buffer, const std::stop_token& stop = {},
              bool is_urgent = false);
  Buffer write(std::shared_ptr<File> file, std::uint64_t offset, Buffer buffer, const std::stop_token& stop = {});
  void sync(std::shared_ptr<File> file, const std::stop_token& stop = {}, SyncSite site = SyncSite::get_caller());

  // CallQueue::submit() and CallQueue::run() for the directory's file system. A call is treated as a request is: it
  // fails on a failed disk, its device error is classified, and its delay can stall or fail the disk.
  void submit_call(CallOptions options, std::function<void()> function, DiskCallback callback);
  template <typename Function>
  auto run_call(const CallOptions& options, Function function) {
    return CallQueue::wait_for_call(options.stop, std::move(function),
                                    std::bind_front(&Disk::submit_call, this, options));
  }
  // Like run_call(), for a step that precedes the use of the disk. For a failed disk, `function` runs on the calling
  // thread, without a deadline.
  template <typename Function>
  auto run_setup_call(Function function) {
    return is_usable() ? run_call({.path = directory_}, std::move(function)) : function();
  }
  // For CallQueue::adopt_file().
  const std::shared_ptr<CallQueue>& get_call_queue() const { return calls_; }
  // Runs `open` for options.path as a call. The file is closed by a call too.
  std::shared_ptr<File> open_file(const CallOptions& options,
                                  std::shared_ptr<File> (*open)(const std::filesystem::path&));

  // Creates an anonymous file in the directory. Throws as run_call() does.
  std::shared_ptr<File> create_scratch_file(const std::stop_token& stop = {},
                                            StallPolicy stall_policy = StallPolicy::kWait);

  // Announces reads that will be submitted later (unread input, unread runs), so that writes avoid a busy disk.
  DeclaredBytes declare_reads(std::uint64_t bytes);
  std::uint64_t get_declared_read_bytes() const { return *declared_read_bytes_; }
  // Bytes of the queued and running requests.
  std::uint64_t get_queued_bytes() const;
  std::uint64_t get_queued_bytes(IoDirection direction) const;

  // Supplies calibrated rates, which set the time slice and start the running estimate.
  void set_rates(const pb::DiskRates& rates);
  // Returns what set_rates() was given, or zeros.
  pb::DiskRates get_rates() const;
  // See Device::is_reported_rotational().
  bool is_reported_rotational() const { return device_->is_reported_rotational(file_system_id_); }
  // Running estimate of the transfer rate without seeks. It falls while a request or call is overdue. Always positive.
  double get_bytes_per_second() const;
  // See RateEstimator::get_recent_rates().
  std::array<double, 2> get_recent_rates() const;
  // Cumulative since construction. seek_count counts the requests that did not continue the previous one.
  pb::DiskUsage get_usage() const;

  // Free space of the file system. Zero if the disk has failed or is read-only.
  std::uint64_t get_available_bytes() const;
  // The same, for a caller that asks before every write; see DirectoryMonitor::estimate_available_bytes().
  std::uint64_t estimate_available_bytes() const;
  // All fields except disk_id, which comes from io/disk_marker.h.
  pb::DiskStatus get_status() const;
  // Sets DiskStatus.scan_failure.
  void set_scan_failure(std::string message);
  // See DirectoryMonitor::query_state().
  FileStatus query_marker_status() const { return monitor_.query_state().marker; }
  const std::filesystem::path& get_directory() const { return directory_; }
  std::uint64_t get_file_system_id() const { return file_system_id_; }

  bool is_usable() const;
  // Throws IoError if requests for `file` fail now, because its disk has failed or its file system hangs.
  void check_readable(const File& file);
  // Only the first `reason` is kept.
  void mark_failed(const std::string& reason);
  // Returns whether the disk has failed by a missed deadline, and has answered since.
  bool has_resumed() const;
  // Returns whether a call may still change the directory.
  bool has_running_call() const;
  // Makes a failed disk usable, on the file system that its directory has now. Returns false while an earlier request
  // is still running. Throws IoError if the directory cannot be opened.
  bool try_recover();
  // Marks the disk failed if a running request or call has missed the deadline. DiskSet calls this
  // kChecksPerIoTimeout times per deadline.
  void enforce_deadline();

  // Also completes the queued requests that have been cancelled. DiskSet calls this several times per second.
  DiskBacklog measure_backlog();
  // See StallDetector and StallPolicy. A stalled disk stays usable for the requests that have no alternative.
  void set_stalled(bool is_stalled);
  bool is_stalled() const;
  // Throws the error that a redundant request would get.
  void check_not_stalled() const;

 private:
  std::array<CallQueue*, 2> list_call_queues() const { return {calls_.get(), &monitor_.get_calls()}; }
  DiskBacklog get_backlog() const;
  bool is_writable() const;
  DiskDispatcher& choose_dispatcher(const File& file);
  std::vector<std::shared_ptr<DiskDispatcher>> list_external_dispatchers() const;

  const std::filesystem::path directory_;
  const Seconds io_timeout_;
  const std::shared_ptr<Device> device_;
  std::atomic<std::uint64_t> file_system_id_ = 0;
  const std::shared_ptr<DeclaredBytes::Counter> declared_read_bytes_ = std::make_shared<DeclaredBytes::Counter>(0);
  const std::shared_ptr<DiskDispatcher> dispatcher_;
  const std::shared_ptr<CallQueue> calls_;
  const DirectoryMonitor monitor_{directory_, device_};
  mutable Mutex mutex_;
  // By file system ID. Entries are never removed.
  std::map<std::uint64_t, std::shared_ptr<DiskDispatcher>> external_dispatchers_ GUARDED_BY(mutex_);
  mutable Mutex scan_failure_mutex_;
  std::string scan_failure_ GUARDED_BY(scan_failure_mutex_);
};

}  // namespace pipesort::io
