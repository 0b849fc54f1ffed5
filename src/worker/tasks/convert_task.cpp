#include "worker/tasks/convert_task.h"

#include <algorithm>

#include "record/formats/csv_mapping.h"
#include "storage/files/manifest_layout.h"
#include "util/concurrency/wait.h"
#include "util/utf8.h"
#include "worker/tasks/batch_reader.h"
#include "worker/tasks/object_source.h"
#include "worker/tasks/segment_writer.h"

namespace pipesort::worker {
namespace {

constexpr std::size_t kMaxConversionReaderBytes = 128 * kMiB;
constexpr std::size_t kMaxConversionStripeBytes = 32 * kMiB;
constexpr std::size_t kMaxConversionThreadCount = 8;
// Of the reads and of the writes of one stream. Fewer streams with this much are faster than more with less.
constexpr std::size_t kMinConversionStageBytes = kMiB;
// The files of so many segments sync while a stream continues. Each holds descriptors.
constexpr std::size_t kMaxSyncingSegmentCount = 2;
// A sample is read in small steps, and stops early.
constexpr std::size_t kSampleStepBytes = 16 * kKiB;
constexpr std::size_t kSampleReaderBytes = 512 * kKiB;

// How a task divides its memory and its threads among the streams, each of which converts one batch at a time.
struct ConversionBudget {
  std::size_t stream_count = 0;
  // Of each stream.
  std::size_t thread_count = 1;
  std::size_t heap_bytes = 0;
  std::size_t reader_bytes = 0;
  std::size_t stripe_bytes = 0;
  std::size_t stripe_count = 0;
  // For the zstd frames of all streams.
  std::size_t window_bytes = 0;
};

// What the memory of a task depends on.
struct ConversionShape {
  explicit ConversionShape(const pb::DatasetTaskSpec& spec)
      : task(spec.convert()),
        layout{spec.record_size(), task.header_bytes(), task.trailer_bytes()},
        unit_bytes(spec.record_size() * std::max<std::size_t>(task.parity().unit_record_count(), 1)) {
    for (const pb::ConvertTask::Batch& batch : task.batches()) {
      for (const pb::ConvertTask::Piece& piece : batch.pieces()) {
        if (piece.encoding().format() == pb::csv) encoding.format = pb::csv;
        encoding.compression = std::max(encoding.compression, piece.encoding().compression());
      }
      for (const auto& segment : batch.segments()) file_count = std::max<std::size_t>(file_count, segment.files_size());
    }
  }

  std::size_t get_heap_bytes(std::size_t thread_count) const {
    // A compressor keeps a unit and a frame.
    const std::size_t file_bytes = task.compresses() ? unit_bytes + std::max(layout.record_size, 128 * kKiB) : 0;
    return record::get_record_source_memory(layout, encoding, thread_count) + file_count * file_bytes +
           connection_bytes;
  }

