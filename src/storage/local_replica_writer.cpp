#include <atomic>

#include "storage/files/block_checksums.h"
#include "storage/files/file_store.h"
#include "storage/replica_writer.h"
#include "storage/work_class_message.h"
#include "util/concurrency/mutex.h"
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
    } catch (const Error&) {
      callback(std::current_exception());
      return;
    }
    disk_.submit(std::move(request),
                 [self = shared_from_this(), callback = std::move(callback)](const io::DiskResult& result) {
                   if (!result.error) self->written_bytes_ += result.transferred_bytes;
                   callback(result.error);
                 });
  }

  void finish(std::shared_ptr<const Buffer> checksums, Callback callback) override {
    directory_.get_commit_threads().post([self = shared_from_this(), checksums = std::move(checksums),
                                          callback = std::move(callback)](const std::stop_token& stop) {
      const std::stop_callback on_shutdown(stop, [&] { self->cancel(); });
      std::exception_ptr error;
      try {
        self->commit(checksums);
      } catch (const std::exception&) {
        error = std::current_exception();
      }
      callback(error);
    });
  }

  void cancel() override { stop_source_.request_stop(); }

  double estimate_write_seconds(std::size_t size) const override {
    return static_cast<double>(disk_.get_queued_bytes() + size) / disk_.get_bytes_per_second();
  }

 private:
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
    if (written_bytes_ != round_up(size, kIoAlignment)) {
      throw IoError("file_id={} of size={} has only written_bytes={}", format_id(write_.file_id()), size,
                    written_bytes_.load());
    }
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
  std::atomic<std::uint64_t> written_bytes_ = 0;
  Mutex mutex_;
  // Anonymous until the commit, so that neither a crash nor a cancellation leaves anything behind.
  std::shared_ptr<io::File> file_ GUARDED_BY(mutex_);
};

}  // namespace

std::shared_ptr<ReplicaWriter> create_local_writer(FileStore& store, const pb::ReplicaWrite& write) {
  return std::make_shared<LocalReplicaWriter>(store.get_directory(write.disk_index()), write);
}

}  // namespace pipesort::storage
