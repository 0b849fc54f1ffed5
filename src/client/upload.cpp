#include "client/upload.h"

#include <algorithm>
#include <deque>
#include <numeric>
#include <set>

#include "client/api_client.h"
#include "client/transfer.h"
#include "client/upload_input.h"
#include "record/content_hash.h"
#include "record/formats/input_reader.h"
#include "record/formats/parquet_inputs.h"
#include "record/formats/read_ahead_source.h"
#include "record/sort_key.h"
#include "storage/copied_files.h"
#include "storage/file_writer.h"
#include "storage/input_selection.h"
#include "storage/peer_protocol.h"
#include "util/concurrency/buffer_pool.h"
#include "util/concurrency/mutex.h"
#include "util/concurrency/parallel.h"
#include "util/cpu_count.h"
#include "util/crc32.h"
#include "util/job_reference.h"
#include "util/logging.h"
#include "util/random_id.h"
#include "util/utf8.h"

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

// A stream cannot be read twice.
bool has_stream(const UploadListing& listing) {
  return std::ranges::any_of(listing.inputs, [](const record::InputSource& input) { return !input.status; });
}

record::InputLayout make_input_layout(const UploadOptions& options, const pb::PutRequest& request) {
  record::validate_record_size(request.record_size());
  return {request.record_size(), options.header_bytes, options.trailer_bytes, options.record_format};
}

// Gives `request` the schema of Parquet inputs if it has none.
UploadListing list_inputs(const UploadOptions& options, pb::PutRequest& request, const std::stop_token& stop) {
  constexpr std::size_t kMaxThreadCount = 8;
  record::DecodeOptions decoding{.format = options.format,
                                 .compression = options.compression,
                                 .thread_count = std::min(get_cpu_count(), kMaxThreadCount)};
  if (request.has_schema()) decoding.set_schema(request.schema());
  UploadListing listing = list_upload_inputs(options.paths, make_input_layout(options, request), decoding);
  if (request.has_schema()) return listing;
  const std::optional<pb::Schema> schema = record::infer_parquet_schema(listing.inputs, stop);
  if (!schema) return listing;
  *request.mutable_schema() = *schema;
  request.set_record_size(schema->record_size());
  return list_inputs(options, request, stop);
}

// Returns nothing if any input is a stream or needs decoding.
std::optional<std::uint64_t> get_total_size(const std::vector<record::InputSource>& inputs) {
  std::uint64_t total_size = 0;
  for (const record::InputSource& input : inputs) {
    if (!input.has_known_size()) return std::nullopt;
    total_size += input.get_size();
  }
  return total_size;
}

// `record_counts` has an element for each input.
void validate_counts(const UploadListing& listing, const std::vector<std::uint64_t>& record_counts,
                     const storage::InputExpectation& expectation) {
  storage::InputCounts counts;
  for (std::size_t index = 0; index < record_counts.size(); ++index) {
    counts.add_file(listing.inputs[index].file.path, record_counts[index]);
  }
  storage::validate_input_counts("the input has", counts, expectation, listing.skipped);
}

// Does nothing if the records of an input are counted only during the upload.
void validate_file_counts(const UploadListing& listing, const storage::InputExpectation& expectation) {
  std::vector<std::uint64_t> record_counts;
  for (const record::InputSource& input : listing.inputs) {
    if (!input.has_known_size()) return;
    record_counts.push_back(input.file.get_record_count());
  }
  validate_counts(listing, record_counts, expectation);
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

// Returns a request without files, whose source_fingerprint is the ordinal_hash of `tally`.
pb::PutCommitRequest make_commit_request(record::Tally tally) {
  pb::PutCommitRequest commit;
  commit.set_source_fingerprint(std::exchange(tally.ordinal_hash, 0));
  *commit.mutable_tally() = tally.to_message();
  return commit;
}

// Reads and counts all inputs, and returns a request without files, for the comparison with the upload of `job`.
pb::PutCommitRequest summarize_inputs(const UploadListing& listing, const storage::InputExpectation& expectation,
                                      std::size_t record_size, const pb::JobStatus& job, const std::stop_token& stop) {
  record::InputReader reader(listing.inputs);
  std::vector<std::byte> block(divide_rounding_up(kMiB, record_size) * record_size);
  record::Tally tally;
  std::uint64_t content_hash = 0;
  while (const std::size_t size = reader.read(block, stop)) {
    content_hash += record::compute_content_hash(Bytes(block).first(size), record_size, tally.record_count);
    tally.add_consecutive(Bytes(block).first(size), record_size, tally.record_count);
  }
  validate_counts(listing, reader.get_record_counts(), expectation);
  // A job of release 0.4.1 or an earlier one lacks is_upload_complete, and has stored the ordinal_hash.
  if (job.is_upload_complete()) tally.ordinal_hash = content_hash;
  return make_commit_request(tally);
}

// Updates `job`, and returns whether this call has cancelled it. A job that another client has submitted or completed
// continues. The upload's own error matters more than a failure to cancel, after which the job ends by its timeout.
bool try_cancel_own_job(ApiClient& api, const pb::JobRequest& request, pb::JobStatus& job) {
  try {
    job = api.get_job(format_job_reference(job));
    if (is_job_finished(job) || !is_submitted_with(job, request) || job.is_upload_complete()) return false;
    job = api.cancel_job(format_job_reference(job));
  } catch (const Error& error) {
    // The token has been revoked, which is also why the upload has failed.
    if (error.get_code() == ErrorCode::kRefused) throw;
    spdlog::warn("put_not_cancelled job_id={} error={}", quote_log_value(job.job_id()), quote_log_value(error.what()));
  }
  return job.state() == pb::JobStatus::cancelled;
}

// Returns an earlier job's success only if it has uploaded the same records.
pb::JobStatus submit_put(ApiClient& api, pb::JobRequest request, const UploadListing& listing,
                         const storage::InputExpectation& expectation, const std::stop_token& stop) {
  // A stream that has been read for the comparison cannot be uploaded, so under retry_failed it counts as changed.
  if (request.retry_failed() && has_stream(listing))
    request.mutable_put()->set_source_fingerprint(generate_random_id());
  try {
    pb::JobStatus status = api.submit_job(request, stop);
    if (status.state() != pb::JobStatus::succeeded) return status;
    const pb::PutCommitRequest summary =
        summarize_inputs(listing, expectation, request.put().record_size(), status, stop);
    request.mutable_put()->set_source_fingerprint(summary.source_fingerprint());
    status = api.submit_job(request, stop);
    if (!is_job_finished(status) && has_stream(listing)) {
      try_cancel_own_job(api, request, status);
      throw Error(ErrorCode::kFailed,
                  "job {} has started again while its records were compared with the stream, which cannot be read "
                  "twice; repeat the command with --retry-failed",
                  status.job_id());
    }
    // A request that was sent again gets its own job without a check, although another client has completed it.
    const bool is_unchecked = status.state() == pb::JobStatus::succeeded && is_submitted_with(status, request);
    return is_unchecked ? api.commit_put(format_job_reference(status), summary, stop) : status;
  } catch (const CancelledError&) {
    throw UnavailableError("interrupted before the outcome of job {} was known", request.job_id());
  }
}

// The paths identify a repeated request, whose size is limited. A checksum stands for those that do not fit.
void add_source_paths(const std::vector<std::string>& paths, pb::PutRequest& request) {
  // JSON expands a byte to at most 6, and a path to at most 3 more.
  constexpr std::size_t kMaxTotalSize = 32 * kKiB;
  std::size_t total_size = 0;
  std::uint32_t crc = 0;
  for (const std::string& path : paths) {
    total_size += path.size() + 1;
    if (total_size <= kMaxTotalSize) request.add_source_paths(replace_invalid_utf8(path));
    crc = compute_crc32(std::as_bytes(std::span(path.c_str(), path.size() + 1)), crc);
  }
  if (total_size > kMaxTotalSize)
    request.add_source_paths(fmt::format("path_count={} crc32={:08x}", paths.size(), crc));
}

}  // namespace

