#include "client/uploader.h"

#include <algorithm>
#include <deque>
#include <numeric>
#include <set>

#include "record/content_hash.h"
#include "record/formats/input_reader.h"
#include "record/formats/read_ahead_source.h"
#include "storage/copied_files.h"
#include "storage/file_writer.h"
#include "storage/input_selection.h"
#include "storage/peer_protocol.h"
#include "util/concurrency/buffer_pool.h"
#include "util/concurrency/mutex.h"
#include "util/concurrency/parallel.h"
#include "util/cpu_count.h"

namespace pipesort::client {
namespace {

constexpr Seconds kKeepAliveInterval{0.5};
constexpr std::uint64_t kMaxFilesPerAllocation = 4096;
// Each round writes the files that have lost all of their replicas in the previous one.
constexpr int kMaxUploadRoundCount = 4;
// One is filled while the other is on its way to the disks.
constexpr std::size_t kBuffersPerStream = 2;
// A written file holds no buffer, but its commit passes its disk's queue three more times: for the checksum file, the
// file syncs and the directory sync. So four times as much may be unfinished as is being written. The limit on bytes
// bounds the memory for checksums.
constexpr std::size_t kUnfinishedFilesPerStream = 4;
constexpr std::uint64_t kMaxUnfinishedBytes = kUnfinishedFilesPerStream * kTransferMemoryBytes;

// A stream is decoded this far ahead, which covers the allocation of a file. A chunk stays in the CPU cache.
constexpr std::size_t kReadAheadBytes = 8 * kMiB;
constexpr std::size_t kReadAheadChunkBytes = 128 * kKiB;

// Large blocks save seeks. Small files cause those anyway, and with smaller blocks more of them are written at once.
std::size_t choose_max_block_bytes(std::uint64_t file_bytes) {
  constexpr std::uint64_t kMinBlocksPerFile = 8;
  return std::clamp(file_bytes / kMinBlocksPerFile, 2 * kMiB, storage::kMaxTransferSize);
}

// Cuts the concatenated inputs into data files, and writes them to the workers that the put job allocates.
class Uploader {
 public:
  Uploader(ApiClient& api, Transfer& transfer, std::string job_reference, const UploadListing& listing,
           const record::InputLayout& layout, const storage::InputExpectation& expectation, bool compresses)
      : api_(api),
        transfer_(transfer),
        job_reference_(std::move(job_reference)),
        listing_(listing),
        inputs_(listing.inputs),
        layout_(layout),
        expectation_(expectation),
        compresses_(compresses) {}

  // Returns the files in input order.
  std::vector<pb::DataFile> upload(const std::stop_token& stop) {
    allocate_files({}, stop);
    const std::size_t max_block_bytes = choose_max_block_bytes(preferred_record_count_ * layout_.record_size);
    block_record_count_ = storage::choose_aligned_record_count(layout_.record_size, max_block_bytes);
    stream_count_ = kTransferMemoryBytes / (kBuffersPerStream * round_up(max_block_bytes, kIoAlignment));
    const std::optional<std::uint64_t> total_size = get_total_size(inputs_);
    total_size ? upload_in_parallel(*total_size / layout_.record_size, stop) : upload_sequentially(stop);
    return std::move(files_);
  }

  // These require a finished upload().
  // The ordinal_hash of the result is the content hash.
  record::Tally get_tally() const {
    record::Tally total;
    for (const record::Tally& tally : tallies_) total += tally;
    return total;
  }
  storage::CopiedFileList list_copied_files() const {
    storage::CopiedFileList list;
    for (std::size_t index = 0; index < input_record_counts_.size(); ++index) {
      list.add_file(inputs_[index].file.path, /*worker=*/"", input_record_counts_[index]);
    }
    return list;
  }

  // New files leave an unreachable worker out, so only a probe can find that it has returned. Thread-safe.
  void probe_omitted_workers() {
    const storage::StorageContext& context = transfer_.get_context();
    const MutexLock lock(mutex_);
    std::erase_if(omitted_addresses_,
                  [&](const std::string& address) { return !context.peers->is_unreachable(address); });
    for (const std::string& address : omitted_addresses_) {
      context.peers->start_call({.address = address, .method_id = storage::kProbeMethodId}, context.failure_timeout, {},
                                [](const std::exception_ptr&, const net::RpcResponse&) {});
    }
  }

