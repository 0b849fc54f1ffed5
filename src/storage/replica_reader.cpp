#include "storage/replica_reader.h"

#include <exception>
#include <optional>

#include "record/input_validation.h"
#include "storage/files/bad_sector_search.h"
#include "storage/files/block_checksums.h"
#include "storage/files/buffers.h"
#include "storage/files/file_store.h"
#include "storage/framed_replica.h"
#include "util/concurrency/mutex.h"

namespace pipesort::storage {
namespace {

// Enough for a data file of almost 4 TiB.
constexpr std::size_t kMaxChecksumFileSize = kGiB;

io::DiskRequest make_read_request(std::shared_ptr<io::File> file, std::uint64_t offset, std::size_t size,
                                  const std::shared_ptr<Buffer>& buffer) {
  return {.direction = io::IoDirection::kRead,
          .file = std::move(file),
          .offset = offset,
          .spans = {{buffer->data(), round_up(size, kIoAlignment)}},
          .memory_owner = buffer};
}

record::InputFile describe_lines(const pb::ImportedFile& imported, std::size_t record_size) {
  const pb::LineLayout& lines = imported.lines();
  return {imported.path(),
          {record_size, lines.header_bytes(), lines.trailer_bytes()},
          imported.size(),
          lines.terminator(),
          {static_cast<char>(lines.inner_break()), lines.text_columns()}};
}

}  // namespace

struct DiskRead;

struct ReplicaReader::Source : std::enable_shared_from_this<Source> {
  Source(FileStore& store, const DataFileInfo& info, pb::Replica replica)
      : store(store), info(info), replica(std::move(replica)) {
    this->replica.set_disk_index(store.locate_replica(info, this->replica));
    commit_time = find_commit_time();
    if (this->replica.has_imported()) root_calls = store.get_import_calls().get_queue(this->replica.imported().path());
  }

  std::uint64_t get_size() const { return info.get_stored_size(); }
  ManagedDirectory& get_directory() const { return store.get_directory(replica.disk_index()); }

  std::optional<Clock::time_point> find_commit_time() const {
    if (replica.has_imported() || replica.disk_index() >= store.get_disks().get_disk_count()) return std::nullopt;
    return get_directory().find_commit_time(info.dataset_id, info.file_id);
  }
  bool is_outdated() const { return find_commit_time() != commit_time; }

  void record_damage(std::uint64_t start, std::uint64_t end) const {
    if (replica.has_imported()) {
      get_directory().get_damage_log().add_range(info.dataset_id, info.file_id);
    } else if (!is_outdated()) {
      get_directory().record_damage(info.dataset_id, info.file_id, start, end);
    }
  }

  struct Submission {
    // Weak, so that a read whose caller has given up does not keep its buffer while the open hangs.
    std::weak_ptr<DiskRead> state;
    io::Disk* disk = nullptr;
    ReadMode mode = ReadMode::kVerified;
    io::DiskCallback callback;
    WorkClass work_class = ScopedWorkClass::get_current();
  };

  // Submits the read to its disk, once the file is open. Does not block.
  void submit_read(Submission submission);
  void finish_opening(const OpenReplica& opened, const io::DiskResult& result);
  // Returns a callback that calls `callback` after it has verified that the imported `file` is unchanged.
  io::DiskCallback add_identity_check(std::shared_ptr<io::File> file, io::DiskCallback callback) const;
  // Returns a callback that, after a bad sector, sets the bad_ranges of the read before it calls that of `submission`.
  static io::DiskCallback add_bad_sector_search(Submission submission);

  void request_checksums(io::Disk& disk, const OpenReplica& opened) REQUIRES(mutex) {
    const std::size_t size = std::clamp<std::size_t>(opened.checksum_file_size, 1, kMaxChecksumFileSize);
    checksum_buffer = std::make_shared<Buffer>(allocate_heap_buffer(size));
    io::DiskRequest request = make_read_request(opened.checksums, 0, size, checksum_buffer);
    request.is_urgent = true;
    checksum_read = disk.submit(std::move(request));
  }

  // Requires an earlier request_checksums().
  const pb::ChecksumFile& wait_for_checksums(const std::stop_token& stop) {
    MutexLock lock(mutex);
    const io::DiskFuture read = *checksum_read;
    const std::size_t size = run_unlocked(lock, [&] { return read.wait(stop); });
    if (!checksums) {
      pb::ChecksumFile parsed = parse_checksums({checksum_buffer->data(), size}, info.file_id);
      if (parsed.size() != get_size()) {
        throw CorruptionError("checksum file has size={}, expected {}", parsed.size(), get_size());
      }
      checksums = std::move(parsed);
      checksum_buffer.reset();
    }
    return *checksums;
  }

