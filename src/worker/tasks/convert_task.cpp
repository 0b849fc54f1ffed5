#include "worker/tasks/convert_task.h"

#include <algorithm>

#include "util/concurrency/wait.h"
#include "util/utf8.h"
#include "worker/tasks/batch_reader.h"
#include "worker/tasks/batch_writer.h"
#include "worker/tasks/object_source.h"

namespace pipesort::worker {
namespace {

constexpr std::size_t kMaxConversionReaderBytes = 128 * kMiB;
constexpr std::size_t kMaxConversionThreadCount = 8;
// Of the reads of one stream. Fewer streams with this much are faster than more with less.
constexpr std::size_t kMinConversionStageBytes = kMiB;
// For the pages of a stream. Less means small reads, or streams that wait for each other.
constexpr std::size_t kMinParquetPageBytes = 16 * kMiB;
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
  StripePool stripes;
  // For the zstd frames and the Parquet pages of all streams.
  std::size_t window_bytes = 0;
};

// What the memory of a task depends on.
struct ConversionShape {
  explicit ConversionShape(const pb::DatasetTaskSpec& spec)
      : task(spec.convert()),
        layout{spec.record_size(), task.header_bytes(), task.trailer_bytes()},
        output(spec.record_size(), task) {
    for (const pb::ConvertTask::Batch& batch : task.batches()) {
      for (const pb::ConvertTask::Piece& piece : batch.pieces()) {
        if (piece.encoding().format() == pb::csv) encoding.format = pb::csv;
        has_parquet |= piece.encoding().format() == pb::parquet;
        encoding.compression = std::max(encoding.compression, piece.encoding().compression());
      }
    }
  }

  std::size_t get_heap_bytes(std::size_t thread_count) const {
    const std::size_t parquet_bytes =
        has_parquet ? record::get_parquet_source_memory(layout.record_size, thread_count) + kMaxBufferedParquetBytes
                    : 0;
    return record::get_record_source_memory(layout, encoding, thread_count) + parquet_bytes + output.get_heap_bytes() +
           connection_bytes;
  }

  const pb::ConvertTask& task;
  const record::InputLayout layout;
  const OutputShape output;
  // The most demanding of all pieces, except Parquet, whose helper keeps running beside them.
  record::FileEncoding encoding;
  bool has_parquet = false;
  // Of a connection to the object store.
  std::size_t connection_bytes = 0;
};

ConversionBudget plan_conversion_budget(const TaskRun& run) {
  ConversionShape shape(run.get_spec());
  if (run.get_context().s3 && shape.task.batches(0).pieces(0).holders(0).imported().has_etag())
    shape.connection_bytes = net::get_connection_heap_bytes(*run.get_context().s3);
  const std::size_t task_bytes = run.get_stream_memory_bytes(1, SIZE_MAX);
  const std::size_t min_pool_bytes = shape.output.get_min_pool_bytes();
  const std::size_t min_stream_bytes = shape.get_heap_bytes(1) + kMinConversionStageBytes + min_pool_bytes;
  const std::size_t min_page_bytes = shape.has_parquet ? kMinParquetPageBytes : 0;
  // A single stream may use the part of the arena that otherwise serves others.
  if (min_stream_bytes + min_page_bytes > task_bytes + task_bytes / 2) {
    throw InsufficientMemoryError("the conversion needs memory_bytes={} of a worker, but has {}; raise its memory",
                                  min_stream_bytes + min_page_bytes, task_bytes);
  }
  ConversionBudget budget;
  std::size_t max_stream_count = std::min<std::size_t>(shape.task.stream_count(), shape.task.batches_size());
  if (shape.encoding.compression == pb::zstd || shape.has_parquet) {
    budget.window_bytes = std::max(
        min_page_bytes, std::min({task_bytes / 2, subtract_saturating(task_bytes, min_stream_bytes), 4 * kGiB}));
  }
  if (shape.has_parquet) max_stream_count = std::min(max_stream_count, budget.window_bytes / min_page_bytes);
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
  budget.stripes = plan_stripe_pool(shape.output, pool_bytes, budget.stream_count);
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
    if (task.has_schema()) decoding.set_schema(task.schema());
    decoding.parquet_memory = {round_down(budget.window_bytes / budget.stream_count, kIoAlignment),
                               round_down(budget.window_bytes, kIoAlignment)};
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
        parquet_reader_(state.decoding.get_parquet_options()),
        writer_(run_,
                {state.budget.stripes, state.budget.thread_count, task_.compresses(), state.parity.get(),
                 task_.max_record_count()},
                stop) {}

  void convert_batches() {
    for (int index = 0; (index = state_.next_batch_index++) < task_.batches_size();)
      convert_batch(task_.batches(index));
    writer_.finish();
  }

 private:
  void convert_batch(const pb::ConvertTask::Batch& batch) {
    pb::BatchResult result;
    result.set_index(batch.index());
    std::optional<BatchReader> reader;
    try {
      reader.emplace(run_, batch, state_.decoding, parquet_reader_,
                     task_.is_sample() ? kSampleReaderBytes : state_.budget.reader_bytes, stop_);
      if (task_.summarizes_parquet()) {
        *result.mutable_parquet_summary() = reader->summarize_files(stop_);
      } else if (!task_.is_sample()) {
        write_records(batch, *reader, result);
      } else if (batch.pieces(0).encoding().format() == pb::parquet) {
        for (const std::uint64_t count : reader->read_row_group_counts(stop_)) result.add_row_group_row_counts(count);
      } else {
        sample_records(*reader, result);
      }
    } catch (const Error& error) {
      throw_if_cancelled(stop_);
      if (is_object_source_failure(error)) throw;
      const bool is_invalid = dynamic_cast<const record::InvalidRecordError*>(&error) != nullptr;
      result.set_needs_whole_file(is_invalid && reader && reader->is_in_partial_file());
      const bool is_permanent = error.get_code() == ErrorCode::kInvalidInput || error.get_code() == ErrorCode::kRefused;
      if (is_permanent && !result.needs_whole_file()) throw;
      result.set_failure(replace_invalid_utf8(error.what()));
    }
    writer_.add_result(std::move(result));
  }

  // A decoder takes its input in blocks, so the counts match only just before it takes the next one.
  void sample_records(BatchReader& reader, pb::BatchResult& result) {
    const Buffer buffer = writer_.acquire_buffer();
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

  void write_records(const pb::ConvertTask::Batch& batch, BatchReader& reader, pb::BatchResult& result) {
    result.set_record_count(writer_.write_segments(batch.segments(), [&](MutableBytes destination) {
      const std::size_t size = reader.read(destination, stop_);
      run_.add_processed_bytes(size);
      return size;
    }));
    result.mutable_piece_record_counts()->Assign(reader.get_record_counts().begin(), reader.get_record_counts().end());
  }

  ConversionState& state_;
  TaskRun& run_;
  const pb::ConvertTask& task_;
  const std::size_t record_size_;
  const std::stop_token stop_;
  const Buffer heap_;
  record::ParquetReader parquet_reader_;
  BatchWriter writer_;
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