 private:
  struct Cursor {
    record::ByteSource& reader;
    // Of the next record.
    std::uint64_t ordinal = 0;
    // Of the records so far, as in get_tally().
    record::Tally tally = {};
  };

  struct UnfinishedFile {
    // In files_.
    std::size_t index = 0;
    std::unique_ptr<storage::FileWriter> writer;
  };

  void upload_in_parallel(std::uint64_t record_count, const std::stop_token& stop) {
    const std::uint64_t file_record_count = preferred_record_count_;
    for (; record_count > 0; record_count -= files_.back().record_count()) {
      files_.emplace_back().set_record_count(std::min(record_count, file_record_count));
    }
    tallies_.resize(files_.size());
    std::vector<std::uint64_t> input_offsets{0};
    for (const record::InputSource& input : inputs_) {
      input_offsets.push_back(input_offsets.back() + input.get_size());
      input_record_counts_.push_back(input.file.get_record_count());
    }
    const auto upload_file = [&](std::size_t file_index, const std::stop_token& stream_stop) {
      const std::uint64_t offset = file_index * file_record_count * layout_.record_size;
      const std::size_t input_index = std::ranges::upper_bound(input_offsets, offset) - input_offsets.begin() - 1;
      record::InputReader reader(std::span<const record::InputSource>(inputs_).subspan(input_index),
                                 offset - input_offsets[input_index]);
      Cursor cursor{reader, file_index * file_record_count};
      const std::shared_ptr<BufferPool> pool = create_pool(kBuffersPerStream, stream_stop);
      std::unique_ptr<storage::FileWriter> writer = create_writer(files_[file_index]);
      try {
        copy_records(cursor, *pool, files_[file_index].record_count(), *writer, stream_stop);
      } catch (const IoError&) {
        return record_failed_file(file_index, *writer);
      }
      tallies_[file_index] = cursor.tally;
      start_finish(file_index, std::move(writer), stream_stop);
    };
    std::vector<std::size_t> file_indexes(files_.size());
    std::iota(file_indexes.begin(), file_indexes.end(), 0);
    for (int round_count = 1; !file_indexes.empty(); ++round_count) {
      may_repeat_files_ = round_count < kMaxUploadRoundCount;
      assign_targets(file_indexes, stop);
      run_in_parallel(
          file_indexes.size(), stream_count_,
          [&](std::size_t index, const std::stop_token& stream_stop) { upload_file(file_indexes[index], stream_stop); },
          stop);
      finish_oldest_files(/*max_unfinished_count=*/0, stop);
      const MutexLock lock(mutex_);
      file_indexes = std::exchange(failed_indexes_, {});
    }
  }

  // Gives these elements of files_ a new ID and new replicas.
  void assign_targets(std::span<const std::size_t> file_indexes, const std::stop_token& stop) {
    std::uint64_t total_record_count = transfer_.get_tally().record_count;
    while (!file_indexes.empty()) {
      const auto batch = file_indexes.first(std::min(file_indexes.size(), kMaxFilesPerAllocation));
      file_indexes = file_indexes.subspan(batch.size());
      pb::PutAllocationRequest request;
      for (const std::size_t index : batch) {
        request.add_record_counts(files_[index].record_count());
        total_record_count += files_[index].record_count();
      }
      const pb::PutAllocation allocation = allocate_files(request, stop);
      for (int index = 0; index < allocation.files_size(); ++index) files_[batch[index]] = allocation.files(index);
    }
    transfer_.set_total_bytes(total_record_count * layout_.record_size);
  }

  // Call it in the handler of an IoError. Throws that again unless the next round writes the file.
  void record_failed_file(std::size_t file_index, const storage::FileWriter& writer) {
    const MutexLock lock(mutex_);
    // One fault can fail all open files. If further files fail too, the client probably reaches no worker.
    const std::size_t max_failure_count = (kUnfinishedFilesPerStream + 1) * stream_count_;
    if (!may_repeat_files_ || !writer.has_failed_replica() || ++consecutive_failure_count_ > max_failure_count) throw;
    failed_indexes_.push_back(file_index);
  }

