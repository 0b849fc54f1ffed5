#pragma once

#include <algorithm>

#include "worker/tasks/segment_writer.h"

namespace pipesort::worker {

// What the memory for the output of a task depends on.
struct OutputShape {
  // `task` has batches with segments, a parity plan, and `compresses`.
  template <typename Task>
  OutputShape(std::size_t output_record_size, const Task& task)
      : record_size(output_record_size),
        unit_bytes(record_size * std::max<std::size_t>(task.parity().unit_record_count(), 1)),
        compresses(task.compresses()) {
    for (const auto& batch : task.batches()) {
      for (const pb::OutputSegment& segment : batch.segments()) {
        file_count = std::max<std::size_t>(file_count, segment.files_size());
        max_stripe_bytes = std::max(max_stripe_bytes, segment.max_stripe_record_count() * record_size);
      }
    }
  }

  // These two are of one stream.
  std::size_t get_heap_bytes() const;
  std::size_t get_min_pool_bytes() const;

  std::size_t record_size;
  std::size_t unit_bytes;
  bool compresses;
  // Of the widest segment.
  std::size_t file_count = 1;
  std::uint64_t max_stripe_bytes = 0;
};

struct StripePool {
  std::size_t stripe_bytes = 0;
  std::size_t stripe_count = 0;
};

// Divides the `pool_bytes` of one of `stream_count` streams.
StripePool plan_stripe_pool(const OutputShape& shape, std::size_t pool_bytes, std::size_t stream_count);

// Writes the batches of one stream to their segments, and reports each to the task once its files are synced. Not
// thread-safe.
class BatchWriter {
 public:
  // Fills `destination` with records, unless they end. Returns their size.
  using RecordReader = std::function<std::size_t(MutableBytes destination)>;

  struct Options {
    StripePool stripes;
    std::size_t compression_thread_count = 1;
    bool compresses = false;
    // May be null.
    storage::ParitySender* parity = nullptr;
    // A batch ends early once it has more records.
    std::uint64_t max_record_count = 0;
    // Unless it is empty, the segments must be sorted by it, and get key indexes.
    std::vector<record::KeyField> key = {};
  };

  // Waits until the arena has space for the stripes. All methods throw CancelledError.
  BatchWriter(TaskRun& run, Options options, const std::stop_token& stop);

  // Returns the number of records, of which those beyond the last segment are only counted: by `count_rest`, or
  // if that is empty by reading them.
  std::uint64_t write_segments(const google::protobuf::RepeatedPtrField<pb::OutputSegment>& segments,
                               const RecordReader& read_records, const std::function<std::uint64_t()>& count_rest = {});
  // Ends a batch. `result` gets the segments that have been written since the previous one.
  void add_result(pb::BatchResult result) { pending_results_.push_back({nullptr, std::move(result)}); }
  // Waits for all files.
  void finish() { finish_segments(/*max_syncing_count=*/0); }

  Buffer acquire_buffer() { return pool_->acquire(stop_); }

 private:
  // Either a segment whose files sync, or the end of a batch.
  struct PendingResult {
    std::unique_ptr<SegmentWriter> segment;
    pb::BatchResult batch;
  };

  std::uint64_t choose_stripe_record_count(const pb::OutputSegment& segment) const;
  // Returns the number of its records.
  std::uint64_t write_segment(const pb::OutputSegment& segment, const RecordReader& read_records);
  void finish_segments(std::size_t max_syncing_count);

  TaskRun& run_;
  const Options options_;
  const std::size_t record_size_;
  const std::stop_token stop_;
  const std::shared_ptr<BufferPool> pool_;
  storage::CompressionThreads compression_threads_;
  std::deque<PendingResult> pending_results_;
  std::size_t syncing_count_ = 0;
  // Of the oldest batch that has not been reported.
  google::protobuf::RepeatedPtrField<pb::Partition> finished_segments_;
};

}  // namespace pipesort::worker
