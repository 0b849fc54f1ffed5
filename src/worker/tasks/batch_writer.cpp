#include "worker/tasks/batch_writer.h"

#include "storage/files/manifest_layout.h"

namespace pipesort::worker {
namespace {

constexpr std::size_t kMinBatchStripeBytes = 256 * kKiB;
constexpr std::size_t kMaxBatchStripeBytes = 32 * kMiB;
// Fewer streams with this much are faster than more with less.
constexpr std::size_t kMinStripePoolBytes = kMiB;
// The files of so many segments sync while a stream continues. Each holds descriptors.
constexpr std::size_t kMaxSyncingSegmentCount = 2;

}  // namespace

std::size_t OutputShape::get_heap_bytes() const {
  // A compressor keeps a unit and a frame.
  return compresses ? file_count * (unit_bytes + std::max(record_size, 128 * kKiB)) : 0;
}

std::size_t OutputShape::get_min_pool_bytes() const {
  return std::max(kMinStripePoolBytes, 2 * round_up(unit_bytes, kIoAlignment));
}

StripePool plan_stripe_pool(const OutputShape& shape, std::size_t pool_bytes, std::size_t stream_count) {
  // The streams together have two stripes for each file of a segment, and each has at least four.
  const std::size_t preferred_count = std::max<std::size_t>(4, 2 * shape.file_count / stream_count + 2);
  const std::size_t stripe_bytes =
      std::max(shape.unit_bytes, std::min({pool_bytes / preferred_count, kMaxBatchStripeBytes,
                                           std::max(shape.max_stripe_bytes, kMinBatchStripeBytes)}));
  return {stripe_bytes,
          std::clamp<std::size_t>(pool_bytes / round_up(stripe_bytes, kIoAlignment), 2, 4 * preferred_count)};
}

BatchWriter::BatchWriter(TaskRun& run, Options options, const std::stop_token& stop)
    : run_(run),
      options_(std::move(options)),
      record_size_(run.get_spec().record_size()),
      stop_(stop),
      pool_(std::make_shared<BufferPool>(run.get_context().storage.arena, options_.stripes.stripe_bytes,
                                         options_.stripes.stripe_count, stop)),
      compression_threads_(options_.compression_thread_count) {}

std::uint64_t BatchWriter::write_segments(const google::protobuf::RepeatedPtrField<pb::OutputSegment>& segments,
                                          const RecordReader& read_records,
                                          const std::function<std::uint64_t()>& count_rest) {
  std::uint64_t record_count = 0;
  for (const pb::OutputSegment& segment : segments) {
    const std::uint64_t count = write_segment(segment, read_records);
    record_count += count;
    if (count < segment.max_record_count()) return record_count;
  }
  if (count_rest) return record_count + count_rest();
  for (Buffer block = pool_->acquire(stop_); record_count <= options_.max_record_count;) {
    const std::size_t size = read_records(block.get_bytes().first(round_down(block.size(), record_size_)));
    if (size == 0) break;
    record_count += size / record_size_;
  }
  return record_count;
}

std::uint64_t BatchWriter::choose_stripe_record_count(const pb::OutputSegment& segment) const {
  std::size_t max_bytes = options_.stripes.stripe_bytes;
  if (!segment.files().empty()) {
    // A divisor of the largest stripe gives each file as many.
    const std::uint64_t count = segment.max_stripe_record_count();
    max_bytes = divide_rounding_up(count, divide_rounding_up(count, max_bytes / record_size_)) * record_size_;
  }
  if (options_.parity == nullptr) return storage::choose_aligned_record_count(record_size_, max_bytes);
  const std::uint64_t unit_record_count = options_.parity->get_plan().unit_record_count();
  return std::max(unit_record_count, round_down(max_bytes / record_size_, unit_record_count));
}

std::uint64_t BatchWriter::write_segment(const pb::OutputSegment& segment, const RecordReader& read_records) {
  const std::uint64_t stripe_record_count = choose_stripe_record_count(segment);
  auto writer = std::make_unique<SegmentWriter>(
      run_, segment, stripe_record_count,
      UnitFileWriter::Options{record_size_, options_.compresses, &compression_threads_, options_.parity, {}, pool_},
      options_.key);
  while (writer->get_record_count() < segment.max_record_count()) {
    Buffer stripe = pool_->acquire(stop_);
    stripe.resize(std::min(stripe_record_count, segment.max_record_count() - writer->get_record_count()) *
                  record_size_);
    stripe.resize(read_records(stripe.get_bytes()));
    if (stripe.size() == 0) break;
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

void BatchWriter::finish_segments(std::size_t max_syncing_count) {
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
    *result.add_batch_results() = std::move(pending.batch);
    run_.add_result(result);
  }
}

}  // namespace pipesort::worker
