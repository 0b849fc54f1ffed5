#pragma once

#include <set>

#include "coordinator/jobs/join_plan.h"
#include "coordinator/jobs/sections.h"
#include "record/query/filtered_join.h"

namespace pipesort::coordinator {

// The two datasets of a join, and the tasks that read them. Immutable.
class JoinInputs {
 public:
  // A partition with records.
  struct Partition {
    const pb::Partition* content = nullptr;
    OrdinalRange ordinals;
  };

  // By worker and side: indexes in get_partitions().
  using PartitionsByReader = std::map<std::string, std::array<std::set<std::size_t>, 2>>;

  // Throws InvalidInputError.
  JoinInputs(std::array<ManifestPointer, 2> manifests, pb::JoinOptions options, pb::RecordFilter filter);

  const record::JoinDefinition& get_definition() const { return definition_; }
  const record::JoinLayout& get_layout() const { return definition_.get_layout(); }
  const pb::JoinOptions& get_options() const { return options_; }
  const pb::DatasetHeader& get_header(int side) const { return manifests_[side]->header(); }
  const std::vector<Partition>& get_partitions(int side) const { return partitions_[side]; }
  // Returns the indexes of the partitions that have some of these records.
  OrdinalRange find_partitions(int side, OrdinalRange ordinals) const;

  JoinShape describe_shape(const WorkerMap& workers) const;

  // Returns the workers that have most of the records of a batch, as OutputBatch::holders.
  std::vector<DiskId> find_holders(const OrdinalRanges& ranges, const WorkerMap& workers) const;

  // Adds these partitions to the task of each reader, in which `get_inputs` finds their list. Throws Error if one can
  // be neither read nor rebuilt.
  using InputList = google::protobuf::RepeatedPtrField<pb::JoinInput>;
  void add_partitions(const PartitionsByReader& partitions, const WorkerMap& workers, TaskSpecs& specs,
                      const std::function<InputList&(pb::DatasetTaskSpec&)>& get_inputs) const;

  // Returns a task for the reader of each of the `pending` elements of `batches`, with the fields of `options` too.
  TaskSpecs plan_join_tasks(std::span<const JoinBatch> batches, std::span<OutputBatch* const> pending,
                            const pb::JoinTask& options, std::uint64_t output_dataset_id,
                            const WorkerMap& workers) const;

  // Returns what those tasks report as processed, if the batches' record counts are right.
  std::uint64_t estimate_processed_bytes(std::span<OutputBatch* const> batches) const;

  // Throws ProofError unless the batches together have read each input record once, and no key lies in two of them,
  // other than one that they divide. `summaries` has the index of each batch.
  void prove_coverage(std::span<const JoinBatch> batches,
                      const std::map<std::uint32_t, pb::JoinSummary>& summaries) const;

 private:
  const std::array<ManifestPointer, 2> manifests_;
  const pb::JoinOptions options_;
  const pb::RecordFilter filter_;
  const record::JoinDefinition definition_;
  std::array<std::vector<Partition>, 2> partitions_;
};

}  // namespace pipesort::coordinator