  const pb::ConvertTask& task;
  const record::InputLayout layout;
  const std::size_t unit_bytes;
  // The most demanding of all pieces.
  record::FileEncoding encoding;
  // Of the widest segment.
  std::size_t file_count = 1;
  // Of a connection to the object store.
  std::size_t connection_bytes = 0;
};

ConversionBudget plan_conversion_budget(const TaskRun& run) {
  ConversionShape shape(run.get_spec());
  if (run.get_context().s3 && shape.task.batches(0).pieces(0).holders(0).imported().has_etag())
    shape.connection_bytes = net::get_connection_heap_bytes(*run.get_context().s3);
  const std::size_t task_bytes = run.get_stream_memory_bytes(1, SIZE_MAX);
  const std::size_t min_pool_bytes = std::max(kMinConversionStageBytes, 2 * round_up(shape.unit_bytes, kIoAlignment));
  const std::size_t min_stream_bytes = shape.get_heap_bytes(1) + kMinConversionStageBytes + min_pool_bytes;
  // A single stream may use the part of the arena that otherwise serves others.
  if (min_stream_bytes > task_bytes + task_bytes / 2) {
    throw InsufficientMemoryError("the conversion needs memory_bytes={} of a worker, but has {}; raise its memory",
                                  min_stream_bytes, task_bytes);
  }
  ConversionBudget budget;
  if (shape.encoding.compression == pb::zstd)
    budget.window_bytes = std::min({task_bytes / 2, subtract_saturating(task_bytes, min_stream_bytes), 4 * kGiB});
  const std::size_t max_stream_count = std::min<std::size_t>(shape.task.stream_count(), shape.task.batches_size());
  budget.stream_count =
      std::max<std::size_t>(1, std::min((task_bytes - budget.window_bytes) / min_stream_bytes, max_stream_count));
  const std::size_t stream_bytes = std::max(min_stream_bytes, (task_bytes - budget.window_bytes) / budget.stream_count);
  budget.thread_count = std::clamp<std::size_t>(run.get_context().hardware.thread_count() / budget.stream_count, 1,
                                                kMaxConversionThreadCount);
  while (budget.thread_count > 1 && shape.get_heap_bytes(budget.thread_count) > (stream_bytes - min_pool_bytes) / 2)
    --budget.thread_count;
  budget.heap_bytes = shape.get_heap_bytes(budget.thread_count);
  const std::size_t buffer_bytes = stream_bytes - budget.heap_bytes;
  budget.reader_bytes = std::min({buffer_bytes / 3, buffer_bytes - min_pool_bytes, kMaxConversionReaderBytes});
  const std::size_t pool_bytes = buffer_bytes - budget.reader_bytes;
  // The streams together have two stripes for each file of a segment, and each has at least four.
  const std::size_t preferred_count = std::max<std::size_t>(4, 2 * shape.file_count / budget.stream_count + 2);
  budget.stripe_bytes = std::max(shape.unit_bytes, std::min(pool_bytes / preferred_count, kMaxConversionStripeBytes));
  std::uint64_t max_stripe_bytes = shape.unit_bytes;
  for (const pb::ConvertTask::Batch& batch : shape.task.batches()) {
    for (const auto& segment : batch.segments())
      max_stripe_bytes = std::max(max_stripe_bytes, segment.max_stripe_record_count() * shape.layout.record_size);
  }
  budget.stripe_bytes = std::min(budget.stripe_bytes, std::max(max_stripe_bytes, kSampleStepBytes * 16));
  budget.stripe_count =
      std::clamp<std::size_t>(pool_bytes / round_up(budget.stripe_bytes, kIoAlignment), 2, 4 * preferred_count);
  return budget;
}

// Lets the windows of all streams take at most `max_bytes` of the arena.
record::WindowReserver create_window_reserver(const TaskRun& run, std::size_t max_bytes) {
  // Its pages are never touched.
  const auto allowance = std::make_shared<MemoryArena>(round_up(std::max(max_bytes, kIoAlignment), kIoAlignment));
  return [allowance, arena = run.get_context().storage.arena](std::size_t window_bytes, const std::stop_token& stop) {
    if (window_bytes > allowance->get_capacity()) {
      throw InsufficientMemoryError(
          "a zstd frame has window_bytes={}, but the worker's memory allows only {}; raise that, or compress the file "
          "without --long and --ultra",
          window_bytes, allowance->get_capacity());
    }
    const std::size_t size = std::max(window_bytes, kIoAlignment);
    Buffer share = allowance->allocate(size, stop);
    return std::make_shared<std::pair<Buffer, Buffer>>(std::move(share), arena->withhold(size, stop));
  };
}

// What the streams of a task share.
struct ConversionState {
  explicit ConversionState(TaskRun& task_run) : run(task_run) {
    const pb::ConvertTask& task = run.get_spec().convert();
    if (task.has_schema()) decoding.csv_mapping = record::create_csv_mapping(task.schema());
    // Further threads would read ahead of a sample.
    decoding.thread_count = task.is_sample() ? 1 : budget.thread_count;
    decoding.reserve_window = create_window_reserver(run, budget.window_bytes);
    if (task.has_parity()) parity = std::make_unique<storage::ParitySender>(run.get_context().storage, task.parity());
  }

