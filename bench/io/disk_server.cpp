// Serves an image file through FUSE with the timing of a hard disk, for bench/disk_rig.py.
//
// The extended attribute user.statistics of the mounted file holds the counters as JSON. Setting user.throttled to 1 or
// 0 empties the read cache and enables or disables the timing model, which starts disabled. Unmounting ends the
// process.

#define FUSE_USE_VERSION 34

#include <fcntl.h>
#include <fuse_lowlevel.h>
#include <sys/stat.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <condition_variable>
#include <deque>
#include <filesystem>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>
#include <vector>

#include "drive_model.h"

namespace pipesort::drive_model {
namespace {

constexpr unsigned kMaxRequestSize = 1 << 20;
constexpr unsigned kMaxQueuedRequestCount = 1024;

std::string format_statistics(const Statistics& statistics) {
  return nlohmann::json{{"read_bytes", statistics.read_bytes},           {"written_bytes", statistics.written_bytes},
                        {"cache_hit_bytes", statistics.cache_hit_bytes}, {"request_count", statistics.request_count},
                        {"seek_count", statistics.seek_count},           {"flush_count", statistics.flush_count},
                        {"seek_seconds", statistics.seek_seconds},       {"busy_seconds", statistics.busy_seconds}}
      .dump();
}

// Returns the time at which `request` is due. It starts no earlier than its arrival, so idle time earns no credit.
Clock::time_point reserve_time(Clock::time_point& free_time, const Request& request, double seconds) {
  return free_time = std::max(free_time, request.arrival_time) + std::chrono::ceil<Clock::duration>(Seconds(seconds));
}

// One thread is the head, and another answers cache hits and acknowledges cached writes. Thread-safe.
class Disk {
 public:
  Disk(int image, const Parameters& parameters) : image_(image), parameters_(parameters) {}

  int get_image() const { return image_; }

  void set_throttled(bool is_throttled) {
    const std::lock_guard lock(mutex_);
    is_throttled_ = is_throttled;
    cache_.clear();
  }

  Statistics get_statistics() {
    const std::lock_guard lock(mutex_);
    return statistics_;
  }

  // The data of a write must already be in the image.
  void submit_request(const Request& request) {
    const std::lock_guard lock(mutex_);
    if (request.operation == Operation::kWrite && parameters_.cache_bytes > 0) {
      waiting_writes_.push_back(request);
      admit_writes();
    } else if (request.operation == Operation::kRead && cache_.contains(request)) {
      statistics_.cache_hit_bytes += request.size;
      cache_queue_.push_back(request);
    } else {
      head_queue_.push(request);
    }
    request_available_.notify_all();
  }

 private:
  // Moves waiting writes into the cache while it has space and is not being flushed.
  void admit_writes() {
    while (!waiting_writes_.empty() && dirty_bytes_ < parameters_.cache_bytes && !head_queue_.has_flush()) {
      Request request = waiting_writes_.front();
      waiting_writes_.pop_front();
      request.arrival_time = Clock::now();
      dirty_bytes_ += request.size;
      cache_.insert(request);
      cache_queue_.push_back(request);
      request.handle = nullptr;
      head_queue_.push(request);
    }
  }

  void run_cache(const std::stop_token& stop) {
    const double rate = Parameters::kCacheRateFactor * parameters_.outer_bytes_per_second;
    Clock::time_point free_time;
    std::vector<char> buffer;
    std::unique_lock lock(mutex_);
    while (request_available_.wait(lock, stop, [&] { return !cache_queue_.empty(); })) {
      const Request request = cache_queue_.front();
      cache_queue_.pop_front();
      const double seconds = is_throttled_ ? static_cast<double>(request.size) / rate : 0;
      lock.unlock();
      complete_request(request, reserve_time(free_time, request, seconds), buffer);
      lock.lock();
    }
  }

