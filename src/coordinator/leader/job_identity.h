#pragma once

#include <string>

#include "proto/catalog.pb.h"

// The rules by which a request, or a stored result, is recognized as an attempt of an earlier job. They compare stored
// values, because a user may choose an ID such as `ledger.2`, which is spelled like that of an attempt.
namespace pipesort::coordinator {

// The ID in the request, which all attempts of a job share.
const std::string& get_requested_job_id(const pb::JobRecord& record);

// Leaves out the fields that do not affect the result, which a repeated request may change.
std::uint64_t compute_argument_fingerprint(pb::JobRequest request);

// Also leaves out the size of a put's input, which is no argument of its command.
std::uint64_t compute_command_fingerprint(pb::JobRequest request);

// Throws RefusedError unless `request` has the arguments of `earlier`.
void check_arguments(const pb::JobRecord& earlier, const pb::JobRequest& request);

// Returns whether `request` has the arguments of `earlier`, except for the size of a put's input.
bool is_same_command(const pb::JobRecord& earlier, pb::JobRequest request);

// Returns whether `request` repeats the job `earlier`. Under retry_failed, another client's job on another output is
// unrelated, whatever its ID.
bool is_repeated_job(const pb::JobRecord& earlier, const pb::JobRequest& request, const std::string& client_name);

// Throws RefusedError unless `request` has the records of the commit that the put in `record` has accepted.
void check_repeated_commit(const pb::JobRecord& record, const pb::PutCommitRequest& request);

// Returns whether an attempt of the job in `record` has written `manifest`.
bool is_written_by_attempt(const pb::Manifest& manifest, const pb::JobRecord& record);

// Returns whether the job in `record` replaces `manifest` as a retry, which needs no `replace` in its request.
bool is_replaced_by_retry(const pb::Manifest& manifest, const pb::JobRecord& record);

bool contains_job(const pb::Manifest& manifest, const std::string& requested_job_id);

// `client_name` is JobStatus.submitted_by, which is empty for the leader's own jobs.
bool is_named_client(const std::string& client_name);

}  // namespace pipesort::coordinator