  TaskRun& run;
  const ConversionBudget budget = plan_conversion_budget(run);
  record::DecodeOptions decoding;
  std::unique_ptr<storage::ParitySender> parity;
  std::atomic<int> next_batch_index = 0;
};

class ConversionStream {
 public:
  ConversionStream(ConversionState& state, const std::stop_token& stop)
      : state_(state),
        run_(state.run),
        task_(run_.get_spec().convert()),
        record_size_(run_.get_spec().record_size()),
        stop_(stop),
        heap_(run_.get_context().storage.arena->withhold(state.budget.heap_bytes, stop)),
        pool_(std::make_shared<BufferPool>(run_.get_context().storage.arena, state.budget.stripe_bytes,
                                           state.budget.stripe_count, stop)),
        compression_threads_(state.budget.thread_count) {}

  void convert_batches() {
    for (int index = 0; (index = state_.next_batch_index++) < task_.batches_size();)
      convert_batch(task_.batches(index));
    finish_segments(/*max_syncing_count=*/0);
  }

 private:
  // Either a segment whose files sync, or the end of a batch.
  struct PendingResult {
    std::unique_ptr<SegmentWriter> segment;
    pb::ConvertedBatch batch;
  };

  void convert_batch(const pb::ConvertTask::Batch& batch) {
    pb::ConvertedBatch result;
    result.set_index(batch.index());
    std::optional<BatchReader> reader;
    try {
      reader.emplace(run_, batch, state_.decoding, task_.is_sample() ? kSampleReaderBytes : state_.budget.reader_bytes,
                     stop_);
      task_.is_sample() ? sample_records(*reader, result) : write_records(batch, *reader, result);
    } catch (const Error& error) {
      throw_if_cancelled(stop_);
      if (is_object_source_failure(error)) throw;
      const bool is_invalid = dynamic_cast<const record::InvalidRecordError*>(&error) != nullptr;
      result.set_needs_whole_file(is_invalid && reader && reader->is_in_partial_file());
      const bool is_permanent = error.get_code() == ErrorCode::kInvalidInput || error.get_code() == ErrorCode::kRefused;
      if (is_permanent && !result.needs_whole_file()) throw;
      result.set_failure(replace_invalid_utf8(error.what()));
    }
    pending_results_.push_back({nullptr, std::move(result)});
  }

  // A decoder takes its input in blocks, so the counts match only just before it takes the next one.
  void sample_records(BatchReader& reader, pb::ConvertedBatch& result) {
    const Buffer buffer = pool_->acquire(stop_);
    const MutableBytes step =
        buffer.get_bytes().first(std::max(record_size_, round_down(kSampleStepBytes, record_size_)));
    for (std::uint64_t count = 0; count < task_.max_record_count(); count += step.size() / record_size_) {
      const std::uint64_t consumed_bytes = reader.get_consumed_bytes();
      const std::size_t size = reader.read(step, stop_);
      if (size == step.size() && reader.get_consumed_bytes() == consumed_bytes && result.consumed_bytes() > 0) continue;
      const bool is_exact = size == step.size() && count > 0;
      result.set_record_count(is_exact ? count : count + size / record_size_);
      result.set_consumed_bytes(is_exact ? consumed_bytes : reader.get_consumed_bytes());
      if (size < step.size()) return;
    }
  }

  void write_records(const pb::ConvertTask::Batch& batch, BatchReader& reader, pb::ConvertedBatch& result) {
    std::uint64_t record_count = 0;
    for (const pb::ConvertTask::Segment& segment : batch.segments()) record_count += write_segment(segment, reader);
    for (Buffer block = pool_->acquire(stop_); record_count <= task_.max_record_count();) {
      const std::size_t size = reader.read(block.get_bytes().first(round_down(block.size(), record_size_)), stop_);
      if (size == 0) break;
      run_.add_processed_bytes(size);
      record_count += size / record_size_;
    }
    result.set_record_count(record_count);
    result.mutable_piece_record_counts()->Assign(reader.get_record_counts().begin(), reader.get_record_counts().end());
  }