  // A stream is read in order, but earlier files are still being written while later ones are read.
  void upload_sequentially(const std::stop_token& stop) {
    record::InputReader reader(inputs_);
    const std::size_t chunk_size = round_up(kReadAheadChunkBytes, layout_.record_size);
    record::ReadAheadSource read_ahead(reader, chunk_size, kReadAheadBytes / chunk_size);
    Cursor cursor{read_ahead};
    // A TLS handshake for each allocation would take as long as the file's upload.
    api_.set_connection_reuse(true);
    const std::unique_ptr<ApiClient, void (*)(ApiClient*)> reuse_guard(
        &api_, [](ApiClient* api) { api->set_connection_reuse(false); });
    const std::shared_ptr<BufferPool> pool = create_pool(stream_count_ * kBuffersPerStream, stop);
    while (true) {
      const std::uint64_t record_count = preferred_record_count_;
      // A file is allocated only once it is known to have records.
      Buffer first_block = read_block(cursor, *pool, record_count, stop);
      if (first_block.size() == 0) break;
      pb::PutAllocationRequest request;
      request.add_record_counts(record_count);
      files_.push_back(allocate_files(request, stop).files(0));
      std::unique_ptr<storage::FileWriter> writer = create_writer(files_.back());
      const std::uint64_t remaining_count = record_count - first_block.size() / layout_.record_size;
      writer->append(std::move(first_block));
      copy_records(cursor, *pool, remaining_count, *writer, stop);
      start_finish(files_.size() - 1, std::move(writer), stop);
    }
    input_record_counts_ = reader.get_record_counts();
    validate_counts(listing_, input_record_counts_, expectation_);
    tallies_ = {cursor.tally};
    finish_oldest_files(/*max_unfinished_count=*/0, stop);
  }

  // Starts the commit of a file, and waits for older ones if too many are unfinished.
  void start_finish(std::size_t file_index, std::unique_ptr<storage::FileWriter> writer, const std::stop_token& stop) {
    writer->start_finish();
    {
      const MutexLock lock(mutex_);
      unfinished_files_.push_back({file_index, std::move(writer)});
      unfinished_bytes_ += files_[file_index].record_count() * layout_.record_size;
    }
    finish_oldest_files(kUnfinishedFilesPerStream * stream_count_, stop);
  }

  void finish_oldest_files(std::size_t max_unfinished_count, const std::stop_token& stop) {
    while (true) {
      MutexLock lock(mutex_);
      if (unfinished_files_.size() <= max_unfinished_count && unfinished_bytes_ <= kMaxUnfinishedBytes) return;
      const UnfinishedFile file = std::move(unfinished_files_.front());
      unfinished_files_.pop_front();
      unfinished_bytes_ -= files_[file.index].record_count() * layout_.record_size;
      lock.unlock();
      finish_file(file, stop);
    }
  }

  void finish_file(const UnfinishedFile& file, const std::stop_token& stop) {
    try {
      files_[file.index] = file.writer->finish(stop);
    } catch (const IoError&) {
      return record_failed_file(file.index, *file.writer);
    }
    const MutexLock lock(mutex_);
    consecutive_failure_count_ = 0;
  }

  // Stops early at the end of the input.
  void copy_records(Cursor& cursor, BufferPool& pool, std::uint64_t record_count, storage::FileWriter& writer,
                    const std::stop_token& stop) {
    while (record_count > 0) {
      Buffer block = read_block(cursor, pool, record_count, stop);
      if (block.size() == 0) return;
      record_count -= block.size() / layout_.record_size;
      writer.append(std::move(block));
    }
  }

  Buffer read_block(Cursor& cursor, BufferPool& pool, std::uint64_t max_record_count, const std::stop_token& stop) {
    Buffer block = pool.acquire(stop);
    block.resize(std::min(max_record_count, block_record_count_) * layout_.record_size);
    block.resize(cursor.reader.read(block.get_bytes(), stop));
    record::Tally tally = transfer_.add_records(block.get_bytes());
    tally.ordinal_hash = record::compute_content_hash(block.get_bytes(), layout_.record_size, cursor.ordinal);
    cursor.ordinal += tally.record_count;
    cursor.tally += tally;
    return block;
  }

  std::shared_ptr<BufferPool> create_pool(std::size_t buffer_count, const std::stop_token& stop) const {
    return std::make_shared<BufferPool>(transfer_.get_context().arena, block_record_count_ * layout_.record_size,
                                        buffer_count, stop);
  }

