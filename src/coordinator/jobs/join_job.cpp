#include <algorithm>

#include "coordinator/jobs/batch_output.h"
#include "coordinator/jobs/create_job.h"
#include "coordinator/jobs/join_planner.h"
#include "coordinator/protection/output_protection.h"
#include "record/order_checker.h"
#include "storage/files/manifest_layout.h"

namespace pipesort::coordinator {
namespace {

// A worker that has failed so many attempts gets no further batch.
constexpr int kMaxJoinFailureCount = 2;

// Joins two sorted datasets without an exchange: each batch reads a range of both, wherever they are stored.
class JoinJob final : public Job, private BatchOutput {
 public:
  JoinJob(const pb::JoinRequest& request, JobContext& context)
      : BatchOutput(context, {.phase = "join", .may_overestimate = true, .is_even = true, .avoids_slow_disks = false}),
        request_(request),
        inputs_({context.get_input(request.left()), context.get_input(request.right())}, request.options(),
                request.filter()),
        planner_(context, inputs_) {
    header_ = choose_protection();
  }

  void start() override {
    header_ = choose_protection();
    header_.set_dataset_id(context_.get_output_dataset_id());
    *header_.mutable_schema() = inputs_.get_definition().get_schema();
    header_.set_record_size(header_.schema().record_size());
    *header_.mutable_key() = inputs_.get_definition().get_key();
    planner_.start([this](std::vector<JoinBatch> batches) {
      batches_ = std::move(batches);
      write_batches();
    });
  }

  // It assumes that each record of the larger input has one partner.
  pb::Prediction predict_time() const override {
    pb::DatasetHeader total;
    total.set_record_size(1);
    std::uint64_t max_count = 0;
    std::uint64_t bytes = 0;
    for (const int side : record::kJoinSides) {
      max_count = std::max(max_count, inputs_.get_header(side).tally().record_count());
      bytes += inputs_.get_header(side).tally().record_count() * inputs_.get_header(side).record_size();
    }
    if (inputs_.get_layout().keeps_pairs())
      bytes += max_count * inputs_.get_definition().get_schema().record_size() * header_.replica_count();
    total.mutable_tally()->set_record_count(bytes);
    return predict_disk_passes(context_.get_workers(), total, /*pass_count=*/1);
  }

  void fill_status(pb::JobStatus& status) const override {
    status.set_progress(get_write_progress(attempt_bytes_));
    std::uint64_t input_count = 0;
    for (const int side : record::kJoinSides) input_count += inputs_.get_header(side).tally().record_count();
    status.set_input_record_count(input_count);
    if (!is_proven_) return;
    fill_dataset_status(header_, status);
    const std::array counts = {status.mutable_left(), status.mutable_right()};
    for (const int side : record::kJoinSides) {
      counts[side]->set_record_count(inputs_.get_header(side).tally().record_count());
      std::uint64_t unmatched_count = 0;
      for (const auto& [index, summary] : summaries_) unmatched_count += summary.sides(side).unmatched_count();
      counts[side]->set_unmatched_count(unmatched_count);
    }
    std::uint64_t dropped_count = 0;
    for (const auto& [index, summary] : summaries_) dropped_count += summary.dropped_record_count();
    status.set_dropped_record_count(dropped_count);
  }

 private:
  pb::DatasetHeader choose_protection() const {
    const std::uint32_t input_replica_count = std::max(
        {1U, inputs_.get_header(record::kLeft).replica_count(), inputs_.get_header(record::kRight).replica_count()});
    return choose_output_protection({request_.replica_count(), request_.parity(), input_replica_count},
                                    context_.get_workers(), context_.find_replaced_dataset());
  }

  bool should_compress() const {
    if (request_.has_compress()) return request_.compress();
    return std::ranges::all_of(record::kJoinSides, [this](int side) {
      const std::vector<JoinInputs::Partition>& partitions = inputs_.get_partitions(side);
      return partitions.empty() || std::ranges::any_of(partitions.front().content->files(), &pb::DataFile::has_frames);
    });
  }

  std::vector<OutputBatch*> list_batches() override { return list_pointers(batches_); }

  TaskSpecs plan_tasks(std::span<OutputBatch* const> batches, const pb::ParityPlan* parity) override {
    pb::JoinTask options;
    options.set_compresses(should_compress());
    options.set_max_record_count(get_max_record_count());
    if (parity != nullptr) *options.mutable_parity() = *parity;
    attempt_bytes_ = inputs_.estimate_processed_bytes(batches);
    return inputs_.plan_join_tasks(batches_, batches, options, header_.dataset_id(), context_.get_workers());
  }

  void record_outcomes(const TaskOutcomes& outcomes) override {
    for (const auto& [worker, outcome] : outcomes) {
      const pb::DatasetTaskResult& result = outcome.report.dataset_result();
      const pb::TaskFailure& failure = outcome.report.failure();
      bool has_failed = !outcome.has_succeeded() && !failure.is_loss();
      for (const pb::JoinSummary& summary : result.join_summaries()) summaries_[summary.index()] = summary;
      for (const pb::BatchResult& batch : result.batch_results())
        has_failed |= !record_result(worker, batch, "the results of some keys", batches_.at(batch.index()));
      if (has_failed && ++failure_counts_[worker] >= kMaxJoinFailureCount) exclude_worker(worker);
    }
    for (JoinBatch& batch : batches_) {
      if (!batch.is_complete()) batch.holders = inputs_.find_holders(batch.ranges, context_.get_workers());
    }
  }

  void validate_counted_batches() override {
    // The planner knows the record count of some batches.
    if (summaries_.size() < batches_.size()) return;
    inputs_.prove_coverage(batches_, summaries_);
    is_proven_ = true;
  }

  bool can_any_worker_write() const override { return true; }
  bool try_wait_for_input() override { return context_.try_wait_for_input(); }

  void complete_manifest(pb::Manifest& manifest) override {
    const std::vector<record::KeyField> key = record::convert_key_fields(header_.key());
    for (int index = 1; index < manifest.partitions_size(); ++index) {
      if (record::compare_concatenated_keys(key, manifest.partitions(index - 1).last_key(),
                                            manifest.partitions(index).first_key()) > 0)
        throw ProofError("partition_index={} of the output begins below the end of the previous one", index);
    }
    *manifest.mutable_join() = request_.options();
    if (inputs_.get_definition().get_filter() != nullptr)
      *manifest.mutable_filter() = inputs_.get_definition().get_filter_message();
  }

  const pb::JoinRequest request_;
  const JoinInputs inputs_;
  JoinPlanner planner_;
  std::vector<JoinBatch> batches_;
  // By batch index.
  std::map<std::uint32_t, pb::JoinSummary> summaries_;
  bool is_proven_ = false;
  // What the running tasks are expected to report as processed.
  std::uint64_t attempt_bytes_ = 0;
  // By worker.
  std::map<std::string, int> failure_counts_;
};

}  // namespace

std::unique_ptr<Job> create_join_job(const pb::JoinRequest& request, JobContext& context) {
  return std::make_unique<JoinJob>(request, context);
}

}  // namespace pipesort::coordinator
