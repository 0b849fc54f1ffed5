#pragma once

#include "coordinator/jobs/conversion_tasks.h"
#include "coordinator/jobs/store_failures.h"
#include "coordinator/protection/pre_commit.h"

namespace pipesort::coordinator {

// The part of `import --parity` that follows the listing if some files need decoding, so that their record counts are
// unknown. Each batch of files writes its own segments, within the space that an estimate has reserved, and ordinals
// follow from their order at the commit. A batch that has outgrown its segments or lost one is read again, and writes
// only what is missing. Destruction releases its tasks.
class Conversion {
 public:
  // Gets the exact record counts, and throws if they are not as expected.
  using SourceValidator = std::function<void(const std::vector<ImportSource>& sources)>;

  // `request` must outlive the object.
  Conversion(JobContext& context, const pb::ImportRequest& request)
      : context_(context),
        request_(request),
        tasks_(context),
        encoding_(context),
        pre_commit_(context),
        retries_(context) {}

  // `manifest` needs source_files, and a header with record_size and the protection.
  void start(pb::Manifest manifest, std::vector<ImportSource> sources, SourceValidator validate_sources);

  bool has_started() const { return !sources_.empty(); }
  double get_progress() const;
  // Its record count is an estimate until all files are read, and it has the checksum once all are copied.
  const pb::DatasetHeader& get_header() const { return header_; }

 private:
  ConversionTasks create_tasks() const { return {request_, header_, sources_, context_.get_workers()}; }
  void plan_batches();
  // Starts the tasks for the incomplete batches, or else commits.
  void continue_batches();
  // Places the pending batches, and reserves their space. Returns whether their readers can compute parity on the way.
  bool place_within_space();
  double place_batches(double margin, const ReplicaPlacement& placement);
  SpaceRequirement compute_space() const;
  // `parity` may be null.
  TaskSpecs plan_tasks(const pb::ParityPlan* parity);
  void record_results(const TaskOutcomes& outcomes);
  // A worker that cannot reach the object store gets no further batch.
  void exclude_store_failures(const TaskOutcomes& outcomes);
  void record_batch(const pb::ConvertedBatch& result);
  // Replaces the batches of the parts of each of these sources by one.
  void join_batches(const std::set<std::size_t>& source_indexes);
  void update_record_count();
  // Has the written segments, or with `is_planned` the others at their largest size.
  pb::Manifest make_manifest(bool is_planned) const;
  void commit();

  JobContext& context_;
  const pb::ImportRequest& request_;
  TaskGroup tasks_;
  ParityEncoding encoding_;
  PreCommit pre_commit_;
  RetryBudget retries_;
  StoreFailures store_failures_;
  pb::DatasetHeader header_;
  google::protobuf::RepeatedPtrField<pb::SourceFiles> source_files_;
  std::vector<ImportSource> sources_;
  SourceValidator validate_sources_;
  // What all disks have room for.
  std::uint64_t max_record_count_ = 0;
  std::vector<ConversionBatch> batches_;
  // The incomplete ones, in the order in which they are read.
  std::vector<ConversionBatch*> pending_batches_;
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

}  // namespace pipesort::coordinator
