#pragma once

#include "coordinator/jobs/conversion_layout.h"
#include "coordinator/tasks/task_group.h"

namespace pipesort::coordinator {

// Builds the tasks that read the files of one import. The arguments of the constructor must outlive it.
class ConversionTasks {
 public:
  ConversionTasks(const pb::ImportRequest& request, const pb::DatasetHeader& header,
                  const std::vector<ImportSource>& sources, const WorkerMap& workers)
      : request_(request), header_(header), sources_(sources), workers_(workers) {}

  // Adds a batch without segments to the task of `reader`. Throws Error if no holder of a piece is up.
  pb::ConvertTask::Batch& add_batch(const std::string& reader, std::size_t index,
                                    std::span<const ConversionPiece> pieces);
  // Adds those of `batch`, with the layouts of their parity.
  void add_batch(std::size_t index, const ConversionBatch& batch);

  // Returns the tasks, each with the fields of `options` too.
  TaskSpecs take_specs(const pb::ConvertTask& options);

 private:
  const pb::ImportRequest& request_;
  const pb::DatasetHeader& header_;
  const std::vector<ImportSource>& sources_;
  const WorkerMap& workers_;
  TaskSpecs specs_;
};

// Returns tasks that decode the start of each large source, and of a few others of each encoding.
TaskSpecs plan_conversion_samples(ConversionTasks tasks, const std::vector<ImportSource>& sources,
                                  std::size_t record_size, std::size_t disk_count);

// Estimates the record count of each source that has an encoding, from the results of those tasks.
void estimate_record_counts(const TaskOutcomes& samples, const pb::ImportRequest& request,
                            std::vector<ImportSource>& sources);

// Returns tasks with which `readers` summarize the sources, which are Parquet files. The index of each batch is that of
// its first source.
TaskSpecs plan_parquet_summaries(ConversionTasks tasks, const std::vector<ImportSource>& sources,
                                 const std::vector<std::string>& readers);

// Returns tasks with which each holder of a source that has an encoding and several holders computes its tally.
TaskSpecs plan_converted_mirror_scans(ConversionTasks tasks, const std::vector<ImportSource>& sources);

}  // namespace pipesort::coordinator
