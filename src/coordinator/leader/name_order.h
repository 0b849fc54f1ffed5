#pragma once

#include <map>
#include <string>

#include "coordinator/core/dataset_registry.h"
#include "coordinator/leader/job_descriptor.h"
#include "coordinator/store/job_history.h"

// The rules by which jobs on one dataset name take effect in the order of their submission, or are refused.
//
// A job binds each of its names to a generation when it is submitted, and publishes only over the generation that it
// has bound. Only the publication of an earlier job advances a binding, so no job undoes a later one. A name for whose
// earlier writers the job waits is *pending*. A put or a removal never waits.
namespace pipesort::coordinator {

// The unfinished jobs that write each name.
class NameWriters {
 public:
  // `record` must outlive this object.
  void add_job(const pb::JobRecord& record);

  // Returns a writer of `name` for which a later job with `names` waits, or null. A job waits for a put only to read
  // its result. If it replaces `name` too, it does not wait for an open stream: the first of the two to publish
  // refuses the other.
  const pb::JobRecord* find_awaited_job(const std::string& name, const RequestNames& names) const;
  // Like find_awaited_job(), but leaves out those that update `name` in place if the later job does too.
  const pb::JobRecord* find_required_job(const std::string& name, const RequestNames& names) const;
  // Returns false if all writers of `name` update it in place, without a filter.
  bool may_change_record_size(const std::string& name) const;
  // Returns the names that a pattern can match: those of `datasets`, and those that the jobs write.
  std::vector<std::string> list_names(const DatasetRegistry& datasets) const;

 private:
  std::multimap<std::string, const pb::JobRecord*> records_;
};

// Whether `record` is that of a put whose input has an unknown size, and has not ended.
bool has_open_stream(const pb::JobRecord& record);

bool is_pending_name(const pb::JobRecord& record, const std::string& name);

// Binds all names of a new `record`. Throws NotFoundError for an input that neither exists nor is pending.
void bind_names(const DatasetRegistry& datasets, const NameWriters& earlier_writers, pb::JobRecord& record);

// Applies the outcome of the job `earlier` to the bindings of `record`. Returns whether that has changed.
bool apply_earlier_outcome(const pb::JobRecord& earlier, pb::JobRecord& record);

// These take two jobs with the same output. See JobRecord.inherits_output_binding.
bool has_same_output_binding(const pb::JobRecord& previous, const pb::JobRecord& record);
void copy_output_binding(const pb::JobRecord& previous, pb::JobRecord& record);

// Applies the publications that release 0.4.1 or an earlier one has not applied to the unfinished `record`.
void migrate_bindings(const DatasetRegistry& datasets, const JobHistory& history, pb::JobRecord& record);

// Removes the pending names whose writers have ended. Returns whether there were any.
bool update_pending_names(const NameWriters& earlier_writers, pb::JobRecord& record);

// Returns false while an earlier job has yet to create an input.
bool has_all_inputs(const pb::JobRecord& record);

// Throws RefusedError if the job has waited for an input whose writer has not succeeded. The exception is a job that
// updates the name in place, behind another that does.
void check_input_generations(const pb::JobRecord& record);

// Throws RefusedError if the output's name is taken and the job does not replace it, or if it has another generation
// than the job has bound, unless it has been removed and is not an input.
void check_output_generation(const DatasetRegistry& datasets, const pb::JobRecord& record);

}  // namespace pipesort::coordinator