bool is_submitted_with(const pb::JobStatus& job, const pb::JobRequest& request) {
  return job.request().submission_id() == request.submission_id();
}

pb::JobStatus upload_dataset(ApiClient& api, net::Transport& transport, const UploadOptions& options,
                             const std::stop_token& stop) {
  pb::JobRequest request = options.request;
  const UploadListing listing = list_inputs(options, *request.mutable_put(), stop);
  const record::InputLayout layout = make_input_layout(options, request.put());
  const storage::InputExpectation expectation{options.expected_file_count, options.expected_record_count,
                                              request.put().allow_empty()};

  validate_file_counts(listing, expectation);
  request.mutable_put()->set_expected_bytes(get_total_size(listing.inputs).value_or(0));
  add_source_paths(options.paths, *request.mutable_put());
  pb::JobStatus status = submit_put(api, request, listing, expectation, stop);
  if (is_job_finished(status)) return status;
  // The coordinator compares the request with that of the client that has completed the upload.
  const auto commit_without_upload = [&] {
    return api.commit_put(format_job_reference(status),
                          summarize_inputs(listing, expectation, layout.record_size, status, stop), stop);
  };
  const auto upload_records = [&] {
    Transfer transfer(transport, layout.record_size, options.on_progress);
    transfer.set_total_bytes(request.put().expected_bytes());
    Uploader uploader(api, transfer, format_job_reference(status), listing, layout, expectation,
                      request.put().compress());
    std::vector<pb::DataFile> files;
    const auto upload = [&](const std::stop_token& upload_stop) { files = uploader.upload(upload_stop); };
    const auto keep_alive = [&](const std::stop_token& call_stop) {
      uploader.probe_omitted_workers();
      api.allocate_put_files(format_job_reference(status), {}, call_stop);
      api.close_idle_connection();
    };
    run_with_keep_alive(upload, kKeepAliveInterval, keep_alive, stop);
    pb::PutCommitRequest commit = make_commit_request(uploader.get_tally());
    for (pb::DataFile& file : files) *commit.add_files() = std::move(file);
    *commit.mutable_skipped() = listing.skipped;
    *commit.mutable_copied_files() = uploader.list_copied_files().get_files();
    return commit;
  };

  std::optional<pb::PutCommitRequest> commit;
  try {
    if (!status.is_upload_complete()) commit = upload_records();
  } catch (const std::exception&) {
    if (try_cancel_own_job(api, request, status)) throw;
    // The workers cancel the writes of a job that has ended, so the job's own error is the cause.
    if (status.has_error()) return status;
    if (stop.stop_requested()) throw UnavailableError("interrupted; job {} was not cancelled", status.job_id());
    if (!status.is_upload_complete()) throw;
    if (has_stream(listing)) {
      throw UnavailableError(
          "another client has completed the upload of job {}; repeat the command to compare its records",
          status.job_id());
    }
  }
  try {
    return commit ? api.commit_put(format_job_reference(status), *commit, stop) : commit_without_upload();
  } catch (const CancelledError&) {
    if (!stop.stop_requested()) throw;
    if (is_submitted_with(status, request) && commit && api.cancel_job(format_job_reference(status)).has_error()) throw;
    throw UnavailableError("interrupted before job {} had confirmed the records", status.job_id());
  }
}

}  // namespace pipesort::client