  // `bytes` are whole blocks of an imported file with a content_fingerprint.
  void verify_imported_blocks(std::uint64_t offset, Bytes bytes, const std::stop_token& stop) {
    MutexLock lock(mutex);
    if (!tmpfs_checksums) {
      tmpfs_checksums =
          run_unlocked(lock, [&] { return store.get_tmpfs_checksums().load_checksums(replica.imported(), stop); });
    }
    const std::shared_ptr<const BlockHashes> expected = tmpfs_checksums;
    lock.unlock();
    verify_block_hashes(replica.imported(), *expected, offset, bytes);
  }

  FileStore& store;
  const DataFileInfo info;
  pb::Replica replica;
  std::optional<Clock::time_point> commit_time;
  // Null unless the file is imported.
  std::shared_ptr<io::CallQueue> root_calls;
  Mutex mutex;
  // Not empty while the file is being opened.
  std::vector<Submission> waiting_submissions GUARDED_BY(mutex);
  std::weak_ptr<io::File> shared_file GUARDED_BY(mutex);
  std::optional<io::DiskFuture> checksum_read GUARDED_BY(mutex);
  std::shared_ptr<Buffer> checksum_buffer GUARDED_BY(mutex);
  std::optional<pb::ChecksumFile> checksums GUARDED_BY(mutex);
  std::shared_ptr<const BlockHashes> tmpfs_checksums GUARDED_BY(mutex);
};

struct DiskRead final : PendingRead::Operation {
  ~DiskRead() override { stop_source.request_stop(); }

  bool wait_for(Seconds timeout, const std::stop_token& stop) override { return future.wait_for(timeout, stop); }
  void visit_records(const PendingRead::Visitor& visit) const override;

  RecordBlock wait(const std::stop_token& stop) override {
    wait_for_disk(stop);
    visit_records([](Bytes /*records*/) {});
    return {std::move(*buffer), records};
  }

  // Calls `function`, and rethrows its errors as failures of the replica. Corruption is logged for the bytes
  // [start, end) of a managed file, or for the whole of an imported one.
  template <typename Function>
  void translate_errors(Function function, std::uint64_t start = 0, std::uint64_t end = UINT64_MAX) const {
    try {
      function();
    } catch (const record::InvalidRecordError& error) {
      throw record::InvalidRecordError("worker {}: {}", source->replica.worker(), error.what());
    } catch (const CorruptionError&) {
      source->record_damage(start, end);
      rethrow_as_replica_error(source->info, source->replica);
    } catch (const Error&) {
      rethrow_as_replica_error(source->info, source->replica);
    }
  }

  void wait_for_disk(const std::stop_token& stop) override {
    future.wait_until_ready(stop);
    std::size_t transferred_size = 0;
    // Without a file, the error is that of opening it.
    std::uint64_t start = file ? read_offset : 0;
    std::uint64_t end = file ? read_offset + read_size : UINT64_MAX;
    for (const pb::ByteRange& range : bad_ranges) {
      start = range.start();
      end = range.end();
      source->record_damage(start, end);
    }
    translate_errors([&] { transferred_size = future.wait(stop); }, start, end);
    translate_errors([&] { check_transfer(transferred_size, stop); });
  }

  void check_transfer(std::size_t transferred_size, const std::stop_token& stop) {
    if (is_on_tmpfs) {
      const std::size_t size = std::min(read_size, subtract_saturating(source->replica.imported().size(), read_offset));
      try {
        source->verify_imported_blocks(read_offset, {buffer->data(), std::min(size, transferred_size)}, stop);
      } catch (const ChangedFileError&) {
        // A write through a mapping leaves the file's identity unchanged, so a confirmation has to read these blocks.
        source->store.get_tmpfs_checksums().record_change(source->replica.imported(), read_offset, read_offset + size);
        throw;
      }
    }
    if (lines && read_offset + transferred_size >= lines->get_trailer_offset()) {
      lines->add_missing_terminator({buffer->data(), read_size}, read_offset);
      transferred_size = read_size;
    }
    if (transferred_size < read_size) {
      throw CorruptionError("{} ends at offset={}, expected at least {}", file->get_path().string(),
                            read_offset + transferred_size, read_offset + read_size);
    }
    if (has_checksums) checksums = &source->wait_for_checksums(stop);
    file.reset();
  }

  void visit_lines(const record::InputFile& input, const std::function<void(Bytes records)>& visit) const {
    const std::size_t max_size = round_up(kChecksumBlockSize, input.layout.record_size);
    for (std::size_t start = 0; start < records.size(); start += max_size) {
      const Bytes piece = records.subspan(start, std::min(max_size, records.size() - start));
      translate_errors([&] { input.check_lines(piece, read_offset + (piece.data() - buffer->data())); });
      visit(piece);
    }
  }

