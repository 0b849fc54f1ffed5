#include <condition_variable>
#include <map>

#include "storage/files/block_checksums.h"
#include "storage/files/file_store.h"
#include "storage/replica_writer.h"
#include "storage/work_class_message.h"
#include "util/concurrency/mutex.h"
#include "util/concurrency/wait.h"
#include "util/numeric.h"
#include "util/random_id.h"

namespace pipesort::storage {
namespace {

class LocalReplicaWriter final : public ReplicaWriter, public std::enable_shared_from_this<LocalReplicaWriter> {
 public:
  LocalReplicaWriter(ManagedDirectory& directory, pb::ReplicaWrite write)
      : directory_(directory), disk_(directory.get_disk()), write_(std::move(write)) {}

  void write(std::uint64_t offset, std::shared_ptr<const Buffer> bytes, Callback callback) override {
    io::DiskRequest request;
    try {
      request = make_write_request(open_file(), offset, bytes);
      request.may_preallocate = true;
      // Only the last block of a file lies outside the arena.
      if (write_.is_redundant() && bytes->size() > kIoAlignment)
        request.stall_policy = io::StallPolicy::kFailAndRelease;
      begin_write();
    } catch (const Error&) {
      callback(std::current_exception());
      return;
    }
    disk_.submit(std::move(request),
                 [self = shared_from_this(), offset, callback = std::move(callback)](const io::DiskResult& result) {
                   self->end_write(offset, result.error ? 0 : result.transferred_bytes);
                   callback(result.error);
                 });
  }

  void finish(std::shared_ptr<const Buffer> checksums, Callback callback) override {
    auto commit_file = [self = shared_from_this(), checksums = std::move(checksums),
                        callback](const std::stop_token& stop) {
      const std::stop_callback on_shutdown(stop, [&] { self->cancel(); });
      std::exception_ptr error;
      try {
        self->commit(checksums);
      } catch (const std::exception&) {
        error = std::current_exception();
      }
      callback(error);
    };
    try {
      directory_.get_commit_threads().post(std::move(commit_file));
    } catch (const std::system_error&) {
      callback(std::current_exception());
    }
  }

  void cancel() override { stop_source_.request_stop(); }

  double estimate_write_seconds(std::size_t size) const override {
    return static_cast<double>(disk_.get_queued_bytes() + size) / disk_.get_bytes_per_second();
  }

 private:
  // A repeated write that ran after the truncation would append its padding to the complete file.
  void begin_write() {
    const MutexLock lock(progress_mutex_);
    if (is_finishing_) throw IoError("file_id={} has been finished", format_id(write_.file_id()));
    ++pending_write_count_;
  }

  void end_write(std::uint64_t offset, std::size_t size) {
    const MutexLock lock(progress_mutex_);
    later_range_ends_[offset] = std::max(later_range_ends_[offset], offset + size);
    while (!later_range_ends_.empty() && later_range_ends_.begin()->first <= written_bytes_) {
      written_bytes_ = std::max(written_bytes_, later_range_ends_.extract(later_range_ends_.begin()).mapped());
    }
    --pending_write_count_;
    write_ended_.notify_all();
  }

  // Throws IoError unless the writes have covered exactly `size` bytes and their padding.
  void wait_for_writes(std::uint64_t size, const std::stop_token& stop) {
    MutexLock lock(progress_mutex_);
    is_finishing_ = true;
    wait_until(write_ended_, lock, stop, [&]() REQUIRES(progress_mutex_) { return pending_write_count_ == 0; });
    if (written_bytes_ == round_up(size, kIoAlignment) && later_range_ends_.empty()) return;
    throw IoError("file_id={} of size={} has only written_bytes={}", format_id(write_.file_id()), size, written_bytes_);
  }

  std::shared_ptr<io::File> open_file() {
    if (directory_.is_deleted(write_.dataset_id())) {
      throw RefusedError("dataset_id={} has been deleted", format_id(write_.dataset_id()));
    }
    const MutexLock lock(mutex_);
    if (!file_) {
      std::shared_ptr<io::File> file = create_file();
      if (write_.expected_size() > 0) run_call([file, size = write_.expected_size()] { file->preallocate(0, size); });
      file_ = std::move(file);
    }
    return file_;
  }

  std::shared_ptr<io::File> create_file() const {
    return disk_.create_scratch_file(stop_source_.get_token(), get_stall_policy());
  }

  void run_call(std::function<void()> function) const {
    disk_.run_call(
        {.path = disk_.get_directory(), .stop = stop_source_.get_token(), .stall_policy = get_stall_policy()},
        std::move(function));
  }

  io::DiskRequest make_write_request(std::shared_ptr<io::File> file, std::uint64_t offset,
                                     const std::shared_ptr<const Buffer>& bytes) const {
    return {.direction = io::IoDirection::kWrite,
            .file = std::move(file),
            .offset = offset,
            .spans = {{bytes->data(), round_up(bytes->size(), kIoAlignment)}},
            .memory_owner = bytes,
            .stop = stop_source_.get_token(),
            .stall_policy = get_stall_policy(),
            .work_class = convert_work_class(write_.work_class())};
  }

  io::StallPolicy get_stall_policy() const {
    return write_.is_redundant() ? io::StallPolicy::kFail : io::StallPolicy::kWait;
  }

  void commit(const std::shared_ptr<const Buffer>& checksums) {
    const std::stop_token stop = stop_source_.get_token();
    const ScopedWorkClass scope(convert_work_class(write_.work_class()));
    const std::uint64_t size = parse_checksums(checksums->get_bytes(), write_.file_id()).size();
    wait_for_writes(size, stop);
    const std::shared_ptr<io::File> data_file = open_file();
    run_call([data_file, size] { data_file->truncate(size); });
    const std::shared_ptr<io::File> checksum_file = create_file();
    disk_.submit(make_write_request(checksum_file, 0, checksums)).wait(stop);
    run_call([checksum_file, size = checksums->size()] { checksum_file->truncate(size); });
    directory_.commit_file(write_.dataset_id(), write_.file_id(), data_file, checksum_file, stop, get_stall_policy());
    const MutexLock lock(mutex_);
    file_.reset();
  }

  ManagedDirectory& directory_;
  io::Disk& disk_;
  const pb::ReplicaWrite write_;
  std::stop_source stop_source_;
  Mutex progress_mutex_;
  std::condition_variable_any write_ended_;
  std::size_t pending_write_count_ GUARDED_BY(progress_mutex_) = 0;
  bool is_finishing_ GUARDED_BY(progress_mutex_) = false;
  // The size of the prefix that has been written, and the ends of the written ranges beyond it, by their offsets.
  std::uint64_t written_bytes_ GUARDED_BY(progress_mutex_) = 0;
  std::map<std::uint64_t, std::uint64_t> later_range_ends_ GUARDED_BY(progress_mutex_);
  // Held while the file is created.
  Mutex mutex_;
  // Anonymous until the commit, so that neither a crash nor a cancellation leaves anything behind.
  std::shared_ptr<io::File> file_ GUARDED_BY(mutex_);
};

}  // namespace

std::shared_ptr<ReplicaWriter> create_local_writer(FileStore& store, const pb::ReplicaWrite& write) {
  return std::make_shared<LocalReplicaWriter>(store.get_directory(write.disk_index()), write);
}

}  // namespace pipesort::storage
