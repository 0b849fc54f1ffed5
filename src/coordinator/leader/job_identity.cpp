#include "coordinator/leader/job_identity.h"

#include <algorithm>

#include "coordinator/core/names.h"
#include "net/security/client_identity.h"
#include "util/attempt_id.h"
#include "util/error.h"
#include "util/fingerprint.h"

namespace pipesort::coordinator {
namespace {

bool has_same_output(const pb::JobRequest& first, const pb::JobRequest& second) {
  if (first.has_export_()) return second.has_export_() && first.export_().directory() == second.export_().directory();
  const RequestNames names = get_request_names(first);
  return names.has_output && names.output == get_request_names(second).output;
}

}  // namespace

const std::string& get_requested_job_id(const pb::JobRecord& record) {
  return record.base_job_id().empty() ? record.status().job_id() : record.base_job_id();
}

std::uint64_t compute_argument_fingerprint(pb::JobRequest request) {
  request.clear_job_id();
  request.clear_priority();
  request.clear_deadline_seconds();
  request.clear_retry_failed();
  request.clear_submission_id();
  if (request.has_put()) request.mutable_put()->clear_source_fingerprint();
  return compute_fingerprint(request.SerializeAsString());
}

std::uint64_t compute_command_fingerprint(pb::JobRequest request) {
  if (request.has_put()) request.mutable_put()->clear_expected_bytes();
  return compute_argument_fingerprint(std::move(request));
}

void check_arguments(const pb::JobRecord& earlier, const pb::JobRequest& request) {
  if (earlier.argument_fingerprint() == compute_argument_fingerprint(request)) return;
  throw RefusedError("job_id={} belongs to a {} job with other arguments", earlier.status().job_id(),
                     earlier.status().kind());
}

bool is_same_command(const pb::JobRecord& earlier, pb::JobRequest request) {
  if (request.has_put()) request.mutable_put()->set_expected_bytes(earlier.status().request().put().expected_bytes());
  return earlier.argument_fingerprint() == compute_argument_fingerprint(std::move(request));
}

bool is_repeated_job(const pb::JobRecord& earlier, const pb::JobRequest& request, const std::string& client_name) {
  const pb::JobStatus& status = earlier.status();
  if (!request.retry_failed()) return status.job_id() == request.job_id();
  if (get_requested_job_id(earlier) != request.job_id()) return false;
  return status.submitted_by().empty() || status.submitted_by() == client_name ||
         has_same_output(status.request(), request) || is_same_command(earlier, request);
}

void check_repeated_commit(const pb::JobRecord& record, const pb::PutCommitRequest& request) {
  const pb::PutCommitRequest& accepted = record.put_commit();
  if (request.source_fingerprint() == accepted.source_fingerprint() &&
      request.tally().SerializeAsString() == accepted.tally().SerializeAsString()) {
    return;
  }
  throw RefusedError("another client has uploaded other records for job_id={}; storing these needs a new job_id",
                     record.status().job_id());
}

bool is_written_by_attempt(const pb::Manifest& manifest, const pb::JobRecord& record) {
  const pb::DatasetHeader& header = manifest.header();
  const std::string& job_id = get_requested_job_id(record);
  if (!header.requested_job_id().empty()) return header.requested_job_id() == job_id;
  // Up to release 0.4.1, only the job history and the list of a sort tell an attempt from a job of its own.
  return header.job_id() == job_id || header.job_id() == record.succeeded_attempt_id() ||
         (parse_attempt_number(header.job_id(), job_id) && contains_job(manifest, job_id) &&
          !contains_job(manifest, header.job_id()));
}

bool is_replaced_by_retry(const pb::Manifest& manifest, const pb::JobRecord& record) {
  if (record.base_job_id().empty()) return false;
  const pb::DatasetHeader& header = manifest.header();
  if (header.job_id() == record.succeeded_attempt_id()) return true;
  // Nothing shows that a forgotten attempt is outdated, so other arguments do not replace its result.
  return is_written_by_attempt(manifest, record) &&
         (header.requested_job_id().empty() ||
          header.command_fingerprint() == compute_command_fingerprint(record.status().request()));
}

bool is_named_client(const std::string& client_name) {
  return !client_name.empty() && client_name != net::get_administrator().name;
}

bool contains_job(const pb::Manifest& manifest, const std::string& requested_job_id) {
  return std::ranges::binary_search(manifest.contained_job_ids(), requested_job_id);
}

}  // namespace pipesort::coordinator
