#pragma once

#include "coordinator/core/cluster_state.h"
#include "record/tally.h"

// What the exports to directories and to object stores share.
namespace pipesort::coordinator {

// Throws InvalidInputError unless the dataset with `header` can be written as `request` asks.
void validate_export_encoding(const pb::ExportRequest& request, const pb::DatasetHeader& header);

// Sets the encoding and the schema of the step write.
void set_export_encoding(const pb::ExportRequest& request, const pb::DatasetHeader& header, pb::ExportTask& task);

bool has_requested_encoding(const pb::ExportMarker& marker, const pb::ExportRequest& request);

// The sum of the results of the step write.
class ExportTotals {
 public:
  void add_result(const pb::DatasetTaskResult& result);
  std::uint64_t get_record_count() const { return tally_.record_count; }

  // Returns the marker of the job with `record`. Throws ProofError unless the written records are those of `header`.
  pb::ExportMarker make_marker(const pb::JobRecord& record, const pb::DatasetHeader& header,
                               std::uint64_t attempt) const;

 private:
  record::Tally tally_;
  std::uint64_t file_count_ = 0;
  std::uint64_t byte_count_ = 0;
};

// Throws the Error of a job that has only checked an earlier export, and found it outdated.
[[noreturn]] void fail_export_check(JobContext& context, const ClusterState& cluster, const pb::JobRecord& record);

}  // namespace pipesort::coordinator
