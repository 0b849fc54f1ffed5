#pragma once

#include <string>
#include <vector>

#include "coordinator/store/job_history.h"
#include "util/job_reference.h"

// A job is identified by its owner and its job ID, and has one JobRecord for each attempt.
namespace pipesort::coordinator {

// In order of submission.
using JobAttempts = std::vector<const pb::JobRecord*>;

// Leaves out the fields that do not affect the result, which a repeated request may change.
std::uint64_t compute_argument_fingerprint(pb::JobRequest request);

// Also leaves out the size of a put's input, which is no argument of its command.
std::uint64_t compute_command_fingerprint(pb::JobRequest request);

// Throws RefusedError unless `request` has the arguments of `earlier`.
void check_arguments(const pb::JobRecord& earlier, const pb::JobRequest& request);

// Like check_arguments(), but an import may have other expected counts.
void check_arguments_except_counts(const pb::JobRecord& earlier, const pb::JobRequest& request);

// Returns whether `request` has the arguments of `earlier`, except for the size of a put's input.
bool is_same_command(const pb::JobRecord& earlier, pb::JobRequest request);

// `candidates` are the attempts of all jobs with one job ID, here and below. Returns those of the client's own job.
// Without one, returns those of a job with the same command, as when an operator repeats a scheduler's script.
JobAttempts select_repeated_job(JobAttempts candidates, const pb::JobRequest& request, const std::string& client_name);

// Returns null if none matches. Throws InvalidInputError if `reference` has no owner, and several other clients than
// `client_name` have a job with its ID.
const pb::JobRecord* select_attempt(JobAttempts candidates, const JobReference& reference,
                                    const std::string& client_name);

// Throws RefusedError unless `request` has the records of the commit that the put in `record` has accepted.
void check_repeated_commit(const pb::JobRecord& record, const pb::PutCommitRequest& request);

// Returns whether an attempt of a job with `job_id` has written the dataset.
bool is_written_under_id(const pb::DatasetHeader& header, const std::string& job_id);

// Returns whether the dataset is the result of an earlier attempt of the job in `record`, which may then replace it
// without `replace` in its request.
bool is_own_output(const pb::DatasetHeader& header, const pb::JobRecord& record);

// Fills in what earlier releases have not stored. Does nothing to a current record.
void migrate_job_record(const JobHistory& history, pb::JobRecord& record);

}  // namespace pipesort::coordinator
