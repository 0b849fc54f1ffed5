#pragma once

#include "coordinator/jobs/batch_layout.h"
#include "coordinator/protection/pre_commit.h"

namespace pipesort::coordinator {

// Writes and publishes a dataset whose record count is unknown. Each batch writes its own segments, within the space
// that an estimate has reserved, and ordinals follow from their order at the commit. A batch that has outgrown its
// segments or lost one is read again, and writes only what is missing. A subclass has the batches and their input.
// Destruction releases its tasks.
class BatchOutput {
 public:
  virtual ~BatchOutput() = default;

  // Its record count is an estimate until all batches are read, and it has the checksum once all are written.
  const pb::DatasetHeader& get_header() const { return header_; }

 protected:
  struct Options {
    // Of the job, while the batches are written.
    std::string phase;
    // The estimates are upper bounds, so a part of them is worth reserving.
    bool may_overestimate = false;
    // All workers write at once, unless the output is far below its estimate.
    bool is_even = false;
    // Without it, disks that have been slow get files, and the writers give them fewer stripes if they still are.
    bool avoids_slow_disks = true;
  };

  BatchOutput(JobContext& context, Options options)
      : context_(context),
        tasks_(context),
        options_(std::move(options)),
        encoding_(context),
        pre_commit_(context),
        retries_(context) {}

  // Call it once, when list_batches() has them, and `header_` has the dataset ID, the record size and the protection.
  void write_batches();
  // For record_outcomes(). Returns false if the batch has failed. `subject` names its input, in the plural.
  bool record_result(const std::string& worker, const pb::BatchResult& result, const std::string& subject,
                     OutputBatch& batch);
  // It gets no further batch, unless no other worker is left.
  void exclude_worker(const std::string& worker);
  // `total_bytes` is what the tasks are expected to report as processed.
  double get_write_progress(std::uint64_t total_bytes) const;
  // What all disks have space for.
  std::uint64_t get_max_record_count() const { return max_record_count_; }

  JobContext& context_;
  // A subclass may use them before write_batches().
  TaskGroup tasks_;
  pb::DatasetHeader header_;

 private:
  // In output order.
  virtual std::vector<OutputBatch*> list_batches() = 0;
  // `batches` are in the order in which to read them. `parity` may be null.
  virtual TaskSpecs plan_tasks(std::span<OutputBatch* const> batches, const pb::ParityPlan* parity) = 0;
  // Calls record_result() for each batch. It may then replace batches.
  virtual void record_outcomes(const TaskOutcomes& outcomes) = 0;
  // Called whenever all batches have been read to their end. Throws to fail the job.
  virtual void validate_counted_batches() = 0;
  // Returns whether no batch depends on one worker.
  virtual bool can_any_worker_write() const = 0;
  virtual void complete_manifest(pb::Manifest& manifest) = 0;
  // Returns true if the job goes back to the queue instead of starting another attempt.
  virtual bool try_wait_for_input() { return false; }

  // Starts the tasks for the incomplete batches, or else commits.
  void continue_batches();
  // Places the pending batches, and reserves their space. Returns whether their readers can compute parity on the way.
  bool place_within_space();
  double place_batches(double margin, const ReplicaPlacement& placement);
  SpaceRequirement compute_space() const;
  void record_results(const TaskOutcomes& outcomes);
  // Has the written segments, or with `is_planned` the others at their largest size.
  pb::Manifest make_manifest(bool is_planned);
  void commit();

  const Options options_;
  ParityEncoding encoding_;
  PreCommit pre_commit_;
  RetryBudget retries_;
  std::uint64_t max_record_count_ = 0;
  // The incomplete ones, in the order in which they are read.
  std::vector<OutputBatch*> pending_batches_;
  google::protobuf::RepeatedPtrField<pb::ParityGroup> groups_;
  // Only the first attempt that writes computes parity on the way.
  bool has_written_ = false;
  bool is_encoding_ = false;
  // Workers that could not send their files to others.
  std::set<std::string> isolated_workers_;
  // Their disks, and those on which a write has failed.
  DiskIdSet failed_disks_;
  // Of the latest attempt. Empty if only estimates were wrong.
  std::string failure_;
};

template <typename Batch>
std::vector<OutputBatch*> list_pointers(std::vector<Batch>& batches) {
  std::vector<OutputBatch*> pointers;
  pointers.reserve(batches.size());
  for (Batch& batch : batches) pointers.push_back(&batch);
  return pointers;
}

std::size_t count_placement_disks(const ReplicaPlacement& placement);

// Returns the preferred size of a batch and of a segment, for a dataset with the record count of `header`.
std::uint64_t choose_batch_record_count(const pb::DatasetHeader& header, const ReplicaPlacement& placement);

// Returns the streams whose processors keep up with the disks of a worker.
std::uint32_t count_saturating_streams(const pb::NodeHardware& hardware);

// Also adds the addresses of the segments' holders to `spec`.
google::protobuf::RepeatedPtrField<pb::OutputSegment> describe_segments(const OutputBatch& batch,
                                                                        const WorkerMap& workers,
                                                                        pb::DatasetTaskSpec& spec);

// All workers are in the same layout at about the same time, which their rows need.
template <typename Task>
void assign_parity_layouts(Task& task) {
  const std::uint64_t batch_count = task.batches_size();
  // The batches that run at once share their layouts.
  const std::uint64_t wave_count = divide_rounding_up(batch_count, task.stream_count());
  for (std::uint64_t index = 0; index < batch_count; ++index) {
    auto& segments = *task.mutable_batches(static_cast<int>(index))->mutable_segments();
    // The later half is spare.
    const std::uint64_t count = divide_rounding_up(segments.size(), 2);
    for (int rank = 0; rank < segments.size(); ++rank) {
      const std::uint64_t position = index / task.stream_count() * count + std::min<std::uint64_t>(rank, count - 1);
      segments[rank].set_layout_index(position * task.parity().layout_count() / (wave_count * count));
    }
  }
}

}  // namespace pipesort::coordinator
