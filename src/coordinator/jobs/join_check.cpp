#include "coordinator/jobs/join_check.h"

#include "coordinator/tasks/worker_selection.h"

namespace pipesort::coordinator {
namespace {

JoinInputs resolve_checked_inputs(const pb::Manifest& output, std::span<const ManifestPointer> inputs) {
  const std::string& name = output.header().name();
  if (inputs.size() != 2) {
    throw InvalidInputError("dataset {} is the output of a join, so it needs --input LEFT --input RIGHT", name);
  }
  try {
    return {{inputs[0], inputs[1]}, output.join(), output.filter().options()};
  } catch (const InvalidInputError& error) {
    throw ProofError("dataset {} is not the join of {} and {}: {}", name, inputs[0]->header().name(),
                     inputs[1]->header().name(), error.what());
  }
}

}  // namespace

JoinCheck::JoinCheck(JobContext& context, const pb::Manifest& output, std::span<const ManifestPointer> inputs)
    : context_(context),
      inputs_(resolve_checked_inputs(output, inputs)),
      planner_(context, inputs_),
      tasks_(context),
      retries_(context) {}

void JoinCheck::start(Callback on_done) {
  on_done_ = std::move(on_done);
  planner_.start([this](std::vector<JoinBatch> batches) {
    batches_ = std::move(batches);
    context_.set_phase("scan_input");
    run_pending_batches();
  });
}

void JoinCheck::run_pending_batches() {
  std::vector<OutputBatch*> pending;
  for (std::uint32_t index = 0; index < batches_.size(); ++index) {
    if (!summaries_.contains(index)) pending.push_back(&batches_[index]);
  }
  if (pending.empty()) {
    inputs_.prove_coverage(batches_, summaries_);
    record::Tally tally;
    for (const auto& [index, summary] : summaries_) tally += record::Tally::from_message(summary.reference_tally());
    return on_done_(tally);
  }
  const WorkerMap& workers = context_.get_workers();
  place_output_batches(pending, make_nonempty_placement(workers));
  attempt_bytes_ = inputs_.estimate_processed_bytes(pending);
  pb::JoinTask options;
  options.set_is_reference(true);
  tasks_.run(inputs_.plan_join_tasks(batches_, pending, options, /*output_dataset_id=*/0, workers),
             [this](const TaskOutcomes& outcomes) {
               std::string failure;
               for (const auto& [worker, outcome] : outcomes) {
                 const pb::DatasetTaskResult& result = outcome.report.dataset_result();
                 for (const pb::JoinSummary& summary : result.join_summaries()) summaries_[summary.index()] = summary;
                 for (const pb::BatchResult& batch : result.batch_results()) {
                   if (!batch.failure().empty()) failure = attribute_error(worker, batch.failure());
                 }
               }
               if (!record_read_failures(context_, retries_, outcomes) && !failure.empty())
                 retries_.record_failure(failure);
               run_pending_batches();
             });
}

}  // namespace pipesort::coordinator
