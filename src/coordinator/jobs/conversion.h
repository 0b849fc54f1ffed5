#pragma once

#include "coordinator/jobs/batch_output.h"
#include "coordinator/jobs/conversion_tasks.h"
#include "coordinator/jobs/store_failures.h"

namespace pipesort::coordinator {

// The part of `import --parity` that follows the listing if some files need decoding, so that their record counts are
// unknown. Destruction releases its tasks.
class Conversion final : public BatchOutput {
 public:
  // Gets the exact record counts, and throws if they are not as expected.
  using SourceValidator = std::function<void(const std::vector<ImportSource>& sources)>;

  // `request` must outlive the object. Without a schema, it gets that of Parquet files, with its record size.
  Conversion(JobContext& context, pb::ImportRequest& request)
      : BatchOutput(context, {.phase = "copy"}), request_(request), schema_retries_(context) {}

  // `manifest` needs source_files, and a header with record_size and the protection.
  void start(pb::Manifest manifest, std::vector<ImportSource> sources, SourceValidator validate_sources);

  bool has_started() const { return !sources_.empty(); }
  double get_progress() const { return get_write_progress(header_.tally().record_count() * header_.record_size()); }

 private:
  std::vector<OutputBatch*> list_batches() override { return list_pointers(batches_); }
  TaskSpecs plan_tasks(std::span<OutputBatch* const> batches, const pb::ParityPlan* parity) override;
  void record_outcomes(const TaskOutcomes& outcomes) override;
  void validate_counted_batches() override;
  bool can_any_worker_write() const override;
  void complete_manifest(pb::Manifest& manifest) override;

  ConversionTasks create_tasks() const { return {request_, header_, sources_, context_.get_workers()}; }
  void derive_schema();
  void sample_sources();
  void plan_batches();
  // A worker that cannot reach the object store gets no further batch.
  void exclude_store_failures(const TaskOutcomes& outcomes);
  // Replaces the batches of the parts of each of these sources by one.
  void join_batches(const std::set<std::size_t>& source_indexes);

  pb::ImportRequest& request_;
  RetryBudget schema_retries_;
  StoreFailures store_failures_;
  google::protobuf::RepeatedPtrField<pb::SourceFiles> source_files_;
  std::vector<ImportSource> sources_;
  SourceValidator validate_sources_;
  std::vector<ConversionBatch> batches_;
};

}  // namespace pipesort::coordinator