  std::uint64_t choose_stripe_record_count(const pb::ConvertTask::Segment& segment) const {
    std::size_t max_bytes = state_.budget.stripe_bytes;
    if (!segment.files().empty()) {
      // A divisor of the largest stripe gives each file as many.
      const std::uint64_t count = segment.max_stripe_record_count();
      max_bytes = divide_rounding_up(count, divide_rounding_up(count, max_bytes / record_size_)) * record_size_;
    }
    if (!state_.parity) return storage::choose_aligned_record_count(record_size_, max_bytes);
    const std::uint64_t unit_record_count = task_.parity().unit_record_count();
    return std::max(unit_record_count, round_down(max_bytes / record_size_, unit_record_count));
  }

  // Returns the number of its records.
  std::uint64_t write_segment(const pb::ConvertTask::Segment& segment, BatchReader& reader) {
    const std::uint64_t stripe_record_count = choose_stripe_record_count(segment);
    auto writer = std::make_unique<SegmentWriter>(
        run_, segment, stripe_record_count,
        UnitFileWriter::Options{
            record_size_, task_.compresses(), &compression_threads_, state_.parity.get(), {}, pool_});
    while (writer->get_record_count() < segment.max_record_count()) {
      Buffer stripe = pool_->acquire(stop_);
      stripe.resize(std::min(stripe_record_count, segment.max_record_count() - writer->get_record_count()) *
                    record_size_);
      stripe.resize(reader.read(stripe.get_bytes(), stop_));
      if (stripe.size() == 0) break;
      run_.add_processed_bytes(stripe.size());
      writer->append(std::move(stripe), stop_);
    }
    const std::uint64_t record_count = writer->get_record_count();
    if (record_count == 0) return 0;
    writer->start_finish(stop_);
    pending_results_.push_back({std::move(writer), {}});
    ++syncing_count_;
    finish_segments(kMaxSyncingSegmentCount);
    return record_count;
  }

  // Reports each batch once its files are synced.
  void finish_segments(std::size_t max_syncing_count) {
    for (; !pending_results_.empty(); pending_results_.pop_front()) {
      PendingResult& pending = pending_results_.front();
      if (pending.segment) {
        if (syncing_count_ <= max_syncing_count) return;
        --syncing_count_;
        *finished_segments_.Add() = pending.segment->finish(stop_);
        continue;
      }
      pending.batch.mutable_segments()->Swap(&finished_segments_);
      pb::DatasetTaskResult result;
      *result.add_converted_batches() = std::move(pending.batch);
      run_.add_result(result);
    }
  }

  ConversionState& state_;
  TaskRun& run_;
  const pb::ConvertTask& task_;
  const std::size_t record_size_;
  const std::stop_token stop_;
  const Buffer heap_;
  const std::shared_ptr<BufferPool> pool_;
  storage::CompressionThreads compression_threads_;
  std::deque<PendingResult> pending_results_;
  std::size_t syncing_count_ = 0;
  // Of the oldest batch that has not been reported.
  google::protobuf::RepeatedPtrField<pb::Partition> finished_segments_;
};

}  // namespace

void run_convert_task(TaskRun& run, const std::stop_token& stop) {
  ConversionState state(run);
  ThreadGroup threads(stop);
  for (std::size_t index = 0; index < state.budget.stream_count; ++index) {
    threads.spawn("dataset_task",
                  [&](const std::stop_token& thread_stop) { ConversionStream(state, thread_stop).convert_batches(); });
  }
  threads.join();
  if (state.parity) state.parity->wait_until_sent(stop);
}

}  // namespace pipesort::worker