  void run_head(const std::stop_token& stop) {
    Clock::time_point free_time;
    std::vector<char> buffer;
    std::unique_lock lock(mutex_);
    while (request_available_.wait(lock, stop, [&] { return !head_queue_.is_empty(); })) {
      const Request request = head_queue_.pop();
      const double seconds = is_throttled_ ? move_head(request) : 0;
      lock.unlock();
      complete_request(request, reserve_time(free_time, request, seconds), buffer);
      lock.lock();
      if (request.handle == nullptr) dirty_bytes_ -= request.size;
      if (request.operation == Operation::kRead && parameters_.cache_bytes > 0) cache_.insert(request);
      admit_writes();
      request_available_.notify_all();
    }
  }

  // Returns the seconds that the head needs for `request`.
  double move_head(const Request& request) {
    double seconds = parameters_.seek_seconds;
    if (request.operation == Operation::kFlush) {
      ++statistics_.flush_count;
    } else {
      const double seek_seconds = parameters_.compute_seek_seconds(head_offset_, request.offset);
      seconds = seek_seconds + static_cast<double>(request.size) / parameters_.compute_rate(request.offset);
      (request.operation == Operation::kRead ? statistics_.read_bytes : statistics_.written_bytes) += request.size;
      ++statistics_.request_count;
      statistics_.seek_count += request.offset == head_offset_ ? 0 : 1;
      statistics_.seek_seconds += seek_seconds;
      head_offset_ = request.offset + static_cast<off_t>(request.size);
    }
    statistics_.busy_seconds += seconds;
    return seconds;
  }

  void complete_request(const Request& request, Clock::time_point due_time, std::vector<char>& buffer) const {
    ssize_t read_size = 0;
    if (request.operation == Operation::kRead) {
      buffer.resize(std::max(buffer.size(), request.size));
      read_size = ::pread(image_, buffer.data(), request.size, request.offset);
    }
    std::this_thread::sleep_until(due_time);
    if (request.handle == nullptr) return;
    if (request.operation == Operation::kWrite) {
      fuse_reply_write(request.handle, request.size);
    } else if (request.operation == Operation::kRead && read_size >= 0) {
      fuse_reply_buf(request.handle, buffer.data(), static_cast<std::size_t>(read_size));
    } else {
      fuse_reply_err(request.handle, read_size < 0 ? EIO : 0);
    }
  }

  const int image_;
  const Parameters parameters_;

