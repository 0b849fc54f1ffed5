#include "storage/framed_replica.h"

#include <algorithm>

#include "io/disk/disk_request.h"
#include "record/frames/frame_decoder.h"
#include "storage/files/buffers.h"
#include "util/concurrency/work_class.h"

namespace pipesort::storage {

class FramedReplica::Read final : public PendingRead::Operation {
 public:
  Read(std::size_t record_size, std::uint64_t first_record, std::uint64_t record_count, Buffer buffer, ReadMode mode)
      : record_size_(record_size),
        first_record_(first_record),
        record_count_(record_count),
        buffer_(std::make_shared<Buffer>(std::move(buffer))),
        // A sample would otherwise take a bad block for a malformed frame, instead of using another source.
        mode_(mode == ReadMode::kSample ? ReadMode::kVerifiedUrgent : mode) {}

  // Exactly one of these two is called, on any thread.
  void start(const ReplicaReader& reader, const record::FrameIndex& index) {
    const ScopedWorkClass scope(work_class_);
    range_ = index.locate_records(first_record_, record_count_);
    const std::size_t capacity = get_read_capacity(range_.size);
    Buffer stored = capacity <= buffer_->capacity() ? slice_buffer(buffer_, {buffer_->data(), buffer_->capacity()})
                                                    : allocate_heap_buffer(capacity);
    stored_read_ = reader.read_bytes({range_.offset, range_.size}, std::move(stored), mode_);
    has_started_.make_callback()({});
  }
  void fail(const std::exception_ptr& error) {
    has_failed_ = true;
    has_started_.make_callback()({.error = error});
  }

  bool wait_for(Seconds timeout, const std::stop_token& stop) override {
    const Stopwatch stopwatch;
    return has_started_.wait_for(timeout, stop) &&
           (has_failed_ ||
            stored_read_.wait_for(std::max(Seconds(0), timeout - Seconds(stopwatch.get_seconds())), stop));
  }

  void wait_for_disk(const std::stop_token& stop) override {
    has_started_.wait(stop);
    stored_read_.wait_for_disk(stop);
  }

  void visit_records(const PendingRead::Visitor& visit) const override {
    record::FrameDecoder decoder(record_size_);
    decoder.add_frames(range_.frames);
    stored_read_.visit_records([&](Bytes stored) {
      while (!stored.empty()) {
        if (const Bytes records = decoder.decode_next(stored); !records.empty()) visit(records);
      }
    });
  }

  RecordBlock wait(const std::stop_token& stop) override {
    has_started_.wait(stop);
    const RecordBlock block = stored_read_.wait(stop);
    // The records take the place of the stored bytes.
    const std::vector<std::byte> stored(block.records.begin(), block.records.end());
    const MutableBytes records(buffer_->data(), record_count_ * record_size_);
    record::decode_frames(range_, stored, record_size_, records);
    return {std::move(*buffer_), records};
  }

 private:
  const std::size_t record_size_;
  const std::uint64_t first_record_;
  const std::uint64_t record_count_;
  const std::shared_ptr<Buffer> buffer_;
  const ReadMode mode_;
  const WorkClass work_class_ = ScopedWorkClass::get_current();
  // The members below are set before it is ready.
  const io::DiskFuture has_started_;
  bool has_failed_ = false;
  record::FrameRange range_;
  PendingRead stored_read_;
};

PendingRead FramedReplica::read(std::uint64_t first_record, std::uint64_t record_count, Buffer buffer, ReadMode mode) {
  if (record_count * shape_.record_size > buffer.capacity()) {
    throw InvalidInputError("record_count={} exceeds the buffer's capacity={}", record_count, buffer.capacity());
  }
  const auto read = std::make_shared<Read>(shape_.record_size, first_record, record_count, std::move(buffer), mode);
  MutexLock lock(mutex_);
  const std::shared_ptr<const record::FrameIndex> index = index_;
  if (!index) waiting_reads_.push_back(read);
  const bool needs_index_read = !index && waiting_reads_.size() == 1;
  lock.unlock();
  if (index) read->start(stored_reader_, *index);
  if (needs_index_read) {
    // The index has its own CRC, so the callback need not wait for the file's checksums.
    stored_reader_.read_bytes({shape_.get_index_offset(), shape_.get_index_size()},
                              allocate_heap_buffer(get_sample_read_capacity(shape_.get_index_size())),
                              ReadMode::kSample,
                              std::bind_front(&FramedReplica::finish_index_read, shared_from_this()));
  }
  return PendingRead(read);
}

void FramedReplica::finish_index_read(PendingRead index_read) {
  std::shared_ptr<const record::FrameIndex> index;
  std::exception_ptr error;
  try {
    try {
      index =
          std::make_shared<record::FrameIndex>(record::FrameIndex::parse_whole(shape_, index_read.wait({}).records));
    } catch (const CorruptionError&) {
      stored_reader_.rethrow_as_damage({shape_.get_index_offset(), shape_.get_index_size()});
    }
  } catch (const std::exception&) {
    error = std::current_exception();
  }
  MutexLock lock(mutex_);
  index_ = index;
  const std::vector<std::weak_ptr<Read>> reads = std::exchange(waiting_reads_, {});
  lock.unlock();
  for (const std::weak_ptr<Read>& waiting_read : reads) {
    if (const std::shared_ptr<Read> read = waiting_read.lock())
      index ? read->start(stored_reader_, *index) : read->fail(error);
  }
}

}  // namespace pipesort::storage
