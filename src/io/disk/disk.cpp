#include "io/disk/disk.h"

#include <algorithm>

#include "io/disk/disk_dispatcher.h"
#include "io/disk/emulated_device.h"
#include "io/paths.h"
#include "util/numeric.h"

namespace pipesort::io {
namespace {

// A disk at a hundredth of its rate still finishes a piece of a request in less time.
constexpr double kUnresponsiveSeconds = 2 * kStallSeconds;
constexpr std::size_t kDiskCallThreadCount = 4;

std::unique_ptr<Device> create_device(const DiskOptions& options) {
  if (options.emulation_file.empty()) return std::make_unique<RealDevice>();
  // An emulation file on the disk itself is missing while the disk is not mounted.
  if (options.emulation_file.parent_path() != options.directory || is_present(options.emulation_file)) {
    read_disk_emulation(options.emulation_file);
  }
  return std::make_unique<EmulatedDevice>(options.emulation_file);
}

double limit_rate_by_call(double bytes_per_second, double call_seconds) {
  return call_seconds > kMaxLatencySeconds ? std::min(bytes_per_second, kIoAlignment / call_seconds) : bytes_per_second;
}

// Returns the ID of its file system. Blocks.
std::uint64_t inspect_directory(const std::filesystem::path& directory, const DirectoryMonitor& monitor) {
  const std::uint64_t file_system_id = File::open_directory(directory)->get_file_system_id();
  monitor.refresh_state();
  return file_system_id;
}

MutableBytes get_padded_bytes(const Buffer& buffer) { return {buffer.data(), round_up(buffer.size(), kIoAlignment)}; }

}  // namespace

Disk::Disk(const DiskOptions& options) : Disk(options, create_device(options)) {}

Disk::Disk(const DiskOptions& options, std::unique_ptr<Device> device)
    : directory_(options.directory),
      io_timeout_(options.io_timeout),
      device_(std::move(device)),
      dispatcher_(std::make_shared<DiskDispatcher>(directory_, io_timeout_, device_, FileSystemRole::kOwn,
                                                   options.max_queue_depth, options.uses_huge_pages)),
      calls_(std::make_shared<CallQueue>(std::min(kDiskCallThreadCount, options.max_queue_depth))) {
  const auto file_system_id = std::make_shared<std::uint64_t>();
  const auto probe_directory = [file_system_id, directory = directory_, monitor = monitor_] {
    *file_system_id = inspect_directory(directory, monitor);
  };
  const DiskFuture probe;
  calls_->submit({.path = directory_}, probe_directory, probe.make_callback());
  // Nothing calls enforce_deadline() yet.
  if (!probe.wait_for(io_timeout_, /*stop=*/{})) {
    dispatcher_->mark_timed_out(
        fmt::format("opening {} exceeded io_timeout={} s", directory_.string(), io_timeout_.count()));
    return;
  }
  try {
    probe.wait();
    file_system_id_ = *file_system_id;
  } catch (const IoError& error) {
    mark_failed(error.what());
  }
}

Disk::~Disk() {
  dispatcher_->shut_down();
  for (const auto& dispatcher : list_external_dispatchers()) dispatcher->shut_down();
  for (CallQueue* calls : list_call_queues()) calls->shut_down(io_timeout_);
}

DiskDispatcher& Disk::choose_dispatcher(const File& file) {
  if (file.get_file_system_id() == file_system_id_) return *dispatcher_;
  const MutexLock lock(mutex_);
  std::shared_ptr<DiskDispatcher>& dispatcher = external_dispatchers_[file.get_file_system_id()];
  if (!dispatcher) {
    dispatcher = std::make_shared<DiskDispatcher>(directory_, io_timeout_, device_, FileSystemRole::kExternal);
    dispatcher->set_rates(get_rates());
  }
  return *dispatcher;
}

std::vector<std::shared_ptr<DiskDispatcher>> Disk::list_external_dispatchers() const {
  const MutexLock lock(mutex_);
  std::vector<std::shared_ptr<DiskDispatcher>> dispatchers;
  dispatchers.reserve(external_dispatchers_.size());
  for (const auto& [file_system_id, dispatcher] : external_dispatchers_) dispatchers.push_back(dispatcher);
  return dispatchers;
}

void Disk::submit(DiskRequest request, DiskCallback callback) {
  DiskDispatcher& dispatcher = choose_dispatcher(*request.file);
  dispatcher.submit({.request = std::move(request), .callback = std::move(callback)});
}

DiskFuture Disk::submit(DiskRequest request) {
  DiskFuture future;
  submit(std::move(request), future.make_callback());
  return future;
}

DiskFuture Disk::submit_sync(std::shared_ptr<File> file, StallPolicy stall_policy, SyncSite site) {
  DiskFuture future;
  DiskDispatcher& dispatcher = choose_dispatcher(*file);
  dispatcher.submit({.request = {.file = std::move(file), .stall_policy = stall_policy},
                     .is_sync = true,
                     .sync_site = site,
                     .callback = future.make_callback()});
  return future;
}

Buffer Disk::read(std::shared_ptr<File> file, std::uint64_t offset, Buffer buffer, const std::stop_token& stop,
                  bool is_urgent) {
  const auto owner = std::make_shared<Buffer>(std::move(buffer));
  const DiskFuture future =
      submit({IoDirection::kRead, std::move(file), offset, {get_padded_bytes(*owner)}, owner, is_urgent, stop});
  const std::size_t read_bytes = future.wait(stop);
  owner->resize(std::min(owner->size(), read_bytes));
  return std::move(*owner);
}

Buffer Disk::write(std::shared_ptr<File> file, std::uint64_t offset, Buffer buffer, const std::stop_token& stop) {
  const auto owner = std::make_shared<Buffer>(std::move(buffer));
  const MutableBytes bytes = get_padded_bytes(*owner);
  std::ranges::fill(bytes.subspan(owner->size()), std::byte{0});
  submit({IoDirection::kWrite, std::move(file), offset, {bytes}, owner, /*is_urgent=*/false, stop}).wait(stop);
  return std::move(*owner);
}

void Disk::sync(std::shared_ptr<File> file, const std::stop_token& stop, SyncSite site) {
  submit_sync(std::move(file), StallPolicy::kWait, site).wait(stop);
}

void Disk::submit_call(CallOptions options, std::function<void()> function, DiskCallback callback) {
  try {
    dispatcher_->check_usable();
    if (options.stall_policy != StallPolicy::kWait) check_not_stalled();
  } catch (const IoError&) {
    return callback({.error = std::current_exception()});
  }
  auto classify_error = [dispatcher = dispatcher_, direction = options.direction, function = std::move(function)] {
    try {
      function();
    } catch (const DiskFailedError& error) {
      dispatcher->handle_device_error(direction, error.what());
      throw;
    }
  };
  calls_->submit(std::move(options), std::move(classify_error), std::move(callback));
}

std::shared_ptr<File> Disk::open_file(const CallOptions& options,
                                      std::shared_ptr<File> (*open)(const std::filesystem::path&)) {
  return run_call(options, [calls = calls_, open, path = options.path] { return calls->adopt_file(open(path)); });
}

std::shared_ptr<File> Disk::create_scratch_file(const std::stop_token& stop, StallPolicy stall_policy) {
  return open_file({.path = directory_, .stop = stop, .stall_policy = stall_policy}, File::create_anonymous);
}

DeclaredBytes Disk::declare_reads(std::uint64_t bytes) { return {declared_read_bytes_, bytes}; }

std::uint64_t Disk::get_queued_bytes() const {
  const auto [read_bytes, write_bytes] = dispatcher_->get_statistics().queued_bytes;
  return read_bytes + write_bytes;
}

std::uint64_t Disk::get_queued_bytes(IoDirection direction) const {
  return dispatcher_->get_statistics().queued_bytes.at(static_cast<std::size_t>(direction));
}

void Disk::set_rates(const pb::DiskRates& rates) { dispatcher_->set_rates(rates); }

pb::DiskRates Disk::get_rates() const { return dispatcher_->get_statistics().calibrated_rates; }

double Disk::get_bytes_per_second() const {
  return limit_rate_by_call(dispatcher_->get_statistics().bytes_per_second, calls_->get_running_seconds());
}

std::array<double, 2> Disk::get_recent_rates() const { return dispatcher_->get_statistics().recent_rates; }

pb::DiskUsage Disk::get_usage() const {
  pb::DiskUsage usage = dispatcher_->get_statistics().usage;
  for (const auto& dispatcher : list_external_dispatchers()) {
    const pb::DiskUsage external = dispatcher->get_statistics().usage;
    usage.set_bytes_read(usage.bytes_read() + external.bytes_read());
    usage.set_bytes_written(usage.bytes_written() + external.bytes_written());
  }
  return usage;
}

bool Disk::is_writable() const { return is_usable() && dispatcher_->get_write_failure().empty(); }

std::uint64_t Disk::get_available_bytes() const { return is_writable() ? monitor_.query_state().space.available : 0; }

std::uint64_t Disk::estimate_available_bytes() const { return is_writable() ? monitor_.estimate_available_bytes() : 0; }

pb::DiskStatus Disk::get_status() const {
  pb::DiskStatus status;
  status.set_directory(directory_.string());
  status.set_failure(dispatcher_->get_failure());
  status.set_write_failure(dispatcher_->get_write_failure());
  const SpaceBytes space = status.failure().empty() ? monitor_.query_state().space : SpaceBytes();
  status.set_available_bytes(status.write_failure().empty() ? space.available : 0);
  status.set_total_bytes(space.total);
  status.set_file_system_id(file_system_id_);
  status.set_is_stalled(status.failure().empty() && is_stalled());
  status.set_is_unresponsive(status.is_stalled() && get_backlog().running_seconds >= kUnresponsiveSeconds);
  status.set_current_bytes_per_second(get_bytes_per_second());
  const MutexLock lock(scan_failure_mutex_);
  status.set_scan_failure(scan_failure_);
  return status;
}

void Disk::set_scan_failure(std::string message) {
  const MutexLock lock(scan_failure_mutex_);
  scan_failure_ = std::move(message);
}

bool Disk::is_usable() const { return dispatcher_->get_failure().empty(); }

void Disk::check_readable(const File& file) { choose_dispatcher(file).check_usable(); }

void Disk::mark_failed(const std::string& reason) { dispatcher_->mark_failed(reason); }

bool Disk::has_resumed() const { return dispatcher_->has_resumed() && !has_running_call(); }

bool Disk::has_running_call() const { return std::ranges::any_of(list_call_queues(), &CallQueue::has_running_call); }

bool Disk::try_recover() {
  file_system_id_ = inspect_directory(directory_, monitor_);
  return dispatcher_->try_recover();
}

DiskBacklog Disk::measure_backlog() {
  dispatcher_->remove_cancelled_operations();
  return get_backlog();
}

DiskBacklog Disk::get_backlog() const {
  DiskBacklog backlog = dispatcher_->get_backlog();
  const double call_seconds = calls_->get_running_seconds();
  backlog.bytes_per_second = limit_rate_by_call(backlog.bytes_per_second, call_seconds);
  backlog.running_seconds = std::max(backlog.running_seconds, call_seconds);
  return backlog;
}

void Disk::set_stalled(bool is_stalled) {
  dispatcher_->set_stalled(is_stalled);
  if (is_stalled) calls_->fail_redundant_calls(dispatcher_->make_stall_error());
}

bool Disk::is_stalled() const { return dispatcher_->is_stalled(); }

void Disk::check_not_stalled() const {
  if (is_stalled()) std::rethrow_exception(dispatcher_->make_stall_error());
}

void Disk::enforce_deadline() {
  dispatcher_->enforce_deadline();
  for (const auto& dispatcher : list_external_dispatchers()) dispatcher->enforce_deadline();
  for (CallQueue* calls : list_call_queues()) {
    if (const auto reason = calls->check_deadline(io_timeout_)) dispatcher_->mark_timed_out(*reason);
  }
  try {
    dispatcher_->check_usable();
  } catch (const IoError&) {
    for (CallQueue* calls : list_call_queues()) calls->fail_all_calls(std::current_exception());
  }
}

}  // namespace pipesort::io