  std::mutex mutex_;
  std::condition_variable_any request_available_;
  bool is_throttled_ = false;
  DeadlineQueue head_queue_;
  std::deque<Request> cache_queue_;
  std::deque<Request> waiting_writes_;
  CacheIndex cache_{parameters_.cache_bytes};
  // Acknowledged, but not yet on the platters.
  std::size_t dirty_bytes_ = 0;
  off_t head_offset_ = 0;
  Statistics statistics_;
  std::jthread head_thread_{[this](const std::stop_token& stop) { run_head(stop); }};
  std::jthread cache_thread_{[this](const std::stop_token& stop) { run_cache(stop); }};
};

Disk& get_disk(fuse_req_t handle) { return *static_cast<Disk*>(fuse_req_userdata(handle)); }

void handle_init(void* /*user_data*/, fuse_conn_info* connection) {
  connection->max_write = kMaxRequestSize;
  connection->max_background = kMaxQueuedRequestCount;
  connection->congestion_threshold = kMaxQueuedRequestCount;
}

void handle_getattr(fuse_req_t handle, fuse_ino_t /*inode*/, fuse_file_info* /*file*/) {
  struct stat status {};
  if (::fstat(get_disk(handle).get_image(), &status) != 0) return void(fuse_reply_err(handle, errno));
  fuse_reply_attr(handle, &status, /*attr_timeout=*/3600);
}

void handle_open(fuse_req_t handle, fuse_ino_t /*inode*/, fuse_file_info* file) {
  file->direct_io = 1;
  fuse_reply_open(handle, file);
}

void handle_read(fuse_req_t handle, fuse_ino_t /*inode*/, std::size_t size, off_t offset, fuse_file_info* /*file*/) {
  get_disk(handle).submit_request({handle, Operation::kRead, offset, size});
}

void handle_write(fuse_req_t handle, fuse_ino_t /*inode*/, const char* data, std::size_t size, off_t offset,
                  fuse_file_info* /*file*/) {
  const Request request{handle, Operation::kWrite, offset, size};
  Disk& disk = get_disk(handle);
  if (::pwrite(disk.get_image(), data, size, offset) != static_cast<ssize_t>(size)) {
    return void(fuse_reply_err(handle, EIO));
  }
  disk.submit_request(request);
}

void handle_fsync(fuse_req_t handle, fuse_ino_t /*inode*/, int /*is_data_only*/, fuse_file_info* /*file*/) {
  get_disk(handle).submit_request({handle, Operation::kFlush});
}

// The loop device turns both discards and zeroing writes into fallocate. They are charged as writes.
void handle_fallocate(fuse_req_t handle, fuse_ino_t /*inode*/, int /*mode*/, off_t offset, off_t size,
                      fuse_file_info* /*file*/) {
  Disk& disk = get_disk(handle);
  if (::fallocate(disk.get_image(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size) != 0) {
    return void(fuse_reply_err(handle, errno));
  }
  disk.submit_request({handle, Operation::kZero, offset, static_cast<std::size_t>(size)});
}

void handle_getxattr(fuse_req_t handle, fuse_ino_t /*inode*/, const char* name, std::size_t size) {
  if (std::string_view(name) != "user.statistics") return void(fuse_reply_err(handle, ENODATA));
  const std::string text = format_statistics(get_disk(handle).get_statistics());
  if (size == 0) return void(fuse_reply_xattr(handle, text.size()));
  if (size < text.size()) return void(fuse_reply_err(handle, ERANGE));
  fuse_reply_buf(handle, text.data(), text.size());
}

void handle_setxattr(fuse_req_t handle, fuse_ino_t /*inode*/, const char* name, const char* value, std::size_t size,
                     int /*flags*/) {
  if (std::string_view(name) != "user.throttled") return void(fuse_reply_err(handle, EINVAL));
  get_disk(handle).set_throttled(std::string_view(value, size) == "1");
  fuse_reply_err(handle, 0);
}

int serve_image(int argc, char** argv) {
  std::string image_path;
  std::string mount_path;
  Parameters parameters;
  CLI::App app("Serves an image file with the timing of a hard disk.");
  app.add_option("image", image_path)->required()->check(CLI::ExistingFile);
  app.add_option("mount-file", mount_path)->required()->check(CLI::ExistingFile);
  app.add_option("--outer-rate", parameters.outer_bytes_per_second)->required()->check(CLI::PositiveNumber);
  app.add_option("--inner-rate", parameters.inner_bytes_per_second)->required()->check(CLI::PositiveNumber);
  app.add_option("--seek-seconds", parameters.seek_seconds)->required()->check(CLI::NonNegativeNumber);
  app.add_option("--cache-bytes", parameters.cache_bytes);
  CLI11_PARSE(app, argc, argv);
  parameters.capacity_bytes = static_cast<double>(std::filesystem::file_size(image_path));
  const int image = ::open(image_path.c_str(), O_RDWR | O_CLOEXEC);
  if (image < 0) throw std::system_error(errno, std::generic_category(), "cannot open " + image_path);

  fuse_lowlevel_ops operations{};
  operations.init = handle_init;
  operations.getattr = handle_getattr;
  operations.open = handle_open;
  operations.read = handle_read;
  operations.write = handle_write;
  operations.fsync = handle_fsync;
  operations.fallocate = handle_fallocate;
  operations.getxattr = handle_getxattr;
  operations.setxattr = handle_setxattr;

  Disk disk(image, parameters);
  fuse_args arguments = FUSE_ARGS_INIT(1, argv);
  fuse_session* session = fuse_session_new(&arguments, &operations, sizeof operations, &disk);
  if (session == nullptr || fuse_session_mount(session, mount_path.c_str()) != 0) return 1;
  return fuse_session_loop(session) == 0 ? 0 : 1;
}

}  // namespace
}  // namespace pipesort::drive_model

int main(int argc, char** argv) {
  try {
    return pipesort::drive_model::serve_image(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << error.what() << "\n";
    return 1;
  }
}