  std::unique_ptr<storage::FileWriter> create_writer(const pb::DataFile& file) {
    const storage::StorageContext& context = transfer_.get_context();
    std::vector<storage::ReplicaTarget> targets = storage::get_replica_targets(file, addresses_);
    // Otherwise each file would wait for the failure timeout. The job adds the missing replicas before it commits.
    const auto is_unreachable = [&](const storage::ReplicaTarget& target) {
      return context.peers->is_unreachable(target.address);
    };
    for (const storage::ReplicaTarget& target : targets) {
      const MutexLock lock(mutex_);
      if (is_unreachable(target)) omitted_addresses_.insert(target.address);
    }
    probe_omitted_workers();
    if (!std::ranges::all_of(targets, is_unreachable)) std::erase_if(targets, is_unreachable);
    const storage::DataFileInfo info{dataset_id_, file.id(), layout_.record_size,
                                     compresses_ ? 0 : file.record_count()};
    auto writer = std::make_unique<storage::FileWriter>(context, info, targets);
    if (compresses_) writer->enable_compression(&compression_threads_);
    return writer;
  }

  pb::PutAllocation allocate_files(const pb::PutAllocationRequest& request, const std::stop_token& stop) {
    pb::PutAllocation allocation = api_.allocate_put_files(job_reference_, request, stop);
    dataset_id_ = allocation.dataset_id();
    preferred_record_count_ = std::max<std::uint64_t>(allocation.preferred_record_count(), 1);
    for (const auto& [worker, address] : allocation.worker_addresses()) addresses_[worker] = address;
    return allocation;
  }

  ApiClient& api_;
  Transfer& transfer_;
  const std::string job_reference_;
  const UploadListing& listing_;
  const std::vector<record::InputSource>& inputs_;
  const record::InputLayout layout_;
  const storage::InputExpectation expectation_;
  const bool compresses_;
  // For a stream, and for fewer files than CPUs.
  storage::CompressionThreads compression_threads_{get_cpu_count()};
  std::vector<std::uint64_t> input_record_counts_;
  // One for each file, or one for a whole stream.
  std::vector<record::Tally> tallies_;
  bool may_repeat_files_ = false;
  std::uint64_t block_record_count_ = 0;
  // The most files that are written at once.
  std::size_t stream_count_ = 0;
  std::uint64_t dataset_id_ = 0;
  std::uint64_t preferred_record_count_ = 0;
  storage::WorkerAddresses addresses_;
  // As allocated, and then as written.
  std::vector<pb::DataFile> files_;
  Mutex mutex_;
  // Files whose records have all been appended, oldest first, and their allocated size. Guarded by mutex_.
  std::deque<UnfinishedFile> unfinished_files_ GUARDED_BY(mutex_);
  std::uint64_t unfinished_bytes_ GUARDED_BY(mutex_) = 0;
  std::vector<std::size_t> failed_indexes_ GUARDED_BY(mutex_);
  std::size_t consecutive_failure_count_ GUARDED_BY(mutex_) = 0;
  std::set<std::string> omitted_addresses_ GUARDED_BY(mutex_);
};

}  // namespace

pb::PutCommitRequest make_commit_request(record::Tally tally) {
  pb::PutCommitRequest commit;
  commit.set_source_fingerprint(std::exchange(tally.ordinal_hash, 0));
  *commit.mutable_tally() = tally.to_message();
  return commit;
}

pb::PutCommitRequest upload_records(ApiClient& api, Transfer& transfer, const std::string& job_reference,
                                    const pb::PutRequest& request, const UploadListing& listing,
                                    const record::InputLayout& layout, const storage::InputExpectation& expectation,
                                    const std::stop_token& stop) {
  transfer.set_total_bytes(request.expected_bytes());
  Uploader uploader(api, transfer, job_reference, listing, layout, expectation, request.compress());
  std::vector<pb::DataFile> files;
  const auto upload = [&](const std::stop_token& upload_stop) { files = uploader.upload(upload_stop); };
  const auto keep_alive = [&](const std::stop_token& call_stop) {
    uploader.probe_omitted_workers();
    api.allocate_put_files(job_reference, {}, call_stop);
    api.close_idle_connection();
  };
  run_with_keep_alive(upload, kKeepAliveInterval, keep_alive, stop);
  pb::PutCommitRequest commit = make_commit_request(uploader.get_tally());
  for (pb::DataFile& file : files) *commit.add_files() = std::move(file);
  *commit.mutable_skipped() = listing.skipped;
  *commit.mutable_copied_files() = uploader.list_copied_files().get_files();
  return commit;
}

}  // namespace pipesort::client