  std::shared_ptr<ReplicaReader::Source> source;
  std::shared_ptr<io::File> file;
  std::shared_ptr<Buffer> buffer;
  bool has_checksums = false;
  // False for a sample.
  bool is_on_tmpfs = false;
  // Present for an imported file of lines.
  std::optional<record::InputFile> lines;
  // Set by wait_for_disk(), and owned by `source`.
  const pb::ChecksumFile* checksums = nullptr;
  // The bytes of the file that have to arrive in `buffer`. They enclose `records`.
  std::uint64_t read_offset = 0;
  std::size_t read_size = 0;
  MutableBytes records;
  std::size_t element_size = 1;
  // Set before `future` is ready, and only if that has a bad sector.
  std::vector<pb::ByteRange> bad_ranges;
  io::DiskFuture future;
  std::stop_source stop_source;
};

void ReplicaReader::Source::submit_read(Submission submission) {
  const std::shared_ptr<DiskRead> state = submission.state.lock();
  if (!state) return;
  MutexLock lock(mutex);
  std::shared_ptr<io::File> file = shared_file.lock();
  if (!file || (state->has_checksums && !checksum_read)) {
    waiting_submissions.push_back(std::move(submission));
    if (waiting_submissions.size() > 1) return;
    const bool needs_checksums = state->has_checksums && !checksum_read;
    lock.unlock();
    const auto opened = std::make_shared<OpenReplica>();
    return store.start_opening(
        info, replica, needs_checksums, opened,
        [self = shared_from_this(), opened](const io::DiskResult& result) { self->finish_opening(*opened, result); });
  }
  lock.unlock();
  state->file = file;
  io::DiskRequest request = make_read_request(file, state->read_offset, state->read_size, state->buffer);
  request.is_urgent = submission.mode != ReadMode::kVerified;
  if (submission.mode == ReadMode::kSubstitute) request.stall_policy = io::StallPolicy::kFail;
  request.stop = state->stop_source.get_token();
  request.work_class = submission.work_class;
  if (root_calls) submission.callback = add_identity_check(std::move(file), std::move(submission.callback));
  if (state->has_checksums && state->read_size > kChecksumBlockSize)
    submission.callback = add_bad_sector_search(submission);
  submission.disk->submit(std::move(request), std::move(submission.callback));
}

io::DiskCallback ReplicaReader::Source::add_bad_sector_search(Submission submission) {
  return [submission = std::move(submission)](const io::DiskResult& transfer) {
    const std::shared_ptr<DiskRead> state = has_bad_sector(transfer) ? submission.state.lock() : nullptr;
    if (!state) return submission.callback(transfer);
    const Source& source = *state->source;
    start_bad_sector_search(
        {.disk = submission.disk,
         .request = {.file = state->file,
                     .offset = state->read_offset,
                     .is_urgent = true,
                     .stop = state->stop_source.get_token(),
                     .work_class = submission.work_class},
         .end_offset = state->read_offset + state->read_size,
         .known_damage =
             source.get_directory().get_damage_log().find_file(source.info.file_id).value_or(pb::DamagedFile()),
         .on_done = [submission, transfer](std::vector<pb::ByteRange> ranges) {
           if (const std::shared_ptr<DiskRead> read = submission.state.lock()) read->bad_ranges = std::move(ranges);
           submission.callback(transfer);
         }});
  };
}

void ReplicaReader::Source::finish_opening(const OpenReplica& opened, const io::DiskResult& result) {
  MutexLock lock(mutex);
  std::vector<Submission> submissions = std::exchange(waiting_submissions, {});
  if (!result.error) {
    shared_file = opened.data;
    const ScopedWorkClass scope(submissions.front().work_class);
    if (opened.checksums) request_checksums(*submissions.front().disk, opened);
  }
  lock.unlock();
  for (Submission& submission : submissions) {
    result.error ? submission.callback(result) : submit_read(std::move(submission));
  }
}

io::DiskCallback ReplicaReader::Source::add_identity_check(std::shared_ptr<io::File> file,
                                                           io::DiskCallback callback) const {
  return [calls = root_calls, imported = replica.imported(), file = std::move(file),
          callback = std::move(callback)](const io::DiskResult& transfer) {
    if (transfer.error) return callback(transfer);
    calls->submit(
        {.path = file->get_path()}, [file, imported] { verify_identity(*file, imported); },
        [callback, transfer](const io::DiskResult& check) { callback(check.error ? check : transfer); });
  };
}

void DiskRead::visit_records(const PendingRead::Visitor& visit) const {
  if (lines) return visit_lines(*lines, visit);
  if (!has_checksums) return visit(records);
  Bytes remaining = records;
  std::exception_ptr first_error;
  for (std::size_t start = 0; start < read_size; start += kChecksumBlockSize) {
    const Bytes block(buffer->data() + start, std::min<std::size_t>(kChecksumBlockSize, read_size - start));
    const std::uint64_t offset = read_offset + start;
    try {
      translate_errors([&] { verify_blocks(*checksums, offset, block); }, offset, offset + block.size());
    } catch (const BadReplicaError&) {
      if (!first_error) first_error = std::current_exception();
    }
    // The later blocks are still verified, so that a scrub need not repeat the read for each bad one.
    if (first_error) continue;
    const std::size_t verified_size =
        std::min<std::size_t>(block.data() + block.size() - remaining.data(), remaining.size());
    const std::size_t size = round_down(verified_size, element_size);
    if (size > 0) visit(remaining.first(size));
    remaining = remaining.subspan(size);
  }
  if (first_error) std::rethrow_exception(first_error);
}

ReplicaReader::ReplicaReader(FileStore& store, const DataFileInfo& file, pb::Replica replica)
    : source_(std::make_shared<Source>(store, file, std::move(replica))) {
  if (file.is_compressed()) framed_ = std::make_shared<FramedReplica>(*this, file.get_framed_shape());
}

bool ReplicaReader::is_outdated() const { return source_->is_outdated(); }

void ReplicaReader::rethrow_as_damage(StoredRange range) const {
  source_->record_damage(range.offset, range.offset + range.size);
  rethrow_as_replica_error(source_->info, source_->replica);
}

PendingRead ReplicaReader::read(std::uint64_t first_record, std::uint64_t record_count, Buffer buffer,
                                ReadMode mode) const {
  const DataFileInfo& info = source_->info;
  if (record_count == 0 || first_record > info.record_count || record_count > info.record_count - first_record) {
    throw InvalidInputError("first_record={} and record_count={} do not lie in a file with record_count={}",
                            first_record, record_count, info.record_count);
  }
  if (framed_) return framed_->read(first_record, record_count, std::move(buffer), mode);
  return start_read({first_record * info.record_size, record_count * info.record_size}, info.record_size,
                    std::move(buffer), mode, /*on_complete=*/{});
}

PendingRead ReplicaReader::read_bytes(StoredRange range, Buffer buffer, ReadMode mode, Callback on_complete) const {
  const std::uint64_t file_size = source_->get_size();
  if (range.size == 0 || range.offset > file_size || range.size > file_size - range.offset) {
    throw InvalidInputError("offset={} and size={} do not lie in a file with size={}", range.offset, range.size,
                            file_size);
  }
  const std::size_t element_size = source_->replica.imported().has_lines() ? source_->info.record_size : 1;
  if (range.offset % element_size != 0 || range.size % element_size != 0) {
    throw InvalidInputError("offset={} and size={} are not whole lines of record_size={}", range.offset, range.size,
                            element_size);
  }
  return start_read(range, element_size, std::move(buffer), mode, std::move(on_complete));
}

PendingRead ReplicaReader::start_read(StoredRange range, std::size_t element_size, Buffer buffer, ReadMode mode,
                                      Callback on_complete) const {
  auto state = std::make_shared<DiskRead>();
  state->source = source_;
  state->element_size = element_size;
  state->has_checksums = mode != ReadMode::kSample && !source_->replica.has_imported();
  if (source_->replica.imported().has_lines()) state->lines = describe_lines(source_->replica.imported(), element_size);
  const std::uint64_t start = source_->replica.imported().offset() + range.offset;
  const std::uint64_t end = start + range.size;
  state->is_on_tmpfs = mode != ReadMode::kSample && source_->replica.imported().has_content_fingerprint();
  const bool needs_whole_blocks = state->has_checksums || state->is_on_tmpfs;
  // An imported file may end before its last line terminator.
  const std::uint64_t max_end =
      state->is_on_tmpfs ? std::max(end, source_->replica.imported().size()) : source_->get_size();
  state->read_offset = round_down(start, needs_whole_blocks ? kChecksumBlockSize : kIoAlignment);
  state->read_size =
      (needs_whole_blocks ? std::min(round_up(end, kChecksumBlockSize), max_end) : end) - state->read_offset;
  if (round_up(state->read_size, kIoAlignment) > buffer.capacity()) {
    throw InvalidInputError("a read of size={} exceeds the buffer's capacity={}", state->read_size, buffer.capacity());
  }
  state->records = {buffer.data() + (start - state->read_offset), end - start};
  state->buffer = std::make_shared<Buffer>(std::move(buffer));

  io::DiskCallback callback = state->future.make_callback();
  if (on_complete) {
    callback = [state, complete = std::move(callback),
                on_complete = std::move(on_complete)](const io::DiskResult& result) {
      complete(result);
      on_complete(PendingRead(state));
    };
  }
  try {
    source_->submit_read({state, &source_->get_directory().get_disk(), mode, callback});
  } catch (const Error&) {
    callback({.error = std::current_exception()});
  }
  return PendingRead(state);
}

}  // namespace pipesort::storage
